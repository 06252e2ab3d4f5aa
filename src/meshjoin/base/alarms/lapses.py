"""Which sources have lapsed in a window, though its report does not name them.

Over hours, a sensor that skips a sample now and then is sure to have a short lapse, and its alarm would never
clear. So in a long window, one counts only from twice that length.
"""

from collections.abc import Iterator

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.ledger import Ledger
from meshjoin.deployment import Station
from meshjoin.query.model import fold_case
from meshjoin.store.store import Report
from meshjoin.wire.lapses import ALL

LAPSE_SHARE = 20  # of a window, one part in so many


def lapsed_sources(entry: Entry, report: Report, ledger: Ledger) -> set[int]:
    """The nodes that took no reading in a part of it."""
    if report.window_end - report.window_start <= min(ledger.lapse_ms):
        return set()
    return {
        each.node for each in _unnamed(entry, report) if _longest_ms(entry, report, ledger, each.node, ALL)
    }


def nulled_sources(entry: Entry, report: Report, ledger: Ledger) -> set[tuple[int, ...]]:
    """Each node that gave only NULL in a deciding column, whether it did throughout, and that column."""
    length_ms, names = report.window_end - report.window_start, entry.answerer.deciding_names
    columns = {
        kind: [at for at, each in enumerate(table.columns) if each.nullable and fold_case(each.name) in names]
        for kind, table in entry.deployment.settings.tables.items()
    }
    return {
        (station.node, longest_ms == length_ms, column)
        for station in (_unnamed(entry, report) if any(columns.values()) else ())
        for column in columns[station.kind]
        if (longest_ms := _longest_ms(entry, report, ledger, station.node, column))
    }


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
