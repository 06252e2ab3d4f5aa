"""The call: one flood that reaches sources by every route that works, where source routes will not do.

A call names sources, and `Segments` says what it asks of them. It may also be a *replay*: each node whose
parent is gone then sends its latest wave another way. And every node that missed the flood before says that
it is back, so those that are long dead need not be named.

Each source that is lacking has one state. It is the first of these that fits:

    state      the source                                           source routes      cause for a call
    CALLED     is one of a crowd whose call has not had its time    no                 no
    DEAF       is one of a crowd out of reach, and ignores calls    no                 once in a round
    HIDDEN     is one of a crowd out of reach                       no                 yes
    COMING     is one of a crowd whose round is coming in, in time  no                 no
    IN_CROWD   is one of a crowd that is missing from a live round  unless it is named yes
    OVERDUE    should have answered a source route by now           yes                twice in a round
    NEW        any other                                            yes                no

So a source within reach waits only for its own call or its own wave, and never for another's.
"""

from collections import Counter
from collections.abc import Container
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, DOWN, Event
from meshjoin.base.health.monitor import Monitor, Reach, sharing
from meshjoin.base.health.tree import is_behind
from meshjoin.base.repair.answer_sizes import AnswerSizes
from meshjoin.base.repair.census import Census
from meshjoin.base.repair.needs import CROWD, FEW_SOURCES, Lacking, Needs
from meshjoin.base.repair.segments import Segments
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.planner.workload import Workload
from meshjoin.wire import codec
from meshjoin.wire.messages import Flood

HOP_TRIES, SEGMENT_TRIES, LEAST_HOPS = 4, 30, 12  # for a call to cross the mesh and its answers to come back
AWAITED_CROSSINGS = 2  # of that time, for which a source within reach is left to its call
SEEKING_CROSSINGS = 3  # the same for a suspect, if its answer may meet a partition
STALLED_TRIES = 40  # without an answer to a source route
ROUTED_SHARE = 0.25  # of the time to the deadline, that source routes have to themselves at most
PINGED_SHARE = 0.5  # the same for a suspect, which is most likely dead, and would ignore a call
FLOWING_TRIES = 70  # in which more than a few sources come, while a queue drains
FEW_FAILURES = 4  # in half a minute, that give no cause to expect more
DEAF_CALLS = 2  # that a source ignores, before it is taken to be cut off
MOST_DOUBLINGS = 3  # of the pause between calls whose answers do not come
UNNOTICED_MS = 10_000  # for which a gateway may have been lost before the base knows
UNSENT_SHARE = 0.2  # of a round, in which waves are missing only because they are still being gathered
STRANDED = 2 * CROWD  # sources behind failed nodes, that are worth a replay


class State(IntEnum):
    NEW = 0
    OVERDUE = 1
    IN_CROWD = 2
    COMING = 3
    HIDDEN = 4
    DEAF = 5
    CALLED = 6

    @property
    def is_routed(self) -> bool:
        return self <= State.IN_CROWD


