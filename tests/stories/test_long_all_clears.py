"""After a long flood, or over a long window, an all-clear fetches only the readings that can decide."""

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import summary
from tests.support.watched import alarms, gauge, rain, story, watching

TOTAL = "SELECT node, sum(mm) AS v FROM rain GROUP BY node HAVING {}"
PEAKS = "SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING v > 5"
TWO_HOURS = "HOPPING (SIZE 2 HOURS, ADVANCE BY 15 MINUTES)"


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
    watching(mesh, TOTAL.format("v > 100"), TWO_HOURS)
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
    mesh = watching(gauge(step=50, seconds=6_000), PEAKS, "TUMBLING (SIZE 5 MINUTES)")
    rain(rain(rain(mesh, 4, 60), 8, 4_200), 4, 0)
    assert longest_fetch_s(mesh, 900) <= 900


@known_issue("steps-cost-a-floods-readings")
def test_and_cost_little():
    def radio_mj(**limits):
        mesh = watching(gauge(seconds=6_000, **limits), PEAKS, "TUMBLING (SIZE 5 MINUTES)")
        assert story(rain(rain(rain(mesh, 4, 60), 8, 4_200), 4, 1_000)) == ["raised", "cleared"]
        return mesh.radio_mj(1)

    with_steps, without = radio_mj(step=50), radio_mj()
    promised(with_steps < 1.05 * without, (with_steps, without))


@known_issue("long-derived-rule-clears-slowly")
def test_a_total_of_hours_over_reports_needs_only_its_last_minutes_too():
    fallen = summary(
        "fallen", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node", "TUMBLING (SIZE 15 MINUTES)"
    )
    total = TOTAL.format("v > 100").replace("rain", "fallen")
    mesh = gauge(seconds=12_000).running(fallen, summary("wet", total, TWO_HOURS))
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"], value="v"))
    assert alarms(rain(rain(rain(mesh, 0, 700), 9, 200), 0.1, 7_200))
    promised(longest_fetch_s(mesh, 3_000) < 2_000, "it fetches the whole window")


def test_rules_that_clear_at_many_places_do_so_in_turns(monkeypatch):
    monkeypatch.setattr("meshjoin.base.alarms.clearing.PLACES_AT_ONCE", 1)
    mesh = gauge().running(summary("one", PEAKS), summary("other", PEAKS))
    for name in "one", "other":
        mesh.base.alarms.set_rule(240_000, name, Rule(place=["node"]))
    events = rain(rain(mesh, 9, 90), 0, 150).base.store.read(records.events)
    assert len({each.at_ms for each in events if each.change == "cleared"}) == 2
