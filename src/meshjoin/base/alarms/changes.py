"""Whether a change of text, table or fleet has left a place unable to match.

Its gauge may still be read, and have lost its row in a table of thresholds. No analysis follows every way of
writing that. So both texts are tried on made-up floods, and a place that gives no row in any is in doubt.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from functools import cache, cached_property

import pyarrow as pa

from meshjoin.alarms.findings import Place
from meshjoin.alarms.model import Alarm
from meshjoin.base.alarms.places import sources_of
from meshjoin.base.catalog import Entry
from meshjoin.deployment import Station
from meshjoin.query.answers.made_up import FLOODS, Flood, answer_to, ranks_rows
from meshjoin.query.model import fold_case

MOST_SINGLED_OUT = 20  # places that are given a flood of their own
UNMATCHABLE = "since a change of its text, its tables or the fleet, nothing shows that this place could match"


class Comparison:
    def __init__(
        self, earlier: Entry, later: Entry, places_in: Callable[[Entry, pa.Table], Collection[Place]]
    ) -> None:
        self._earlier, self._later, self._places_in = earlier, later, places_in
        self._matching = cache(self._try)
        self._singled_out: set[frozenset[int]] = set()

    def why_blind(self, place: Place, alarm: Alarm) -> str | None:
        """It has matched under the earlier text, and not since."""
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
        is_lost = any(self._matching(later, *trial) is not None for trial in tried)
        return UNMATCHABLE if is_lost or self._is_rewritten or self._has_other_cells(own) else None

    @cached_property
    def _is_rewritten(self) -> bool:
        earlier, later = (
            (
                text.record.sql,
                {
                    name: t
                    for name, t in text.deployment.lookups.items()
                    if fold_case(name) in text.answerer.tables
                },
            )
            for text in (self._earlier, self._later)
        )
        return earlier != later

    def _has_other_cells(self, own: Iterable[Station]) -> bool:
        now = self._later.deployment
        return any(
            now.stations[now.index_of[each.node]].static.get(name) != cell
            for each in own
            for name, cell in each.static.items()
            if each.node in now.index_of
        )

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


def _cells_of(node: int, static: Mapping[str, Hashable]) -> dict[str, Hashable]:
    return {fold_case(name): value for name, value in static.items()} | {"node": node}
