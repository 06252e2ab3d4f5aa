"""The lapses that a source owes beside a flag or a total, which would otherwise hide them."""

from bisect import bisect_left
from collections.abc import Callable
from itertools import pairwise

from meshjoin.deployment import Values
from meshjoin.node.fragments import Fragments
from meshjoin.node.log import Log, Stretch
from meshjoin.wire.lapses import ALL, SKIP, Edge, Lapses, Nulls, jitter_ms, skip_between, skip_reach_ms
from meshjoin.wire.model import Reading


def nulls_read(plan: Fragments, source: int, log: Log) -> Nulls:
    """Even a column that has no value in the log: that may have been wiped since it had one."""
    read = plan.read[plan.table_of[source]]
    return {at: null for at, null in log.nulls.items() if at in read} if log.nulls else log.nulls


def part_of(stretch: Stretch, start_ms: int, end_ms: int) -> Stretch:
    first, last = bisect_left(stretch.readings, (start_ms,)), bisect_left(stretch.readings, (end_ms,))
    return Stretch(max(start_ms, stretch.start_ms), min(end_ms, stretch.end_ms), stretch.readings[first:last])


def last_skip(plan: Fragments, source: int, number: int, log: Log, stretch: Stretch, now_ms: int) -> Lapses:
    """Of that fragment's totals, in that stretch. One is enough to show that a window lacks samples.

    Failing that, one just before it, which may then have passed for jitter."""
    sides = [r.side for r in plan.roles(source) if r.number == number and plan.summed.get((number, r.side))]
    if not sides:
        return ()

    def adds(values: Values) -> bool:
        return any(
            values[at] not in (0, log.nulls.get(at))
            for role in plan.passes(source, values)
            if role.number == number and role.side in sides
            for at in plan.summed[number, role.side]
        )

    nullable = sorted({at for side in sides for at in plan.summed[number, side] if at in log.nulls})
    found = (_last_skip(log, stretch, column, adds, now_ms) for column in (ALL, *nullable))
    return max(found, key=lambda skip: skip[0][1] if skip else 0)


def _last_skip(
    log: Log, stretch: Stretch, column: int, adds: Callable[[Values], bool], now_ms: int
) -> Lapses:
    """A reading that is NULL in that column is as good as none."""

    def valued(readings: list[Reading]) -> list[Reading]:
        return (
            readings if column == ALL else [each for each in readings if each[1][column] != log.nulls[column]]
        )

    table, start_ms, readings = log.table, stretch.start_ms, valued(stretch.readings)
    edges: list[Edge] = [start_ms, *readings, stretch.end_ms]
    if not readings or readings[0][0] - start_ms >= table.period_ms - jitter_ms(table):
        for earlier in log.read(max(start_ms - skip_reach_ms(table.period_ms), 0), start_ms, now_ms)[-1:]:
            if earlier.end_ms == start_ms and (known := valued(earlier.readings)):
                edges[0] = known[-1]
    found: Lapses = ()
    for after, before in pairwise(reversed(edges)):
        for first_ms, last_ms, _ in skip_between(before, after, table, adds):
            from_ms = start_ms + -start_ms % 1000
            found += ((max(first_ms, from_ms) if from_ms < last_ms else first_ms, last_ms, SKIP),)
    return found
