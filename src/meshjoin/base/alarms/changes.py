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
from meshjoin.deployment import Station
from meshjoin.query.answers.made_up import FLOODS, Flood, answer_to, ranks_rows
from meshjoin.query.model import fold_case

MOST_SINGLED_OUT = 20  # places that are given a flood of their own
UNMATCHABLE = "since a change of its text, its tables or the fleet, nothing shows that this place could match"
UNLISTED = "a table that the query reads has lost a row that this place may need"


class Comparison:
    def __init__(
        self, earlier: Entry, later: Entry, places_in: Callable[[Entry, pa.Table], Collection[Place]]
    ) -> None:
        self._earlier, self._later, self._places_in = earlier, later, places_in
        self._matching, self._listed = cache(self._try), cache(_listed)
        self._singled_out: set[frozenset[int]] = set()

    def why_blind(self, place: Place, alarm: Alarm, is_proved: bool) -> str | None:
        """`is_proved` if it has matched under the later SQL, whose flood may be none of those made up."""
        earlier, later, trials = self._earlier, self._later, [(flood, frozenset[int]()) for flood in FLOODS]
        if place in (self._matching(later, *trials[0]) or ()):  # as it mostly is
            return None
        own = self._stations_at(alarm)
        if ranks_rows(earlier.answerer) or ranks_rows(later.answerer):
            kinds, nodes = {each.kind for each in own}, {each.node for each in own}
            rivals = (each for text in (earlier, later) for each in sources_of(text) if each.kind in kinds)
            dry = frozenset({each.node for each in rivals} - nodes)
            if dry in self._singled_out or len(self._singled_out) < MOST_SINGLED_OUT:
                self._singled_out.add(dry)
                trials.insert(1, (FLOODS[0], dry))
        if any(place in (self._matching(later, *trial) or ()) for trial in trials):
            return None
        tried = (trial for trial in trials if place in (self._matching(earlier, *trial) or ()))
        now = [places for trial in tried if (places := self._matching(later, *trial)) is not None]
        if now and (earlier.record.sql == later.record.sql or not is_proved):
            return UNMATCHABLE
        return UNLISTED if self._has_lost_a_row(alarm, own) else None

    def _stations_at(self, alarm: Alarm) -> list[Station]:
        """Of the earlier text, as far as the names of the place's columns tell."""
        cells = {fold_case(name): cell for name, cell in alarm.place.items() if cell is not None}

        def is_there(station: Station) -> bool:
            own = _cells_of(station.node, station.static)
            return all(own.get(name, cell) == cell for name, cell in cells.items())

        return [
            s for s in sources_of(self._earlier) if (s.node in alarm.nodes if alarm.nodes else is_there(s))
        ]

    def _try(self, entry: Entry, flood: Flood, dry: Collection[int]) -> Collection[Place] | None:
        windows, index_of = entry.query.windows, entry.deployment.index_of
        start_ms = max(windows.first_ending_from(self._later.record.submitted_ms), windows.first_from(0))
        stations = [index_of[each.node] for each in sources_of(entry)]
        rows = answer_to(
            entry.answerer,
            flood,
            stations,
            (start_ms, windows.end_of(start_ms)),
            [index_of[node] for node in dry if node in index_of],
        )
        return None if rows is None else self._places_in(entry, rows)

    def _has_lost_a_row(self, alarm: Alarm, own: Iterable[Station]) -> bool:
        """One that named the place, or a station which may stand there. Or any, if it names neither."""
        before, now = self._listed(self._earlier), self._listed(self._later)
        tables = self._earlier.answerer.tables & self._later.answerer.tables
        cells: dict[str, Hashable] = {fold_case(name): cell for name, cell in alarm.place.items()}
        stations = {each.node: _cells_of(each.node, each.static) for each in self._later.deployment.stations}
        pairs = [(cells, cells)]
        for each in own:
            then = _cells_of(each.node, each.static)
            pairs.append((then, stations.get(each.node, then)))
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
