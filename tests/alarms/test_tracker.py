import pytest

from tests.alarms.ford import ITS_GAUGE, WINDOW_MS, Ford, window


@pytest.mark.parametrize(
    ("marks", "story"),
    [
        ("#.#.#", ""),
        ("#?#?#", ""),
        (".##", "raised"),
        ("##..#..#..", "raised"),
        ("##...", "raised cleared"),
        ("##...##", "raised cleared raised"),
        ("##" + 50 * "?", "raised unknown"),
        ("##??#", "raised unknown known"),
        ("##..?..", "raised unknown known"),
        ("##?...", "raised unknown known cleared"),
    ],
)
def test_only_windows_in_a_row_raise_or_clear(marks, story):
    assert Ford(raise_after=2, clear_after=3).report(marks).story == story.split()


def test_an_unknown_alarm_says_since_when_and_for_whom():
    alarm = Ford().report(".##???").alarm
    assert (alarm.state, alarm.since_ms, alarm.unknown_since_ms) == ("unknown", WINDOW_MS, 3 * WINDOW_MS)
    assert alarm.waiting_for == [ITS_GAUGE]


def test_revisions_that_show_a_dry_spell_do_not_clear_it_while_the_newest_window_is_unknown():
    ford = Ford().report("#????").revise(1, "...")
    assert ford.alarm.state == "unknown"
    assert ford.revise(4, ".").alarm.state == "cleared"


def test_a_flood_that_came_and_went_during_an_outage_is_one_late_alarm():
    ford = (
        Ford().report(".??????...").revise(1, ".##", value=3).revise(4, "#", value=7).revise(5, "#.", value=2)
    )
    assert ford.story == ["raised", "cleared"]
    alarm = ford.alarm
    assert (alarm.late, alarm.peak, alarm.since_ms, alarm.last_match_ms) == (
        True,
        7,
        2 * WINDOW_MS,
        6 * WINDOW_MS,
    )


def test_a_revision_can_complete_a_run():
    ford = Ford(raise_after=3).report("#?#").revise(1, "#")
    assert (ford.story, ford.alarm.late, ford.alarm.since_ms) == (["raised"], True, 0)


def test_revisions_move_the_start_of_a_flood_back():
    assert Ford().report("????#").revise(1, "###").alarm.since_ms == WINDOW_MS


def test_a_revision_of_a_flood_that_is_over_does_not_raise_it_again():
    assert Ford().report("#??...").revise(1, "##").story.count("raised") == 1


def test_the_value_is_the_newest_and_the_peak_the_worst():
    alarm = (
        Ford(worst="lowest")
        .report("#", value=5)
        .report("?")
        .report("#", value=4)
        .revise(1, "#", value=1)
        .alarm
    )
    assert (alarm.value, alarm.peak) == (4, 1)


def test_windows_on_either_side_of_a_pause_are_not_in_a_row():
    ford = Ford(clear_after=2).report("#.")
    ford.observe(ford.now_ms, window(100, "."))
    assert ford.alarm.is_open


def test_a_rule_that_can_see_nothing_holds_its_alarms_as_unknown():
    ford = Ford(clear_after=1).report("#")
    ford.lose_sight(ford.now_ms)
    ford.lose_sight(ford.now_ms)
    assert (ford.story, ford.alarm.unknown_since_ms) == (["raised", "unknown"], WINDOW_MS)


def test_the_first_to_acknowledge_is_on_record_until_the_end():
    ford = Ford().report("#")
    for name in ("asha", "ben"):
        ford.acknowledge(ford.now_ms, ford.alarm, name, "")
    assert ford.report("#...").story == ["raised", "acknowledged", "cleared"]
    assert ford.alarm.acknowledged_by == "asha"


def test_a_withdrawn_alarm_is_raised_afresh_if_the_place_goes_on_matching():
    ford = Ford(raise_after=2).report("##")
    ford.withdraw(ford.now_ms, ford.alarm, "asha", "a hose on the gauge")
    assert ford.report("#").story == ["raised", "withdrawn"]
    assert ford.report("#").story == ["raised", "withdrawn", "raised"]


def test_a_season_of_windows_is_not_kept():
    assert len(Ford().report(1000 * "##...").windows) < 10
