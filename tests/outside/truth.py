"""The true rows of each window, from the verifier's oracle, and what the faults did to their readings.

A client cannot see which readings were saved, so the oracle is given all that may have been. A reading
at the edge of a fault may or may not have been taken. It may be in a row, but is not owed.
"""

from collections import defaultdict
from enum import IntEnum
from functools import cache
from typing import NamedTuple

from meshjoin.scenario.model import Scenario
from meshjoin.verify.question import Question
from meshjoin.verify.truth import Truth
from tests.outside.outages import NOT_SAMPLING, Outages
from tests.outside.record import Row


class Fate(IntEnum):
    NEVER_TAKEN = 0
    PERHAPS_TAKEN = 1
    SAVED = 2  # and perhaps wiped or rolled back later
    SURVIVING = 3


class Match(NamedTuple):
    row: Row
    left: int
    right: int
    fate: int  # the worse of its two readings'


class Matches:
    """For listings over two sensor tables, which are all that the clients ask."""

    def __init__(self, scenario: Scenario, outages: Outages) -> None:
        self._truth, self._outages = Truth(scenario, saved=None, threads=2), outages
        self._tables = scenario.deployment.settings.tables
        self.meaning_of = cache(self._truth.meaning_of)

    def by_window(self, question: Question, starts_ms: list[int]) -> dict[int, list[Match]]:
        meaning = self.meaning_of(question)
        self._truth.list_rows(meaning, range(min(starts_ms, default=0), max(starts_ms, default=0) + 1))
        found = self._truth.db.sql(
            f"SELECT {'DISTINCT' * meaning.distinct} window_start, node0, node1, "
            f"least({self._fate('0')}, {self._fate('1')}) AS fate, COLUMNS('^c[0-9]+$') "
            f"FROM truth WHERE fate > {Fate.NEVER_TAKEN:d}"
        )
        matches = defaultdict(list)
        for start_ms, left, right, fate, *row in found.fetchall():
            matches[start_ms].append(Match(tuple(row), left, right, fate))
        return matches

    def could_have_matched(self, question: Question, start_ms: int, node: int) -> set[int]:
        """The partners that a reading which this node was down for could match, at some value of its table.
        A partner's readings are those that it saved, and any value at all for those that it was down for."""
        meaning, partners = self.meaning_of(question), set()
        in_window = f"ts >= {start_ms} AND ts < {start_ms + question.size_ms}"
        for own, other in ((0, 1), (1, 0)):
            saved = self._truth.readings(
                meaning.sides[other], f"{self._fate()} >= {Fate.SAVED:d} AND {in_window}"
            )
            sides = {
                own: self._untaken(meaning.sides[own], f"node = {node} AND {in_window}"),
                other: f"{saved} UNION ALL BY NAME {self._untaken(meaning.sides[other], in_window)}",
            }
            self._truth.list_rows(meaning, range(start_ms, start_ms + 1), [sides[0], sides[1]])
            partners |= {
                n for (n,) in self._truth.db.sql(f"SELECT DISTINCT node{other} FROM truth").fetchall()
            }
        return partners

    def sources(self, question: Question) -> set[int]:
        return set(self._truth.ids[self.meaning_of(question).sources].tolist())

    def _untaken(self, table: str, where: str) -> str:
        """As SQL: each node's first reading that was never taken, with every value that its table has."""
        columns = ", ".join(column.name for column in self._tables[table].columns)
        untaken = self._truth.readings(table, f"{self._fate()} = {Fate.NEVER_TAKEN:d} AND {where}")
        return (
            f"FROM (SELECT DISTINCT ON (node) * EXCLUDE ({columns}) FROM ({untaken}) ORDER BY ts), "
            f"(SELECT DISTINCT {columns} FROM ({self._truth.readings(table)}))"
        )

    def _fate(self, side: str = "") -> str:
        """As SQL over the columns `node` and `ts`, or those of one side of the table `truth`."""
        spans = [
            (fate, sorted(o.nodes), from_ms, until_ms)
            for o in self._outages.all
            if o.kind in NOT_SAMPLING
            for fate, from_ms, until_ms in (
                (Fate.NEVER_TAKEN, o.surely_from_ms, o.surely_until_ms),
                (Fate.PERHAPS_TAKEN, o.earliest_ms, o.latest_ms),
                (Fate.SAVED, min(o.lost_from_ms, o.latest_ms), o.latest_ms),
            )
        ]
        cases = (
            f"WHEN node{side} IN {nodes} AND ts{side} BETWEEN {from_ms} AND {until_ms} THEN {fate:d}"
            for fate, nodes, from_ms, until_ms in sorted(spans)
        )
        return f"CASE WHEN FALSE THEN 0 {' '.join(cases)} ELSE {Fate.SURVIVING:d} END"
