"""Which band a source means when it keeps its readings to itself.

Orders get lost and overtaken, so the base cannot be sure which of its bands a source holds. It keeps every
one that the source might hold, and takes the source's silence for no more than their hull. A band is crossed
off only after the source has confirmed a later one, as a node never goes back to an older order. A base that
has restarted knows nothing of the bands of its earlier lives, and so begins with the band that holds
everything.
"""

from dataclasses import dataclass
from functools import reduce

from meshjoin.net.ports import NEVER
from meshjoin.wire.band import NOTHING, Band, hull

REPLACED_KEPT_MS = 300_000  # for the batches that are still on their way


@dataclass(slots=True)
class _Given:
    issued_ms: int  # in whole seconds, which is how the source names it
    band: Band
    replaced_ms: int = NEVER  # the end of the first round in which the source used a later one


class Subscriptions:
    def __init__(self, anything: list[Band], is_first_life: bool) -> None:
        self._anything = anything
        self._given = [[] if is_first_life else [_Given(-1, band)] for band in anything]

    def give(self, index: int, issued_ms: int, band: Band) -> None:
        kept = (given for given in self._given[index] if issued_ms - given.replaced_ms < REPLACED_KEPT_MS)
        self._given[index] = [*kept, _Given(issued_ms // 1000 * 1000, band)]

    def confirm(self, index: int, issued_ms: int, end_ms: int) -> None:
        if any(given.issued_ms == issued_ms for given in self._given[index]):
            for given in self._given[index]:
                if given.issued_ms < issued_ms:
                    given.replaced_ms = min(given.replaced_ms, end_ms)

    def is_settled(self, index: int) -> bool:
        """Whether the source can hold no band but the latest."""
        return all(given.replaced_ms < NEVER for given in self._given[index][:-1]) and not any(
            given.issued_ms < 0 for given in self._given[index][-1:]
        )

    def meant(self, now_ms: int, index: int, end_ms: int) -> Band:
        """For the round that ended then. With no band, a source keeps back only what cannot matter."""
        if now_ms - end_ms >= REPLACED_KEPT_MS:
            return self._anything[index]
        held = (
            given.band
            for given in self._given[index]
            if given.issued_ms <= now_ms and end_ms < given.replaced_ms
        )
        return reduce(hull, held, NOTHING)
