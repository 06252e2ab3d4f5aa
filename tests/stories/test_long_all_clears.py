"""After a long flood, or over a long window, an all-clear fetches only the readings that can decide."""

import pytest

from tests.support.watched import alarms, gauge, rain, story, watching

TOTAL = "SELECT node, sum(mm) AS v FROM rain GROUP BY node HAVING {}"


def longest_fetch_s(mesh, within_s):
    """Until its alarm clears."""
    spans_ms = [0]

    def has_cleared():
        spans_ms.extend(each.end_ms - each.start_ms for each in mesh.base.alarms.needs.values())
        return not alarms(mesh)

    mesh.run_until(has_cleared, within_s)
    return max(spans_ms) / 1000


@pytest.mark.slow
def test_a_total_of_over_a_day_that_is_above_its_band_does_not_clear_on_its_dry_last_hour():
    mesh = gauge(seconds=105_000).sampling_every(300_000, "rain")
    watching(mesh, TOTAL.format("v BETWEEN 50 AND 200"), "HOPPING (SIZE 25 HOURS, ADVANCE BY 15 MINUTES)")
    rain(rain(mesh.run_to(91_800), 30, 900), 0, 900)
    assert story(rain(rain(mesh, 90, 900), 0, 9_000)) == ["raised"]
    assert "above the query's reach" in alarms(mesh)[0].unknown_because


def test_the_steps_of_a_long_flood_are_fetched_while_it_lasts():
    total = "SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING v > 5"
    mesh = watching(gauge(step=50, seconds=6_000), total, "TUMBLING (SIZE 5 MINUTES)")
    rain(rain(rain(mesh, 4, 60), 8, 4_200), 4, 0)
    assert longest_fetch_s(mesh, 900) <= 900
