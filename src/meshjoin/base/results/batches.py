"""Which blocks the mesh was joining, in which plan, and so how many pairs a battery node joined.

A node knows a block only as a fragment of its plan. The base records which is which. Whoever holds the
readings, and has seen what the nodes found, can then work out the share. No answer depends on any of this.
"""

import json
import zlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

import numpy as np

from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join

BlockKey = tuple[int, int, str]  # a query's id, and the block's place in it and digest


class JoinedBatch(NamedTuple):
    start_ms: int
    checksum: int  # of its plan
    fragments: tuple[tuple[int, int, int], ...]  # that it joined: a query, a block's place, and the number

    @classmethod
    def of(
        cls, start_ms: int, checksum: int, joined: Iterable[BlockKey], serves: Mapping[BlockKey, tuple]
    ) -> Self:
        return cls(start_ms, checksum, tuple((*key[:2], number) for key in joined for number in serves[key]))


def pack_batches(batches: Iterable[JoinedBatch]) -> bytes:
    return zlib.compress(json.dumps(sorted(set(batches)), separators=(",", ":")).encode())


def unpack_batches(data: bytes) -> list[JoinedBatch]:
    return [
        JoinedBatch(start_ms, checksum, tuple(map(tuple, fragments)))
        for start_ms, checksum, fragments in json.loads(zlib.decompress(data))
    ]


class PassingReadings:
    """Those of a whole run that pass a join's own predicate on either side."""

    def __init__(self, readings: Readings, join: Join) -> None:
        own = np.flatnonzero(join.sources[readings.indexes])
        of_sources = Readings(*(column[own] for column in readings))
        sides = (own[join.passing(side, of_sources)] for side in (0, 1))
        self._readings, self._rows = readings, [rows[np.argsort(readings.ts[rows])] for rows in sides]
        self._times_ms = [readings.ts[rows] for rows in self._rows]

    def during(self, start_ms: int, end_ms: int) -> Readings | None:
        """None if either side has none."""
        left, right = (
            rows[slice(*times_ms.searchsorted([start_ms, end_ms]))]
            for rows, times_ms in zip(self._rows, self._times_ms, strict=True)
        )
        if not (len(left) and len(right)):
            return None
        rows = np.sort(np.concatenate([left, right]))
        rows = rows[np.diff(rows, prepend=-1) > 0]
        return Readings(*(column[rows] for column in self._readings))


def count_pairs(join: Join, readings: Readings, found: tuple[np.ndarray, np.ndarray]) -> tuple[int, int, int]:
    """In one window: the pairs of two different sources that match, those of them that are among the pairs
    of stations `found`, and the matches of readings that it took to find out."""
    size, work = len(join.sources), 0
    keys, is_matching = join.left * size + join.right, np.zeros(len(join.left), bool)  # the keys are in order
    for i, j in join.match_chunks(readings, readings):
        is_matching[keys.searchsorted(readings.indexes[i] * size + readings.indexes[j])] = True
        work += len(i)
    pairs = keys[is_matching & (join.left != join.right)]
    return len(pairs), int(np.isin(pairs, found[0] * size + found[1]).sum()), work