@dataclass
class Calls:
    """Arrays are by index."""

    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    radio: Gateway
    sizes: AnswerSizes

    def __post_init__(self) -> None:
        size = len(self.workload.deployment.stations)
        self._segments = Segments(self.workload, self.round, self.controller, self.monitor, self.sizes)
        self.census = Census(self.monitor)
        self.sent_ms = self._until_ms = 0
        """When the latest flood went, and when it will have had its time."""
        self._named: dict[int, int] = {}  # by the latest call, until it has had its time; and for which round
        self._awaited_until_ms = np.full(size, -1)  # at the latest. A later flood ends any extension
        self._called_ms, self._routed_ms = np.full((2, size), -1)
        self._ignored = np.zeros(size, int)  # calls, since it was last heard or a way to it opened
        self._is_reopened = np.zeros(size, bool)  # and it has not been called since that way opened
        self.reopened_ms = np.full(size, -1)
        self._reach: Reach | None = None
        self._listened_ms = 0  # when the latest flood went that has had its time
        self._serial = self.replayed_ms = self._replay_settled_ms = 0
        self._overdue: list[int] = []  # that the latest call has named
        self._vain_calls = 0  # in a row, before that one
        self.is_flowing = False
        self.roll_call_ms: int | None = None
        """When one began that is not over."""
        self._coming: set[int] = set()  # the ends of the rounds whose sources keep coming with no route
        self._lacked: Needs = {}
        self._came: list[tuple[int, int]] = []  # when a source ceased to be lacking, and its round or 0

    def __getstate__(self) -> dict[str, Any]:
        """For a standby. Of its last reach it needs only the masks, and the links are megabytes."""
        no_links: dict[str, Any] = dict.fromkeys(("mesh", "link_etx"))
        return vars(self) | {"_reach": self._reach and self._reach._replace(**no_links)}

    def is_ready(self, now_ms: int) -> bool:
        return now_ms >= self._until_ms

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> Flood:
        """Any flood, which the caller must send. Its answers get their time before the next call."""
        self._serial = (self._serial + 1) % (1 << codec.SERIAL_BITS)
        self._awaited_until_ms = np.minimum(self._awaited_until_ms, self._until_ms)
        self.sent_ms, self._until_ms = now_ms, now_ms + self._crossing_ms(1)
        return self.radio.next_flood(now_ms, is_bursty, is_thorough)._replace(serial=self._serial)

    def replay(self, now_ms: int, may_repeat: bool = True) -> None:
        """A call that names nobody. It `may_repeat` the number of one that has just gone into a cut wire."""
        self._serial -= may_repeat and now_ms - self.sent_ms < UNNOTICED_MS
        flood = self.next_flood(now_ms, self.monitor.bursts.is_bursty)
        self.replayed_ms, self._replay_settled_ms = now_ms, now_ms + self._crossing_ms(2)
        self._until_ms = self._replay_settled_ms
        self.radio.flood(now_ms, flood._replace(is_replay=True))

    def call_for_readings(self, now_ms: int, needs: Needs) -> None:
        """Asks a few sources for the past. The need of one that is out of reach is only its latest window's,
        so the call reaches as far back from that as it may."""
        flood = self.next_flood(now_ms, self.monitor.bursts.is_bursty)
        oldest = sorted(needs, key=lambda index: needs[index].end_ms)[:CROWD]
        some = {index: needs[index]._replace(start_ms=0) for index in oldest}
        self.radio.flood(now_ms, flood, self._segments.asking(flood, {}, some, {}, {}, self._called_ms))

    def restart_count(self) -> None:
        """As nodes do at a flood that is for all zones."""
        self._serial = 0

    def note_ignored(self, called_ms: int, indexes: np.ndarray | list[int]) -> None:
        self._called_ms[indexes] = called_ms
        self._ignored[indexes] += 1

    def note_routed(self, now_ms: int, indexes: list[int]) -> None:
        """A source route has been tried, to them or to a node in their way."""
        since_ms = np.maximum(self._routed_ms[indexes], self.monitor.detector.heard_ms[indexes])
        self._routed_ms[indexes] = np.where(self._routed_ms[indexes] < 0, now_ms, since_ms)

    def is_confirmed_cut_off(self, indexes: np.ndarray) -> np.ndarray:
        """For each of these. The base may not know every link. So a source that lies behind dead nodes, or
        was pinged only over links that the map suggests, is given up only once it has ignored a call too."""
        monitor, detector = self.monitor, self.monitor.detector
        has_ignored = (self._ignored[indexes] > 0) & (detector.heard_ms[indexes] < self._called_ms[indexes])
        was_pinged = (detector.state[indexes] >= DOWN) & monitor.is_ping_conclusive[indexes]
        is_confirmed = monitor.reach.cut_off[indexes] & (was_pinged | has_ignored)
        return is_confirmed & ~self._may_have_another_side(indexes)

    def _may_have_another_side(self, indexes: np.ndarray) -> np.ndarray:
        """A side is untried, or a source that is still being asked may show that there is one."""
        reach, end_ms, lacked = self.monitor.reach, self.round.end_ms, list(self._lacked)
        if len(reach.mesh.roots) == 1:
            return np.zeros(len(indexes), bool)
        if np.count_nonzero(~reach.reachable) > CROWD:  # too many to ping, so a call of this round will do
            is_deaf = (self._ignored[indexes] >= DEAF_CALLS) & (self._listened_ms >= end_ms)
            return reach.is_unsealed[indexes] & ~is_deaf & (self._called_ms[indexes] < end_ms)
        is_unheard = reach.reachable[lacked] & (self.monitor.detector.heard_ms[lacked] < end_ms)
        return reach.is_unsealed[indexes] | is_unheard.any()

    def may_yet_answer(self, now_ms: int, indexes: np.ndarray) -> np.ndarray:
        """For each of these. With several roots, a first answer may have to find its way past a partition."""
        is_soon = now_ms - self._called_ms[indexes] < SEEKING_CROSSINGS * self._crossing_ms(1)
        return is_soon & (self._ignored[indexes] == 1) & (len(self.monitor.topology.roots) > 1)

    def untested(self) -> np.ndarray:
        """The zone's stations to which a way may have opened, and has not been found to fail since."""
        own = self.monitor.own
        tested_ms = np.maximum(self._called_ms[own], self.monitor.detector.down_ms[own])
        return own[(self.reopened_ms[own] > tested_ms) & ~self.monitor.reach.cut_off[own]]

    def doubted(self, now_ms: int) -> np.ndarray:
        """A mask. After damage, those that have missed a round or a call may be among the dead."""
        round_, spoke_ms, round_ms = self.round, self.controller.statistics.spoke_ms, self.controller.round_ms
        since_ms = round_.end_ms - round_ms * round_.is_collecting
        is_silent = round_.due & (np.maximum(spoke_ms, self.monitor.detector.heard_ms) < since_ms)
        is_silent[list(self._lacked)] |= self.monitor.detector.heard_ms[list(self._lacked)] < since_ms
        is_damaged = self.monitor.recent_failures(now_ms) > FEW_FAILURES or self.census.is_open
        return (is_silent | (self._ignored > 0)) & is_damaged

    def silent_crowd(self, now_ms: int, needs: Needs) -> set[int]:
        """Those of them that are doubted, though they seem to be within reach, if they are a crowd."""
        if len(needs) <= CROWD:
            return set()
        indexes = np.fromiter(needs, int)
        silent = indexes[self.doubted(now_ms)[indexes] & self.monitor.reach.reachable[indexes]]
        return set(silent.tolist()) if len(silent) > CROWD else set()

    def is_unechoed(self, now_ms: int) -> bool:
        return self.is_ready(now_ms) and self.radio.last_heard_ms <= self.sent_ms > 0

    def observe(self, now_ms: int, lacking: Lacking, is_last_chance: bool) -> None:
        """In every step: whether data keep coming, and who has ignored the latest call."""
        detector = self.monitor.detector
        self._watch_flow(now_ms, lacking, is_last_chance)
        self._renew_hope(now_ms)
        self.census.observe(now_ms, FLOWING_TRIES * self.radio.timing.crowded_ms)
        is_answering = self.monitor.is_returning(now_ms) and not is_last_chance
        is_answering |= not self._coming.isdisjoint(self._named.values())
        if self._listened_ms < self.sent_ms and self.is_ready(now_ms) and not is_answering:
            self._listened_ms, named, self._named = self.sent_ms, self._named, {}
            if not self.is_flowing:  # or silence may be only a queue
                self.note_ignored(self.sent_ms, [s for s in named if detector.heard_ms[s] < self.sent_ms])
            deaf = [s for s in lacking.urgent if self._ignored[s] >= DEAF_CALLS]
            if (
                self.sent_ms >= self.round.end_ms
                and detector.returned_ms[self.monitor.has].max() < self.sent_ms
            ):
                detector.apply(now_ms, deaf, Event.PING_FAILED)
            detector.apply(now_ms, deaf, Event.MISSED)

    def _renew_hope(self, now_ms: int) -> None:
        """Ignored calls say nothing of a source once it is heard, or a new way into its area opens. Nor for
        longer than a round near a partition, beyond which no ping would notice its return."""
        before, reach = self._reach or self.monitor.reach, self.monitor.reach
        self._reach = reach
        self._ignored[self.monitor.detector.heard_ms >= self._called_ms] = 0
        self._ignored[reach.astride & ~reach.reachable & (self._called_ms < self.round.end_ms)] = 0
        if reach is not before:
            ways_in = reach.edge & ~(before.edge | before.reachable)
            is_reopened = sharing(reach.beyond, ways_in)
            self.reopened_ms[is_reopened] = now_ms
            self._is_reopened = (self._is_reopened | is_reopened) & ~reach.reachable
            self._ignored[reach.reachable & ~before.reachable] = 0

    def _watch_flow(self, now_ms: int, lacking: Lacking, is_last_chance: bool) -> None:
        """The base cannot tell slow from lost. But while a crowd's data keep coming, the rest is queued."""
        timing, urgent, round_ms = self.radio.timing, lacking.urgent, self.controller.round_ms
        flowing_ms, is_alive = FLOWING_TRIES * timing.crowded_ms, self.monitor.detector.state == ALIVE
        self._came = [each for each in self._came if now_ms - each[0] < flowing_ms]
        first = urgent | lacking.earliest
        self._came += [
            (now_ms, need.round_end_ms(round_ms) if self._routed_ms[s] < 0 else 0)
            for s, need in self._lacked.items()
            if is_alive[s] and (s not in first or first[s].start_ms > need.start_ms)
        ]
        self._routed_ms[list(self._lacked.keys() - urgent.keys())] = -1
        self._lacked = first
        awaited = Counter(
            need.round_end_ms(round_ms)
            for s, need in (lacking.earliest if is_last_chance else first).items()
            if is_alive[s] and need.end_ms > timing.live_from_ms(now_ms)
        )
        batch_ms = max(self.radio.batch_frame_ms, self.round.batch_ms * (not is_last_chance))
        is_wave = now_ms - batch_ms < flowing_ms // 4
        is_many = awaited.total() > (2 * CROWD if is_last_chance else FEW_SOURCES)
        if is_many and is_last_chance:  # then a call costs less than the wait
            is_many = not self._segments.may_read(
                {s: need for s, need in lacking.earliest.items() if is_alive[s]}
            )
        # Queues serve the earliest deadline. So what a later wave has overtaken is not queued, but lost.
        is_overtaken = sum(count for ms, count in awaited.items() if ms < self.round.end_ms) > CROWD
        self.is_flowing = is_many and (len(self._came) > FEW_SOURCES or (is_wave and not is_overtaken))
        came = Counter(end_ms for _, end_ms in self._came if end_ms)
        self._coming = {ms for ms in came if came[ms] > FEW_SOURCES} | {self.round.end_ms * is_wave}
        if not is_many:
            self._coming = self._coming - awaited.keys() if is_last_chance else set()

    def _is_wave_stranded(self, now_ms: int) -> bool:
        """Before any window is opened. One failure is left to the nodes around it."""
        detector, parent, end_ms = self.monitor.detector, self.controller.parent, self.round.end_ms
        if (
            not parent
            or self.replayed_ms >= end_ms
            or now_ms - end_ms < UNSENT_SHARE * self.controller.round_ms
        ):
            return False
        due = self.monitor.own[self.round.due[self.monitor.own]]
        missing = due[(self.controller.statistics.spoke_ms[due] < end_ms) & (detector.state[due] == ALIVE)]
        if len(missing) <= STRANDED:
            return False
        since_ms = max(now_ms - self.controller.round_ms, self._replay_settled_ms)
        has_failed = (detector.state != ALIVE) & (detector.suspected_ms > since_ms) & (self._ignored == 0)
        if self.roll_call_ms is not None and 2 * (now_ms - end_ms) > self.controller.round_ms:
            has_failed |= (
                detector.heard_ms < self.roll_call_ms
            ) & ~detector.is_root  # its verdict comes late
        if np.count_nonzero(has_failed[self.monitor.own]) <= 1:
            return False
        return bool(np.count_nonzero(is_behind(parent, has_failed, missing)) > STRANDED)

    def states(self, now_ms: int, needs: Needs, lacking: Lacking, is_last_chance: bool) -> dict[int, State]:
        monitor, timing, indexes = self.monitor, self.radio.timing, np.array(list(needs), int)
        is_hidden, is_cut_off = ~monitor.reach.reachable[indexes], monitor.reach.cut_off[indexes]
        is_alive, ignored = monitor.detector.state[indexes] == ALIVE, self._ignored[indexes]
        round_ms, routed_ms = self.controller.round_ms, self._routed_ms[indexes]
        ends_ms = np.array([self._lacked[s].round_end_ms(round_ms) for s in needs])
        is_damaged = monitor.recent_failures(now_ms) > 1 or is_hidden.sum() > CROWD
        is_missing = (
            is_alive & (is_damaged | self.round.due[indexes]) & (ends_ms > timing.live_from_ms(now_ms))
        )
        missing = Counter(ends_ms[is_missing].tolist())
        is_crowd = is_missing & _is_in(ends_ms, {ms for ms in missing if missing[ms] > CROWD})
        is_replaying = self.replayed_ms == self.sent_ms and not self.is_ready(now_ms)
        coming = [*self._coming, self.replayed_ms // round_ms * round_ms * is_replaying]
        # Others' data say little of a source's own, so it is waited for until half of its time has gone.
        starts_ms = np.maximum([self._lacked[s].start_ms for s in needs], timing.live_from_ms(now_ms))
        has_time = (
            np.minimum((starts_ms // round_ms + 1) * round_ms, ends_ms) > now_ms - timing.longest_round_ms
        )
        has_time |= (ends_ms > now_ms - timing.longest_round_ms) & (
            lacking.deadline_ms > now_ms + timing.longest_round_ms
        )
        is_lost = is_hidden & (np.count_nonzero(~is_alive) > CROWD)
        pinging_ms = self._crossing_ms(0) + timing.give_up_ms(monitor.bursts.is_bursty, is_ping=True)
        spare_ms = np.where(is_alive, ROUTED_SHARE, PINGED_SHARE) * (lacking.deadline_ms - now_ms)
        stalled_ms = np.clip(spare_ms, STALLED_TRIES * timing.crowded_ms, pinging_ms)
        is_overdue = (routed_ms >= 0) & (now_ms - routed_ms > stalled_ms) | is_cut_off
        was_down = monitor.detector.found_down_since()[indexes]
        is_hopeful = (ignored < DEAF_CALLS) & (is_last_chance | ~was_down | (ignored == 0) & is_cut_off)
        is_hopeful |= self._is_reopened[indexes] | (is_last_chance and monitor.reach.is_unsealed[indexes])
        is_call_loud = (monitor.detector.state[list(self._named)] == ALIVE).sum() > CROWD
        is_awaited = is_call_loud & (now_ms < self._awaited_until_ms[indexes])
        table = {
            State.CALLED: _is_in(indexes, self._named) & (is_lost | is_awaited),
            State.DEAF: is_lost & (ignored >= DEAF_CALLS) & ~is_hopeful,
            State.HIDDEN: is_lost & ~is_crowd,
            State.COMING: is_crowd & has_time & _is_in(ends_ms, coming),
            State.IN_CROWD: is_crowd & ~is_overdue,
            State.OVERDUE: is_overdue & is_hopeful,
        }
        firsts = np.array([*table.values(), np.ones(len(needs), bool)]).argmax(axis=0).tolist()
        return dict(zip(needs, map([*table, State.NEW].__getitem__, firsts), strict=True))

    def step(
        self, now_ms: int, needs: Needs, states: dict[int, State], lacking: Lacking, is_last_chance: bool
    ) -> list[int]:
        """Calls, if there is cause and the answers to the last call are in. Returns whom it has named.

        A replay waits only for that call to be well ahead, as nodes forget a wave when the next begins."""
        if 2 * now_ms < self.sent_ms + self._until_ms:
            return []
        round_, monitor, is_alive = self.round, self.monitor, self.monitor.detector.state == ALIVE
        has_listened, is_stranded = self._listened_ms >= self.sent_ms, self._is_wave_stranded(now_ms)
        is_quiet = has_listened and not self.is_flowing
        causes = self._causes(now_ms, states, lacking, is_last_chance) if is_quiet and states else []
        if not (causes or is_stranded):
            return []
        # After damage a source route is a gamble, so the few who have only that go along in any call.
        is_damaged = monitor.recent_failures(now_ms) > FEW_FAILURES
        along = (State.NEW, State.OVERDUE) if is_damaged or is_last_chance else (State.OVERDUE,)
        few = {s: needs[s] for s, state in states.items() if state in along and is_alive[s]}
        few |= {s: needs[s] for s in causes if states[s] == State.OVERDUE}
        crowd = {s: needs[s] for s in causes if states[s] in (State.IN_CROWD, State.HIDDEN)}
        hopeful = list(few | crowd)
        others = {s: needs[s] for s in needs.keys() - hopeful if not monitor.reach.reachable[s]}
        is_missing = (is_alive & round_.due)[causes].sum() > CROWD
        is_replay = is_stranded or bool(self.replayed_ms < round_.end_ms and is_missing)
        is_pressed = lacking.deadline_ms - now_ms < 3 * self._crossing_ms(1)
        draft = self.radio.next_flood(now_ms, monitor.bursts.is_bursty)
        if not self.is_ready(now_ms):  # no call can follow this one for long, so it must ask for the pressed
            few = {s: need for s, need in few.items() if s in lacking.earliest and is_pressed}
        others = others if causes else {}
        silent = self._to_count(now_ms, needs)
        segments = self._segments.asking(
            draft, crowd, few, others, lacking.earliest, self._called_ms, is_last_chance, silent
        )
        if not (segments or is_replay):
            return []
        is_thorough = is_replay or is_alive[hopeful].sum() > CROWD * (not is_damaged and not is_last_chance)
        # Nothing else tells a dead node from one that a partition has left with another gateway.
        is_thorough |= len(monitor.topology.roots) > 1 and not is_alive[hopeful].all()
        counted = silent & self._segments.indexes_in(segments)
        is_thorough |= bool(counted)
        flood = self.next_flood(
            now_ms, monitor.bursts.is_bursty, bool(is_thorough or self._ignored[hopeful].any())
        )
        self._until_ms = now_ms + self._crossing_ms(max(len(segments), 1))
        if counted:
            self.census.begin(now_ms, self._until_ms, counted)
        if is_replay:
            self.replayed_ms, self._replay_settled_ms = now_ms, now_ms + self._crossing_ms(2)
        named = sorted(self._segments.named_by(segments, needs | lacking.earliest) & needs.keys())
        self._vain_calls = min(self._vain_calls + 1, MOST_DOUBLINGS - 1) * self._was_in_vain(states)
        self._overdue = [] if crowd else named
        self._named |= {s: self._lacked[s].round_end_ms(self.controller.round_ms) for s in named}
        self._awaited_until_ms[named] = now_ms + AWAITED_CROSSINGS * (self._until_ms - now_ms)
        self._routed_ms[named], self._is_reopened[named] = -1, False
        flood = flood._replace(is_replay=is_replay)
        self.radio.flood(now_ms, flood, [segment._replace(flood=flood) for segment in segments])
        return named

    def _to_count(self, now_ms: int, needs: Needs) -> set[int]:
        """For a census. While batches of their round still come in, its answers would only delay the rest."""
        silent = set() if self.census.is_open else self.silent_crowd(now_ms, needs)
        ends_ms = {s: self._lacked[s].round_end_ms(self.controller.round_ms) for s in silent}
        coming = {ms for ms in set(ends_ms.values()) if self.round.is_wave_trickling(now_ms, ms)}
        silent = {index for index in silent if ends_ms[index] not in coming}
        return silent if len(silent) > CROWD else set()

    def _causes(
        self, now_ms: int, states: dict[int, State], lacking: Lacking, is_last_chance: bool
    ) -> list[int]:
        is_alive = self.monitor.detector.state == ALIVE
        is_wave_in = bool(is_alive[list(lacking.urgent.keys() - states.keys())].sum() <= FEW_SOURCES)
        is_cause = np.zeros((len(State), len(states)), bool)
        is_cause[State.DEAF] = is_wave_in and self.sent_ms < self.round.end_ms
        is_cause[State.IN_CROWD] = True
        is_cause[State.OVERDUE] = is_last_chance or 2 * (now_ms - self.sent_ms) >= self.controller.round_ms
        if self._was_in_vain(states):
            is_cause[State.OVERDUE] &= now_ms - self.sent_ms >= self._crossing_ms(1) << (self._vain_calls + 1)
        is_cause &= ~self.is_confirmed_cut_off(np.fromiter(states, int))
        is_cause[State.HIDDEN] = is_wave_in or is_last_chance
        return [index for at, (index, state) in enumerate(states.items()) if is_cause[state, at]]

    def _was_in_vain(self, states: dict[int, State]) -> bool:
        """So many that are within reach do not all lose their answers. Those stand in a queue."""
        return sum(s in states and self.monitor.reach.reachable[s] for s in self._overdue) > FEW_SOURCES

    def _crossing_ms(self, segments: int) -> int:
        deepest = self.monitor.reach.mesh.deepest
        hops = max(deepest, min(2 * self.monitor.farthest_etx() // 3, 2 * deepest), LEAST_HOPS)
        tries = HOP_TRIES * hops + SEGMENT_TRIES * segments
        return tries * self.radio.timing.crowded_ms * (2 + self.monitor.bursts.is_bursty) // 2


def _is_in(values: np.ndarray, among: Container[int]) -> np.ndarray:
    """For a few hundred, `np.isin` takes five times as long."""
    return np.fromiter(map(among.__contains__, values.tolist()), bool, len(values))
