"""What is stored of each flood, so that a window costs what it changes, however long its flood has lasted.

A summary stands for the part of a flood that lies far from a change. It has each match that was more severe
than all before it, the last match, and the pages. So it gives the worst of any first part of the flood. It
gives that of the rest too, if that follows something as bad as what it followed before.

A summary only saves reading windows. Without one they are read, and it is made again.
"""

import json
import zlib
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import takewhile
from typing import NamedTuple

from meshjoin.alarms.findings import MOST_PLACES, Match, Place, place_of
from meshjoin.alarms.floods import Flood, Mark
from meshjoin.alarms.model import RANKS, Rule, Severity
from meshjoin.alarms.timeline import KEPT_MS
from meshjoin.alarms.verdicts import Page, Verdict, Window
from meshjoin.store.store import LATEST_MS, Store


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
    """Of one rule's floods. Those of one place never overlap."""

    def __init__(self, store: Store, name: str, rule: Rule) -> None:
        self._store, self._name = store, name
        self._meaning = json.dumps([[*map(str.lower, rule.place)], rule.value, rule.worst])

    def touching(self, place: Place, from_ms: int, until_ms: int = LATEST_MS) -> list[Summary]:
        """The latest first."""
        found = (_unpacked(record, self._meaning) for _, record in self._rows(place, from_ms, until_ms))
        return [summary for own, summary in found if own == place]

    def replace(self, place: Place, from_ms: int, until_ms: int, summaries: Sequence[Summary]) -> None:
        """All that touch that span."""
        key, old = (self._name, _key_of(place)), dict(self._rows(place, from_ms, until_ms))
        for first_ms in sorted(old.keys() - {each.first_ms for each in summaries}):
            self._store.write(
                f"DELETE FROM alarm_floods WHERE {_OF_PLACE} AND first_ms = ?", [*key, first_ms]
            )
        for each in summaries:
            if each.first_ms not in old:
                sql = f"DELETE FROM alarm_floods WHERE {_OF_PLACE} AND last_ms < ?"
                self._store.write(sql, [*key, each.first_ms - KEPT_MS])
            if (record := zlib.compress(json.dumps([self._meaning, place, *each]).encode(), 1)) != old.get(
                each.first_ms
            ):
                row = [*key, each.first_ms, each.last_ms, record]
                self._store.write("REPLACE INTO alarm_floods VALUES (?, ?, ?, ?, ?)", row)

    def _rows(self, place: Place, from_ms: int, until_ms: int) -> Iterator[tuple[int, bytes]]:
        sql = f"SELECT first_ms, last_ms, record FROM alarm_floods WHERE {_OF_PLACE} AND first_ms <= ?"
        given = f"{sql} ORDER BY first_ms DESC", [self._name, _key_of(place), until_ms]
        rows = self._store.read(lambda db: [*takewhile(lambda row: row[1] >= from_ms, db.execute(*given))])
        return ((first_ms, record) for first_ms, _, record in rows)


_OF_PLACE = "rule = ? AND place = ?"


def _key_of(place: Place) -> str:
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
