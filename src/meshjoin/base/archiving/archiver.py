"""Admits schedules, and gives the tables' collectors the air time that windows and questions leave."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.base.archiving.collector import Collector
from meshjoin.base.archiving.coverage import length_ms, without
from meshjoin.base.archiving.files import file_name
from meshjoin.base.archiving.keeper import Keeper
from meshjoin.base.archiving.piece import Piece
from meshjoin.base.archiving.schedule import (
    PREFIX,
    Price,
    Schedule,
    as_lookup,
    floor_ms,
    logged_ms,
    priced,
    problem_with,
    schedules_in,
    season_j,
    surely_logged_ms,
)
from meshjoin.base.catalog import Decision, decide
from meshjoin.base.catalog.fleet import retirements
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.topology import Topology
from meshjoin.base.past.recall import IntakeFor
from meshjoin.base.repair.needs import Needs
from meshjoin.base.results.workers import Workers
from meshjoin.deployment import Deployment
from meshjoin.store.archived import last_number
from meshjoin.store.store import Store, StoreError
from meshjoin.wire.messages import Bounded, Hole, Logged

WRAPPING_SHARE = 0.75  # of the time for which a log surely lasts. A schedule takes at most half


class Judgement(NamedTuple):
    schedule: Schedule
    decision: Decision
    price: Price | None  # unless it makes no sense


class Archiver:
    def __init__(
        self, deployment: Deployment, store: Store, store_path: Path, catalog_api: CatalogApi,
        topology: Topology, batteries: Batteries, intake_for: IntakeFor, workers: Workers,
    ) -> None:  # fmt: skip
        self._deployment, self._store = deployment, store
        self._keeper = Keeper(store_path, workers, store)
        self._catalog_api, self._topology, self._batteries = catalog_api, topology, batteries
        self._intake_for, self._workers = intake_for, workers
        self._collectors, self._version = list[Collector](), 0
        catalog_api.promised_j = self._promised_j

    @property
    def collectors(self) -> list[Collector]:
        """One for each schedule that the catalog now has."""
        if self._version != (catalog := self._catalog_api.catalog).tables_version:
            known, tables = (
                {each.schedule: each for each in self._collectors},
                self._deployment.settings.tables,
            )
            schedules = (
                each for each in schedules_in(catalog.deployment_with(None).lookups) if each.table in tables
            )
            self._collectors = [known.get(each) or self._collector(each) for each in schedules]
            self._version = catalog.tables_version
        return self._collectors

    @property
    def keeps_from_ms(self) -> int | None:
        return min((each.keeps_from_ms for each in self.collectors), default=None)

    def judge(
        self, now_ms: int, table: str, every_ms: int, step_ms: int, from_ms: int | None, override_energy: bool
    ) -> Judgement:
        """Changes nothing. With no `from_ms`, an archive goes on from where it began, or begins now.

        One with another step has a new folder, and begins with what the old one lacks and a log may have."""
        settings, old = self._deployment.settings, self._of(table)
        same = old if old and old.schedule.step_ms == step_ms else None
        if from_ms is None:
            from_ms = same.schedule.from_ms if same else old.first_lacking_ms(now_ms) if old else now_ms
        schedule = Schedule(table, every_ms, step_ms, from_ms, now_ms)
        if problem := problem_with(schedule, now_ms):
            return Judgement(schedule, Decision(table, False, problem), None)
        schedule = schedule._replace(from_ms=max(floor_ms(settings, from_ms, step_ms or 1), 0))
        logged = [(max(schedule.from_ms, now_ms - logged_ms(settings, table)), now_ms)]
        home, stations = same.written.home if same else {}, self._deployment.stations
        lacking_ms = np.array([length_ms(without(logged, home.get(each.node, ()))) for each in stations])
        others = [each.schedule for each in self.collectors if each is not old]
        price, objections = priced(schedule, others, lacking_ms, self._topology.mesh, self._batteries, now_ms)
        if old and old.schedule[:-1] == schedule[:-1]:
            return Judgement(old.schedule, Decision(table, True), price)
        return Judgement(
            schedule, decide(table, objections, self._catalog_api.enforces_season, override_energy), price
        )

    def put(self, now_ms: int, table: str, schedule: Schedule | None) -> None:
        """With none, it is stopped, and its files stay. Raises StoreError."""
        if schedule or self._of(table):
            self._catalog_api.load_table(now_ms, PREFIX + table, as_lookup(schedule))

    def keep_files(self, now_ms: int) -> None:
        """At each step of the base, since it needs no air time. Stopped archives are kept too."""
        settings, collectors = self._deployment.settings, self.collectors
        firsts = {
            each.schedule.folder_name: file_name(settings, each.schedule.from_ms) for each in collectors
        }

        def is_owed(name: str) -> bool:
            folder, _, day = name.partition("/")
            return folder in firsts and day >= firsts[folder]

        with suppress(StoreError):
            self._keeper.step(now_ms, self._store.read(last_number), is_owed)
        for each in collectors:
            each.follow_files(now_ms)

    def step(self, now_ms: int, reachable: np.ndarray) -> Needs:
        """One table at a time."""
        with suppress(StoreError):
            for collector in sorted(self.collectors, key=lambda each: not each.piece):
                if needs := collector.step(now_ms, reachable):
                    return needs
        return {}

    def take(self, index: int, fact: Logged | Bounded | Hole) -> bool:
        """Returns whether the fact bears on a piece. Raises Malformed."""
        return any([each.piece.recall.take(index, fact) for each in self._collectors if each.piece])

    def health(self, now_ms: int) -> tuple[np.ndarray, np.ndarray, dict[str, bool | None]]:
        """Masks of the stations whose logs will soon overwrite what is not home, and of those that will not.
        And by table, whether its files can be written. A new archive has one turn to fetch its backlog."""
        is_wrapping, is_safe = np.zeros(size := len(self._deployment.stations), bool), np.ones(size, bool)
        is_writable = dict[str, bool | None]()
        for each in self.collectors:
            table, *_, set_ms = each.schedule
            is_known = each.is_surveyed or bool(each.failure)
            is_writable[table] = not each.failure if is_known else None
            oldest_ms = now_ms - WRAPPING_SHARE * surely_logged_ms(self._deployment.settings, table)
            if (behind := each.behind(now_ms, oldest_ms)) is None:
                is_safe[:] = False
            else:
                is_safe[behind], is_wrapping[behind] = False, is_known and now_ms > set_ms + each.turn_ms
        return is_wrapping, is_safe, is_writable

    def _promised_j(self, now_ms: int) -> np.ndarray | int:
        schedules = [each.schedule for each in self.collectors]
        return season_j(schedules, self._topology.mesh, now_ms) if schedules else 0

    def _of(self, table: str) -> Collector | None:
        return next((each for each in self.collectors if each.schedule.table == table), None)

    def _collector(self, schedule: Schedule) -> Collector:
        deployment, store = self._deployment, self._store
        left_ms = {each.station.node: each.at_ms for each in retirements(deployment, store.table_versions())}
        return Collector(
            schedule, deployment, left_ms, store, self._keeper, self._workers,
            lambda span, gaps: Piece(deployment, store, span, gaps, self._intake_for),
        )  # fmt: skip
