"""What a window lacks and whom its report names, in little memory. Windows that agree share the bytes."""

import marshal
import zlib
from array import array
from bisect import bisect_left
from collections.abc import Iterator, Mapping
from functools import lru_cache

from meshjoin.base.evidence.rounds import PLAIN_MARSHAL
from meshjoin.base.repair.needs import Need
from meshjoin.store.store import Report

_NAMES = "missing", "causes", "excluded", "no_reading"


class PackedNeeds(Mapping[int, Need]):
    def __init__(self, needs: Mapping[int, Need]) -> None:
        stations, places = sorted(needs), dict[Need, int]()
        self.stations = _shared(array("i", stations).tobytes())
        self._places = _shared(
            array("i", (places.setdefault(needs[s], len(places)) for s in stations)).tobytes()
        )
        self.distinct = tuple(places)

    def __getitem__(self, station: int) -> Need:
        if (at := place_in(self.stations, station)) is None:
            raise KeyError(station)
        return self.distinct[numbers_in(self._places)[at]]

    def __iter__(self) -> Iterator[int]:
        return iter(numbers_in(self.stations))

    def __len__(self) -> int:
        return len(numbers_in(self.stations))


def numbers_in(data: bytes) -> "memoryview[int]":
    return memoryview(data).cast("i")


def place_in(stations: bytes, station: int) -> int | None:
    at = bisect_left(numbers := numbers_in(stations), station)
    return at if at < len(numbers) and numbers[at] == station else None


def without_names(report: Report) -> tuple[Report, bytes]:
    names = marshal.dumps([getattr(report, field) for field in _NAMES], PLAIN_MARSHAL)
    return report._replace(missing=[], causes=[], excluded=(), no_reading=()), _shared(
        zlib.compress(names, 1)
    )


def with_names(report: Report, names: bytes) -> Report:
    return report._replace(**dict(zip(_NAMES, marshal.loads(zlib.decompress(names)), strict=True)))


@lru_cache(maxsize=2_048)
def _shared(data: bytes) -> bytes:
    return data
