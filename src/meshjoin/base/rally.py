"""When to call a rally, whom it calls, and when it is over.

Finding a way round damage one failed route at a time takes a few seconds a try, which does for a dead
relay but not for a dead area or a partition. A rally floods the mesh once instead. It needs no knowledge
of routes, so it reaches whoever can be reached: the sources that it calls answer along the way that it
came, and in a *census* all others say that they are alive. Rounds then stay short for a while. It costs
every node about as much as three rounds, so it needs a reason.
"""

from collections.abc import Collection
from contextlib import suppress

import numpy as np

from meshjoin.base.muster import Muster
from meshjoin.base.reach import ENOUGH_MISSED
from meshjoin.base.reporter import Needs
from meshjoin.base.steering import Steering
from meshjoin.base.store import Store, StoreError
from meshjoin.deployment import BASE
from meshjoin.node.beacons import Beacons
from meshjoin.node.ports import NEVER
from meshjoin.planner.energy import frame_bits
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Alive, Ask, Bundle, Call
from meshjoin.wire.slots import covering

NEWLY_SILENT_SOURCES = 8
NEWLY_DOUBTED_NODES = 6
MANY_ABSENT = 24  # with fewer, it is cheaper to try each
FEW_CALLED = 80  # so few may as well send all their readings, and spare a second ask
MANY_ANSWERS = 100  # while so many are on their way, asking along routes too would only hold them up
BEACON_BITS = 72  # besides the slots that it calls
FIRST_ANSWER_MS = 1_500
WAITS_PER_HOP_MS = 200  # for a rally to go out and its answers to come back, besides a frame each way
FLOOD_HOP_MS = 150  # at most: a flood waits for no one link
QUIET_MS = 1_500  # with no answer for this long, all have come
LONGEST_SHARE = 3  # of the shortest time that a rally takes, for one that has to go a long way round
GAP_SHARE = 2  # of that time, between rallies: one that is called into a busy mesh only makes it busier
IDLE_GAP_MS = 60_000  # or this, if no window waits for it
LAST_CHANCE_SHARE = 2.0  # of that time: so near a deadline, routes that keep failing are given up
LONGEST_CALL_MS = 120_000  # of readings


