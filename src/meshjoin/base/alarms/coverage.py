"""Raises one of the mesh's alarms for each source that has a reading which a rule's `covered_by` lacks.

Whether a table has a row for a station, or for this time, needs no reading. Only a range of values does. Its
sources' logs are then read in every `EVERY_MS`, flood or none. Each source has a stored cursor, which passes
only what has been examined, and is committed with the alarms. So a partition or a restart only delays them.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np

from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Match, place_of
from meshjoin.alarms.model import Alarm, Change, Rule
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.verdicts import Window
from meshjoin.base.alarms.evidence import ClearingEvidence
from meshjoin.base.alarms.places import Watch, lacking, site_of
from meshjoin.base.alarms.samples import Lacking, Life, Source
from meshjoin.base.evidence.ledger import Ledger
from meshjoin.base.repair.needs import Need, Needs, gathered
from meshjoin.base.results.workers import Workers
from meshjoin.deployment import Deployment
from meshjoin.query.answers.covers import Cover
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import MARKED, differing, marks_of
from meshjoin.store.store import Store

UNCOVERED, RULE = "mesh.uncovered_reading", Rule(place=("query", "node"))
CURSORS = "coverage cursors"  # a key of the state: by query, times, each with the nodes examined until then
EVERY_MS = 120_000
STEP_MS = 5_000  # so that logs which come one by one are examined together
LONGEST_MS = 1_800_000  # of a log that is asked for at once
COPIED_AT_ONCE = 50_000  # readings, which holds up the loop

Span = tuple[int, int]


class Versions(Protocol):
    def watch_at(self, name: str, time_ms: int) -> tuple[Watch, int]:
        """That of the version which the query then had, and when the next came."""


class _Check(NamedTuple):
    span: Span
    is_newest: bool
    doubts: Mapping[int, str | None]  # by node that it examines: why its readings could clear nothing
    uncovered: Future[set[int]]


class Coverage:
    def __init__(
        self, deployment: Deployment, store: Store, register: Register, exercises: Exercises,
        workers: Workers, versions: Versions, live: Callable[[], Ledger],
    ) -> None:  # fmt: skip
        self._store, self._register, self._exercises, self._workers = store, register, exercises, workers
        self._deployment, self._versions = deployment, versions
        self.evidence = ClearingEvidence(deployment, live)
        self.needs: Needs = {}
        self._checks: dict[str, _Check] = {}
        self._looked_ms: dict[str, int] = {}  # by query: the end of the span of its last check
        self._stepped_ms = 0

    def step(self, now_ms: int, watches: Mapping[str, Watch]) -> None:
        """`watches` are those of the running queries whose rules name such tables. Raises StoreError."""
        if now_ms // STEP_MS > self._stepped_ms // STEP_MS:
            end_ms, needs = now_ms - now_ms % EVERY_MS, list[tuple[int, Need]]()
            cursors = self._cursors(now_ms, watches)
            if self._stepped_ms < end_ms and (watches or self._looked_ms):
                self._forget(end_ms, cursors)
            for name, watch in watches.items():
                if name not in self._checks:
                    needs += self._begin(now_ms, watch, cursors.get(name, {}))
            self.needs, self._stepped_ms = gathered(needs), now_ms
        for name, check in [*self._checks.items()]:
            if check.uncovered.done():
                if name in watches and not isinstance(check.uncovered.exception(), OSError):
                    self._note(now_ms, watches[name], check)
                del self._checks[name]

    def withdraw_others(self, cause: Cause, watches: Mapping[str, Watch]) -> None:
        """Inside a transaction: those of sources that no such rule reads any longer."""
        for alarm in self._register.of(UNCOVERED).values():
            watch = watches.get(str(alarm.place["query"]))
            if not watch or alarm.nodes[0] not in watch.read:
                self._register.change(cause, alarm, Change.WITHDRAWN)

    def _cursors(self, now_ms: int, watches: Mapping[str, Watch]) -> dict[str, dict[int, int]]:
        """By query that needs readings, and by node. A new one begins with the last span that has ended."""
        stored, first_ms = self._stored(), max(now_ms - now_ms % EVERY_MS - EVERY_MS, 0)
        cursors = {
            name: {node: stored.get(name, {}).get(node, first_ms) for node in watch.read}
            for name, watch in watches.items()
            if any(_columns_of(watch, each) for each in _covers(watch))
        }
        if cursors != stored:
            with self._store.transaction(now_ms):
                self._save(cursors)
        return cursors

    def _stored(self) -> dict[str, dict[int, int]]:
        stored = (self._store.state(CURSORS) or {}).items()
        return {name: {node: ms for ms, nodes in own for node in nodes} for name, own in stored}

    def _save(self, cursors: Mapping[str, Mapping[int, int]]) -> None:
        self._store.put_state(CURSORS, {name: [*_by_time(own).items()] for name, own in cursors.items()})

    def _forget(self, end_ms: int, cursors: Mapping[str, Mapping[int, int]]) -> None:
        floors_ms = defaultdict[int, list[int]](list)
        for node, ms in (each for own in cursors.values() for each in own.items()):
            floors_ms[node].append(ms)
        for alarm in self._register.of(UNCOVERED).values():
            floors_ms[alarm.nodes[0]].append(_life_of(alarm).from_ms)
        for index in self.evidence.ledger.heard_after(0):
            floor_ms = min([end_ms, *floors_ms[self._deployment.stations[index].node]])
            self.evidence.ledger.forget([index], 0, max(floor_ms - LONGEST_MS, 0))

    def _begin(self, now_ms: int, watch: Watch, cursors: Mapping[int, int]) -> list[tuple[int, Need]]:
        """Sets about the newest span of which some logs are in. Returns what the others lack."""
        name, end_ms = watch.entry.record.name, now_ms - now_ms % EVERY_MS
        span, then, needs = (end_ms - EVERY_MS, end_ms), watch, list[tuple[int, Need]]()
        doubts, alarms = dict[int, str | None](), self._alarms(name)
        for from_ms, nodes in sorted(_by_time(cursors).items(), reverse=True):
            if from_ms < end_ms and not doubts:
                then, span = self._next_span(watch, from_ms, end_ms, nodes)
                most = COPIED_AT_ONCE * min(t.period_ms for t in watch.tables) // (span[1] - span[0]) + 1
                for node in nodes:
                    try:
                        if len(doubts) < most:
                            doubts[node] = self._doubt(watch, node, span, alarms.get(node), span[1] == end_ms)
                    except Lacking as lack:
                        need = Need(lack.start_ms, lack.end_ms, frozenset())
                        needs += [(self._deployment.index_of[node], need)] * (lack.end_ms <= now_ms)
        if doubts or self._looked_ms.get(name, 0) < end_ms:
            indexes = sorted(self._deployment.index_of[node] for node in then.read.intersection(doubts))
            work = partial(_uncovered, watch, now_ms, then, self.evidence.ledger.readings(*span, indexes))
            if not doubts:
                span, doubts = (end_ms - EVERY_MS, end_ms), dict.fromkeys(() if cursors else watch.read)
            self._checks[name] = _Check(
                span, span[1] == end_ms, doubts, self._workers.start((UNCOVERED, name), work)
            )
            self._looked_ms[name] = end_ms
        return needs

    def _next_span(self, watch: Watch, from_ms: int, end_ms: int, nodes: list[int]) -> tuple[Watch, Span]:
        """Older readings are held against the tables of their time, unless they have been marked since."""
        if from_ms >= end_ms - EVERY_MS:
            return watch, (from_ms, end_ms)
        then, until_ms = self._versions.watch_at(watch.entry.record.name, from_ms)
        span = from_ms, min(from_ms + LONGEST_MS, until_ms, end_ms - EVERY_MS)
        marked = differing(marks_of(then.entry.deployment), marks_of(watch.entry.deployment), *span)
        return then if then.covers is not None and marked.isdisjoint(nodes) else watch, span

    def _doubt(self, watch: Watch, node: int, span: Span, alarm: Alarm | None, is_newest: bool) -> str | None:
        """Why its readings could not clear that alarm. Raises Lacking, unless they are all here."""
        index, added_ms = self._deployment.index_of[node], self._deployment.fleet.added_ms[node]
        ts, _ = self.evidence.readings(index, min(max(span[0], added_ms), span[1]), span[1])
        if not (alarm and is_newest):
            return None
        if any(m.node == node and m.is_bad and m.touches(*span) for m in marks_of(watch.entry.deployment)):
            return lacking([node], {node: MARKED})
        window = Window(span[1], watch.entry.record.id, span[0], span[0])
        fault = Source(self.evidence, watch, index).samples(window, span[0], _life_of(alarm)).fault
        if not fault:
            readings = self.evidence.ledger.readings(*span, [index])
            has_values = len(ts) and all(
                _valued(watch, each, readings).all(1).any() for each in _covers(watch)
            )
            fault = None if has_values else "no reading"
        return fault and lacking([node], {node: fault})

    def _alarms(self, name: str) -> dict[int, Alarm]:
        return {a.nodes[0]: a for a in self._register.of(UNCOVERED).values() if a.place["query"] == name}

    def _note(self, now_ms: int, watch: Watch, check: _Check) -> None:
        """If the check has failed, nothing shows that any is covered."""
        name, cause, end_ms = watch.entry.record.name, Cause(now_ms), check.span[1]
        alarms, register, cursors = self._alarms(name), self._register, self._stored()
        lacked = {*check.doubts} if check.uncovered.exception() else check.uncovered.result()
        dated = end_ms, Match(RULE.severity, exercise=self._exercises.touch(*check.span))
        if not (lacked or alarms or (name in cursors and check.doubts)):
            return
        with self._store.transaction(now_ms):
            if own := cursors.get(name):
                self._save(cursors | {name: own | dict.fromkeys(own.keys() & check.doubts, end_ms)})
            for node in sorted(lacked.intersection(watch.read).difference(alarms)):
                site = site_of(watch.entry.deployment, {"node": node, "query": name}, ["node"])
                fields = {"since_ms": end_ms, "late": node in check.doubts and not check.is_newest}
                register.begin(cause, UNCOVERED, RULE, place_of([name, node]), site, [dated], **fields)
            for node, alarm in alarms.items():
                if node in lacked:
                    register.note_doubt(cause, register.note_matches(cause, alarm, RULE, [dated]), None, 0)
                elif node not in check.doubts and own and own.get(node, now_ms) < now_ms - 3 * EVERY_MS:
                    register.note_doubt(cause, alarm, f"it waits for the log of node {node}", own[node])
                elif why := check.doubts.get(node):
                    register.note_doubt(cause, alarm, why, check.span[0])
                elif node in check.doubts and check.is_newest and alarm.last_match_ms < end_ms:
                    register.change(cause, alarm, Change.CLEARED)


def _by_time(cursors: Mapping[int, int]) -> dict[int, list[int]]:
    nodes = defaultdict[int, list[int]](list)
    for node, ms in sorted(cursors.items()):
        nodes[ms].append(node)
    return nodes


def _life_of(alarm: Alarm) -> Life:
    """The last span in which a reading was not covered."""
    from_ms = alarm.last_match_ms - (LONGEST_MS if alarm.late else EVERY_MS)
    return Life(from_ms, from_ms, alarm.last_match_ms)


def _covers(watch: Watch) -> list[Cover]:
    names = {*map(str.lower, watch.rule.covered_by)}
    return [each for each in watch.covers or () if each.lookups & names or not each.lookups]


def _columns_of(watch: Watch, cover: Cover) -> dict[int, int | None]:
    """The measured ones that it names, by position, each with the value that stands for NULL."""
    [table] = (each for each in watch.tables if each.name.lower() == cover.sensor.lower())
    return {
        at: column.null if column.nullable else None
        for at, column in enumerate(table.columns)
        if re.search(rf"(?<!\w){re.escape(column.name)}(?!\w)", cover.condition, re.I)
    }


def _valued(watch: Watch, cover: Cover, readings: Readings) -> np.ndarray:
    """By reading and by column that the cover names: whether it has a value. Another table's all have."""
    stations, columns = watch.entry.deployment.stations, _columns_of(watch, cover)
    is_its = np.array([each.kind.lower() == cover.sensor.lower() for each in stations])[readings.indexes]
    return (readings.values[:, [*columns]] != np.array([*columns.values()])) | ~is_its[:, None]


def _uncovered(watch: Watch, now_ms: int, then: Watch, readings: Readings) -> set[int]:
    """If the rule must say what its tables cover, and does not, nothing shows that any source is covered.

    A reading that has none of a cover's columns says nothing. One that lacks some must fail it outright."""
    if watch.covers is None:
        return watch.read
    deployment, found = watch.entry.deployment, watch.unlisted.copy()
    indexes = np.array(sorted(deployment.index_of[node] for node in watch.read), int)
    blanks = Readings(indexes, np.full(len(indexes), now_ms), np.zeros((len(indexes), deployment.width), int))
    for cover in (each for each in _covers(watch) if not _columns_of(watch, each)):
        found |= cover.uncovered(watch.entry.answerer, blanks)
    for cover in (each for each in _covers(then) if _columns_of(then, each)):
        valued = _valued(then, cover, readings)
        lenient = cover._replace(condition=f"(\n{cover.condition}\n) IS NOT FALSE")
        for test, rows in (cover, valued.all(1)), (lenient, valued.any(1) & ~valued.all(1)):
            if rows.any():
                found |= test.uncovered(then.entry.answerer, Readings(*(each[rows] for each in readings)))
    return found
