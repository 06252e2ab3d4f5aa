"""Lapses: spans in which a node ran, and its sensor took no reading for several samples on end.

A total, a flag or a band looks the same for a gauge that has stopped as for one that is dry. So whatever
stands for a source's readings either has its lapses in it, or ends where one begins. The base cannot then
have the one without the other. See journal/decisions/lapses.md.
"""

from collections.abc import Iterable, Sequence

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.model import Reading

LEAST_SAMPLES, LEAST_MS = 3, 30_000  # a sound sensor may skip fewer
LAPSE_BYTES = 6  # of RAM

Lapses = tuple[tuple[int, int], ...]
"""The start and end of each, on whole seconds. They are in order, and none touches another."""


def shortest_lapse_ms(period_ms: int) -> int:
    return max(LEAST_SAMPLES * period_ms, LEAST_MS)


def lapses_between(times_ms: Iterable[int], start_ms: int, end_ms: int, least_ms: int) -> Lapses:
    """Those are the times of all the readings in that span."""
    found = []
    for ts in [*times_ms, end_ms]:
        if ts - start_ms >= least_ms:
            first_ms, last_ms = start_ms + -start_ms % 1000, ts - ts % 1000
            if last_ms - first_ms >= max(least_ms, 1):
                found.append((first_ms, last_ms))
        start_ms = ts + 1
    return tuple(found)


def lapses_in(readings: Sequence[Reading], start_ms: int, end_ms: int, least_ms: int) -> Lapses:
    times_ms = [ts for ts, _ in readings if start_ms <= ts < end_ms]
    return lapses_between(times_ms, start_ms, end_ms, least_ms)


def longest(lapses: Lapses) -> Lapses:
    """One is enough to show that a window lacks samples."""
    return tuple(sorted(lapses, key=lambda lapse: lapse[1] - lapse[0])[-1:])


def united(lapses: Iterable[tuple[int, int]]) -> Lapses:
    found: list[tuple[int, int]] = []
    for start_ms, end_ms in sorted(lapses):
        if found and start_ms <= found[-1][1]:
            found[-1] = found[-1][0], max(found[-1][1], end_ms)
        else:
            found.append((start_ms, end_ms))
    return tuple(found)


def write_lapses(out: BitWriter, lapses: Lapses, until_ms: int) -> None:
    """There is at least one, and none ends after that moment."""
    out.golomb(len(lapses) - 1)
    for start_ms, end_ms in reversed(lapses):
        out.golomb((until_ms - end_ms) // 1000, 6)
        out.golomb((end_ms - start_ms) // 1000 - 1, 6)
        until_ms = start_ms


def read_lapses(source: BitReader, until_ms: int) -> Lapses:
    found, start_s = [], until_ms // 1000
    for _ in range(source.count(0, source.left) + 1):
        end_s = start_s - source.count(6, start_s)
        start_s = end_s - 1 - source.count(6, end_s - 1)
        found.append((1000 * start_s, 1000 * end_s))
    return tuple(found[::-1])
