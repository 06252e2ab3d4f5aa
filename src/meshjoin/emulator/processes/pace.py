"""How well a run kept up with the real clock, and what held it back.

Every real moment of the medium's loop goes to one account. The largest, idling aside, is the
bottleneck: the medium's own work, or a wait for the base or for some node to answer.
"""

import time
from typing import Literal, get_args

Account = Literal["medium", "base", "nodes", "idle"]

STRETCH_MS = 300_000  # long enough to hold several rounds of every query
KEPT_UP = 0.95  # of the speed that was asked for
# Once there are results to watch, lost time is made up at only so many times the speed, after a short rush.
CATCHING_UP, LONGEST_RUSH_S = 1.25, 2
# An import starts at midnight, up to a day before its first reading. Nobody need wait that long.
PACED_WARMUP_MS = 900_000


class Pace:
    def __init__(self, speed: float, from_ms: int = 0, steady_from_ms: int = 0) -> None:
        """All but the last PACED_WARMUP_MS before `steady_from_ms` is due at once, and is not counted."""
        from_ms = max(from_ms, steady_from_ms - PACED_WARMUP_MS)
        self.speed, self._from_ms = speed, from_ms
        self._steady_from_ms = self._allowed_ms = max(steady_from_ms - from_ms, 0.0)
        self._spent_s: dict[Account, float] = dict.fromkeys(get_args(Account), 0.0)
        self._charged_at_s = time.monotonic()
        self._real_s = self.most_behind_s = 0.0
        self._now_ms = 0  # counted from `from_ms`
        self._stretch_from = (0, 0.0)  # in mesh time, and in real time
        self._stretch_speeds: list[float] = []

    @property
    def due_us(self) -> int:
        """The mesh time that the real clock calls for, as far as a steady pace allows."""
        return self._from_ms * 1000 + int(min(self._real_s * self.speed * 1e6, self._allowed_ms * 1000))

    @property
    def achieved_speed(self) -> float:
        return self._now_ms / 1000 / self._real_s if self._real_s else 0.0

    @property
    def kept_up(self) -> bool:
        return not 0 < self.achieved_speed < KEPT_UP * self.speed

    @property
    def bottleneck(self) -> Account:
        return max(self._spent_s, key=lambda account: self._spent_s[account] * (account != "idle"))

    def charge(self, account: Account, waited_s: float, now_ms: int) -> None:
        """One turn of the loop has ended. Whatever of it was not spent waiting is the medium's work."""
        at_s, now_ms = time.monotonic(), now_ms - self._from_ms
        turn_s, self._charged_at_s = at_s - self._charged_at_s, at_s
        if now_ms < 0:
            return
        self._spent_s[account] += waited_s
        self._spent_s["medium"] += turn_s - waited_s
        self._real_s, self._now_ms = self._real_s + turn_s, now_ms
        rush_ms = now_ms + LONGEST_RUSH_S * self.speed * 1000
        earned_ms = self._allowed_ms + turn_s * CATCHING_UP * self.speed * 1000
        self._allowed_ms = max(min(earned_ms, rush_ms), self._steady_from_ms)
        self.most_behind_s = max(self.most_behind_s, self._real_s - now_ms / 1000 / self.speed)
        from_ms, from_s = self._stretch_from
        if now_ms >= from_ms + STRETCH_MS:
            self._stretch_speeds.append((now_ms - from_ms) / 1000 / (self._real_s - from_s))
            self._stretch_from = now_ms, self._real_s

    def facts(self) -> dict[str, object]:
        """For run.json."""
        return {
            "achieved_speed": round(self.achieved_speed, 2),
            "slowest_speed": round(min(self._stretch_speeds, default=self.achieved_speed), 2),
            "most_behind_s": round(self.most_behind_s, 1),
            "real_s": {account: round(spent_s, 1) for account, spent_s in self._spent_s.items()},
        }
