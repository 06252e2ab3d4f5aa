"""Raises one of the mesh's alarms for each source that has a reading which a rule's `covered_by` lacks.

Whether a table has a row for a station, or for this time, needs no reading. Only a range of values does. Its
sources' logs are then read in every `EVERY_MS`, flood or none.
"""

import re
from concurrent.futures import Future
from functools import partial
from typing import NamedTuple

import numpy as np

from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Match, place_of
from meshjoin.alarms.model import Change, Rule
from meshjoin.alarms.register import Cause, Register
from meshjoin.base.alarms.evidence import ClearingEvidence
from meshjoin.base.alarms.places import Watch, site_of
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.workers import Workers
from meshjoin.query.answers.covers import Cover
from meshjoin.query.boxes import Readings
from meshjoin.store.store import Store

UNCOVERED, RULE = "mesh.uncovered_reading", Rule(place=("query", "node"))
EVERY_MS = 120_000
PATIENCE_MS = 60_000  # after which it goes on without the logs that have not come


class _Check(NamedTuple):
    nodes: set[int]  # that have a reading in it
    uncovered: Future[set[int]]


class Coverage:
    def __init__(self, store: Store, register: Register, exercises: Exercises, workers: Workers) -> None:
        self._store, self._register, self._exercises, self._workers = store, register, exercises, workers
        self._checked_ms: dict[str, int] = {}  # by query: until when
        self._checks: dict[str, _Check] = {}
        self.needs: Needs = {}

    def step(self, now_ms: int, watches: dict[str, Watch], evidence: ClearingEvidence) -> None:
        """`watches` are those of the running queries whose rules name such tables. Raises StoreError."""
        self.needs, end_ms = {}, now_ms - now_ms % EVERY_MS
        for name, watch in watches.items():
            if name not in self._checks and self._checked_ms.get(name, 0) < end_ms:
                readings = self._readings(watch, (end_ms - EVERY_MS, end_ms), evidence, now_ms)
                if readings:
                    work = partial(_uncovered, watch, readings)
                    nodes = {*watch.entry.deployment.registry.nodes_at(readings.indexes.tolist())}
                    self._checks[name] = _Check(nodes, self._workers.start((UNCOVERED, name), work))
                    self._checked_ms[name] = end_ms
        for name, check in [*self._checks.items()]:
            if check.uncovered.done():
                if name in watches:
                    self._note(now_ms, watches[name], check)
                del self._checks[name]

    def withdraw_others(self, cause: Cause, watches: dict[str, Watch]) -> None:
        """Inside a transaction: those of sources that no such rule reads any longer."""
        for alarm in self._register.of(UNCOVERED).values():
            watch = watches.get(str(alarm.place["query"]))
            if not watch or alarm.nodes[0] not in watch.read:
                self._register.change(cause, alarm, Change.WITHDRAWN)

    def _readings(
        self, watch: Watch, span: tuple[int, int], evidence: ClearingEvidence, now_ms: int
    ) -> Readings | None:
        deployment = watch.entry.deployment
        indexes = sorted(deployment.index_of[node] for node in watch.read)
        measured = "|".join(re.escape(column.name) for table in watch.tables for column in table.columns)
        if not any(re.search(rf"(?<!\w)({measured})(?!\w)", c.condition, re.I) for c in _covers(watch)):
            ts = np.full(len(indexes), now_ms)
            return Readings(np.array(indexes, int), ts, np.zeros((len(indexes), deployment.width), int))
        needs = {}
        for index in indexes:
            evidence.copy(index, *span)
            if spans := [each for each in evidence.ledger.unseen(index, *span) if not each.lost]:
                needs[index] = Need(spans[0].start_ms, spans[-1].end_ms, frozenset())
        if needs and now_ms - span[1] < PATIENCE_MS:
            self.needs |= needs
            return None
        readings, nulls = evidence.ledger.readings(*span, indexes), evidence.ledger.nulls
        rows = zip(readings.indexes.tolist(), readings.values.tolist(), strict=True)
        is_known = [all(values[at] != null for at, null in nulls[s].items()) for s, values in rows]
        return Readings(*(each[np.array(is_known, bool)] for each in readings))

    def _note(self, now_ms: int, watch: Watch, check: _Check) -> None:
        """If the check has failed, nothing shows that any is covered."""
        name, cause, alarms = watch.entry.record.name, Cause(now_ms), self._register.of(UNCOVERED)
        lacked = check.nodes if check.uncovered.exception() else check.uncovered.result()
        changed = [
            node for node in sorted(check.nodes) if (node in lacked) != (place_of([name, node]) in alarms)
        ]
        if changed:
            with self._store.transaction(now_ms):
                for place in (place_of([name, node]) for node in changed):
                    if place in alarms:
                        self._register.change(cause, alarms[place], Change.CLEARED)
                        continue
                    site = site_of(watch.entry.deployment, {"node": place[1], "query": name}, ["node"])
                    dated = (
                        now_ms,
                        Match(RULE.severity, exercise=self._exercises.touch(now_ms - EVERY_MS, now_ms)),
                    )
                    self._register.begin(
                        cause, UNCOVERED, RULE, place, site, dated, dated, since_ms=now_ms, late=False
                    )


def _covers(watch: Watch) -> list[Cover]:
    names = {*map(str.lower, watch.rule.covered_by)}
    return [each for each in watch.covers or () if each.lookups & names or not each.lookups]


def _uncovered(watch: Watch, readings: Readings) -> set[int]:
    """If the rule must say what its tables cover, and does not, nothing shows that any source is covered."""
    if watch.covers is None:
        return watch.read
    return watch.unlisted.union(*(each.uncovered(watch.entry.answerer, readings) for each in _covers(watch)))
