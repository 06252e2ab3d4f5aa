"""Lapses: spans in which a node ran, and its sensor took no reading for several samples on end, or gave only
NULL in one column. A *skip* is the moment of even one sample that is lacking beside one that adds to a total.

A total, a flag or a band looks the same for a gauge that has stopped as for one that is dry. So whatever
stands for a source's readings either has its lapses in it, or ends where one begins. The base cannot then
have the one without the other. See journal/decisions/lapses.md.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

from meshjoin.deployment import Table, Values
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.model import Reading
from meshjoin.wire.series import MAX_COLUMNS

LEAST_SAMPLES, LEAST_MS = 3, 30_000  # a sound sensor may skip fewer
LAPSE_BYTES = 6  # of RAM
ALL = -1  # in place of a column: there is no reading
SKIP = MAX_COLUMNS  # the same, where it would probably have added to a total

Lapse = tuple[int, int, int]
"""Its start and end, on whole seconds, and its column."""
Lapses = tuple[Lapse, ...]
Edge = Reading | int
"""Of a gap: a reading, or else the end of what is known."""
Nulls = Mapping[int, int]
"""By column: what stands for NULL in it."""


def shortest_lapse_ms(period_ms: int) -> int:
    return max(LEAST_SAMPLES * period_ms, LEAST_MS)


def lapses_between(
    times_ms: Iterable[int], start_ms: int, end_ms: int, least_ms: int, column: int = ALL
) -> Lapses:
    """Those are the times of all the readings in that span, or of all with a value in that column."""
    found = []
    for ts in [*times_ms, end_ms]:
        if ts - start_ms >= least_ms:
            first_ms, last_ms = start_ms + -start_ms % 1000, ts - ts % 1000
            if last_ms - first_ms >= max(least_ms, 1):
                found.append((first_ms, last_ms, column))
        start_ms = ts + 1
    return tuple(found)


def lapses_in(readings: Sequence[Reading], start_ms: int, end_ms: int, least_ms: int, nulls: Nulls) -> Lapses:
    """A column that is NULL in each reading of the span has lapsed, however short that is."""
    inside = [each for each in readings if start_ms <= each[0] < end_ms]
    found = lapses_between([ts for ts, _ in inside], start_ms, end_ms, least_ms)
    for column, null in nulls.items():
        times_ms = [ts for ts, values in inside if values[column] != null]
        found += lapses_between(
            times_ms, start_ms, end_ms, 1 if inside and not times_ms else least_ms, column
        )
    return found


def skip_reach_ms(period_ms: int) -> int:
    """How far back a skip's neighbour is looked for. Any longer gap is sure to be told as a lapse."""
    return 5 * shortest_lapse_ms(period_ms)


def jitter_ms(table: Table) -> int:
    """By which a sample may be late. With no `burst`, none is ever early, so a late one stays late."""
    return table.period_ms // 2 * (table.burst > 1)


def skip_between(before: Edge, after: Edge, table: Table, adds: Callable[[Values], bool]) -> Lapses:
    """No reading lies between them."""
    period_ms = table.period_ms
    start_ms = before if isinstance(before, int) else before[0] + 1
    end_ms = after if isinstance(after, int) else after[0]
    beside = [each[1] for each in (before, after) if not isinstance(each, int)]
    least_ms = period_ms + (period_ms // 2 if len(beside) == 2 else jitter_ms(table))
    if end_ms - start_ms < least_ms or not any(map(adds, beside)):
        return ()
    due_ms = (
        start_ms if isinstance(before, int) else before[0] + period_ms,
        end_ms - (1 if isinstance(after, int) else period_ms),
    )
    first_s = max(min(due_ms) // 1000, -(-start_ms // 1000))
    last_s = min(max(due_ms) // 1000 + 1, end_ms // 1000)
    return ((1000 * first_s, 1000 * last_s, SKIP),) if first_s < last_s else ()


def longest(lapses: Lapses) -> Lapses:
    """Of each column. One is enough to show that a window lacks samples."""
    return tuple({each[2]: each for each in sorted(lapses, key=lambda lapse: lapse[1] - lapse[0])}.values())


def telling(lapses: Lapses) -> Lapses:
    """Without those of a column that are only for want of readings."""
    blank = [each for each in lapses if each[2] == ALL]
    return tuple(
        [e for e in lapses if e[2] in (ALL, SKIP) or not any(b[0] <= e[0] and e[1] <= b[1] for b in blank)]
    )


def united(lapses: Iterable[Lapse]) -> Lapses:
    """By column, and then in order. None touches another of its column."""
    found: list[Lapse] = []
    for column, start_ms, end_ms in sorted([(each[2], each[0], each[1]) for each in lapses]):
        if found and column == found[-1][2] and start_ms <= found[-1][1]:
            found[-1] = found[-1][0], max(found[-1][1], end_ms), column
        else:
            found.append((start_ms, end_ms, column))
    return tuple(found)


def write_lapses(out: BitWriter, lapses: Lapses, until_ms: int) -> None:
    """They are `united`, there is at least one, and none ends after that moment."""
    out.golomb(len(lapses) - 1)
    for start_ms, end_ms, column in reversed(lapses):
        out.golomb((until_ms - end_ms) // 1000, 6)
        if column == ALL:
            until_ms = start_ms
        else:
            out.golomb(0, 6)  # which is the length of no other
            out.golomb(column)
        out.golomb((end_ms - start_ms) // 1000 - 1, 6)


def read_lapses(source: BitReader, until_ms: int) -> Lapses:
    found, until_s = [], until_ms // 1000
    for _ in range(source.count(0, source.left) + 1):
        end_s, column = until_s - source.count(6, until_s), ALL
        if extra_s := source.count(6, end_s - 1):
            until_s = end_s - 1 - extra_s
        else:
            column, extra_s = source.count(0, MAX_COLUMNS), source.count(6, end_s - 1)
        found.append((1000 * (end_s - 1 - extra_s), 1000 * end_s, column))
    return tuple(found[::-1])
