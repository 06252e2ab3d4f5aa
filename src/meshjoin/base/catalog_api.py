"""What an operator can ask of the base: the catalog's changes, judged against this mesh, and besides them
explanations and the state of the mesh. Answers are plain data.
"""

from collections.abc import Callable, Hashable, Iterable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from typing import Any, Protocol

import numpy as np

from meshjoin.base.catalog import Catalog, CatalogEdits, Decision, Entry, decision_on
from meshjoin.base.catalog.batch import Batch
from meshjoin.base.catalog.budget import fits_a_window
from meshjoin.base.catalog.edits import is_same_text
from meshjoin.base.catalog.planning import Planned, plan_and_price
from meshjoin.base.catalog.queries import first_start_ms
from meshjoin.base.explanation import Application, Explainer, Study, explain, price
from meshjoin.base.health.bursts import Burstiness
from meshjoin.base.health.topology import Topology
from meshjoin.base.misfits import Misfits, Price, find_misfits
from meshjoin.base.node_changes import NodeChanges
from meshjoin.base.overview import Overview, describe_mesh
from meshjoin.planner.admission import Objection, Wear, objections
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.newcomers import with_newcomers
from meshjoin.planner.placement import keyed_blocks
from meshjoin.planner.plan import Snapshot
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.query.model import QueryError
from meshjoin.store.store import StoreError

FOUND_LATER = "It had been judged on the map, before the links were surveyed"
BURSTS_FOUND_LATER = "It had been judged before the links were known"
LONG_WAIT_MS = 600_000  # for a query's first window, of which its explanation then warns
NEW_QUERY_MS = 300_000  # in which a query's own traffic shows whether links fail in bursts

Unfinished = Callable[[], dict[str, Any]]
"""The slow part of an answer. Any thread may call it, while the base goes on."""

Planning = Callable[[], dict[str, Planned]]
"""Likewise, the slow part of judging some texts. What it gives is for `Catalog.planned`."""

Prices = dict[Hashable, list[Objection]]


class Unpriced(Exception):
    """Nothing has changed. Call `finish` beside the loop, add its result to `CatalogApi.prices`, and try
    again."""

    def __init__(self, finish: Callable[[], Prices]) -> None:
        self.finish = finish


class Knowledge(Protocol):
    """What the base knows of the mesh, as values that it will not change."""

    @property
    def topology(self) -> Topology: ...

    def surveyed_mesh(self) -> Mesh | None: ...

    def wear(self, burstiness: Burstiness | None = None) -> Wear: ...

    def burstiness(self) -> Burstiness: ...

    def snapshot(self, now_ms: int) -> Snapshot: ...

    def overview(self, now_ms: int) -> Overview: ...


