"""An alarm whose windows are shortened leaves no time unwatched."""

from itertools import product

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.mesh import columns_of, summary

PEAK = "SELECT node, max(mm) AS mm FROM rain WHERE mm > 8 GROUP BY node"
TUMBLING, HOPPING = "TUMBLING (SIZE {} MINUTES)", "HOPPING (SIZE 20 MINUTES, ADVANCE BY 10 MINUTES)"


def replace(mesh, at_s, minutes):
    assert (
        mesh.run_to(at_s)
        .base.catalog_api.replace(1000 * at_s, summary("wet", PEAK, TUMBLING.format(minutes)))
        .admitted
    )


def shortened_after_a_flood(window):
    mesh = columns_of("base", "rain rain", seconds=2_400).running(summary("wet", PEAK, window))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    mesh.run_to(1_820).measure(at=[1], rain=60)
    mesh.run_to(2_000).measure(rain=0)
    replace(mesh, 2_020, 1)
    return mesh


def told(mesh):
    events = [(each.alarm.nodes[0], each.change) for each in mesh.run_to(2_600).archive.read(records.events)]
    assert not mesh.verdict(operated=True).violations
    return events


@pytest.mark.parametrize("window", [TUMBLING.format(10), HOPPING])
@pytest.mark.parametrize("then", [None, "crash", "wipe", 2, 5])
def test_the_old_text_finishes_its_window_and_its_flood_is_told(window, then):
    mesh = shortened_after_a_flood(window)
    if isinstance(then, int):
        replace(mesh, 2_100, minutes=then)
    elif then:
        mesh.run_to(2_250).fault(then, 0, for_s=10)
    assert told(mesh) == [(1, "raised"), (1, "cleared")]


def test_that_window_clears_no_alarm_of_the_new_text():
    mesh = shortened_after_a_flood(TUMBLING.format(10))
    mesh.base.catalog_api.replace(2_020_000, summary("wet", PEAK.replace("8", "3"), TUMBLING.format(2)))
    mesh.measure(at=[2], rain=5)
    assert told(mesh) == [(2, "raised"), (1, "raised"), (1, "cleared")]


def rain(mesh, from_s, until_s, mm=60):
    mesh.run_to(from_s).measure(at=[2], rain=mm)
    mesh.run_to(until_s).measure(rain=0)


def told_at_2(mesh):
    told(mesh)
    own = (e for e in mesh.archive.read(records.events) if (e.alarm.rule, e.alarm.nodes) == ("wet", [2]))
    return [each.change for each in own if each.change not in ("unknown", "known")]


@pytest.mark.parametrize(
    "span_s, is_cut_off", [*product([(2_225, 2_275), (2_345, 2_375), (2_345, 2_500)], [False, True])]
)
def test_a_flood_that_both_texts_have_is_told_once(span_s, is_cut_off):
    mesh = shortened_after_a_flood(TUMBLING.format(10))
    if is_cut_off:
        mesh.run_to(2_200).fault("partition", 2, for_s=330)
    rain(mesh, *span_s)
    assert told_at_2(mesh) == ["raised", "cleared"]


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_two_floods_in_the_old_texts_last_window_are_both_told(is_cut_off):
    mesh = shortened_after_a_flood(TUMBLING.format(10))
    if is_cut_off:
        mesh.run_to(2_160).fault("partition", 2, for_s=370)
    rain(mesh, 2_165, 2_195)
    rain(mesh, 2_285, 2_315)
    assert told_at_2(mesh) == ["raised", "cleared"] * 2


def test_the_old_text_escalates_that_flood_if_it_was_worse_before_the_new_text_began():
    graded = PEAK.replace("AS mm", "AS mm, if(max(mm) > 50, 'severe', 'warning') AS grade")
    mesh = columns_of("base", "rain rain", seconds=2_400).running(summary("wet", graded, TUMBLING.format(10)))
    rule = Rule(place=["node"], severity_column="grade", clear_after=1)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", rule)
    rain(mesh, 1_820, 2_000)
    mesh.run_to(2_020).base.catalog_api.replace(2_020_000, summary("wet", graded, TUMBLING.format(1)))
    rain(mesh, 2_225, 2_275, mm=10)
    assert told_at_2(mesh) == ["raised", "cleared", "escalated"]


def test_a_cut_off_gauges_flood_across_the_end_of_the_old_window_is_told_once():
    mesh = shortened_after_a_flood(TUMBLING.format(10))
    mesh.run_to(2_200).fault("partition", 2, for_s=330)
    rain(mesh, 2_345, 2_435)
    assert told_at_2(mesh) == ["raised", "cleared"]


def test_but_one_that_only_the_old_text_has_is_told_once_the_minutes_between_prove_quiet():
    mesh = columns_of("base", "rain rain", seconds=2_400).running(summary("wet", PEAK, TUMBLING.format(10)))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    rain(mesh, 1_820, 1_900)
    replace(mesh, 2_020, 1)
    mesh.run_to(2_200).fault("partition", 2, for_s=330)
    rain(mesh, 2_405, 2_435)
    assert told_at_2(mesh) == ["raised", "cleared"] * 2


def shortened(minutes):
    mesh = columns_of("base", "rain rain", seconds=3_000).running(summary("wet", PEAK, TUMBLING.format(10)))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    replace(mesh, 1_820, minutes)
    return mesh


def pages(mesh):
    events = mesh.run_to(3_000).archive.read(records.events)
    own = (each for each in events if each.alarm.rule == "wet")
    return [each.change for each in own if each.change in ("raised", "escalated")]


def test_a_neighbours_return_in_a_second_flood_does_not_tell_the_first_again():
    mesh = shortened(1)
    mesh.run_to(2_100).fault("partition", 1, for_s=560)
    rain(mesh, 2_165, 2_195)
    rain(mesh, 2_525, 2_900)
    assert pages(mesh) == ["raised"] * 2


def test_a_flood_is_not_told_again_when_the_minutes_before_it_prove_quiet():
    mesh = shortened(5)
    mesh.fault("partition", 2, for_s=530)
    replace(mesh, 2_120, 1)
    rain(mesh, 2_345, 2_395)
    assert pages(mesh) == ["raised"]


def test_a_longer_text_that_is_undone_before_its_first_window_never_has_one():
    mesh = columns_of("base", "rain", seconds=2_400).running(summary("wet", PEAK, TUMBLING.format(1)))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    replace(mesh, 1_250, 20)
    replace(mesh, 1_260, 1)
    assert told(mesh) == []
    spans = sorted({(each.window_start, each.window_end) for each in mesh.reports()})
    assert spans == [(ms, ms + 60_000) for ms in range(240_000, spans[-1][1], 60_000)]
