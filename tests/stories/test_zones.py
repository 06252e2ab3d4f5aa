"""Zones: what a node holds and hears is its own zone's, but its word goes home by any."""

from dataclasses import replace

import pytest

from meshjoin.base.beliefs import Beliefs
from meshjoin.base.control.runner import Delayed
from meshjoin.base.results.published import Published
from meshjoin.deployment import Hardware
from meshjoin.emulator.board import MESHJOIN
from meshjoin.lab.review.wiretap import BatchReader
from meshjoin.net.discovery import Discovery
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire import messages as m
from tests.support.admission import submit
from tests.support.fleet import change
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, WETTER, columns_of, line_of, query

REACH = "rain soil", "rain soil", "rain soil", "rain soil", "relay gateway"
GATEWAYS = 0, 10, 20, 30
ZONES = range(5), range(5, 15), range(15, 25), range(25, 31)
HEADWATERS = query("headwaters", where="r.mm > 8 AND r.node > 24 AND s.node > 24")


def river(*queries, reaches=3, seconds=480, **options):
    """Each gateway's zone has the two columns on either side of it."""
    mesh = columns_of("base", *REACH * reaches, seconds=seconds).in_zones_of(4)
    mesh.running(*queries or [FLASH_FLOOD], **options).measure(**STORM)
    return mesh


def is_never_incomplete(mesh):
    mesh.keeps_every_promise()
    return not any(report.missing for report in mesh.reports())


def root_of(mesh, node):
    return node if mesh.parent_of(node) < 0 else root_of(mesh, mesh.parent_of(node))


def plan_of(mesh, node):
    return mesh.node(node).collection._plan


def test_what_a_node_holds_does_not_depend_on_how_far_the_mesh_goes_on():
    short, long = river(reaches=2), river(reaches=4)
    assert sorted(plan_of(long, 7).nodes) == [5, 6, 7, 8, 11, 12, 13, 14]
    assert plan_of(long, 7).made_of == plan_of(short, 7).made_of


@pytest.mark.parametrize("sql", [FLASH_FLOOD, WETTER, FLAGS, TOTAL], ids=["pairs", "joint", "flags", "total"])
def test_a_pair_across_a_border_is_joined_once(sql):
    mesh = line_of("base", "soil", "rain", "soil", "rain", "gateway").in_zones_of(2).running(sql)
    mesh.measure(**STORM)
    assert (sorted(plan_of(mesh, 2).nodes), sorted(plan_of(mesh, 3).nodes)) == ([1, 2], [3, 4])
    assert is_never_incomplete(mesh)
    assert all(report.rows for report in mesh.reports())
    assert sql != TOTAL or mesh.answers(420) == [([(3 * 9, 3 * 9 * 106, False)], ())]


def test_a_node_that_has_just_learnt_its_zone_fetches_the_plan_whatever_its_checksum(monkeypatch):
    monkeypatch.setattr("meshjoin.base.repair.sender.Sender.plan_check", 0)  # as that of no plan
    # A large mesh's first tree comes long after the news of its first plan.
    tell = Discovery.pass_on
    monkeypatch.setattr(Discovery, "pass_on", lambda own, *args: own._neighbours.is_root or tell(own, *args))
    mesh = river(reaches=1)
    assert all(plan_of(mesh, node) for node in mesh.nodes_of("rain"))


def test_a_new_query_is_heard_of_only_in_the_zones_that_it_reads():
    mesh = river(FLASH_FLOOD, ScheduledQuery("headwaters", HEADWATERS, submit_ms=425_000)).run_to(424)
    before, said = plan_of(mesh, 23).checksum, mesh.transcript()
    assert is_never_incomplete(mesh)
    spreaders = {frame.src for frame, message in said if isinstance(message, m.Beacon | m.Fetch | m.Chunk)}
    assert spreaders and spreaders <= set(ZONES[3])
    assert plan_of(mesh, 23).checksum == before


def test_the_floods_for_a_lost_gateway_go_no_farther_than_the_zones_next_to_it():
    mesh = river().run_to(400)
    said = mesh.transcript()
    mesh.fault("crash", GATEWAYS[3])
    assert is_never_incomplete(mesh)
    flooders = {frame.src for frame, message in said if isinstance(message, m.Beacon | m.FloodedRequest)}
    assert flooders & set(ZONES[3]) and flooders <= {*ZONES[2], *ZONES[3]}


@pytest.mark.parametrize(
    ("kind", "at_s"), [("backhaul", 419.9), ("crash", 433), ("wipe", 419.9), ("sleep", 433)]
)
@pytest.mark.parametrize("victims", [(10, 20), (20, 30)])
def test_half_the_gateways_fail_at_once_and_their_nodes_miss_no_first_report(victims, kind, at_s):
    mesh = river().run_to(at_s)
    mesh.fault(kind, *victims, for_s=150)
    mesh.run_to(560)
    assert not {root_of(mesh, node) for node in mesh.nodes_of("rain")} & set(victims)
    mesh.run_to(720)
    assert [{root_of(mesh, node) for node in zone} for zone in ZONES] == [{root} for root in GATEWAYS]
    assert is_never_incomplete(mesh)


