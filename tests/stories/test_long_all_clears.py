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


@pytest.mark.parametrize("skips, fetched_s", [(False, range(1, 2_000)), (True, range(7_000, 9_000))])
def test_a_total_of_hours_needs_only_its_last_minutes_unless_it_lacks_a_sample(skips, fetched_s):
    mesh = gauge(seconds=12_000).not_sampling(1, 5_000, 5_000 + 10 * skips)
    watching(mesh, TOTAL.format("v > 100"), "HOPPING (SIZE 2 HOURS, ADVANCE BY 15 MINUTES)")
    rain(rain(rain(mesh, 0, 700), 9, 200), 0.1, 7_200)
    assert alarms(mesh) and int(longest_fetch_s(mesh, 3_000)) in fetched_s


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
