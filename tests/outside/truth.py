"""The true rows of each window, from the verifier's oracle, and what the faults did to their readings.

A client cannot see which readings were saved, so the oracle is given all that may have been. A reading
at the edge of a fault may or may not have been taken. It may be in a row, but is not owed.
"""

from collections import defaultdict
from enum import IntEnum
from functools import cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.scenario.model import Scenario
from meshjoin.verify.question import Question
from meshjoin.verify.record import Gap
from meshjoin.verify.truth import Truth, Variant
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
    """For listings over two sensor tables, which are the only listings that the clients ask."""

    def __init__(self, scenario: Scenario, outages: Outages) -> None:
        self._truth = truth = Truth(scenario, saved=None, threads=2)
        self._kinds = {station.node: station.kind for station in scenario.deployment.stations}
        self._columns = {}
        self.meaning_of = cache(truth.meaning_of)
        for name, table in scenario.deployment.settings.tables.items():
            columns = self._columns[name] = ", ".join(column.name for column in table.columns)
            truth.db.execute(
                f"CREATE TABLE fated_{name} AS SELECT *, {_fate(outages)} AS fate "
                f"FROM ({truth.readings(name)});"
                f"CREATE TABLE values_{name} AS SELECT DISTINCT {columns} FROM fated_{name}"
            )

    def by_window(self, question: Question, starts_ms: list[int]) -> dict[int, list[Match]]:
        meaning = self.meaning_of(question)
        self._truth.list_rows(meaning, range(min(starts_ms, default=0), max(starts_ms, default=0) + 1))
        found = self._truth.db.execute(
            f"SELECT {'DISTINCT' * meaning.distinct} window_start, node0, node1, least(a.fate, b.fate), "
            f"COLUMNS('^c[0-9]+$') FROM truth "
            f"JOIN fated_{meaning.sides[0]} a ON a.node = node0 AND a.ts = ts0 "
            f"JOIN fated_{meaning.sides[1]} b ON b.node = node1 AND b.ts = ts1 "
            f"WHERE least(a.fate, b.fate) > {Fate.NEVER_TAKEN:d}"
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
        for own in (side for side, table in enumerate(meaning.sides) if table == self._kinds.get(node)):
            other = meaning.sides[1 - own]
            sides = [
                self._untaken(meaning.sides[own], f"node = {node} AND {in_window}"),
                f"FROM fated_{other} WHERE fate >= {Fate.SAVED:d} AND {in_window} "
                f"UNION ALL BY NAME {self._untaken(other, in_window)}",
            ]
            self._truth.list_rows(meaning, range(start_ms, start_ms + 1), sides[::-1] if own else sides)
            found = self._truth.db.execute(f"SELECT DISTINCT node{1 - own} FROM truth")
            partners |= {partner for (partner,) in found.fetchall()}
        return partners

    def wrongly_saved(self, saved: pa.Table) -> list[tuple[int, int]]:
        """(node, ts) of readings that a running node did not save, or that a stopped one did."""
        self._truth.load("saved", saved.append_column("is_saved", pa.array([True] * len(saved))))
        fated = " UNION ALL ".join(f"SELECT node, ts, fate FROM fated_{name}" for name in self._columns)
        return self._truth.db.execute(
            f"SELECT node, ts FROM ({fated}) LEFT JOIN saved USING (node, ts) "
            f"WHERE if(is_saved, fate = {Fate.NEVER_TAKEN:d}, fate >= {Fate.SAVED:d}) ORDER BY ts"
        ).fetchall()

    def sources(self, question: Question) -> set[int]:
        return set(self._truth.ids[self.meaning_of(question).sources].tolist())

    def _untaken(self, table: str, where: str) -> str:
        """As SQL: each node's first reading that was never taken, with every value that its table has."""
        return (
            f"FROM (SELECT DISTINCT ON (node) * EXCLUDE ({self._columns[table]}) FROM fated_{table} "
            f"WHERE fate = {Fate.NEVER_TAKEN:d} AND {where} ORDER BY ts), values_{table}"
        )


class Answers:
    """For summaries, over the readings that the emulator says were saved."""

    def __init__(self, scenario: Scenario, saved: pa.Table) -> None:
        self._truth = Truth(scenario, saved)
        self._meaning_of = cache(self._truth.meaning_of)
        self.without = cache(self._without)
        self._saved = defaultdict(list)
        for reading in saved.to_pylist():
            self._saved[reading["node"]].append(reading["ts"])

    def _without(self, question: Question, start_ms: int, *left_out: Gap) -> list[Row]:
        until_ms = np.full(len(self._truth.ids), start_ms + question.size_ms)
        return self._truth.window_rows(self._meaning_of(question), start_ms, Variant(until_ms, gaps=left_out))

    def saved_in(self, gap: Gap) -> list[int]:
        """The times of the node's readings."""
        return [ts for ts in self._saved[gap.node] if gap.start <= ts < gap.end]


def _fate(outages: Outages) -> str:
    """As SQL over `node` and `ts`."""
    spans = [
        (fate, sorted(o.nodes), from_ms, until_ms)
        for o in outages.all
        if o.kind in NOT_SAMPLING
        for fate, from_ms, until_ms in (
            (Fate.NEVER_TAKEN, o.surely_from_ms, o.surely_until_ms),
            (Fate.PERHAPS_TAKEN, o.earliest_ms, o.latest_ms),
            (Fate.SAVED, min(o.lost_from_ms, o.latest_ms), o.latest_ms),
        )
    ]
    cases = (f"WHEN node IN {n} AND ts BETWEEN {a} AND {b} THEN {fate:d}" for fate, n, a, b in sorted(spans))
    return f"CASE WHEN FALSE THEN 0 {' '.join(cases)} ELSE {Fate.SURVIVING:d} END"
