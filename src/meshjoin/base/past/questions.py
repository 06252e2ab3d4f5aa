"""Admits questions about the past, works on them in turn in the mesh's spare time, and keeps their answers.

    waiting -> fetching -> complete, incomplete or failed        either of the first two -> cancelled

A question is not a query: it is in no plan, owes no window and publishes no report. So the planner, the
stream and the run folder know nothing of it. It has no deadline. It ends when no log could add anything, or
when it has learnt nothing for as long as its patience, and its answer then names what it lacks.
While it only waits, the next one has the air, and after the last the archive.

A question is on disk before it is confirmed, and so is its answer before it is shown.
"""

from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from typing import Any, Protocol

import numpy as np
import pyarrow as pa

from meshjoin.base.catalog import Catalog, Decision, Entry, base_objections, decide
from meshjoin.base.catalog.budget import Overrun
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.intake import Intake
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.topology import Topology
from meshjoin.base.past.cost import Cost, energy_objections, estimate, size_objections
from meshjoin.base.past.inquiry import Finding, Inquiry, unknown_ms
from meshjoin.base.repair.needs import Needs
from meshjoin.base.results.answers import packed, reason_for
from meshjoin.base.results.completeness import Standing
from meshjoin.base.results.workers import Workers
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sql.statement import MAX_WINDOW_MS
from meshjoin.store.store import QueryRecord, Store, StoreError
from meshjoin.store.tables import Gap
from meshjoin.wire.messages import Bounded, Hole, Logged

NAME = "once"
PATIENCE_MS = 300_000  # long enough for a silent node to be pinged again
LONGEST_PAUSE_MS = 60_000  # between its turns, and that counts against its patience
STALLED_MS = 60_000  # in which it has learnt nothing, though a source that it lacks seems within reach
MOST_UNFINISHED = 8
UNFINISHED = ("waiting", "fetching")


@dataclass(frozen=True)
class Asked:
    """`sql` is a SELECT over the readings from `from_ms` until just before `to_ms`."""

    sql: str
    from_ms: int
    to_ms: int
    patience_ms: int = PATIENCE_MS
    asker: str = ""  # keeps it apart from the same question of another, who may cancel that

    @property
    def statement(self) -> str:
        """The question as a query with one window."""
        window = f"WINDOW TUMBLING (SIZE {-(-(self.to_ms - self.from_ms) // 1000)} SECONDS)"
        return f"CREATE QUERY {NAME} AS\n{self.sql.rstrip().rstrip(';')}\n{window}"


@dataclass(frozen=True)
class Question:
    id: int
    asked: Asked
    asked_ms: int
    tables_version: int  # of the lookup tables, as they were then
    cost: Cost
    warning: str | None
    overridden: str | None
    state: str = "waiting"
    readings: int = 0  # that the base holds of its span and sources
    awaited: int | None = None  # sources, while it is fetching
    ended_ms: int | None = None
    failure: str | None = None
    rows: int | None = None
    missing: list[tuple[int, str]] = field(default_factory=list)  # nodes, each with its cause
    excluded: list[int] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    no_reading: list[int] = field(default_factory=list)
    is_repeated: bool = False  # to a store that had lost it, and whatever had been fetched for it


class Scheduled(Protocol):
    """The archive, which is fetched in the same way while no question needs the air."""

    @property
    def keeps_from_ms(self) -> int | None: ...

    def take(self, index: int, fact: Logged | Bounded | Hole) -> bool: ...

    def step(self, now_ms: int, reachable: np.ndarray) -> Needs: ...


@dataclass
class _Work:
    inquiry: Inquiry
    stepped_ms: int
    progress: object = None
    idle_ms: int = 0
    may_be_told: bool = True  # a source that it lacks is within reach
    answering: tuple[Finding, Future[pa.Table]] | None = None


