import pytest

from meshjoin.base.health.detector import ALIVE, DOWN, GONE, SUSPECT, Detector, Event

HEARD, MISSED, PROBE_FAILED, NEW_ROUND, LONG_SILENCE, WAY_OPENED = Event
WAY_TO = {
    ALIVE: [],
    SUSPECT: [MISSED],
    DOWN: [MISSED, PROBE_FAILED],
    GONE: [MISSED, PROBE_FAILED, LONG_SILENCE],
}
# By state: what it becomes after each event, in the order above.
TABLE = {
    ALIVE: [ALIVE, SUSPECT, ALIVE, ALIVE, ALIVE, ALIVE],
    SUSPECT: [ALIVE, SUSPECT, DOWN, SUSPECT, SUSPECT, ALIVE],
    DOWN: [ALIVE, DOWN, DOWN, SUSPECT, GONE, DOWN],
    GONE: [ALIVE, GONE, GONE, GONE, GONE, GONE],
}


@pytest.mark.parametrize("event", Event)
@pytest.mark.parametrize("state", TABLE)
def test_the_table(state, event):
    detector = Detector(3, 0)
    for each in (*WAY_TO[state], event):
        detector.apply(0, [0, 1], each)
    assert detector.state.tolist() == [ALIVE, TABLE[state][event], ALIVE], "the base never doubts itself"


def after(*events, started_ms=0):
    detector = Detector(2, started_ms)
    for at_s, event in events:
        detector.apply(1000 * at_s, [1], event)
    return detector


def test_a_node_was_away_only_if_it_fell_silent_as_the_span_began_and_stayed_so():
    detector = after((10, HEARD), (1_060, MISSED), (1_070, PROBE_FAILED), (1_120, NEW_ROUND), (2_000, HEARD))
    assert detector.absences.was_away(1, 1_000_000, 1_990_000)
    assert not detector.absences.was_away(1, 460_000, 1_990_000), (
        "it ran for as long as a rollback takes away"
    )
    assert not detector.absences.was_away(1, 1_000_000, 2_010_000)


def test_a_node_that_has_never_been_heard_was_away_from_the_start_unless_the_base_itself_has_restarted():
    events = (900, MISSED), (2_000, HEARD)
    assert after(*events).absences.was_away(1, 0, 1_990_000)
    assert not after(*events, started_ms=800_000).absences.was_away(1, 0, 1_990_000)
