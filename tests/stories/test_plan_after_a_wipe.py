"""A base that has lost its store can read no batch until it has the plan that the mesh runs."""

from meshjoin.scenario.model import ScheduledQuery
from tests.support.admission import PROBES
from tests.support.mesh import columns_of, summary

DRIEST = summary("driest", "SELECT min(saturation) AS saturation FROM soil")


def wiped_and_cut_off(for_s):
    """With the mesh's plan, which has a history that a fresh one would lack."""
    mesh = columns_of("base", "relay relay", "soil soil", seconds=300)
    mesh.running(PROBES, ScheduledQuery("driest", DRIEST, 250_000, 280_000)).run_to(335)
    plan = mesh.base.controller.log
    mesh.fault("partition", 0, for_s=for_s)
    mesh.fault("wipe", 0, for_s=5)
    return mesh, plan


def test_one_that_is_cut_off_writes_no_plan_and_fetches_that_one_when_it_can():
    mesh, plan = wiped_and_cut_off(for_s=100)
    assert mesh.run_to(430).base.controller.plan is None
    assert mesh.run_to(470).base.controller.log == plan
    mesh.keeps_every_promise()


def test_one_that_stays_cut_off_still_reports_every_window_in_time():
    mesh, _ = wiped_and_cut_off(for_s=None)
    mesh.keeps_every_promise()
