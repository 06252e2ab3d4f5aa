"""Whether a place with no row is quiet, by the base's examination, with a record in the place of the logs."""

from collections.abc import Mapping

from meshjoin.alarms.findings import Place
from meshjoin.alarms.verdicts import Window
from meshjoin.base.alarms.clearing import UNWATCHED
from meshjoin.base.alarms.evidence import Gathering
from meshjoin.base.alarms.examination import examine
from meshjoin.base.alarms.places import UNSTATED, Watch, lacking, named
from meshjoin.base.alarms.samples import Life
from meshjoin.query.marks import MARKED, marks_of
from meshjoin.rehearsal.record import Record
from meshjoin.wire.lapses import shortest_lapse_ms


class CompletenessCheck:
    def __init__(self, watch: Watch, record: Record) -> None:
        self._watch, self._record, self._deployment = watch, record, watch.entry.deployment

    def examine(self, window: Window, lives: Mapping[Place, Life]) -> dict[Place, str]:
        watch = self._watch
        if watch.covers is None:
            return dict.fromkeys(lives, UNSTATED.format(watch.lookups))
        gathering = Gathering(self._record, watch, window)
        found = {
            place: self.silence(window, place, watch.is_paired) or gathering.of(place, life, False)[0]
            for place, life in lives.items()
        }
        cases = {place: each for place, each in found.items() if not isinstance(each, str)}
        reasons = {place: each for place, each in found.items() if isinstance(each, str)}
        return reasons | (examine(watch, window, cases) if cases else {})

    def why_unwatched(self, place: Place, then: Watch) -> str | None:
        """If it has lost a source, with no successor, since it matched under that version."""
        lost = then is not self._watch and self._watch.lost_since(then, place, counts_each=True)
        if then is not self._watch and not self._watch.sources.at(place):
            return UNWATCHED.format("any source")
        return UNWATCHED.format(named(lost)) if lost else None

    def silence(self, window: Window, place: Place, may_be_spared: bool = False) -> str | None:
        """As a report would name its sources that are marked as bad, or took none of several readings. The
        examination decides of those that `may_be_spared`, since their partners may be dry."""
        stations, span_ms = self._deployment.stations, (window.start_ms, window.end_ms)
        due = {
            each.name
            for each in self._watch.tables
            if not each.tips_only and shortest_lapse_ms(each.period_ms) <= span_ms[1] - span_ms[0]
        }
        silent = {
            stations[at].node: "no reading"
            for at in ([] if may_be_spared else self._sources(window, place))
            if stations[at].kind in due and not len(self._record.readings(at, *span_ms)[0])
        }
        marked = (each.node for each in marks_of(self._deployment) if each.is_bad and each.touches(*span_ms))
        silent |= dict.fromkeys(self._watch.sources.at(place).intersection(marked), MARKED)
        return lacking(silent, silent) if silent else None

    def _sources(self, window: Window, place: Place) -> list[int]:
        """Those that stood there throughout."""
        fleet, index_of = self._deployment.fleet, self._deployment.index_of
        nodes = (node for node in self._watch.sources.at(place) if fleet.added_ms[node] <= window.start_ms)
        return sorted({index_of[node] for node in nodes}.difference(self._watch.entry.left_ms))
