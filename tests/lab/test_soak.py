"""A short soak. `meshjoin soak` runs the same for three days."""

import pytest

from meshjoin.base.results import eviction
from meshjoin.lab.soak import FLASH_BYTES, HOUR_MS, QUERIES, WEIGHINGS, soak, soak_scenario
from meshjoin.node import fragments
from meshjoin.node.log import horizon_ms, most_records_per_period

HOURS = 4
ADVANCE_MS = 30_000


@pytest.mark.parametrize("asks_partners", [False, True])
def test_hours_of_faults_on_wrapping_logs_keep_every_promise_and_memory_levels_off(
    tmp_path, monkeypatch, asks_partners
):
    """The dead gauge's partners complete its windows early. Only if they are not asked do those windows pile
    up until the horizon, as they would for a query of the gauge alone."""
    if not asks_partners:
        monkeypatch.setattr(eviction, "AGEING_SHARE", 1_000)
    monkeypatch.setattr(eviction, "HORIZON_MS", HOUR_MS)  # instead of a day, so that this run outlasts it
    monkeypatch.setattr(fragments, "REMEMBERED", 8)  # and so that it fills the plan's caches early
    table = soak_scenario(0.5, tmp_path, 1).deployment.settings.tables["rain"]
    assert horizon_ms(table, FLASH_BYTES) < HOURS * HOUR_MS / 3
    soaked = soak(HOURS, tmp_path)
    assert [str(violation) for violation in soaked.verdict.violations] == []
    earlier, last = soaked.weighings[2 * WEIGHINGS // 3 - 1], soaked.weighings[-1]
    if asks_partners:  # after two thirds of a log at its worst rate, and before it is full
        in_a_log = horizon_ms(table, FLASH_BYTES) // most_records_per_period(table) // ADVANCE_MS
        unaged = 2 * in_a_log // 3 - 2  # less the window under way, and the one that awaits its report
        assert all(QUERIES * unaged <= each.open_windows < QUERIES * in_a_log for each in (earlier, last))
    else:
        assert earlier.open_windows > 100
    assert last.base_objects_bytes < 1.2 * earlier.base_objects_bytes
    assert last.node_objects_bytes < 1.5 * soaked.weighings[0].node_objects_bytes