class Questions:
    def __init__(
        self,
        store: Store,
        catalog: Catalog,
        topology: Topology,
        batteries: Batteries,
        intake_for: Callable[[Evidence], Intake],
        enforces_season: bool,
        workers: Workers,
    ) -> None:
        self._store, self._catalog, self._topology, self._batteries = store, catalog, topology, batteries
        self._intake_for, self._enforces_season, self._workers = intake_for, enforces_season, workers
        self.scheduled: Scheduled | None = None
        self.load()

    def load(self) -> None:
        """Takes up the unfinished questions that the store holds."""
        self._unfinished = [question_of(record) for record in self._store.questions(unfinished=True)]
        self._work: dict[int, _Work] = {}  # on the first few of them, by id

    @property
    def first_asked_about_ms(self) -> int | None:
        """By those that are unfinished."""
        return min((each.asked.from_ms for each in self._unfinished), default=None)

    def preview(
        self, now_ms: int, asked: Asked, override_energy: bool = False
    ) -> tuple[Decision, Cost | None]:
        """Changes nothing. There is no cost if the question makes no sense."""
        if problem := _problem_with_span(asked, now_ms):
            return Decision(NAME, False, problem), None
        if asked.from_ms < (kept_ms := self._store.floor.readings_ms):
            hours = (now_ms - kept_ms) // 3_600_000
            return Decision(
                NAME, False, f"the span must lie in the last {hours:,} hours: the base keeps no more"
            ), None
        try:
            entry = self._catalog.candidate(
                _as_query(asked, self._catalog.tables_version), end_ms=asked.to_ms
            )
            objections = base_objections(entry.with_leavers(asked.from_ms), [])
        except QueryError as error:
            return Decision(NAME, False, str(_placed_in(asked.sql, error))), None
        cost, joules = self._estimate(now_ms, asked, entry)
        promised_j = sum(question.cost.hottest_j for question in self._unfinished)
        objections += size_objections(cost)
        objections += energy_objections(entry.deployment, self._batteries, joules, promised_j, now_ms)
        if sum(not question.is_repeated for question in self._unfinished) >= MOST_UNFINISHED:
            return Decision(
                NAME, False, f"{MOST_UNFINISHED} questions are waiting: cancel one, or wait"
            ), cost
        return decide(NAME, objections, self._enforces_season, override_energy), cost

    def objections_to_fetching(self, entry: Entry) -> list[Overrun]:
        """The part of a query's first window that has passed is priced as a question would be."""
        now_ms, deployment = entry.record.submitted_ms, entry.deployment
        if (span_ms := now_ms - entry.next_start_ms) <= 0:
            return []
        version, unknown = entry.with_leavers(entry.next_start_ms), np.full(len(deployment.stations), span_ms)
        for index, left_ms in version.left_ms.items():
            unknown[index] = left_ms - entry.next_start_ms
        _, joules = estimate(version, span_ms, unknown, self._topology.mesh, now_ms)
        promised_j = sum(question.cost.hottest_j for question in self._unfinished)
        found = energy_objections(deployment, self._batteries, joules, promised_j, now_ms)
        return [
            Overrun(budget, f"{why}. That is to read its first window from the logs") for budget, why in found
        ]

    def ask(self, now_ms: int, asked: Asked, override_energy: bool = False) -> Question | Decision:
        """The question, or its refusal. Raises StoreError.

        Asking again before it ends changes nothing, unless a lookup table has changed meanwhile."""
        same = asked, self._catalog.tables_version
        if known := next(
            (each for each in self._unfinished if (each.asked, each.tables_version) == same), None
        ):
            return known
        decision, cost = self.preview(now_ms, asked, override_energy)
        if not decision.admitted or not cost:
            return decision
        number, version = self._store.next_question_id, self._catalog.tables_version
        question = Question(number, asked, now_ms, version, cost, decision.warning, decision.overridden)
        self._store.put_question(question.id, True, asdict(question), None)
        self._unfinished.append(question)
        return question

    def cancel(self, now_ms: int, question_id: int) -> Question | None:
        """One that has ended stays as it is. Raises StoreError."""
        if (question := self.get(question_id)) and question.state in UNFINISHED:
            self._end(now_ms, replace(question, state="cancelled"))
        return self.get(question_id)

    def get(self, question_id: int) -> Question | None:
        if question := next((each for each in self._unfinished if each.id == question_id), None):
            return question
        record = self._store.question(question_id)
        return question_of(record) if record else None

    def recent(self) -> list[Question]:
        """Oldest first."""
        ended = map(question_of, self._store.questions(unfinished=False))
        return sorted([*ended, *self._unfinished], key=lambda question: question.id)

    def take(self, index: int, fact: Logged | Bounded | Hole) -> bool:
        """Returns whether the fact bears on a question in hand, or the archive. Raises Malformed."""
        is_archived = self.scheduled is not None and self.scheduled.take(index, fact)
        return any([each.inquiry.recall.take(index, fact) for each in self._work.values()]) or is_archived

    def is_starved(self, now_ms: int) -> bool:
        """Live windows may never leave any air time, and a question must end all the same."""
        if not self._unfinished:
            return False
        work = self._work.get((first := self._unfinished[0]).id)
        return now_ms - (work.stepped_ms if work else first.asked_ms) >= LONGEST_PAUSE_MS

    @property
    def is_overdue(self) -> bool:
        """Half of one's patience has gone. Its sources may not have been asked, if they owe old windows."""
        in_hand = ((self._work.get(each.id), each.asked.patience_ms) for each in self._unfinished)
        return any(work and work.may_be_told and 2 * work.idle_ms >= most_ms for work, most_ms in in_hand)

    def step(self, now_ms: int, standing: Standing) -> Needs:
        """Call it when no live window needs the channel, or it is starved. Returns what to ask the
        sources."""
        needs: Needs = {}
        is_spare = not self.is_starved(now_ms)
        for question in self._unfinished[:MOST_UNFINISHED]:
            is_new = question.id not in self._work  # to begin takes long, so only one does in a step
            with suppress(StoreError, OSError):  # it waits for room on the disk, or for the SQL engine
                try:
                    needs = self._step(now_ms, question, standing) | needs
                except (QueryError, QueryFailed) as error:
                    self._end(now_ms, replace(question, state="failed", failure=str(error)))
            work = self._work.get(question.id)
            if is_new or (work and work.may_be_told and work.idle_ms < STALLED_MS):
                return needs
        return (
            self.scheduled.step(now_ms, standing.reachable) | needs if self.scheduled and is_spare else needs
        )

    def _step(self, now_ms: int, question: Question, standing: Standing) -> Needs:
        asked = question.asked
        if question.id not in self._work:
            entry = self._entry(asked, question.tables_version)
            if question.is_repeated and (reason := self._too_dear_again(now_ms, question, entry)):
                raise QueryFailed(f"it was lost with the base's store, and cannot be fetched again: {reason}")
            self._work[question.id] = _Work(
                Inquiry(entry, self._store, asked.from_ms, asked.to_ms, self._intake_for), now_ms
            )
        work = self._work[question.id]
        if work.answering:
            return self._conclude(now_ms, question, work)
        work.inquiry.recall.save()
        needs, readings = work.inquiry.needs(standing), work.inquiry.readings_held
        question = replace(question, state="fetching", readings=readings, awaited=len(needs))
        self._unfinished = [question if each.id == question.id else each for each in self._unfinished]
        work.may_be_told = bool(standing.reachable[list(needs)].any())
        progress = readings, {index: need[:2] for index, need in needs.items()}
        paused_ms = min(now_ms - work.stepped_ms, LONGEST_PAUSE_MS)
        work.idle_ms = work.idle_ms + paused_ms if progress == work.progress else 0
        work.progress, work.stepped_ms = progress, now_ms
        if needs and work.idle_ms < asked.patience_ms:
            return needs
        finding = work.inquiry.finding(standing)
        work.answering = finding, self._workers.start((NAME, question.id), finding.rows)
        return self._conclude(now_ms, question, work)

    def _estimate(self, now_ms: int, asked: Asked, entry: Entry) -> tuple[Cost, np.ndarray]:
        entry = entry.with_leavers(asked.from_ms)
        unknown = unknown_ms(entry, self._store, asked.from_ms, asked.to_ms)
        return estimate(entry, asked.to_ms - asked.from_ms, unknown, self._topology.mesh, now_ms)

    def _too_dear_again(self, now_ms: int, question: Question, entry: Entry) -> str | None:
        """It was admitted for the energy of one fetch."""
        _, joules = self._estimate(now_ms, question.asked, entry)
        objections = energy_objections(entry.deployment, self._batteries, joules, 0, now_ms)
        return decide(NAME, objections, self._enforces_season, bool(question.overridden)).reason

    def _conclude(self, now_ms: int, question: Question, work: _Work) -> Needs:
        """Once the rows have been worked out. If they cannot be stored, the next step finds them anew."""
        if not work.answering or not work.answering[1].done():
            return {}
        ((_, missing, excluded, gaps, no_reading), answer), work.answering = work.answering, None
        question = replace(
            question, missing=list(missing.items()), excluded=excluded, gaps=gaps, no_reading=no_reading
        )
        try:
            rows = answer.result()
        except OSError:
            raise
        except Exception as error:  # perhaps only for want of the nodes that it names
            self._end(now_ms, replace(question, state="failed", failure=reason_for(error)))
        else:
            state = "incomplete" if missing else "complete"
            self._end(now_ms, replace(question, state=state, rows=len(rows)), packed(rows))
        return {}

    def _end(self, now_ms: int, question: Question, answer: bytes | None = None) -> None:
        self._store.put_question(
            question.id, False, asdict(replace(question, ended_ms=now_ms, awaited=None)), answer
        )
        self._work.pop(question.id, None)
        self._unfinished = [each for each in self._unfinished if each.id != question.id]

    def _entry(self, asked: Asked, tables_version: int) -> Entry:
        """One that the catalog does not hold. Raises QueryError."""
        return self._catalog.draft(_as_query(asked, tables_version), asked.to_ms)


