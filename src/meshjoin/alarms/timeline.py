"""One rule's findings about one window, in the order of time, read from the store as far as they are needed.

A *spell* is a place's windows between two stretches of quiet that are each long enough to clear an alarm.
It follows from the latest report of each window, and not from the order in which those came.
"""

import zlib
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from meshjoin.alarms import records
from meshjoin.alarms.findings import Finding, Place
from meshjoin.alarms.model import MOST_WINDOWS, Rule
from meshjoin.deployment import DAY_MS
from meshjoin.store.store import LATEST_MS, Store

SPELL_WINDOWS = 2 * MOST_WINDOWS  # on either side of a window, in which the rest of its spell is looked for
KEPT_MS = 30 * DAY_MS  # of findings, beyond those that a spell may need


class Spell(NamedTuple):
    windows: range
    after_ms: int  # the ends of the quiet windows that bound it, as far as they have been seen
    before_ms: int


class Timeline:
    """Windows are counted from the one that has just been reported, which is 0."""

    def __init__(self, store: Store, name: str, rule: Rule, window: tuple[int, int]) -> None:
        self._store, self._name, self._rule, self._window = store, name, rule, window
        self._findings: dict[int, Finding] = dict(enumerate(self._read("=", window, 1)))
        self._reach, self._exhausted = {-1: 0, 1: 0}, set[int]()  # by direction
        self._changed = set[int]()

    def get(self, at: int) -> Finding | None:
        step = 1 if at > 0 else -1
        while abs(at) > (reach := self._reach[step]) and step not in self._exhausted:
            window = self._findings[step * reach][:2] if reach else self._window
            page = self._read(">" if step > 0 else "<", window, reach + 1)
            self._findings |= {step * (reach + n): each for n, each in enumerate(page, 1)}
            self._reach[step] += len(page)
            if len(page) <= reach:
                self._exhausted.add(step)
        return self._findings.get(at)

    def __getitem__(self, at: int) -> Finding:
        return self._findings[at]

    def revise(self, finding: Finding) -> None:
        self._findings[0] = finding
        self._changed.add(0)

    def editing(self, at: int) -> Finding:
        """`save` will write it."""
        self._changed.add(at)
        return self._findings[at]

    def newest(self) -> list[Finding]:
        """As many as can clear an alarm, the newest first."""
        count = self._rule.clear_after
        by_window = {each[:2]: each for each in (*self._read("<", (LATEST_MS, 0), count), self[0])}
        return [by_window[each] for each in sorted(by_window, reverse=True)[:count]]

    def would_clear(self, quiet: Sequence[Finding]) -> bool:
        """Whether these neighbours, the newest first, are enough, with no unwatched time between them."""
        return len(quiet) == self._rule.clear_after and all(
            later.follows_ms <= before.end_ms for later, before in pairwise(quiet)
        )

    def calm_beside(self, place: Place) -> int:
        """The end of a stretch that would clear an alarm, or 0. It includes this window, or else lies between
        that and the match before."""
        count, quiet = self._rule.clear_after, list[Finding]()
        for at in range(count - 1, -count, -1) if self[0].is_quiet(place) else range(-1, -SPELL_WINDOWS, -1):
            finding = self.get(at)
            if at < 0 and (not finding or place in finding.matches):
                break
            quiet = [*quiet, finding][-count:] if finding and finding.is_quiet(place) else []
            if self.would_clear(quiet):
                return quiet[0].end_ms
        return 0

    def spell(self, place: Place, at: int) -> Spell:
        (first, after_ms), (last, before_ms) = self._edge(place, at, -1), self._edge(place, at, 1)
        return Spell(range(first, last + 1), after_ms, before_ms)

    def save(self) -> None:
        for finding in map(self._findings.__getitem__, sorted(self._changed)):
            row = [self._name, *finding[:2], zlib.compress(finding.as_json(self._rule).encode())]
            self._store.write("REPLACE INTO alarm_windows VALUES (?, ?, ?, ?)", row)
        floor_ms = self[0].end_ms - KEPT_MS - SPELL_WINDOWS * (self[0].end_ms - self[0].follows_ms)
        self._store.write("DELETE FROM alarm_windows WHERE rule = ? AND end_ms < ?", [self._name, floor_ms])

    def _edge(self, place: Place, start: int, step: int) -> tuple[int, int]:
        """The spell's last window in one direction, and the time that bounds it."""
        edge, quiet = start, list[Finding]()
        for at in range(start + step, start + step * (SPELL_WINDOWS + 1), step):
            if not (finding := self.get(at)):
                break
            if not finding.is_quiet(place):
                edge, quiet = at, []
                continue
            quiet.append(finding)
            if self.would_clear(quiet[-self._rule.clear_after :][::-step]):
                return edge, finding.end_ms
        return edge, step * LATEST_MS

    def _read(self, side: str, window: tuple[int, int], limit: int) -> list[Finding]:
        return self._store.read(lambda db: records.findings(db, self._name, self._rule, side, window, limit))
