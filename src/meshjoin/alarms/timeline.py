"""One rule's findings about one window, in the order of time, read from the store as far as they are needed.

A *spell* is a place's windows between two stretches of quiet that are each long enough to clear an alarm.
It follows from the latest report of each window, and not from the order in which those came.
"""

import zlib
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import count, pairwise

from meshjoin.alarms import records
from meshjoin.alarms.findings import Finding, Past, Place
from meshjoin.alarms.model import MOST_WINDOWS, Rule
from meshjoin.deployment import DAY_MS
from meshjoin.store.store import LATEST_MS, Store

SPELL_WINDOWS = 2 * MOST_WINDOWS  # with no told match, after which the rest of a spell is not looked for
KEPT_MS = 30 * DAY_MS  # of findings, beyond those that a spell may need


class Timeline:
    """Windows are counted from the one that has just been reported, which is 0."""

    def __init__(self, store: Store, name: str, rule: Rule, past: Past, window: tuple[int, int]) -> None:
        self._store, self._name, self._rule, self._past, self._window = store, name, rule, past, window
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

    @cached_property
    def newest(self) -> Finding:
        """Once window 0 has been revised."""
        return self._read("<", (LATEST_MS, 0), 1)[0] if self.get(1) else self[0]

    def is_over(self, place: Place) -> bool:
        """Whether the newest windows clear its alarm."""
        if not self.newest.is_quiet(place):
            return False
        return self.would_clear(self.last) and all(each.is_quiet(place) for each in self.last)

    @cached_property
    def last(self) -> list[Finding]:
        """As many as can clear an alarm, the newest first."""
        most = self._rule.clear_after
        by_window = {each[:2]: each for each in (*self._read("<", (LATEST_MS, 0), most), self[0])}
        return [by_window[each] for each in sorted(by_window, reverse=True)[:most]]

    def would_clear(self, quiet: Sequence[Finding]) -> bool:
        """Whether these neighbours, the newest first, are enough, with no unwatched time between them."""
        return len(quiet) == self._rule.clear_after and all(
            later.follows_ms <= before.end_ms for later, before in pairwise(quiet)
        )

    def runs(self, place: Place, spell: range) -> list[list[int]]:
        """Its windows with no quiet one between. Those that a wipe took may have been quiet."""
        runs: list[list[int]] = [[]]
        for at in spell:
            follows_lost = at > spell[0] and self[at - 1].end_ms < self[at].follows_ms <= self._past.wiped_ms
            if follows_lost or self[at].is_quiet(place):
                runs.append([])
            if not self[at].is_quiet(place):
                runs[-1].append(at)
        return runs

    def walk(self, place: Place, start: int, step: int) -> Iterator[int]:
        """The windows on one side that are not quiet, the nearest first, as far as the spell goes."""
        at, last_told, quiet = start, start, list[Finding]()
        while abs((at := at + step) - last_told) <= SPELL_WINDOWS and (finding := self.get(at)):
            if finding.is_quiet(place):
                quiet.append(finding)
                if self.would_clear(quiet[-self._rule.clear_after :][::-step]):
                    return
            else:
                last_told, quiet = at if place in finding.told else last_told, []
                yield at

    def within(self, at: int) -> Iterator[int]:
        """If that is a replaced text's last window: those of the next text that have some of its time."""
        for inner in count(at + 1):
            if not (later := self.get(inner)) or later.follows_ms >= self[at].reaches_ms:
                break
            yield inner

    def around(self, from_ms: int) -> Iterator[int]:
        """The replaced texts' last windows that have some of window 0's time, and end from that moment on."""
        for at in count(-1, -1):
            if not (earlier := self.get(at)) or earlier.end_ms < from_ms:
                break
            if earlier.reaches_ms > self[0].follows_ms:
                yield at

    def spell(self, place: Place, at: int) -> range:
        return range(min([at, *self.walk(place, at, -1)]), max([at, *self.walk(place, at, 1)]) + 1)

    def save(self) -> None:
        for finding in map(self._findings.__getitem__, sorted(self._changed)):
            row = [self._name, *finding[:2], zlib.compress(finding.as_json(self._rule).encode())]
            self._store.write("REPLACE INTO alarm_windows VALUES (?, ?, ?, ?)", row)
        floor_ms = self[0].end_ms - KEPT_MS - SPELL_WINDOWS * (self[0].end_ms - self[0].follows_ms)
        self._store.write("DELETE FROM alarm_windows WHERE rule = ? AND end_ms < ?", [self._name, floor_ms])

    def _read(self, side: str, window: tuple[int, int], limit: int) -> list[Finding]:
        return self._store.read(
            lambda db: records.findings(db, self._name, self._rule, self._past, side, window, limit)
        )