def _as_query(asked: Asked, tables_version: int) -> QueryRecord:
    return QueryRecord(0, NAME, asked.statement, False, None, None, 0, tables_version=tables_version)


def _problem_with_span(asked: Asked, now_ms: int) -> str | None:
    if not 0 <= asked.from_ms < asked.to_ms:
        return "the span must begin before it ends, and not before the mesh was started"
    if asked.to_ms > now_ms:
        return f"the span must end in the past, and it is now {now_ms // 1000:,} s"
    if asked.to_ms - asked.from_ms > MAX_WINDOW_MS:
        return f"the span may not be longer than {MAX_WINDOW_MS // 3_600_000} hours"
    return None


def _placed_in(select: str, error: QueryError) -> QueryError:
    """The operator wrote neither the line before the SELECT nor the window after it."""
    lines = select.rstrip().split("\n")
    if error.line - 1 <= len(lines):
        return QueryError(error.problem, max(error.line - 1, 1), error.column)
    return QueryError("a question is one whole SELECT, with no window", len(lines), len(lines[-1]) + 1)


def question_of(record: dict[str, Any]) -> Question:
    question = Question(**record)
    missing = [(node, cause) for node, cause in question.missing]
    asked, cost, gaps = Asked(**record["asked"]), Cost(*record["cost"]), list(map(Gap._make, question.gaps))
    return replace(question, asked=asked, cost=cost, missing=missing, gaps=gaps)
