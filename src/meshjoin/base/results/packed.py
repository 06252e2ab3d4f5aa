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
        indexes, positions = sorted(needs), dict[Need, int]()
        self.indexes = _shared(array("i", indexes).tobytes())
        self._positions = _shared(
            array("i", (positions.setdefault(needs[s], len(positions)) for s in indexes)).tobytes()
        )
        self.distinct = tuple(positions)

    def __getitem__(self, index: int) -> Need:
        if (at := position_in(self.indexes, index)) is None:
            raise KeyError(index)
        return self.distinct[numbers_in(self._positions)[at]]

    def __iter__(self) -> Iterator[int]:
        return iter(numbers_in(self.indexes))

    def __len__(self) -> int:
        return len(numbers_in(self.indexes))


def numbers_in(data: bytes) -> "memoryview[int]":
    return memoryview(data).cast("i")


def position_in(indexes: bytes, index: int) -> int | None:
    at = bisect_left(numbers := numbers_in(indexes), index)
    return at if at < len(numbers) and numbers[at] == index else None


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
