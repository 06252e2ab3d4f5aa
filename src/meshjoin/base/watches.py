"""Which band a source means when it says only "all within my band".

Orders get lost and overtaken, so the base cannot be sure which of its watches a source holds. It
keeps every one that the source might hold, and takes the source's word for no more than their hull.
A watch is crossed off only after the source has confirmed a later one: a node never goes back to an
older order, and forgets them all when it reboots.
"""

from dataclasses import dataclass
from functools import reduce
from typing import Any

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

    def __init__(self, state: Any = ()) -> None:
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
        free = set(range(WATCH_SERIALS)) - {given.serial for given in self._given}
        if free and not (self._given and self._given[-1].band == band):
            self._given.append(_Given(min(free), band))
        self.confirmed = False
        return self._given[-1].band

    def meant(self, now_ms: int, round_end_ms: int, confirms: int | None) -> Band | None:
        """The band that a claim for that round vouches for, if the source can hold any."""
        if now_ms - round_end_ms >= REPLACED_KEPT_MS:
            return None  # the watch that it meant may have been forgotten, and its serial used again
        if confirms is None:
            bands = [g.band for g in self._given if g.replaced_ms is None or g.replaced_ms >= round_end_ms]
            return reduce(hull, bands, NOTHING) if bands else None
        for position, given in enumerate(self._given):
            if given.serial == confirms:
                for older in self._given[:position]:
                    older.replaced_ms = older.replaced_ms or now_ms
                self.confirmed |= given is self._given[-1]
                return given.band
        return None
