"""What is stored of each flood, so that a window costs what it changes, however long its flood has lasted.

A summary stands for the part of a flood that lies far from a change. It has each match that was more severe
than all before it, the last match, and the pages. So it gives the worst of any first part of the flood. It
gives that of the rest too, if that follows something as bad as what it followed before.

A summary only saves reading windows. Without one they are read, and it is made again.
"""

import json
import zlib
from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

from meshjoin.alarms.findings import MOST_PLACES, Match, Place, place_of
from meshjoin.alarms.floods import Flood, Mark
from meshjoin.alarms.model import RANKS, Cell, Severity
from meshjoin.alarms.timeline import KEPT_MS, Timeline
from meshjoin.alarms.verdicts import Page, Verdict, Window
from meshjoin.store.store import LATEST_MS

NEAR_WINDOWS = 8
SMALL = 9  # zlib's `wbits`. A record is compressed only for the checksum that this gives it
_OF_PLACE = "rule = ? AND place = ?"
_Rows = dict[int, tuple[int, bytes]]  # by the end of the first match: that of the last, and the record


class Summary(NamedTuple):
    matches: Sequence[tuple[int, int, Match]]  # each with its window's end and query id, in order
    pages: Sequence[tuple[int, Page]]
    lulls_ms: Sequence[tuple[int, int]]  # see `lulls_in`

    @classmethod
    def of(
        cls, place: Place, marks: Sequence[Mark], flood: Flood, lulls_ms: Sequence[tuple[int, int]]
    ) -> "Summary":
        kept: list[Mark] = []
        for at in flood.matches:
            if not kept or marks[at].rank > kept[-1].rank or at == flood.matches[-1]:
                kept.append(marks[at])
        ends_ms = [marks[at].window.end_ms for at in (*flood.matches, *(at for at, _ in flood.claims))]
        return cls(
            [(*mark.window.key, mark.window.matches[place]) for mark in kept],
            [(marks[at].window.end_ms, page) for at, page in flood.claims],
            [each for each in lulls_ms if min(ends_ms) <= each[0] and each[1] <= max(ends_ms)],
        )

    @property
    def first_ms(self) -> int:
        return self.matches[0][0]

    @property
    def last_ms(self) -> int:
        return self.matches[-1][0]

    def rank_by(self, end_ms: int) -> int:
        """Of its worst match until then."""
        return max(RANKS[match.severity] for ms, _, match in self.matches if ms <= end_ms)

    def followed_by(self, end_ms: int, query_id: int, match: Match) -> "Summary":
        *earlier, last = self.matches
        is_worst = not earlier or RANKS[last[2].severity] > RANKS[earlier[-1][2].severity]
        return self._replace(matches=[*earlier, *[last] * is_worst, (end_ms, query_id, match)])

    def marks(self, place: Place, end_ms: int, step: int) -> list[Mark]:
        """In order: those that stand for its part before that window, or with a step of 1, after it."""
        marks = {
            ms: Mark(Window(ms, id_, ms, ms, matches={place: match}), Verdict.MATCH, RANKS[match.severity])
            for ms, id_, match in self.matches
            if step * ms > step * end_ms
        }
        for ms, page in (each for each in self.pages if step * each[0] > step * end_ms):
            mark = marks.get(ms) or Mark(Window(ms, 0, ms, ms), Verdict.UNKNOWN, was_match=True)
            marks[ms] = mark._replace(pages=[*mark.pages, page])
        return [marks[ms]._replace(is_summed=True) for ms in sorted(marks)]


class Summaries:
    """Of one rule's floods, inside one transaction. Those of one place never overlap."""

    def __init__(self, timeline: Timeline) -> None:
        self._timeline, self._store, self._name, rule = timeline, timeline.store, timeline.name, timeline.rule
        self._meaning = json.dumps([[*map(str.lower, rule.place)], rule.value, rule.worst])

    def touching(self, place: Place, from_ms: int, until_ms: int = LATEST_MS) -> list[Summary]:
        rows = self._rows(_key_of(*place), from_ms, until_ms).values()
        found = (_unpacked(record, self._meaning) for _, record in rows)
        return [summary for own, summary in found if own == place]

    def replace(self, place: Place, from_ms: int, until_ms: int, summaries: Sequence[Summary]) -> None:
        """All that touch that span."""
        old, write = self._rows(key := _key_of(*place), from_ms, until_ms), self._store.write
        for first_ms in sorted(old.keys() - {each.first_ms for each in summaries}):
            write(f"DELETE FROM alarm_floods WHERE {_OF_PLACE} AND first_ms = ?", [self._name, key, first_ms])
            self._near[key].pop(first_ms, None)
        for each in summaries:
            if each.first_ms not in old:
                sql = "DELETE FROM alarm_floods WHERE rule = ? AND last_ms < ?"
                write(sql, [self._name, each.first_ms - KEPT_MS])
            row = each.last_ms, zlib.compress(json.dumps([self._meaning, place, *each]).encode(), 1, SMALL)
            if row != old.get(each.first_ms):
                write(
                    "REPLACE INTO alarm_floods VALUES (?, ?, ?, ?, ?)", [self._name, key, each.first_ms, *row]
                )
                self._near[key][each.first_ms] = row

    @cached_property
    def _near_ms(self) -> tuple[int, int]:
        window = self._timeline[0]
        reach_ms = NEAR_WINDOWS * (window.end_ms - window.follows_ms)
        return window.end_ms - reach_ms, window.end_ms + reach_ms

    @cached_property
    def _near(self) -> dict[str, _Rows]:
        """By place: those around window 0, which are read together."""
        return self._read("rule = ?", [self._name], *self._near_ms)

    def _rows(self, key: str, from_ms: int, until_ms: int) -> _Rows:
        is_near = self._near_ms[0] <= from_ms and until_ms <= self._near_ms[1]
        rows = self._near if is_near else self._read(_OF_PLACE, [self._name, key], from_ms, until_ms)
        return {ms: row for ms, row in rows[key].items() if from_ms <= row[0] and ms <= until_ms}

    def _read(self, where: str, given: list[str], from_ms: int, until_ms: int) -> dict[str, _Rows]:
        sql = f"SELECT * FROM alarm_floods WHERE {where} AND last_ms >= ? AND +first_ms <= ?"
        found = defaultdict[str, _Rows](dict)
        for _, key, first_ms, last_ms, record in self._store.read(
            lambda db: db.execute(sql, [*given, from_ms, until_ms]).fetchall()
        ):
            found[key][first_ms] = last_ms, record
        return found


@lru_cache(MOST_PLACES, typed=True)
def _key_of(*place: Cell) -> str:
    """The same for all that are equal, whatever types their columns have had."""
    cells = (getattr(cell, "value", cell) for cell in place)
    return json.dumps([int(cell) if isinstance(cell, bool) else cell for cell in cells])


@lru_cache(MOST_PLACES // 10)
def _unpacked(record: bytes, meaning: str) -> tuple[Place | None, Summary]:
    """With its place, unless that was named by other columns. A value holds only for the same column."""
    its_meaning, place, matches, pages, lulls_ms = json.loads(zlib.decompress(record))
    is_same = its_meaning == meaning
    summary = Summary(
        [
            (ms, id_, Match(Severity(word), value if is_same else None, *flags))
            for ms, id_, (word, value, *flags) in matches
        ],
        [(ms, Page(alarm, Severity(word))) for ms, (alarm, word) in pages],
        lulls_ms,
    )
    return place_of(place) if is_same or json.loads(its_meaning)[0] == json.loads(meaning)[
        0
    ] else None, summary
