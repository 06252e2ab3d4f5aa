"""Which band a source means when it says only "all within my band".

Orders get lost and overtaken, so the base cannot be sure which of its watches a source holds. It
keeps every one that the source might hold, and takes the source's word for no more than their hull.
A watch is crossed off only after the source has confirmed a later one: a node never goes back to an
older order, and forgets them all when it reboots.

If the store is doubted, the source may also hold a watch that the base knows nothing of. Until it confirms
one of this life, its word then counts for nothing. Such a base never uses a serial twice, so a confirmation
cannot be mistaken.
"""

from dataclasses import dataclass
from functools import reduce
from typing import Any

from meshjoin.node.ports import NEVER
from meshjoin.wire.band import NOTHING, Band, hull
from meshjoin.wire.cadence import PACKET_LIFE_MS
from meshjoin.wire.messages import WATCH_SERIALS

REPLACED_KEPT_MS = 2 * PACKET_LIFE_MS  # for the claims that are still on their way


@dataclass(slots=True)
class _Given:
    serial: int
    band: Band
    replaced_ms: int | None = None  # by this time the source had taken up a later one


class Watches:
    """One source's."""

    def __init__(self, state: Any = (), first_serial: int = 0) -> None:
        """A base with a doubted store gives no `state`, and a `first_serial` above all of earlier lives."""
        self._first_serial = first_serial
        self._known_from_ms = NEVER if first_serial else 0  # since when it has held no watch but these
        self._given = [_Given(serial, tuple(map(tuple, band)), ms) for serial, band, ms in state]
        self.confirmed = all(given.replaced_ms for given in self._given[:-1])

    @property
    def state(self) -> list[tuple[int, Band, int | None]]:
        return [(given.serial, given.band, given.replaced_ms) for given in self._given]

    @property
    def serial(self) -> int:
        return self._given[-1].serial

    def give(self, now_ms: int, band: Band) -> Band:
        """Returns the band that is now the latest: the old one, if too many are unconfirmed."""
        self._given = [
            g for g in self._given if g.replaced_ms is None or now_ms - g.replaced_ms < REPLACED_KEPT_MS
        ]
        if len(self._given) < WATCH_SERIALS and not (self._given and self._given[-1].band == band):
            self._given.append(_Given(self._free_serial(), band))
        self.confirmed = False
        return self._given[-1].band

    def meant(self, now_ms: int, round_end_ms: int, confirms: int | None) -> Band | None:
        """The band that a claim for that round vouches for, if the source can hold any."""
        if now_ms - round_end_ms >= REPLACED_KEPT_MS:
            return None  # the watch that it meant may have been forgotten, and its serial used again
        if confirms is None:
            bands = [g.band for g in self._given if g.replaced_ms is None or g.replaced_ms >= round_end_ms]
            return reduce(hull, bands, NOTHING) if bands and round_end_ms > self._known_from_ms else None
        for position, given in enumerate(self._given):
            if given.serial == confirms:
                for older in self._given[:position]:
                    older.replaced_ms = older.replaced_ms or now_ms
                self._known_from_ms = min(self._known_from_ms, now_ms)
                self.confirmed |= given is self._given[-1]
                return given.band
        return None

    def _free_serial(self) -> int:
        if self._first_serial:
            return self.serial + 1 if self._given else self._first_serial
        return min(set(range(WATCH_SERIALS)) - {given.serial for given in self._given})
