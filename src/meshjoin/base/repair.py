"""What to ask for next, so that the air goes first to what a promise depends on.

A first report may name a source that an outage kept back, but not one that was within reach. So needs are
of two kinds. *Urgent* ones are asked for at once, by a rally if routes keep failing. *Spare* ones, which
can follow in a revision, get the air that is left, and a little of it even when none is.
"""

from meshjoin.base.courier import Courier
from meshjoin.base.muster import Muster
from meshjoin.base.parcels import Dispatches
from meshjoin.base.rally import Rallies
from meshjoin.base.reporter import Needs, Reporter
from meshjoin.base.steering import Steering
from meshjoin.wire.cadence import Cadence

GATHER_MS = 400  # replies come in bursts, and one batch of asks after them is cheaper than several
LONGEST_GATHER_MS = 1_500
STALE_MS = 1_000  # live windows are looked at so often even without news, as their deadlines near
CATCH_UP_GAP_MS = 2_000  # between looks at the older windows, while live ones are waiting
STARVED_MS = 30_000  # older windows wait for the air to be free, but no longer than this
PUT_OFF_SHARE = 0.9  # of a short round must be left after the next round...
PUT_OFF_TRIPS = 3  # ...and time for so many asks
MEND_BY_MS = 20_000  # before the next round, the tree is routed around whoever has failed in this one
CLEAR_AIR_MS = 6_000  # before a round ends, nothing that can wait is sent


class Repair:
    def __init__(
        self, reporter: Reporter, steering: Steering, courier: Courier, rallies: Rallies, now_ms: int
    ) -> None:
        self._reporter = reporter
        self._steering = steering
        self._courier = courier
        self._rallies = rallies
        self._short_round_ms = Cadence.of(steering.mesh.deployment.settings).short_round_ms
        self._repaired_ms = self._caught_up_ms = now_ms
        self._live_news = self._old_news = True  # since those windows were last looked at
        self.urgent_needs: Needs = {}
        self._live_needs: Needs = {}
        self._old_needs: Needs = {}

    def is_busy(self, now_ms: int) -> bool:
        return self._reporter.waiting or self._rallies.is_under_way or self._courier.is_asking(now_ms)

    def note_news(self) -> None:
        self._live_news = self._old_news = True

    def step(self, now_ms: int, muster: Muster, last_frame_ms: int) -> Dispatches:
        """Publishes what is ready, and returns the orders to send."""
        courier, rallies = self._courier, self._rallies
        if not self._settle(now_ms, last_frame_ms):
            return []
        courier.expire(now_ms, muster)
        deadline_ms, round_in_ms = self._reporter.next_deadline_ms(), muster.next_end_ms - now_ms
        put_off = self._put_off(deadline_ms, muster)
        urgent = _without(self.urgent_needs, put_off)
        rallies.while_repairing(now_ms, muster, urgent, deadline_ms, courier.setbacks)
        air_is_wanted = muster.collecting or round_in_ms < CLEAR_AIR_MS
        is_starved = now_ms - self._caught_up_ms > STARVED_MS
        if air_is_wanted and not (urgent or is_starved):
            return []
        if not rallies.is_under_way and (not urgent or round_in_ms < MEND_BY_MS):
            self._steering.mend_tree(now_ms)
        has_air = courier.has_air_to_spare and not (air_is_wanted or rallies.is_under_way)
        spare = _without(self._spare_needs(now_ms), put_off) if has_air or is_starved else {}
        return courier.next_batch(now_ms, urgent, spare, deadline_ms, muster)

    def _settle(self, now_ms: int, last_frame_ms: int) -> bool:
        """False while it is better to wait for more replies."""
        is_overdue = now_ms >= (self._reporter.next_deadline_ms() or now_ms + 1)
        is_gathering = now_ms - last_frame_ms < GATHER_MS and now_ms - self._repaired_ms < LONGEST_GATHER_MS
        if is_gathering and not is_overdue:
            return False
        if self._live_news or is_overdue or now_ms // STALE_MS != self._repaired_ms // STALE_MS:
            (self.urgent_needs, self._live_needs), self._live_news = self._reporter.settle(now_ms), False
        self._repaired_ms = now_ms
        return True

    def _put_off(self, deadline_ms: int | None, muster: Muster) -> set[int]:
        """The sources that were out of reach when last tried, if they can still be tried after the next
        round. One failure then answers for the windows of both."""
        left_ms = (deadline_ms or 0) - muster.next_end_ms
        reach, trip_ms = self._steering.reach, self._steering.mesh.trip_ms
        needed_ms = max(PUT_OFF_SHARE * self._short_round_ms, PUT_OFF_TRIPS * trip_ms)
        return reach.written_off if left_ms >= needed_ms and not reach.is_changing else set()

    def _spare_needs(self, now_ms: int) -> Needs:
        """The rest of the live windows' needs, and those of older ones."""
        is_free = not (self._reporter.waiting or self._courier.is_asking(now_ms))
        if now_ms - self._caught_up_ms < CATCH_UP_GAP_MS and not is_free:
            return self._live_needs if self._old_news else self._old_needs | self._live_needs
        if self._old_news:
            self._old_needs, self._old_news = self._reporter.catch_up(now_ms), False
        self._caught_up_ms = now_ms
        return self._old_needs | self._live_needs


def _without(needs: Needs, stations: set[int]) -> Needs:
    return {station: spans for station, spans in needs.items() if station not in stations}
