"""A dead node costs the base the same in every hour, and one that returns is still joined in ten minutes."""

from unittest.mock import patch

import pytest

from meshjoin.base import program
from meshjoin.base.results import eviction
from meshjoin.base.results.completeness import CompletenessCheck
from meshjoin.deployment import Hardware
from meshjoin.net.ports import NEVER
from meshjoin.store.store import Store
from tests.support.days import HOUR
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, columns_of, summary

LISTING = summary("archive", "SELECT node, ts, mm FROM rain")
CATCH_UP_S = 602


@pytest.fixture
def short_horizon(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)


def counting(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def incomplete_in(mesh):
    return [(each.query, each.window_start) for each in mesh.base.store.open_reports(0)]


@pytest.mark.slow
def test_memory_work_and_a_restart_are_the_same_after_five_hours_as_after_two(monkeypatch):
    monkeypatch.setattr(program, "RELOADS_FROM_MS", 0)
    mesh = columns_of("base", "rain rain soil", seconds=6 * HOUR).running(LISTING, FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(300).fault("crash", 1)

    def costs_at(hour):
        mesh.run_to(hour * HOUR - 600)
        with counting(CompletenessCheck, "find_needs") as judged:
            windows = mesh.run_to(hour * HOUR).base.windows
        readings, batches = windows.evidence.ledger.readings(0, NEVER), windows.evidence._rounds.batches
        held = len(readings.ts), len(batches), windows.incomplete_windows
        mesh.fault("crash", 0, for_s=2)
        with (
            counting(CompletenessCheck, "find_needs") as again,
            counting(Store, "open_reports_starting") as reopened,
        ):
            mesh.run_to(hour * HOUR + 300)
        assert not reopened.call_count, "a base that has just started takes the dead for living"
        return *held, judged.call_count, again.call_count

    early, late = costs_at(2), costs_at(5)
    assert all(0 < later <= 1.1 * earlier for earlier, later in zip(early, late, strict=True)), (early, late)
    assert len(incomplete_in(mesh)) > 2 * 4.9 * 120


@pytest.mark.parametrize("kills_s", [(), (3, 20, 45)])
def test_a_gauge_whose_absence_takes_many_slices_is_joined_in_ten_minutes(
    short_horizon, monkeypatch, kills_s
):
    monkeypatch.setattr(eviction, "SLICE_WINDOWS", 60)
    mesh = columns_of("base", "relay", "rain soil soil", seconds=5_400).running(LISTING, FLASH_FLOOD, TOTAL)
    mesh.run_to(290).fault("sleep", 2, for_s=4_310)
    mesh.measure(**STORM)  # of which the probes, being dormant, say nothing
    assert len(incomplete_in(mesh.run_to(4_600))) > 400 > 10 * mesh.base.windows.incomplete_windows
    for after_s in kills_s:
        mesh.run_to(4_600 + after_s).fault("crash", 0, for_s=2)
    assert not incomplete_in(mesh.run_to(4_600 + CATCH_UP_S))
    mesh.keeps_every_promise()


@pytest.mark.parametrize("restarts", [False, True])
def test_partners_are_spared_evicted_until_their_logs_could_wrap(short_horizon, restarts):
    mesh = columns_of("base", "relay", "rain soil soil", seconds=6_000, hardware=Hardware(flash_bytes=4_800))
    mesh.running(FLASH_FLOOD).run_to(295).fault("sleep", 2, for_s=100)
    mesh.measure(**STORM)
    mesh.run_to(390).fault("crash", 2, for_s=4_900)
    assert mesh.run_to(900).base.windows._evicted.spans[2][0] < 330_000
    assert not mesh.has_reached_base(3, 330, 360)
    if restarts:
        mesh.fault("crash", 0, for_s=2)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(0, {2: "unreachable"}), (18, {})]


def test_a_store_that_has_not_noted_how_old_its_open_windows_are_is_searched_as_far_as_a_log(monkeypatch):
    """Earlier releases kept them in memory for so long."""
    mesh = columns_of("base", "rain soil", seconds=3_600).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(290).fault("sleep", 1, for_s=2_500)
    mesh.run_to(2_700).base.store.write("DELETE FROM state WHERE key = ?", [eviction.OPEN_FROM])
    mesh.fault("crash", 0, for_s=2)
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh.keeps_every_promise()
    assert not [each for each in {r.window_start: r for r in mesh.reports()}.values() if each.missing]
