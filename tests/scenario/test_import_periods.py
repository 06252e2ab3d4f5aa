"""A table's period must suit each of its stations, or an alarm takes the slower for stopped."""

from datetime import datetime, timedelta

import pytest

from tests.support.importing import TWO_GAUGES, imported


@pytest.mark.parametrize(
    "minutes, period_minutes, burst",
    [(range(0, 1_440, 60), 60, 12), ((0, 700), 5, 1)],
    ids=["hourly", "stray"],
)
def test_a_slower_station_sets_the_period_if_it_keeps_its_pace(tmp_path, minutes, period_minutes, burst):
    lines = (
        f"{name},{datetime(2026, 4, 6) + timedelta(minutes=minute):%Y-%m-%dT%H:%MZ},0.2\n"
        for name, own in [("Mill", minutes), ("Ridge", range(0, 1_440, 5))]
        for minute in own
    )
    scenario, _ = imported(tmp_path, TWO_GAUGES, "station,time,mm\n" + "".join(lines))
    table = scenario.deployment.settings.tables["rain"]
    assert (table.period_ms, table.burst) == (60_000 * period_minutes, burst)
