"""The engine on a fleet whose ids are not in the order of its indexes."""

from dataclasses import replace

from meshjoin.deployment import History
from meshjoin.query.answers.cost import _read_snapshots
from meshjoin.verify.verdict import verify
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, Mesh, deployment_of

IN_ORDER = deployment_of("base", "relay relay", "rain soil soil", "soil rain")
SHUFFLED = replace(IN_ORDER, stations=tuple(IN_ORDER.stations[node] for node in (0, 6, 2, 7, 4, 1, 5, 3)))


def test_every_promise_holds():
    mesh = Mesh(SHUFFLED).noisy(3).running(FLASH_FLOOD, FLAGS, TOTAL)
    mesh.measure([3, 4, 6], **STORM)
    mesh.run_to(300).fault("sleep", 6, for_s=100)
    simulation = mesh.simulation
    simulation.run_until(IN_ORDER.settings.finish_ms)
    assert mesh.archive.matched_nodes(mesh.reports(480)[0]) == [3, 4, 6]
    assert simulation.finish().joined_in_mesh > 0
    readings = {node: simulation.world.motes[node].sensor.trace for node in mesh.scenario.readings}
    measured = replace(mesh.scenario, deployment=IN_ORDER, readings=readings)
    assert verify(measured, mesh.folder, simulation.world.outages).violations == ()


def test_a_past_season_is_put_down_to_the_right_stations():
    [snapshot] = _read_snapshots(replace(SHUFFLED, history={"rain": History([3, 7], [0, 0], ([30, 70],))}))
    assert snapshot.hi[SHUFFLED.registry.indexes_of([3, 7]), 0].tolist() == [30, 70]
