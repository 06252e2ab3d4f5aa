import pytest

from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.store.store import QueryRecord
from tests.support.programs import RELAYS, noted
from tests.support.scenarios import fault, line

QUERIES = [
    ScheduledQuery("old", "OLD", 0, 400_000),
    ScheduledQuery("kept", "KEPT", 0),
    ScheduledQuery("new", "NEW", 300_000),
    ScheduledQuery("late", "LATE", 705_000),
]


def planned(harm, run):
    mesh = Simulation(line(1, 750, [harm], QUERIES), run, software=RELAYS)
    mesh.run_until(750_000)
    mesh.finish()


def injected(harm, run):
    mesh = Simulation(line(1, 750, [], QUERIES), run, software=RELAYS)
    mesh.run_until(harm.start_ms)
    mesh.inject(harm)
    mesh.run_until(750_000)
    mesh.finish()


def with_processes(harm, run):
    LiveRun(line(1, 750, [harm], QUERIES), run, Options(1_000, software=RELAYS)).run()


def restored(run):
    """When, and then of each query its text and its times."""
    [(now_ms, _, rows, _)] = noted(run, "restore")
    return now_ms, [(r.sql, r.submitted_ms, r.dropped_ms) for r in map(QueryRecord._make, rows)]


def readings_s(run):
    return [ts // 1000 for _, _, ts, _ in noted(run, "reading")]


@pytest.mark.parametrize("play", [planned, injected, with_processes])
def test_a_wiped_base_is_given_back_its_queries_and_then_the_orders_that_waited(play, tmp_path):
    play(fault("wipe", 700, 710, 0), tmp_path)
    assert noted(tmp_path, "boot") == [(710_000,)]
    assert restored(tmp_path) == (710_000, [("OLD", 0, 400_000), ("KEPT", 0, None), ("NEW", 300_000, None)])
    assert noted(tmp_path, "restore")[0][-1] == 710_000  # the end of the wipe
    assert noted(tmp_path, "submit") == [(710_000, "LATE", 705_000)]
    assert noted(tmp_path, "drop") == []
    assert readings_s(tmp_path) == list(range(701, 750, 10))


@pytest.mark.parametrize("play", [planned, injected, with_processes])
def test_a_base_that_is_rolled_back_loses_ten_minutes_and_is_given_the_changes_of_that_time(play, tmp_path):
    play(fault("rollback", 700, 710, 0), tmp_path)
    assert noted(tmp_path, "submit") == [(0, "OLD", 0), (0, "KEPT", 0), (710_000, "LATE", 705_000)]
    assert restored(tmp_path) == (710_000, [("OLD", 0, 400_000), ("NEW", 300_000, None)])
    assert noted(tmp_path, "drop") == []
    assert readings_s(tmp_path) == [*range(1, 100, 10), *range(701, 750, 10)]


@pytest.mark.parametrize("play", [planned, with_processes])
@pytest.mark.parametrize("back_s", [70, 650])
def test_the_store_is_rolled_back_as_far_as_the_fault_says(play, back_s, tmp_path):
    play(fault("rollback", 700, 710, 0, back_s=back_s), tmp_path)
    assert readings_s(tmp_path) == [*range(1, 700 - back_s, 10), *range(701, 750, 10)]


def test_a_rollback_to_before_the_start_leaves_nothing_but_owes_everything(tmp_path):
    planned(fault("rollback", 200, 210, 0), tmp_path)
    assert noted(tmp_path, "boot") == [(210_000,)]
    assert restored(tmp_path) == (210_000, [("OLD", 0, None), ("KEPT", 0, None)])
    assert noted(tmp_path, "restore")[0][-1] == 0  # no wipe


def test_a_query_that_the_scenario_never_scheduled_is_repeated_too(tmp_path):
    mesh = Simulation(line(1, 100, [fault("wipe", 50, 60, 0)]), tmp_path, software=RELAYS)
    mesh.run_until(20_000)
    mesh.base.submit(20_000, "LIVE", 20_000)
    mesh.run_until(70_000)
    mesh.finish()
    assert restored(tmp_path) == (60_000, [("LIVE", 20_000, None)])
