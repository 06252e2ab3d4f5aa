import pytest

from meshjoin.base.health.detector import ALIVE, DOWN, GONE, SUSPECT, Detector, Event

HEARD, MISSED, PROBE_FAILED, NEW_ROUND, LONG_SILENCE, OTHERS_BACK = Event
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
    DOWN: [ALIVE, DOWN, DOWN, SUSPECT, GONE, ALIVE],
    GONE: [ALIVE, GONE, GONE, GONE, GONE, GONE],
}


@pytest.mark.parametrize("event", Event)
@pytest.mark.parametrize("state", TABLE)
def test_the_table(state, event):
    detector = Detector(3)
    for each in (*WAY_TO[state], event):
        detector.apply(0, [0, 1], each)
    assert detector.state.tolist() == [ALIVE, TABLE[state][event], ALIVE], "the base never doubts itself"


@pytest.mark.parametrize("event", Event)
def test_the_time_of_a_change_is_noted_only_for_the_nodes_that_change(event):
    detector = Detector(1 + len(TABLE))
    for station, state in enumerate(TABLE, 1):
        for each in WAY_TO[state]:
            detector.apply(0, [station], each)
    detector.apply(10, [1, 2, 3, 4], event)
    changes = [(state, after[event]) for state, after in TABLE.items()]
    assert (detector.suspected_ms[1:] == 10).tolist() == [was == ALIVE != now for was, now in changes]
    assert (detector.returned_ms[1:] == 10).tolist() == [was != ALIVE == now for was, now in changes]
    assert (detector.down_ms[1:] == 10).tolist() == [was != DOWN == now for was, now in changes]


def test_a_failed_probe_counts_until_the_node_is_heard_again():
    detector, found = Detector(2), []
    for now_ms, event in enumerate([MISSED, PROBE_FAILED, NEW_ROUND, HEARD, MISSED, PROBE_FAILED]):
        detector.apply(now_ms, [1], event)
        found.append(detector.found_down_since()[1])
    assert found == [False, True, True, False, False, True]
    assert detector.found_down_since(5)[1] and not detector.found_down_since(6)[1]
