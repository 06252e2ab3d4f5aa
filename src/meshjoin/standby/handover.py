"""When an active base that still runs should make way: it has lost its gateways, or its loop is stuck."""

from collections.abc import Collection, Mapping

from meshjoin.standby.log import Offer

BETTER_OFFERS = 4  # in a row, a second apart. A gateway that restarts reaches all the bases within one
BUSY_S = 20.0  # a third of the usual deadline, and several times the usual longest turn
STARTING_S = 120.0  # for a takeover, which may have to plan every query
PROBATION_S = 600.0  # in which a successor meets the work that held up the base before it


class Rivals:
    """Counts announcements and not seconds, so that a standby which has died is never made way for."""

    def __init__(self) -> None:
        self._better: dict[str, set[int]] = {}

    def better_connected(self, own: Collection[int], offers: Mapping[str, Offer]) -> str | None:
        self._better = {
            name: {*self._better.get(name, ()), offer.revision}
            for name, offer in offers.items()
            if offer.beats(own)
        }
        return next((name for name, seen in self._better.items() if len(seen) >= BETTER_OFFERS), None)


class Patience:
    """How long one turn of the loop may take before the heartbeats stop.

    Nobody can tell a loop that spins from one with much to do, which a successor would have to do again. So a
    base that gives up leaves its successor twice as long, and one that ends a long turn allows double."""

    def __init__(self, inherited_s: float, now_s: float) -> None:
        self._inherited_s, self._longest_s = inherited_s, 0.0
        self._probation_ends_s = now_s + PROBATION_S

    @property
    def seconds(self) -> float:
        return max(BUSY_S, self._inherited_s, 2 * self._longest_s)

    def note_turn(self, began_s: float, ended_s: float) -> None:
        self._longest_s = max(self._longest_s, min(ended_s - began_s, self.seconds))
        if ended_s > self._probation_ends_s:
            self._inherited_s = 0