class Rallies:
    def __init__(self, beacons: Beacons, steering: Steering, store: Store) -> None:
        self._beacons = beacons
        self._steering = steering
        self._reach = steering.reach
        self._store = store
        self._cadence = Cadence.of(steering.mesh.deployment.settings)
        from_ms, until_ms = store.state("caution") or (0, 0)
        beacons.neighbours.schedule.caution_ms = from_ms, until_ms
        self._called_ms = self._answered_ms = self._late_ms = -NEVER
        self._takes_ms = 0
        self._was_census = False
        self._last_chance_ms = 0  # the deadline that has had one
        self.is_under_way = False
        self.begin_round()

    def begin_round(self) -> None:
        """Only what happens from now on is a reason for the next rally."""
        self._away, self._absent = self._reach.away, self._reach.absent.copy()
        self._newly_silent = np.zeros(len(self._away), bool)

    def note_answer(self, now_ms: int, bundle: Bundle) -> None:
        """Signs of life that come after the count mean that the air is slow, not that an area has opened."""
        self._answered_ms = now_ms
        if not self.is_under_way and any(isinstance(fact, Alive) for fact in bundle.facts):
            self._late_ms = now_ms
            self._absent &= self._reach.absent

    def after_outage(self, now_ms: int, muster: Muster, unheard: Collection[int]) -> None:
        """The base has missed a round, and whatever happened to the mesh meanwhile."""
        self._call(now_ms, _latest_round(muster), unheard, census=True)

    def after_collecting(self, now_ms: int, muster: Muster) -> None:
        reach = self._reach
        self._newly_silent = muster.silent & ~reach.away & (reach.heard_ms >= muster.end_ms - muster.round_ms)

    def while_collecting(self, now_ms: int, muster: Muster, needs: Needs) -> None:
        """Most claims that have yet to come are only on their way. Those behind a failure are lost, and so
        may be the answers that earlier windows wait for."""
        if not self._is_busy(now_ms) and self.newly_failed >= NEWLY_DOUBTED_NODES:
            lost = np.flatnonzero(muster.due & ~muster.spoke & self._steering.behind_failures).tolist()
            wanted = [
                station for station, spans in needs.items() if spans and not self._reach.absent[station]
            ]
            ask = self._ask(needs, wanted, muster)
            ask = ask._replace(exact=ask.exact and len({*lost, *wanted}) <= 2 * FEW_CALLED)
            self._call(now_ms, ask, {*lost, *wanted}, census=True)

    def while_repairing(
        self, now_ms: int, muster: Muster, needs: Needs, deadline_ms: int | None, setbacks: np.ndarray
    ) -> None:
        """`deadline_ms` is that of the most urgent window that has no report yet."""
        if self._is_busy(now_ms):
            return
        reach, failed = self._reach, self.newly_failed
        wanted = [station for station, spans in needs.items() if spans]
        lost = (self._newly_silent & muster.silent).sum()
        is_spreading = failed >= NEWLY_DOUBTED_NODES or (lost >= NEWLY_SILENT_SOURCES and failed >= 2)
        absent = [station for station in wanted if reach.absent[station]]
        may_reopen = not muster.collecting and (bool(absent) or now_ms > self._called_ms + IDLE_GAP_MS)
        is_first = self._called_ms < muster.end_ms and not muster.collecting
        if (is_spreading and wanted) or (may_reopen and reach.is_opening(self._absent)):
            unheard = [station for station in wanted if reach.heard_ms[station] < muster.end_ms]
            called = wanted if len(wanted) <= MANY_ANSWERS else unheard
            self._call(now_ms, self._ask(needs, called, muster), called, census=True)
        elif is_first and len(absent) >= MANY_ABSENT:
            self._call(now_ms, self._ask(needs, absent, muster), absent, census=False)
        elif deadline_ms and self._is_last_chance(now_ms, deadline_ms):
            is_failing = (
                (setbacks >= (1 if self._cadence.is_bursty else 2)) | reach.absent
            ) & ~reach.likely_down
            is_failing &= reach.missed_rallies < ENOUGH_MISSED
            failing = [station for station in wanted if is_failing[station]]
            if failing:
                self._last_chance_ms = deadline_ms
                failing = wanted if len(wanted) <= FEW_CALLED else failing
                self._call(now_ms, self._ask(needs, failing, muster), failing, census=False)

    @property
    def newly_failed(self) -> int:
        """Nodes, in this round or since its latest rally."""
        return int((self._reach.doubted & ~self._away).sum())

    def _is_last_chance(self, now_ms: int, deadline_ms: int) -> bool:
        takes_ms = self._shortest_ms()
        is_time = (
            takes_ms / 2
            < deadline_ms - now_ms
            < LAST_CHANCE_SHARE * max(takes_ms, self._steering.mesh.trip_ms)
        )
        return is_time and deadline_ms != self._last_chance_ms

    def _is_busy(self, now_ms: int) -> bool:
        """Ends the rally that is under way, once its answers have stopped coming."""
        longest_ms = self._called_ms + LONGEST_SHARE * self._takes_ms
        if self.is_under_way and now_ms >= self._called_ms + self._takes_ms:
            is_quiet = now_ms >= self._answered_ms + QUIET_MS + 4 * self._steering.mesh.hop_ms
            if is_quiet or now_ms >= longest_ms:
                self._count(longest_ms if is_quiet else None)
        free_ms = max(self._called_ms + GAP_SHARE * self._takes_ms, self._late_ms + 2 * QUIET_MS)
        return self.is_under_way or now_ms < free_ms

    def _count(self, certain_ms: int | None) -> None:
        """An absent node that was not called by name answers only if it missed the rally before. It may
        not have, if its answer was lost then. So an area that is opening is still owed a census."""
        reach, was_absent = self._reach, self._absent
        is_opening = not self._was_census and reach.is_opening(was_absent)
        reach.count_absent(self._called_ms, certain_ms)
        self.is_under_way = False
        self.begin_round()
        self._absent |= was_absent & is_opening

    def _shortest_ms(self) -> int:
        hop_ms = self._steering.mesh.hop_ms
        return FIRST_ANSWER_MS + self._reach.deepest() * (
            WAITS_PER_HOP_MS + min(hop_ms, FLOOD_HOP_MS) + hop_ms
        )

    def _ask(self, needs: Needs, stations: list[int], muster: Muster) -> Ask:
        """One span for all: the shortest that leaves most of them with nothing more to say."""
        tick_ms, latest = self._cadence.tick_ms, _latest_round(muster)
        if not stations:
            return latest
        starts_ms = [min(span.start_ms for span in needs[station]) for station in stations]
        start_ms = max(
            np.quantile(starts_ms, 0.25 * (len(stations) > FEW_CALLED), method="lower"),
            latest.end_ms - LONGEST_CALL_MS,
        )
        start_ms = min(int(start_ms) // tick_ms * tick_ms, latest.end_ms - tick_ms)
        return Ask(start_ms, latest.end_ms, exact=len(stations) <= FEW_CALLED)

    def _call(self, now_ms: int, ask: Ask, stations: Collection[int], census: bool) -> None:
        reach, steering = self._reach, self._steering
        room_bits = frame_bits(steering.mesh.deployment.settings.radio) - BEACON_BITS
        slots = covering((steering.rollout.slots[station] for station in stations), room_bits)
        since_s = now_ms // 1000 if census else self._beacons.rally_s
        self._beacons.rally(now_ms, Call(ask, slots, since_s))
        with suppress(StoreError):  # a call must go out all the same
            self._store.put_state("caution", self._beacons.neighbours.schedule.caution_ms)
        listed = np.isin(np.arange(len(reach.absent)), list(stations)) | census
        reach.called = reach.absent | listed
        reach.called[BASE] = False
        reach.is_hushed = (listed & ~reach.absent).sum() > MANY_ANSWERS
        self._was_census = census
        self._called_ms, self._takes_ms, self.is_under_way = now_ms, self._shortest_ms(), True


def _latest_round(muster: Muster) -> Ask:
    return Ask(muster.end_ms - muster.round_ms, muster.end_ms, exact=False)
