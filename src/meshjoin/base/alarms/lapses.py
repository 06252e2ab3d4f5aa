"""Which sources have lapsed in a window, though its report does not name them, and which are excused.

Over hours, a sensor that skips a sample now and then is sure to have a short lapse, and its alarm would never
clear. So in a long window, one counts only from twice that length. But a skip counts at any length.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, partial

from meshjoin.alarms.findings import Finding
from meshjoin.alarms.model import Alarm
from meshjoin.base.alarms import measures
from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.ledger import Ledger
from meshjoin.deployment import Deployment, Station, Values
from meshjoin.query.answers.adding import adds_up
from meshjoin.query.model import fold_case
from meshjoin.store.store import Report
from meshjoin.wire.lapses import ALL, skip_between, skip_reach_ms, united

LAPSE_SHARE = 20  # of a window, one part in so many
PARTLY, WHOLLY, AS_BEFORE = range(3)  # how a column was NULL in a window. The last is of a named source


def with_lapses(
    finding: Finding,
    entry: Entry,
    report: Report,
    ledger: Ledger,
    earlier: Finding | None,
    before: Finding | None,
) -> Finding:
    """`earlier` is of the same window, whose evidence may have gone since, and `before` of the last one."""
    named = {*report.missing, *report.no_reading}
    lapsed, nulled = _lapsed_sources(entry, report, ledger), _nulled_sources(entry, report, ledger)
    skipping = dict(_skipping_sources(entry, report, ledger))
    runs = {node: (since_ms, *rest) for node, since_ms, _, *rest in (before.skipped if before else ())}
    if earlier:
        lapsed.update(earlier.lapsed)
        nulled.update(tuple(each) for each in earlier.nulled if each[1] != AS_BEFORE)
        skipping |= {
            node: max(count, skipping.get(node, 0)) for node, _, count, *_ in earlier.skipped if count
        }
    if before:
        nulled.update((node, AS_BEFORE, *at) for node, how, *at in before.nulled if how and node in named)
    skipped = [
        _run(n, runs.get(n, ()), skipping.get(n, 0), finding.end_ms)
        for n in sorted({*skipping} | named & {*runs})
    ]
    return finding._replace(lapsed=sorted(lapsed), nulled=sorted(nulled), skipped=skipped)


def _run(node: int, run: Sequence[int], count: int, end_ms: int) -> tuple[int, ...]:
    """With the most skips that a window of it has had, and since when all have had twice as many."""
    since_ms, most, worse_ms = (*run, count, 0)[:3] if run else (end_ms, count, 0)
    if most and count >= 2 * most:
        return node, since_ms, count, most, worse_ms or end_ms
    return node, since_ms, count, max(most, count), 0 if count else worse_ms


def turned_null(
    deployment: Deployment,
    finding: Finding,
    first_from: Callable[[int], Finding | None],
    measured_ms: Mapping[measures.Measure, int],
    since_ms: int,
) -> set[int]:
    """A spot that lacked the column all through the window that raised an alarm, and has had no value since,
    had no part in it. Nor had a spot that got its first station later, and has never had a value."""
    spot_of = partial(measures.spot_of, deployment)

    @cache
    def lacked(end_ms: int) -> set[tuple[object, ...]]:
        then = first_from(end_ms)
        return {(spot_of(node), *column) for node, how, *column in (then.nulled if then else ()) if how}

    def is_excused(node: int, column: Sequence[int]) -> bool:
        spot, added_ms = spot_of(node), deployment.fleet.added_ms[node]
        if measured_ms.get((*spot, *column), 0) >= since_ms:
            return False
        if added_ms >= since_ms:
            added_ms = min(ms for each, ms in deployment.fleet.added_ms.items() if spot_of(each) == spot)
        return (spot, *column) in lacked(max(since_ms, added_ms + 1))

    return {node for node, _, *column in finding.nulled if not is_excused(node, column)}


def skipped_in_flood(finding: Finding, start_ms: int, alarm: Alarm) -> set[int]:
    """The sources whose skips keep that alarm unknown: all, until a whole window has followed its last match.
    After that, those that began in the flood and have had no window without one."""
    near_ms = alarm.last_match_ms + (length_ms := finding.end_ms - start_ms)
    return {
        node
        for node, since_ms, _, *rest in (finding.skipped if finding.end_ms > alarm.since_ms else ())
        if start_ms <= near_ms
        or any(alarm.since_ms < ms <= near_ms + length_ms for ms in (since_ms, *rest[1:]))
    }


def _lapsed_sources(entry: Entry, report: Report, ledger: Ledger) -> set[int]:
    """The nodes that took no reading in a part of it."""
    if report.window_end - report.window_start <= min(ledger.lapse_ms):
        return set()
    return {
        each.node for each in _unnamed(entry, report) if _longest_ms(entry, report, ledger, each.node, ALL)
    }


def _nulled_sources(entry: Entry, report: Report, ledger: Ledger) -> set[tuple[int, ...]]:
    """Each node that gave only NULL in a deciding column, how, and that column."""
    names, added_ms = entry.answerer.deciding_names, entry.deployment.fleet.added_ms
    columns = {
        kind: [at for at, each in enumerate(table.columns) if each.nullable and fold_case(each.name) in names]
        for kind, table in entry.deployment.settings.tables.items()
    }
    return {
        (station.node, int(longest_ms >= _length_ms(report, added_ms[station.node])), column)
        for station in (_unnamed(entry, report) if any(columns.values()) else ())
        for column in columns[station.kind]
        if (longest_ms := _longest_ms(entry, report, ledger, station.node, column))
    }


def _length_ms(report: Report, added_ms: int) -> int:
    """Of the part of the window in which a source that was added then has served, in whole seconds."""
    return (report.window_end - max(report.window_start, added_ms, 0)) // 1000 * 1000


def _skipping_sources(entry: Entry, report: Report, ledger: Ledger) -> Iterator[tuple[int, int]]:
    """Those that have told of a skip, or whose readings show one, if the query adds them up."""
    deployment, names = entry.deployment, entry.answerer.deciding_names
    tables = deployment.settings.tables
    nulls = {
        kind: {
            at: c.null if c.nullable else 0
            for at, c in enumerate(table.columns)
            if fold_case(c.name) in names
        }
        for kind, table in tables.items()
    }
    for station in _unnamed(entry, report) if adds_up(entry.answerer.tree) else ():
        at, period_ms = deployment.index_of[station.node], tables[station.kind].period_ms
        start_ms, end_ms = (
            report.window_start,
            min(report.window_end, entry.left_ms.get(at, report.window_end)),
        )
        from_ms = max(start_ms - skip_reach_ms(period_ms), deployment.fleet.added_ms[station.node])
        shown = (
            skip
            for column in (ALL, *(each for each in nulls[station.kind] if each in ledger.nulls[at]))
            for gap in ledger.gaps(at, from_ms, end_ms, period_ms + period_ms // 2, column)
            for skip in skip_between(*gap, tables[station.kind], partial(_adds, nulls[station.kind]))
        )
        if skips := united(
            [*ledger.told_skips(at, start_ms, end_ms), *(s for s in shown if s[1] > start_ms)]
        ):
            yield (
                station.node,
                sum(1 + (last_ms - first_ms - 1) // period_ms for first_ms, last_ms, _ in skips),
            )


def _adds(nulls: Mapping[int, int], values: Values) -> bool:
    return not nulls or any(values[at] not in (0, null) for at, null in nulls.items())


def _unnamed(entry: Entry, report: Report) -> Iterator[Station]:
    named = {*report.missing, *report.no_reading}
    stations = map(
        entry.deployment.stations.__getitem__, {at for j in entry.joins for at in j.stations.tolist()}
    )
    return (station for station in stations if station.node not in named)


def _longest_ms(entry: Entry, report: Report, ledger: Ledger, node: int, column: int) -> int:
    """Or 0, if none counts."""
    at, added_ms = entry.deployment.index_of[node], entry.deployment.fleet.added_ms[node]
    least_ms = min((report.window_end - report.window_start) // LAPSE_SHARE, 2 * ledger.lapse_ms[at])
    from_ms, until_ms = report.window_start, min(report.window_end, entry.left_ms.get(at, report.window_end))
    earlier_ms = 2 * ledger.lapse_ms[at] * (column == ALL)  # the end of a long one counts too
    inside_ms = (
        end_ms - max(start_ms, from_ms)
        for start_ms, end_ms, _ in ledger.lapses(at, max(from_ms - earlier_ms, added_ms), until_ms, column)
        if end_ms - start_ms >= least_ms
    )
    period_ms = entry.deployment.settings.tables[entry.deployment.stations[at].kind].period_ms
    return max((ms for ms in inside_ms if ms >= period_ms or column != ALL), default=0)
