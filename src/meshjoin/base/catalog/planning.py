"""Plans a query's SQL for the catalog: in full when it is submitted, and again after it has been admitted.

Only the first is timed and may refuse, so that what has been admitted can always be planned again.
"""

from collections.abc import Iterable, Sequence
from operator import mul
from typing import NamedTuple

from meshjoin.base.catalog.fleet import (
    with_leavers,
)
from meshjoin.base.catalog.summaries import FOR_LEAVERS, fit_for_leavers, from_readings
from meshjoin.deployment import Deployment
from meshjoin.query.algebra import conjunction, fields
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.cost import Cost, cost_of
from meshjoin.query.answers.derived import (
    DerivedAnswerer,
    Input,
    answerer_of,
    inputs_of,
    plan_derived,
)
from meshjoin.query.answers.uncountable import why_uncountable
from meshjoin.query.join import Join
from meshjoin.query.logical import Query
from meshjoin.query.marks import queried_tables
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.driver import as_refusals, plan_by_old_rules, plan_query
from meshjoin.query.pushdown.marked import with_marks, without_marks
from meshjoin.query.sandbox.process import allowance

PLANNING_S = 8.0
"""Of the sandbox's processor time, for planning and pricing one query."""

MOST_FURTHER_PAIRS = 400_000
"""Of stations, in a query's blocks other than its largest. Placing so many takes several seconds."""

MOST_PAIR_TERMS = 30_000_000
"""Pairs of stations, times the columns that their conditions mention. So many take the planner a minute."""


def answerer_with(answerer: Answerer, leavers: Iterable[int]) -> Answerer:
    """The same one, if its text cannot be planned with them."""
    deployment = with_leavers(answerer.deployment, leavers)
    try:
        if inputs := inputs_of(answerer.query):
            return answerer_of(
                plan_derived(answerer.query.sql, inputs, deployment, is_admitted=True), deployment
            )
        query = planned_again(answerer.query.sql, deployment, answerer.query.has_old_rules)
        if query.over_partials and not answerer.query.over_partials:  # the others' readings are what comes
            query = from_readings(query)
        return Answerer(query, deployment)
    except QueryError:
        return answerer


def planned_again(sql: str, deployment: Deployment, has_old_rules: bool) -> Query:
    if has_old_rules:
        return plan_by_old_rules(sql, deployment)
    return plan_query(sql, deployment, is_admitted=True)


def stored_plan(sql: str, deployment: Deployment, has_old_rules: bool) -> Query:
    return fit_for_leavers(planned_again(sql, deployment, has_old_rules), deployment)


def cost_to_base(answerer: Answerer) -> Cost:
    return answerer.cost if isinstance(answerer, DerivedAnswerer) else cost_of(answerer, answerer.deployment)


class Planned(NamedTuple):
    deployment: Deployment
    outcome: tuple[Answerer, Cost] | QueryError
    flaw: QueryError | None = None  # for which it is refused, unless it is an admitted version that goes on
    inputs: Sequence[Input] = ()

    def has_tables_of(self, deployment: Deployment) -> bool:
        """The very same tables: one may have been loaded or restored while it was being planned."""
        mine, its = (
            [each.fleet.version, *each.settings.tables, *map(id, each.lookups.values())]
            for each in (self.deployment, deployment)
        )
        return mine == its


def plan_and_price(sql: str, deployment: Deployment, *inputs: Input) -> Planned:
    """The slow part of admission. It needs nothing of the base, so any thread may do it."""
    try:
        with as_refusals(sql), allowance(PLANNING_S):
            query = plan_derived(sql, inputs, deployment) if inputs else plan_query(sql, deployment)
            answerer = answerer_of(fit_for_leavers(query, deployment), deployment)
            if not inputs and _pairs_too_many(answerer.joins):
                raise QueryError.at(sql, 0, "its joins pair too many stations to plan; join only nearby ones")
            flaw = flaw_in(answerer, deployment)
            return Planned(deployment, (answerer, cost_to_base(answerer)), flaw, inputs)
    except QueryError as error:
        return Planned(deployment, error, inputs=inputs)


def with_other_marks(old: Answerer, cost: Cost, deployment: Deployment) -> Planned | None:
    """What `plan_and_price` would give, if only marks have changed since a version was admitted.

    They are the last step of a plan, so all that comes before stands, and so does every check of the SQL."""
    if old.inputs or old.query.has_old_rules or FOR_LEAVERS in old.query.notes:
        return None
    if _basis_of(old, old.deployment) != _basis_of(old, deployment):
        return None
    query = fit_for_leavers(with_marks(without_marks(old.query), deployment), deployment)
    if query.windows.outlasts_logs and not query.over_partials:  # which is refused
        return None
    answerer = Answerer(query, deployment, like=old)
    is_as_dear = _work_at_the_base(answerer) == _work_at_the_base(old)
    return Planned(deployment, (answerer, cost if is_as_dear else cost_to_base(answerer)))


def _basis_of(answerer: Answerer, deployment: Deployment) -> object:
    read = {name: each for name, each in deployment.lookups.items() if fold_case(name) in answerer.tables}
    return deployment.fleet.version, queried_tables(deployment), read


def _work_at_the_base(answerer: Answerer) -> object:
    tests = [(block.static, block.own, block.joint) for block in answerer.query.blocks]
    return answerer.query.over_partials, bool(answerer.pair_listing), tests


def flaw_in(answerer: Answerer, deployment: Deployment) -> QueryError | None:
    sandbox, prepared, sql = answerer.sandbox, answerer.prepared, answerer.query.sql
    if isinstance(answerer, DerivedAnswerer):
        return answerer.open_tie() or answerer.misfit()
    if flaw := answerer.open_tie() or sandbox.bad_cast_in(prepared, sql):
        return flaw
    why = why_uncountable(answerer.tree, deployment)
    return QueryError.at(sql, 0, why) if why else None


def _pairs_too_many(joins: Sequence[Join]) -> bool:
    pairs = [len(join.left) for join in joins]
    terms = [len([*fields(conjunction(*join.block.own, join.block.joint))]) for join in joins]
    return sum(sorted(pairs)[:-1]) > MOST_FURTHER_PAIRS or sum(map(mul, pairs, terms)) > MOST_PAIR_TERMS
