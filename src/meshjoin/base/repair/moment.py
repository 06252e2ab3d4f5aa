"""How things stand in one zone, as each of the scheduler's steps sees them."""

from typing import NamedTuple

from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.needs import Lacking, Needs, Urgency
from meshjoin.base.round import Phase, Round

ROLL_CALL_AIR_MS = 30_000  # for which its answers go before requests. A whole mesh's hellos take minutes


class Moment(NamedTuple):
    now_ms: int
    lacking: Lacking
    urgency: Urgency
    roll_call_ms: int | None  # when one began that is not over
    called_ms: int  # when the latest began, though it may have ended with no verdict
    is_jammed: bool  # see `congestion`
    round: Round
    monitor: Monitor

    @property
    def is_last_chance(self) -> bool:
        return self.urgency == Urgency.LAST_CHANCE

    @property
    def is_roll_call_fresh(self) -> bool:
        return self.roll_call_ms is not None and self.now_ms - self.roll_call_ms < ROLL_CALL_AIR_MS

    @property
    def is_wave_near(self) -> bool:
        round_ = self.round
        is_early = 3 * (self.now_ms - round_.end_ms) < round_.next_end_ms - round_.end_ms
        return round_.phase == Phase.HUSHED or (round_.is_collecting and is_early)

    def within_reach(self, needs: Needs) -> int:
        """How many of these sources are."""
        return int(self.monitor.reach.reachable[list(needs)].sum())
