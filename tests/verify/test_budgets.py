import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE


def test_a_running_node_saves_every_reading(run):
    run.saved.remove((FAR_PROBE, 19_000))
    assert run.breaks(Promise.SAVED, "taken and not saved, from 19 s")


def test_a_sleeping_node_does_too(run):
    run.schedule("sleep", FAR_PROBE, 0, 60_000)
    run.saved.remove((FAR_PROBE, 19_000))
    assert run.breaks(Promise.SAVED, "taken and not saved")


def test_a_paused_node_saves_none(run):
    run.schedule("pause", FAR_PROBE, 10_000, 30_000)
    assert run.breaks(Promise.SAVED, "1 readings were saved and cannot have been taken")


def test_a_reading_cannot_be_invented(run):
    run.saved.append((FAR_PROBE, 12_345))
    assert run.breaks(Promise.SAVED, "cannot have been taken")


@pytest.mark.parametrize(("peaks", "saying"), [((32_769, 0), "RAM"), ((0, 524_289), "flash")])
def test_memory_has_limits(run, peaks, saying):
    run.memory[GAUGE] = peaks
    assert run.breaks(Promise.WITHIN_BUDGET, saying)


def test_every_node_accounts_for_its_memory(run):
    del run.memory[GAUGE]
    assert run.breaks(Promise.WITHIN_BUDGET, "no line")


def test_only_listed_queries_may_be_refused(run):
    run.admissions = [{"query": "flood", "admitted": False, "reason": "too hungry"}]
    assert run.verdict().broken()[Promise.WITHIN_BUDGET] == ["flood was refused: too hungry"]


def test_every_query_gets_a_decision(run):
    run.admissions = []
    assert "neither admitted nor refused" in run.verdict().broken()[Promise.WITHIN_BUDGET][0]


def test_the_season_binds_only_where_the_scenario_says_so(run):
    run.set(season_days=700, must_last_season=False)
    assert run.holds()
    run.set(must_last_season=True)
    assert run.breaks(Promise.WITHIN_BUDGET, f"node {GAUGE} lasts")


def test_a_program_that_raised_is_not_excused_like_a_power_cut(run):
    run.facts = {"program_failures": 1}
    assert run.breaks(Promise.NO_FAILURE, "failures.log")
