"""Whether a change of text, table or fleet has left a place unable to match.

Its gauge may still be read, and have lost its row in a table of thresholds. No analysis follows every way of
writing that. So both texts are tried on made-up floods, and a place that gives no row in any is in doubt.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping
from functools import cache, cached_property

import pyarrow as pa

from meshjoin.alarms.findings import Place
from meshjoin.alarms.model import Alarm
from meshjoin.base.alarms.places import Narrowing, Sighting, sources_of
from meshjoin.base.catalog import Entry
from meshjoin.deployment import Station
from meshjoin.query.answers.made_up import FLOODS, Flood, answer_to
from meshjoin.query.model import fold_case
from meshjoin.query.sql.deciding import deciding_names

MOST_TRIALS = 8  # in one turn of the loop, which they hold up
UNMATCHABLE = "since a change of its text, its tables or the fleet, nothing shows that this place could match"

Trial = tuple[Flood, frozenset[int]]
"""With the nodes that stay dry."""


class Allowance:
    """Of trials, for all rules together."""

    def __init__(self) -> None:
        self._turn_ms, self.left = -1, 0

    def renew(self, now_ms: int) -> None:
        if now_ms != self._turn_ms:
            self._turn_ms, self.left = now_ms, MOST_TRIALS


class Postponed(Exception):
    """A trial must wait for a later turn."""


class Comparison:
    def __init__(
        self,
        earlier: Entry,
        later: Entry,
        sight: Callable[[Entry, pa.Table], Sighting],
        allowance: Allowance,
    ) -> None:
        self._earlier, self._later, self._sight = earlier, later, sight
        self._matching, self._allowance = cache(self._try), allowance
        self._shown = set[Place]()  # that have matched under the later text
        self._out_of_alarm: frozenset[int] | None = None

    def why_blind(self, place: Place, alarm: Alarm, alarms: Iterable[Alarm]) -> str | None:
        """It has matched under the earlier text, and not since. `alarms` are its rule's open ones."""
        try:
            if place in self._shown or self._can_match(place, alarm, alarms):
                return None
            if self._is_rewritten or self._has_other_cells(self._stations_at(alarm, self._earlier)):
                return UNMATCHABLE
            if self._may_have_needed_a_lost_one(place, alarm):  # even if no flood suits either text
                return UNMATCHABLE
            before = (self._matching(self._earlier, *trial) for trial in self._trials(alarm, alarms))
            return UNMATCHABLE if any(places is None or place in places for places in before) else None
        except Postponed:
            return UNMATCHABLE

    def _can_match(self, place: Place, alarm: Alarm, alarms: Iterable[Alarm]) -> bool:
        for trial in self._trials(alarm, alarms):
            self._shown.update(self._matching(self._later, *trial) or ())
            if place in self._shown:
                return True
        return False

    def _may_have_needed_a_lost_one(self, place: Place, alarm: Alarm) -> bool:
        narrowing, sighting = self._losses
        lost = {each.node for each in narrowing.lost}
        if alarm.nodes and "node" in (narrowing.separating.get(fold_case(name)) for name in alarm.place):
            lost.intersection_update(alarm.nodes)
        return bool(sighting.why_lacking(place, dict.fromkeys(lost, "")))

    @cached_property
    def _losses(self) -> tuple[Narrowing, Sighting]:
        """With the places that each source could reach under the earlier text."""
        text = self._earlier
        return Narrowing.between(text, self._later), self._sight(text, text.answerer.schema.empty_table())

    def _trials(self, alarm: Alarm, alarms: Iterable[Alarm]) -> Iterator[Trial]:
        """Where places are ranked or compared, one that is flooded like all the rest may give no row."""
        yield FLOODS[0], frozenset()
        if self._out_of_alarm is None:
            self._out_of_alarm = self._rivals_of(alarms)
        yield FLOODS[0], self._out_of_alarm
        yield FLOODS[0], self._rivals_of([alarm])
        yield from ((flood, frozenset()) for flood in FLOODS[1:])

    def _rivals_of(self, alarms: Iterable[Alarm]) -> frozenset[int]:
        texts = self._earlier, self._later
        own = [each for alarm in alarms for text in texts for each in self._stations_at(alarm, text)]
        kinds, nodes = {each.kind for each in own}, {each.node for each in own}
        return frozenset({s.node for text in texts for s in sources_of(text) if s.kind in kinds} - nodes)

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
        """Any of its own, or one that the query may go by in a station that may be its partner."""
        nodes = {each.node for each in own}
        return self._goes_by_changed_cells or any(node in nodes for node, _ in self._changed_cells)

    @cached_property
    def _goes_by_changed_cells(self) -> bool:
        names = {name for _, name in self._changed_cells}
        return bool(deciding_names(self._later.answerer.tree, names))

    @cached_property
    def _changed_cells(self) -> set[tuple[int, str]]:
        """By node and column. A successor has another `node`."""
        before, now = ({each.node: each for each in sources_of(t)} for t in (self._earlier, self._later))
        heirs = {(each.kind, each.x, each.y): each for node, each in now.items() if node not in before}
        stations = {each.node: each for each in self._later.deployment.stations}
        changed = set[tuple[int, str]]()
        for node, then in before.items():
            its = now.get(node) or heirs.get((then.kind, then.x, then.y)) or stations.get(node, then)
            cells = _cells_of(its.node, its.static)
            changed |= {(node, n) for n, cell in _cells_of(node, then.static).items() if cells.get(n) != cell}
        return changed

    def _stations_at(self, alarm: Alarm, text: Entry) -> list[Station]:
        """As far as the names of the place's columns tell."""
        cells = {fold_case(name): cell for name, cell in alarm.place.items() if cell is not None}

        def is_there(station: Station) -> bool:
            own = _cells_of(station.node, station.static)
            return all(own.get(name, cell) == cell for name, cell in cells.items())

        return [s for s in sources_of(text) if (s.node in alarm.nodes if alarm.nodes else is_there(s))]

    def _try(self, entry: Entry, flood: Flood, dry: Collection[int]) -> Collection[Place] | None:
        if not self._allowance.left:
            raise Postponed
        self._allowance.left -= 1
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
        return None if rows is None else {*self._sight(entry, rows).matches}


def _cells_of(node: int, static: Mapping[str, Hashable]) -> dict[str, Hashable]:
    return {fold_case(name): value for name, value in static.items()} | {"node": node}
