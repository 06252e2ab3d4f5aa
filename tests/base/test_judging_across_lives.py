"""The second judgement waits until most nodes are known, and the base may be built again meanwhile."""

import pytest

from tests.support.admission import PROBES, RAIN, behind_six_gauges
from tests.support.fleet import change


def about_to_refuse():
    """The store has a survey, but of too few nodes to judge the probes by."""
    mesh = behind_six_gauges(heard=1).running(RAIN, PROBES, until_s=20)
    mesh.fault("sleep", *range(19, 43), for_s=100)
    mesh.run_to(95)
    assert mesh.base.store.state("hellos") and mesh.base.store.state("parents")
    assert probes(mesh).state == "running" and not probes(mesh).warning
    return mesh


def probes(mesh):
    return [record for record in mesh.archive.queries() if record.name == "probes"][-1]


@pytest.mark.parametrize("cause", ["nothing", "a crash", "a new battery"])
def test_a_query_that_fitted_only_the_map_is_still_refused_after(cause):
    mesh = about_to_refuse()
    if cause == "a crash":
        mesh.fault("crash", 0, for_s=5)
    elif cause == "a new battery":
        change(mesh, lambda fleet: fleet.fit_battery(42, 20_000))
    assert probes(mesh.run_to(240)).state == "refused"


def test_one_that_a_change_of_the_fleet_has_renewed_runs_on_with_a_warning():
    mesh = about_to_refuse()
    probe = mesh.base.deployment.stations[42]
    change(mesh, lambda fleet: fleet.move(probe.node, (probe.x + 1, probe.y)))
    assert "judged on the map" in str(probes(mesh.run_to(240)).warning)
