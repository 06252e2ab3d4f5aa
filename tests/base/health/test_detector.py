import pytest

from meshjoin.base.health.detector import ALIVE, DOWN, GONE, SUSPECT, Detector, Event

HEARD, MISSED, PING_FAILED, NEW_ROUND, LONG_SILENCE = Event
WAY_TO = {
    ALIVE: [],
    SUSPECT: [MISSED],
    DOWN: [MISSED, PING_FAILED],
    GONE: [MISSED, PING_FAILED, LONG_SILENCE],
}
# By state: what it becomes after each event, in the order above.
TABLE = {
    ALIVE: [ALIVE, SUSPECT, ALIVE, ALIVE, ALIVE],
    SUSPECT: [ALIVE, SUSPECT, DOWN, SUSPECT, SUSPECT],
    DOWN: [ALIVE, DOWN, DOWN, SUSPECT, GONE],
    GONE: [ALIVE, GONE, GONE, GONE, GONE],
}


@pytest.mark.parametrize("event", Event)
@pytest.mark.parametrize("state", TABLE)
def test_the_table(state, event):
    detector = Detector(3)
    for each in (*WAY_TO[state], event):
        detector.apply(0, [0, 1], each)
    assert detector.state.tolist() == [ALIVE, TABLE[state][event], ALIVE], "the base never doubts itself"
