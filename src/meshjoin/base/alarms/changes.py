"""Whether a change of text, table or fleet has left a place unable to match.

Its gauge may still be read, and have lost its row in a table of thresholds. No analysis follows every way of
writing that. So both texts are tried on made-up floods, and only where those show nothing is it guessed at.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from functools import cache

import pyarrow as pa

from meshjoin.alarms.findings import Place, place_of
from meshjoin.alarms.model import Alarm, Cell
from meshjoin.base.alarms.places import sources_of
from meshjoin.base.catalog import Entry
from meshjoin.query.answers.made_up import FLOODS, Flood, answer_to
from meshjoin.query.model import fold_case

UNMATCHABLE = "since a change of its text, its tables or the fleet, no flood could make this place match"
UNLISTED = "a table that the query reads has lost a row that this place may need"


class Comparison:
    def __init__(
        self, earlier: Entry, later: Entry, places_in: Callable[[Entry, pa.Table], Collection[Place]]
    ) -> None:
        self._earlier, self._later, self._places_in = earlier, later, places_in
        self._matching, self._listed = cache(self._try), cache(_listed)

    def why_blind(self, place: Place, alarm: Alarm) -> str | None:
        earlier, later = self._earlier, self._later
        if any(place in (self._matching(later, flood) or ()) for flood in FLOODS):
            return None
        tried = (flood for flood in FLOODS if place in (self._matching(earlier, flood) or ()))
        now = [places for flood in tried if (places := self._matching(later, flood)) is not None]
        if any(now) or (now and earlier.record.sql == later.record.sql):  # a new text may want another flood
            return UNMATCHABLE
        return UNLISTED if self._has_lost_a_row(alarm) else None

    def _try(self, entry: Entry, flood: Flood) -> Collection[Place] | None:
        windows, index_of = entry.query.windows, entry.deployment.index_of
        start_ms = max(windows.first_ending_from(self._later.record.submitted_ms), windows.first_from(0))
        stations = [index_of[each.node] for each in sources_of(entry)]
        rows = answer_to(entry.answerer, flood, stations, (start_ms, windows.end_of(start_ms)))
        return None if rows is None else self._places_in(entry, rows)

    def _has_lost_a_row(self, alarm: Alarm) -> bool:
        """One that named the place, or a station which may stand there. Or any, if it names neither."""
        before, now = self._listed(self._earlier), self._listed(self._later)
        tables = self._earlier.answerer.tables & self._later.answerer.tables
        cells: dict[str, Hashable] = {fold_case(name): cell for name, cell in alarm.place.items()}
        stations = {each.node: _cells_of(each.node, each.static) for each in self._later.deployment.stations}
        pairs = [(cells, cells)]
        for each in sources_of(self._earlier):
            own = _cells_of(each.node, each.static)
            is_there = all(cell is None or own.get(name, cell) == cell for name, cell in cells.items())
            if each.node in alarm.nodes if alarm.nodes else is_there:
                pairs.append((own, stations.get(each.node, own)))
        lost = (_naming(before, then) - _naming(now, its) for then, its in pairs)
        if any(table in tables for columns in lost for table, *_ in columns):
            return True
        obscure = tables.difference(table for then, _ in pairs for table, *_ in _naming(before, then))
        return any(key[0] in obscure and _has_shrunk(before[key], now.get(key, set())) for key in before)


Listed = Mapping[tuple[str, str, bool], set[Cell]]
"""By table, column, and whether only rows with no NULL count: its values."""


def _listed(entry: Entry) -> Listed:
    return {
        (fold_case(name), fold_case(column), is_full): {
            *place_of(row[at] for row in table.rows if not (is_full and None in row))
        }
        for name, table in entry.deployment.lookups.items()
        if fold_case(name) in entry.answerer.tables
        for at, column in enumerate(table.columns)
        for is_full in (False, True)
    }


def _has_shrunk(before: set[Cell], now: set[Cell]) -> bool:
    """A number may be only a threshold that has been changed. A text or a polygon is a key."""
    return any(type(each) is str for each in before - now)


def _cells_of(node: int, static: Mapping[str, Hashable]) -> dict[str, Hashable]:
    return {fold_case(name): value for name, value in static.items()} | {"node": node}


def _naming(listed: Listed, cells: Mapping[str, Hashable]) -> set[tuple[str, str, bool]]:
    """The columns that have one of those. A number counts only under its own name."""

    def sought(column: str) -> Iterable[Hashable]:
        own = zip(cells, place_of(cells.values()), strict=True)
        return (cell for name, cell in own if type(cell) is str or name == column)

    return {key for key, values in listed.items() if any(cell in values for cell in sought(key[1]))}