class CatalogApi(CatalogEdits):
    def __init__(
        self,
        workload: Workload,
        catalog: Catalog,
        strategy: Strategy,
        knowledge: Knowledge,
        explainer: Explainer,
        has_survey: bool,
        unconfirmed: Iterable[str],
    ) -> None:
        """Those are the `unconfirmed` names that an earlier life has saved."""
        enforces_season = workload.deployment.settings.must_last_season and strategy == Strategy.AUTO
        super().__init__(catalog, self._objections, enforces_season)
        self._workload, self._strategy = workload, strategy
        self._knowledge, self._explainer = knowledge, explainer
        self._has_survey, self._judged_on_the_map = has_survey, set(unconfirmed)
        if not has_survey:
            self._judge_later(catalog.running)
        self._is_judging_each, self._burstiness = False, Burstiness.NONE
        self._noted_burstiness, self._batch = Burstiness.NONE, Batch(is_on_the_map=True)
        self._finding: Future[Misfits] | None = None
        self._finding_for: Hashable = None
        self._misfits = Misfits()  # as last found
        self.node_changes = NodeChanges()
        self.prices: Prices | None = None
        """While it is set, nothing is priced against the mesh's budgets on the loop: see `Unpriced`."""
        self.host_warnings: Callable[[], list[str]] = list
        """Of what only the base's own process can see, such as its wires."""
        self.promised_j: Callable[[int], Any] = lambda _: 0
        """By index: what the archives will take from then to the season's end."""
        self.may_lack_users = False
        """Their removals, that is: no gateway has yet vouched for the store."""

    def begin_planning(self, texts: Sequence[str], is_priced_here: bool = False) -> Planning:
        """To price them on the loop, admission will ask what the past season says of each block, the running
        queries' too. That takes seconds for a large join, and the workload remembers it."""
        deployment, owing = self.catalog.deployment_with(None), self.catalog.all_owing
        running = [each.query for each in self.catalog.owing]
        inputs = {sql: self.catalog.inputs_for(sql) for sql in texts}
        price_batch = self._begin_batch(running) if is_priced_here and len(texts) > 1 else lambda _: None

        def plan() -> dict[str, Planned]:
            planned = {sql: plan_and_price(sql, deployment, *inputs[sql]) for sql in texts}
            for each in owing if texts else ():
                _ = each.cost  # which the loop will ask for, and a base that has just started lacks
            priced = (each.outcome for each in planned.values() if not isinstance(each.outcome, QueryError))
            new = [answerer.query for answerer, cost in priced if fits_a_window(cost)]
            for query in [*running, *new] if is_priced_here and new else ():
                for block in query.blocks:
                    self._workload.profile(block)
            price_batch([query for query in new if query.blocks])
            return planned

        return plan

    def _wear(self, burstiness: Burstiness | None = None) -> Wear:
        wear = self._knowledge.wear(burstiness)
        promised_j = self.promised_j(wear.at_ms)
        return wear._replace(used_j=wear.used_j + promised_j, has_archives=bool(np.any(promised_j)))

    def _begin_batch(self, running: Sequence[Query]) -> Callable[[Sequence[Query]], None]:
        judged, wear = self._judged_mesh(), self._wear()
        self._batch, mesh = Batch(is_on_the_map=not judged), judged or self._mapped_mesh

        def fit(queries: Sequence[Query], asking: int) -> bool:
            return not objections(self._workload, mesh, queries, self._strategy, wear, asking=asking)

        return partial(self._batch.price, running, fit=fit)

    def begin_preview(self, now_ms: int, sql: str) -> Unfinished:
        """What `submit` would decide, and at what cost. Changes nothing."""
        record = self.record_of(sql, now_ms)
        known = self.catalog.latest(record.name)
        if known and known.state == "running" and is_same_text(known.sql, sql):
            return self.begin_explaining(now_ms, known.name)
        try:
            entry, decision = self._judgement(record, self.beside(record.name))
        except QueryError as error:
            mistake = {"problem": error.problem, "line": error.line, "column": error.column}
            refusal = Decision(record.name, False, str(error))
            return lambda: refusal._asdict() | {"error": mistake}
        return self._begin(now_ms, entry, decision)

    def begin_explaining(self, now_ms: int, name: str) -> Unfinished:
        """A query that has been admitted, on the paths that the mesh has now."""
        record = self.admitted(name)
        return self._begin(now_ms, self.catalog.entry(record.id), decision_on(record))

    @property
    def unconfirmed(self) -> list[str]:
        """The queries that have yet to be judged again. By name, since a new table or fleet renews a
        version."""
        return sorted(self._judged_on_the_map) if self.enforces_season else []

    def confirm_on_real_links(self, now_ms: int) -> None:
        """Judges again what was admitted on the map, once the links have been surveyed. If those queries do
        not fit all together, they are judged in the order of their admission, one at each call.

        So is what was admitted before the links were known."""
        self._note_burstiness(now_ms)
        if not self._has_survey:  # nor may the earlier life have had one, which admitted what it has left
            self._judge_later(self.catalog.running)
            self._has_survey = self._knowledge.surveyed_mesh() is not None
        if not self._judged_on_the_map or not self.enforces_season:
            return
        topology = self._knowledge.topology
        can_tell = topology.is_mostly_known or self._burstiness == Burstiness.WEARING
        if not can_tell or self._knowledge.surveyed_mesh() is None:
            return
        at_best = Mesh.at_best(self._workload.deployment, topology.hellos)
        counted = self._judged_mesh() if self._burstiness else None
        if counted and (self._burstiness == Burstiness.WEARING or counted.is_mostly_thin):
            at_best = counted  # it was bursts that thinned the counts, and no fault
        likely = at_best.as_the_base_hears(topology.hellos)
        running = self.catalog.running
        first = next((each for each in running if each.query.name.lower() in self._judged_on_the_map), None)
        if first and self._is_judging_each:
            earlier = [each.query for each in running[: running.index(first)]]
            found = sure = self._objections(first.query, earlier, at_best)
            if not sure and likely is not at_best:
                found = self._objections(first.query, earlier, likely)
            later = BURSTS_FOUND_LATER if self._burstiness else FOUND_LATER
            found = [Objection(budget, f"{why}. {later}") for budget, why in found]
            with suppress(StoreError):
                self.judge_again(now_ms, first, found, are_sure=bool(sure))
                self._judged_on_the_map.remove(first.query.name.lower())
        elif first and self._objections(running[-1].query, [each.query for each in running[:-1]], likely):
            self._is_judging_each = True
        else:
            self._judged_on_the_map.clear()

    def status(self, now_ms: int) -> dict[str, Any]:
        dead = self.watcher.dead_sensors() if self.watcher else {}
        overview = replace(self._knowledge.overview(now_ms), dead_sensors=dead)
        status = describe_mesh(self._workload.deployment, overview)
        return status | {"warnings": [*self.host_warnings(), *status["warnings"], *self._misfit_warnings()]}

    def misfits(self) -> Future[Misfits]:
        """They are sought beside the loop, and again when the queries change or new nodes say whom they
        hear."""
        running, explainer = self.catalog.running, self._explainer
        basis = tuple(running), len(self._knowledge.topology.hellos)
        if self._finding and (basis == self._finding_for or not self._finding.done()):
            return self._finding
        mesh = self._judged_mesh()
        applied = Application((), (), self._strategy, self._knowledge.wear(), mesh.quality if mesh else None)

        def priced(queries: Sequence[Query], asking: int) -> list[Objection]:
            return explainer.finish(price, replace(applied, lasting=queries, asking=asking))

        self._finding, self._finding_for = explainer.begin(partial(self._find, running, priced)), basis
        return self._finding

    def close(self) -> None:
        self._explainer.close()

    def _find(self, running: Sequence[Entry], priced: Price) -> Misfits:
        self._misfits = found = find_misfits(running, priced)
        return found

    def _misfit_warnings(self) -> list[str]:
        if not self._workload.deployment.changed_fleet:
            return []
        if (finding := self.misfits()).done() and (error := finding.exception()):
            return [f"the queries could not be judged for the changed fleet: {error!r}"]
        running = {each.record.name for each in self.catalog.running}
        return [
            f"{name} no longer fits the fleet: {why}"
            for name, why in self._misfits.items()
            if name in running
        ]

    def _note_burstiness(self, now_ms: int) -> None:
        """If the links prove bursty toward the end of the warm-up, all that runs is in doubt. A quiet mesh
        meets no bursts, so a new query is in doubt too whenever they prove lasting."""
        left_ms = self._workload.deployment.settings.warmup_ms - now_ms
        burstiness, before = self._knowledge.burstiness(), self._noted_burstiness
        if left_ms > NEW_QUERY_MS:
            return  # a gale may yet pass before the first window
        self._noted_burstiness = burstiness
        if left_ms > 0 and burstiness > self._burstiness:
            doubted = self.catalog.running
        elif burstiness > max(before, Burstiness.SOME):
            doubted = [e for e in self.catalog.running if now_ms < e.record.submitted_ms + NEW_QUERY_MS]
        else:
            return
        self._burstiness = burstiness
        self._judge_later(doubted)

    def _judge_later(self, entries: Iterable[Entry]) -> None:
        self._judged_on_the_map.update(each.query.name.lower() for each in entries)

    @cached_property
    def _mapped_mesh(self) -> Mesh:
        return Mesh.mapped(self._workload.deployment)

    def _judged_mesh(self) -> Mesh | None:
        mesh, topology = self._knowledge.surveyed_mesh(), self._knowledge.topology
        mesh = mesh and mesh.uninterrupted(topology.hellos, topology.undercounted)
        return mesh and with_newcomers(mesh, topology.is_known)

    def _objections(self, query: Query, others: Sequence[Query], mesh: Mesh | None = None) -> list[Objection]:
        """Any of the others that the catalog does not hold ask along with it.

        Given a mesh, it is judged again, and then by no bursts that a passing fault could explain."""
        if not mesh and self._batch.admits(query, others):
            self._judged_on_the_map.update([query.name.lower()] * self._batch.is_on_the_map)
            return []
        lasting_burstiness = (
            self._noted_burstiness if self._noted_burstiness >= Burstiness.LASTING else Burstiness.NONE
        )
        wear = self._wear(lasting_burstiness if mesh else None)
        known = {id(each.query): each.record for each in self.catalog.owing}
        asking = {e.name.lower(): e for e in (*others, query) if e is query or id(e) not in known}
        if (mesh := mesh or self._judged_mesh()) is None:
            self._judged_on_the_map.update(asking)
        staying = [e for e in others if e.name.lower() not in asking and known[id(e)].dropped_ms is None]
        lasting = [*staying, *asking.values()]
        lasts = {*map(id, lasting)}
        ending = [each for each in others if id(each) not in lasts]
        if self.prices is None:
            mesh = mesh or self._mapped_mesh
            return objections(self._workload, mesh, lasting, self._strategy, wear, ending, len(asking))
        key = tuple(lasting), tuple(ending), mesh is None, wear.is_bursty, wear.has_bursts, self
        if key in self.prices:
            return self.prices[key]
        quality = mesh.quality if mesh else None
        applied = Application(lasting, ending, self._strategy, wear, quality, len(asking))
        raise Unpriced(lambda: {key: self._explainer.finish(price, applied)})

    def _begin(self, now_ms: int, entry: Entry, decision: Decision) -> Unfinished:
        queries = {each.plan_id: each.query for each in (*self.beside(entry.record.name), entry)}
        snapshot = self._knowledge.snapshot(now_ms)
        blocks = {key for plan_id, query in queries.items() for key in keyed_blocks(plan_id, query)}
        holds = {key: hold for key, hold in snapshot.holds.items() if key in blocks}
        snapshot = replace(snapshot, queries=queries, holds=holds)
        study = Study(snapshot, entry.plan_id, decision, entry in self.catalog.running)
        windows, settings = entry.query.windows, self._workload.deployment.settings
        first_ms = first_start_ms(settings, windows, now_ms, at_once=True)
        is_young = (
            windows.end_of(windows.last_before(first_ms)) >= max(now_ms, settings.warmup_ms) + LONG_WAIT_MS
        )
        blind = {"blind_until_ms": windows.end_of(first_ms) if is_young else None}
        return lambda: self._explainer.finish(explain, study) | blind
