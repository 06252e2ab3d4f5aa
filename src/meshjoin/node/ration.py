"""What a node may spend on news while no query runs.

Where links fail in bursts, the news of one failure meets others, and that would never end. With no query, no
deadline rests on it. So a node that has spent its ration drops all news, until it has saved some up again.
"""

from enum import IntEnum

from meshjoin.deployment import DAY_MS, Settings

SPARE_SHARE = 0.4  # of what a season's idling leaves of a battery, that the ration comes to
LEAST_SPARE_SHARE = 0.1  # of the battery, if idling leaves less
SAVED_MS = 1_200_000  # of ration, at most


class Use(IntEnum):
    """The milliseconds of ration that are left when it ends. No greater debt than the last is kept."""

    PLEAS = 900_000  # so that enough is left to carry the answers to the base's orders
    NEWS = 0
    RETRIES = -300_000  # of news that is on its way, which is enough to give a neighbour up


def earned_in_ms(settings: Settings, battery_mj: float, spent_mj: float) -> float:
    """How long the ration of such a battery takes to pay for that."""
    season_ms = settings.season_days * DAY_MS
    spare_mj = max(battery_mj - settings.resting_mw * season_ms / 1000, LEAST_SPARE_SHARE * battery_mj)
    return season_ms * spent_mj / (SPARE_SHARE * spare_mj)


class Ration:
    def __init__(self, settings: Settings, now_ms: int) -> None:
        self._settings, self._read_ms = settings, now_ms
        self._battery_mj: float | None = None
        self._saved_ms = float(SAVED_MS)
        self.is_idle = False
        """It holds a plan, and that has no query. A node with no plan cannot tell."""
        self.has_poor_links = False
        """They have failed in bursts, or several at once, since it last had all its savings."""

    def read_gauge(self, now_ms: int, battery_mj: float) -> None:
        settings, passed_ms = self._settings, now_ms - self._read_ms
        if self._battery_mj is not None and battery_mj > 0:
            spent_mj = max(self._battery_mj - battery_mj - settings.resting_mw * passed_ms / 1000, 0)
            spent_ms = earned_in_ms(settings, battery_mj, spent_mj)
            self._saved_ms = max(min(self._saved_ms + passed_ms - spent_ms, SAVED_MS), float(Use.RETRIES))
        self._read_ms, self._battery_mj = now_ms, battery_mj
        self.has_poor_links &= self._saved_ms < SAVED_MS

    def is_spent(self, now_ms: int, use: Use) -> bool:
        """Never in the warm-up, which is for laying the tree."""
        binds = self.has_poor_links and self.is_idle and self._settings.warmup_ms <= now_ms
        return binds and self._saved_ms <= use