def test_a_lost_district_has_moved_before_its_next_wave_though_planning_is_as_slow_as_for_3000(monkeypatch):
    start = Delayed.start

    def start_slowly(runner, snapshot):
        start(runner, replace(snapshot, now_ms=snapshot.now_ms + int(3_000 * snapshot.effort.value)))

    mesh = river().run_to(421)
    monkeypatch.setattr(Delayed, "start", start_slowly)
    mesh.fault("backhaul", *GATEWAYS[1:3])
    mesh.run_to(450)
    parents = {mesh.node(node).collection.parent for node in mesh.nodes_of("rain") + mesh.nodes_of("soil")}
    assert parents.isdisjoint(GATEWAYS[1:3])
    assert is_never_incomplete(mesh)


def test_a_zone_with_no_gateway_is_brought_its_new_plan_and_then_needs_no_more_asking():
    mesh = river(FLAGS, ScheduledQuery("total", TOTAL, submit_ms=425_000)).run_to(300)
    before = plan_of(mesh, 27).checksum
    mesh.fault("crash", GATEWAYS[3])
    said = mesh.run_to(600).transcript()
    assert len(held := {plan_of(mesh, node).checksum for node in ZONES[3][:-1]}) == 1 and before not in held
    assert is_never_incomplete(mesh)
    assert not any(isinstance(fact, m.Logged) for _, each in said for fact in getattr(each, "facts", ()))


@pytest.mark.parametrize("has_gateway", [True, False])
def test_a_node_on_a_border_that_has_lost_its_flash_gets_its_own_zone_and_plan_again(has_gateway):
    mesh = river().run_to(300)
    if not has_gateway:
        mesh.fault("crash", GATEWAYS[3])
    mesh.run_to(400).fault("wipe", 25, for_s=5)
    mesh.run_to(520)
    assert plan_of(mesh, 25).checksum == plan_of(mesh, 27).checksum
    mesh.keeps_every_promise()


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe", "rollback"])
def test_a_base_that_returns_finds_the_same_zones_though_a_gateway_has_gone_meanwhile(kind):
    mesh = river(seconds=780).run_to(700)
    before = [plan_of(mesh, node).checksum for node in mesh.nodes_of("rain")]
    mesh.fault(kind, 0, for_s=40)
    mesh.run_to(710).fault("backhaul", GATEWAYS[2])
    mesh.keeps_every_promise()
    assert [plan_of(mesh, node).checksum for node in mesh.nodes_of("rain")] == before


def test_a_new_node_is_heard_of_only_in_its_own_zone():
    mesh = columns_of("base", *REACH * 3, "relay", "soil", "rain").in_zones_of(8)
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(FLASH_FLOOD).measure(**STORM)
    said = mesh.run_to(400).transcript()
    new = mesh.deployment.stations[-1]
    change(mesh, lambda fleet: fleet.add(new.node, new.kind, (new.x, new.y)))
    archive = Published(mesh.simulation.store_path, mesh.run_to(700).base.deployment)
    first, *_, last = reports = archive.reports(limit=100)
    assert last.rows == first.rows + 9 and not any(report.missing for report in reports)
    troubled = {frame.src for frame, message in said if isinstance(message, m.Beacon | m.Chunk | m.Detour)}
    assert min(troubled) in ZONES[3]


def test_the_zone_of_a_gateway_that_is_retired_is_shared_among_its_neighbours():
    mesh = river(TOTAL, seconds=660).run_to(400)
    change(mesh, lambda fleet: fleet.retire(GATEWAYS[1]))
    mesh.fault("crash", GATEWAYS[1])
    said = mesh.run_to(750).transcript()
    archive = Published(mesh.simulation.store_path, mesh.run_to(900).base.deployment)
    assert [plan_of(mesh, node).zone for node in (1, 5, 13, 15, 25)] == [1, 1, 3, 3, 4]
    reports = archive.reports(limit=100)
    assert len(reports) == 21 and not any(report.missing for report in reports)
    assert len({str(archive.rows(report).to_pylist()) for report in reports}) == 1
    assert not any(isinstance(message, m.Beacon | m.Detour | m.FloodedRequest) for _, message in said)


def test_what_the_base_believes_of_each_zone_can_be_left_for_a_standby_in_the_midst_of_a_repair():
    mesh = river(until_s=1)
    beliefs = Beliefs(mesh.base, b"key")
    mesh.run_to(419).fault("crash", GATEWAYS[3])
    for time_s in range(420, 460, 2):
        before = mesh.run_to(time_s).base.repair.zones
        assert beliefs.take_up(1000 * time_s, beliefs.dump(1000 * time_s))
        assert mesh.base.repair.zones[3].calls is not before[3].calls
    assert is_never_incomplete(mesh)


def test_a_plan_that_outgrows_one_zone_is_refused_for_a_node_of_that_zone():
    mesh = columns_of("base", *REACH * 3, hardware=Hardware(flash_bytes=1_200)).in_zones_of(4)
    mesh.running(until_s=1)
    texts = (HEADWATERS.replace("headwaters", f"over_{mm}").replace("> 8", f"> {mm}") for mm in range(60))
    reason = next(decision.reason for sql in texts if not (decision := submit(mesh, sql)).admitted)
    assert "node 25, like every other in its zone," in reason and "More gateways" in reason
    assert submit(mesh, query("mouth", where="r.mm > 8 AND r.node < 5 AND s.node < 5")).admitted


def test_a_trace_opens_the_batches_of_every_zone():
    mesh = river(until_s=1)
    reader, covered = BatchReader(mesh.deployment.settings), set()
    mesh.listen(
        lambda frame, message: covered.update(
            *(batch.covered for batch in reader.read(mesh.simulation.now_ms, frame.src, message))
        )
    )
    mesh.run_to(300)
    assert covered == {*mesh.nodes_of("rain"), *mesh.nodes_of("soil")}
