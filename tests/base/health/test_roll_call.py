"""When the roll is called, for how long the base listens, and what it makes of silence."""

from itertools import count

import numpy as np

from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import UNHEARD_CALLS, RollCall
from meshjoin.base.health.topology import Topology
from meshjoin.wire.messages import Flood
from tests.base import crowd
from tests.base.crowd import DEPLOYMENT, EVERYONE, SIZE
from tests.base.health import road

START_MS = 100_000


class Caller:
    def __init__(self, monitor=None, deployment=DEPLOYMENT):
        self.monitor, self.now_ms = monitor or crowd.monitor(), START_MS
        self.roll_call, self.heard_ms = RollCall(deployment, self.monitor, START_MS), 0

    def is_due(self, is_unechoed=False):
        return self.roll_call.is_due(self.now_ms, is_unechoed)

    def wait_until_due(self, at_most_ms=3_600_000):
        """Returns how long that took, or None."""
        from_ms = self.now_ms
        while not self.is_due() and self.now_ms < from_ms + at_most_ms:
            self.now_ms += 200
        return self.now_ms - from_ms if self.is_due() else None

    def call(self, answering, keep_answering=False):
        """They answer after a second. If there are any, the base's neighbours have passed the call on."""
        self.flood = self.roll_call.begin(called_ms := self.now_ms, Flood(self.now_ms // 1000))
        assert not self.is_due(), "one at a time"
        outcome = None
        while not outcome:
            self.now_ms += 200
            if answering and (self.now_ms == called_ms + 1_000 or keep_answering):
                self.monitor.heard(self.now_ms, answering)
                self.heard_ms = self.roll_call.answered_ms = self.now_ms
            outcome = self.roll_call.end(self.now_ms, self.heard_ms, self.flood.stamp_s * bool(answering))
        self.took_ms = self.now_ms - called_ms
        return outcome


def settled():
    (caller := Caller()).call(EVERYONE)
    assert caller.wait_until_due(600_000) is None
    return caller


def test_it_is_called_at_the_start_and_ends_as_soon_as_everyone_has_answered():
    caller = Caller()
    assert not caller.roll_call.is_due(START_MS - 1, False) and caller.is_due()
    assert not len(caller.call(EVERYONE).silent) and caller.took_ms == 1_000


def test_after_that_it_is_called_only_if_no_neighbour_passes_a_flood_on():
    assert not (caller := settled()).is_due() and caller.is_due(is_unechoed=True)


def test_whoever_does_not_answer_is_suspected():
    caller = Caller()
    assert caller.call(EVERYONE[:-5]).silent.tolist() == EVERYONE[-5:]
    assert np.flatnonzero(caller.monitor.detector.state != ALIVE).tolist() == EVERYONE[-5:]


def test_a_deeper_mesh_and_hellos_are_given_longer():
    shallow, deep = Caller(road.monitor(), road.DEPLOYMENT), Caller()
    unknown = Caller(Monitor(Topology(DEPLOYMENT), SIZE))
    shallow.call([*range(1, road.SIZE - 1)])
    for caller in (deep, unknown):
        caller.call(EVERYONE[:-1])
    assert shallow.took_ms < deep.took_ms < unknown.took_ms
    assert not deep.flood.hellos_over_s and unknown.flood.hellos_over_s


def test_it_goes_on_while_answers_come_but_not_for_ever_and_then_nobody_is_said_to_have_ignored_it():
    quiet, busy = Caller(), Caller()
    quiet.call(EVERYONE[:-1])
    assert not len(busy.call(EVERYONE[:-1], keep_answering=True).silent)
    assert quiet.took_ms < busy.took_ms <= 3 * quiet.took_ms


def test_a_call_that_nobody_heard_is_repeated_at_once_and_is_no_verdict_until_several_have_failed():
    caller = Caller()
    for _ in range(UNHEARD_CALLS - 1):
        assert not caller.call([]).is_isolated and caller.monitor.reach.reachable.all() and caller.is_due()
    assert caller.call([]).is_isolated and caller.monitor.reach.reachable.sum() == 1


def test_a_base_that_is_cut_off_goes_on_calling_and_calls_at_once_when_it_hears_anything():
    caller = Caller()
    for _ in range(20):
        assert caller.wait_until_due(10_000) is not None
        caller.call([])
    assert not caller.is_due()
    caller.roll_call.on_heard(caller.now_ms)
    assert caller.is_due()


def test_while_much_of_the_mesh_has_never_been_heard_it_is_repeated_ever_more_rarely():
    caller, gaps_ms = Caller(Monitor(Topology(DEPLOYMENT), SIZE)), []
    for _ in range(6):
        caller.call(EVERYONE[:10])
        gaps_ms.append(caller.wait_until_due())
    assert gaps_ms == sorted(gaps_ms) and gaps_ms[0] <= 30_000 and 600_000 < gaps_ms[-1] < 1_800_000


def test_where_each_call_fills_the_air_and_its_echo_is_late_the_base_waits_longer_until_one_is_echoed():
    """As when a hundred nodes all hear each other."""
    roll_call, stamps_s = Caller().roll_call, []
    for now_ms in range(START_MS, START_MS + 300_000, 200):
        echoed_s = max((stamp_s for stamp_s in stamps_s if 1000 * stamp_s + 12_000 <= now_ms), default=0)
        if (outcome := roll_call.end(now_ms, now_ms, echoed_s)) and len(outcome.silent):
            break
        if roll_call.is_due(now_ms, is_unechoed=False):
            stamps_s.append(roll_call.begin(now_ms, Flood(now_ms // 1000)).stamp_s)
    assert len(stamps_s) == 3


def call_while_detours_come(for_ms):
    """Few answer, as the others' answers give way to evidence."""
    caller = Caller()
    roll_call, flood = caller.roll_call, caller.roll_call.begin(START_MS, Flood(START_MS // 1000))
    caller.monitor.heard(START_MS, EVERYONE[:10])
    for now_ms in count(START_MS, 200):
        roll_call.crowded_out_ms = min(now_ms, START_MS + for_ms)
        if roll_call.end(now_ms, roll_call.crowded_out_ms, flood.stamp_s):
            return now_ms - START_MS, (caller.monitor.detector.state != ALIVE).sum()


def test_nobody_is_suspected_while_many_are_silent_and_detours_keep_coming():
    usual_ms, suspects = call_while_detours_come(0)
    assert suspects == len(EVERYONE) - 10
    took_ms, suspects = call_while_detours_come(usual_ms + 10_000)
    assert took_ms > usual_ms + 10_000 and suspects == len(EVERYONE) - 10
    took_ms, suspects = call_while_detours_come(3_600_000)
    assert took_ms <= usual_ms + 31_000 and not suspects
