"""Which sources reached the base in one batch, and so which pairs a battery node joined.

The base never merges batches, and every pair of sources in one has been joined. So a pair was joined in the
mesh exactly when both its sources are in one batch that ran its block there. The base cannot know how many
pairs matched inside a flag or a sum. It keeps this record, and whoever holds the readings can work out the
share. No answer depends on any of this.
"""

import json
import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join


class JoinedBatch(NamedTuple):
    start_ms: int
    end_ms: int
    blocks: tuple[tuple[int, int], ...]  # that it joined: a query's id, and the block's place in it
    stations: tuple[int, ...]


def pack_batches(batches: Iterable[JoinedBatch]) -> bytes:
    """Less than a byte for each source, as the blocks repeat and the gaps between stations are small."""
    rows = [(*batch[:3], np.diff(sorted(batch.stations), prepend=0).tolist()) for batch in batches]
    return zlib.compress(json.dumps(rows, separators=(",", ":")).encode())


def unpack_batches(data: bytes) -> list[JoinedBatch]:
    return [
        JoinedBatch(start_ms, end_ms, tuple(map(tuple, blocks)), tuple(np.cumsum(gaps).tolist()))
        for start_ms, end_ms, blocks, gaps in json.loads(zlib.decompress(data))
    ]


def count_pairs(join: Join, readings: Readings, batches: Sequence[JoinedBatch]) -> tuple[int, int, int]:
    """In one window: the pairs of two different sources that match, those of them that share one of these
    batches, and the matches of readings that it took to find out."""
    size, work = len(join.sources), 0
    matching = np.zeros((size, size), bool)
    for i, j in join.match_chunks(readings, readings):
        matching[readings.station[i], readings.station[j]] = True
        work += len(i)
    pairs = np.flatnonzero(matching[join.left, join.right] & (join.left != join.right))
    is_joined = np.zeros(len(pairs), bool)
    for batch in batches:
        is_covered = np.bincount(batch.stations, minlength=size) > 0
        is_joined |= is_covered[join.left[pairs]] & is_covered[join.right[pairs]]
    return len(pairs), int(is_joined.sum()), work
