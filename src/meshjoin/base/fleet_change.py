"""Commits a change of the fleet, together with all that follows from it.

Every version that reads a table which has changed goes on as a new one, from its first window that ends two
minutes or more from now, just as for a lookup table. The others are left alone.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from meshjoin.base.catalog.budget import fits_a_window
from meshjoin.base.catalog.entry import Forerunners
from meshjoin.base.catalog.fleet import FLEET, Retirement, contents_of, leavers_among, retirements
from meshjoin.base.catalog.planning import Planned, answerer_with, plan_and_price
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.base.catalog.tables import TableChange
from meshjoin.base.program import Base
from meshjoin.deployment import Deployment, Lookup, Station
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.derived import Input, inputs_of
from meshjoin.query.model import QueryError
from meshjoin.store.tables import FIRST_WIDTH


class Proposal(NamedTuple):
    deployment: Deployment  # as it would be
    texts: dict[str, str]  # that would be renewed, each with its query's name
    tables_version: int
    plans: dict[str, Forerunners]  # by text, once `objections` has planned them
    inputs: Mapping[str, Sequence[Input]] = {}  # by text

    retired: Sequence[Retirement] = ()  # from that fleet
    at_ms: int = 0

    def covers(self, later: "Proposal") -> bool:
        """Whether what was found of this one holds for that. Its plans bear the version that the change
        was to get, and numbers jump when a gateway shows that the store is old."""
        own, theirs = ((each.tables_version, each.deployment.fleet.version) for each in (self, later))
        return own == theirs and later.texts.keys() <= self.texts.keys()

    def objection(self) -> str | None:
        return next((why for _, why in self.objections()), None)

    def objections(self) -> Iterator[tuple[str, str]]:
        """Each version that could not go on, and why. This is the slow part, which any thread may do.

        Energy is no ground: the nodes are there in any case."""
        for sql, name in self.texts.items():
            inputs = self.inputs.get(sql, ())
            planned = plan_and_price(sql, self.deployment, *inputs)
            # What an earlier release let a version run with is no fault of the change.
            before = partial(plan_and_price, sql, self.deployment.as_of(self.tables_version), *inputs)
            outcome = planned.flaw if planned.flaw and not before().flaw else planned.outcome
            problem = f"{name} could not run on that fleet"
            if isinstance(outcome, QueryError):
                yield sql, f"{problem}: {outcome}"
            elif _is_too_dear(planned) and not _is_too_dear(before()):
                yield sql, f"{problem}: the base could not work out its windows in time"
            else:
                self.plans[sql] = self._with_its_leavers(outcome[0])

    def _with_its_leavers(self, answerer: Answerer) -> Forerunners:
        """Its first window may have begun while those were in service."""
        start_ms = answerer.query.windows.first_ending_from(self.at_ms + INSTALL_MS)
        leavers = tuple(leavers_among(self.retired, start_ms, self.deployment, answerer.tables))
        whole = answerer_with(answerer, leavers) if leavers and not answerer.inputs else answerer
        return {(): answerer} | ({} if whole is answerer else {leavers: whole})


def _is_too_dear(planned: Planned) -> bool:
    return not isinstance(planned.outcome, QueryError) and not fits_a_window(planned.outcome[1])


def propose(base: Base, now_ms: int, lookup: Lookup) -> Proposal:
    table = base.catalog.next_version(now_ms, FLEET, lookup)
    renewed = base.catalog_api.versions_reading(now_ms, set(changed_tables(base.deployment, lookup)))
    texts = {each.record.sql: each.record.name for each in renewed}
    inputs = {each.record.sql: inputs_of(each.query) for each in renewed}
    deployment = base.catalog.deployment_with(table)
    retired = retirements(deployment, [*base.store.table_versions(), table])
    return Proposal(deployment, texts, base.catalog.tables_version, {}, inputs, retired, now_ms)


def carry_out(
    base: Base,
    now_ms: int,
    lookup: Lookup,
    planned: Mapping[str, Forerunners] = {},
    state: Mapping[str, object] = {},
) -> TableChange:
    """Raises StoreError, and then nothing has changed. Otherwise the base must be rebuilt at once.

    `state` is committed with it."""
    table, before, store = base.catalog.next_version(now_ms, FLEET, lookup), base.deployment, base.store
    versions = base.catalog_api.versions_reading(now_ms, set(changed_tables(before, lookup)))
    records, first_windows_ms = base.catalog_api.renewals(now_ms, versions, table)
    moved = {new.node for old, new in _pairs(before, lookup) if old and (old.x, old.y) != (new.x, new.y)}
    base.save(now_ms)
    with store.transaction(now_ms):
        if moved:  # so their links are judged by the map, until they have said whom they now hear
            store.put_state("hellos", [each for each in base.topology.state if each[1].node not in moved])
        if base.catalog.deployment_with(table).width > before.width and not store.state(FIRST_WIDTH):
            store.put_state(FIRST_WIDTH, before.width)
        for key, value in state.items():
            store.put_state(key, value)
        for record in records:
            store.put_query(record)
        store.add_table(table)
        store.raise_catalog_version()
    base.is_outgrown, base.renewed = True, {(sql, table.version): each for sql, each in planned.items()}
    return TableChange(table.version, first_windows_ms)


def _pairs(deployment: Deployment, lookup: Lookup) -> Iterator[tuple[Station | None, Station]]:
    before = {station.node: station for station in deployment.stations}
    return ((before.get(new.node), new) for new in contents_of(lookup)[0])


def changed_tables(deployment: Deployment, lookup: Lookup) -> Iterator[str]:
    for old, new in _pairs(deployment, lookup):
        if (
            not old
            or old.is_absent
            or new.is_absent
            or (old.x, old.y, old.static) != (new.x, new.y, new.static)
        ):
            yield from (FLEET, new.kind.lower())
