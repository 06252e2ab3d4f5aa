"""Raises and clears a query's alarms, from what its windows say of each place.

A *run* is a place's windows between two that are proved quiet. A match raises an alarm if it brings its run
up to the rule's count, whichever window it is in. So revisions may come in any order, and a flood that was
over before its nodes were heard again raises one alarm, not one for each window.

Only the newest windows clear an alarm, if each is proved quiet and no time between them is unwatched.
See journal/decisions/alarms.md.
"""

import zlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import islice, pairwise

from meshjoin.alarms import records
from meshjoin.alarms.findings import Finding, Match, Place, Site
from meshjoin.alarms.model import MOST_WINDOWS, Change, Rule
from meshjoin.alarms.register import Cause, Register
from meshjoin.deployment import DAY_MS
from meshjoin.store.store import LATEST_MS, Store

RUN_WINDOWS = 2 * MOST_WINDOWS  # on either side of a match, in which the rest of its run is looked for
KEPT_MS = 30 * DAY_MS  # of findings, beyond those that a run may need


@dataclass(frozen=True)
class Judge:
    store: Store
    register: Register
    name: str
    rule: Rule
    site_of: Callable[[Place], Site]

    def take(self, cause: Cause, finding: Finding, matches: Mapping[Place, Match]) -> None:
        """Inside the transaction of the report."""
        earlier = self.earlier(finding.end_ms, finding.query_id)
        self._save(finding)
        newest = self._read("<", (LATEST_MS, 0), self.rule.clear_after)
        is_late, alarms = newest[0][:2] != finding[:2], self.register.of(self.name)
        fresh = [place for place in matches if place not in alarms and place not in earlier]
        for place, ends_ms in self._others_in_run(finding, fresh, is_late).items():
            if len(ends_ms) + 1 == self.rule.raise_after:
                alarms[place] = self.register.begin(
                    cause, self.name, self.rule, place, self.site_of(place), matches[place],
                    since_ms=min([finding.end_ms, *ends_ms]), last_match_ms=finding.end_ms, late=is_late,
                )  # fmt: skip
        is_watched = len(newest) == self.rule.clear_after and all(
            later.follows_ms <= before.end_ms for later, before in pairwise(newest)
        )
        raised = set(fresh)
        for place, alarm in alarms.items():
            if place in matches and place not in raised:
                alarm = self.register.note_match(cause, alarm, matches[place], finding.end_ms)
            if is_watched and all(each.is_quiet(place) for each in newest):
                self.register.change(cause, alarm, Change.CLEARED)
            elif not is_late or place in raised:
                since_ms = max(newest[0].follows_ms, alarm.last_match_ms)
                self.register.note_doubt(cause, alarm, newest[0].doubt_of(place), since_ms)

    def earlier(self, end_ms: int, query_id: int) -> frozenset[Place]:
        """The places that matched in that window, as of its report before this one."""
        return next((each.matches for each in self._read("=", (end_ms, query_id), 1)), frozenset())

    def _others_in_run(self, finding: Finding, places: list[Place], is_late: bool) -> dict[Place, list[int]]:
        """The ends of the other matching windows, as far as they matter. An old run that has enough without
        this one has had its alarm. One that is still going on is raised whatever came before."""
        enough = self.rule.raise_after - (not is_late)
        ends_ms: dict[Place, list[int]] = {place: [] for place in places}
        for side in "<>":
            sought = [place for place in places if len(ends_ms[place]) < enough]
            others = islice(self._beside(finding, side), RUN_WINDOWS)
            while sought and (other := next(others, None)):
                for place in other.matches.intersection(sought):
                    ends_ms[place].append(other.end_ms)
                sought = [each for each in sought if len(ends_ms[each]) < enough and not other.is_quiet(each)]
        return ends_ms

    def _beside(self, finding: Finding, side: str) -> Iterator[Finding]:
        while page := self._read(side, finding[:2], 1):
            yield (finding := page[0])

    def _read(self, side: str, window: tuple[int, int], limit: int) -> list[Finding]:
        read = partial(records.findings, rule=self.name, side=side, window=window, limit=limit)
        return self.store.read(read)

    def _save(self, finding: Finding) -> None:
        record = zlib.compress(finding.as_json().encode())
        self.store.write("REPLACE INTO alarm_windows VALUES (?, ?, ?, ?)", [self.name, *finding[:2], record])
        floor_ms = finding.end_ms - KEPT_MS - RUN_WINDOWS * (finding.end_ms - finding.follows_ms)
        self.store.write("DELETE FROM alarm_windows WHERE rule = ? AND end_ms < ?", [self.name, floor_ms])
