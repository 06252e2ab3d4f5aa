"""Applies the rules to a statement, and gives its logical plan.

Each SELECT is taken by itself. Its rule proves that the rows which reach its select list are the same
without the readings that stay at home, provided that the same is true of the SELECTs within it. So it
is true of the whole statement. A use of a sensor table that no rule covers needs all its readings.

    fidelity                                how far the tree that the rules read can be trusted
    subqueries, outer_joins, inner_joins    which conditions a reading must meet to be needed
    filters, constants, lookups             where each of those conditions is tested
    flags, totals                           with one block, whether a summary can replace its readings
    times                                   whether the readings that do travel need their times
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from sqlglot import exp
from sqlglot.errors import SqlglotError

from meshjoin.deployment import Deployment
from meshjoin.query.algebra import fields
from meshjoin.query.logical import PARTIALS_TABLE, Block, Fidelity, Matches, Query, Share, Totals
from meshjoin.query.marks import as_if_measured, queried_tables
from meshjoin.query.model import TRUE, QueryError, Static, fold_case
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.fidelity import fidelity_of
from meshjoin.query.pushdown.filters import Cover
from meshjoin.query.pushdown.flags import flags
from meshjoin.query.pushdown.grouping import NotApplicable, Summary, read_grouping
from meshjoin.query.pushdown.inner_joins import inner_joins
from meshjoin.query.pushdown.marked import with_marks
from meshjoin.query.pushdown.notes import describe, left_to_the_base
from meshjoin.query.pushdown.outer_joins import outer_joins
from meshjoin.query.pushdown.subqueries import subqueries
from meshjoin.query.pushdown.times import reads_times
from meshjoin.query.pushdown.totals import totals
from meshjoin.query.sandbox.kinds import is_distinct, is_listing
from meshjoin.query.sandbox.process import Overdrawn
from meshjoin.query.sandbox.session import Prepared, Sandbox, cast_problem, sandbox_of
from meshjoin.query.sandbox.tables import partials_table
from meshjoin.query.sql.dialect import TOO_DEEP, TooIntricate, printed
from meshjoin.query.sql.lower import NotANumber
from meshjoin.query.sql.scope import Scopes
from meshjoin.query.sql.statement import TOO_LONG, Statement, read_statement
from meshjoin.query.windowing import Windowing


def plan_query(sql: str, deployment: Deployment, is_admitted: bool = False) -> Query:
    """Plans one CREATE QUERY statement. Raises QueryError, and nothing else, whatever the text.

    One that `is_admitted` is spared every refusal that some earlier release did not make: its run must go on.
    So a new refusal must ask for that."""
    with as_refusals(sql):
        return _plan(sql, deployment, is_admitted)


def plan_by_old_rules(sql: str, deployment: Deployment) -> Query:
    """For a text that a store of up to version 11 admitted, whose evidence serves no other blocks.

    Those rules know no column of a lookup table in which a station has several rows, and fold no NULL.
    They choose no pairs by a lambda, a correlated subquery or a subquery's alias. So they may fetch
    the readings of more pairs than today's rules need, and the base waits only for the latter."""
    with as_refusals(sql):
        query = _plan(sql, deployment, is_admitted=True, has_old_rules=True)
        return query if query.over_partials else replace(query, needed=_plan(sql, deployment, True).blocks)


def plan_for_base(sql: str, deployment: Deployment) -> Query:
    """Summarises an admitted text by rules whose code is too long for a node: see `base.evidence.bridges`."""
    with as_refusals(sql):
        return _plan(sql, deployment, is_admitted=True, is_for_base=True)


@contextmanager
def as_refusals(sql: str) -> Iterator[None]:
    """Whatever else a statement's text can raise in a pass over it becomes a QueryError."""
    try:
        yield
    except NotANumber as word:
        offset = max(sql.find(f"'{word}'"), 0)
        raise QueryError.at(sql, offset, f"a number cannot be compared with the text '{word}'") from None
    except RecursionError:
        raise QueryError.at(sql, 0, TOO_DEEP) from None
    except (TooIntricate, Overdrawn) as error:
        raise QueryError.at(sql, 0, str(error)) from None
    except SqlglotError:
        raise QueryError.at(sql, 0, "the query has syntax that cannot be planned") from None


def _plan(
    sql: str,
    deployment: Deployment,
    is_admitted: bool,
    has_old_rules: bool = False,
    is_for_base: bool = False,
) -> Query:
    sandbox = sandbox_of(deployment)
    statement = read_statement(sql, sandbox.binds, deployment.settings.start_unix_ms, is_admitted)
    windows, grid = statement.windows, statement.windows.grid
    # The rules take the query to be valid.
    prepared = sandbox.prepare(statement.select, statement.text, is_admitted=is_admitted)
    if not is_admitted:
        sandbox.check_codes(prepared, statement.text)
        sandbox.check_text_casts(prepared, statement.text)
    # To DuckDB, parentheses around a SELECT or a join are nothing. By the contract they make a subquery.
    inner = statement.tree.find_all(exp.Query, exp.Window)
    is_summary = not is_listing(prepared.tree) or any(part is not statement.tree for part in inner)
    if not (is_admitted or is_summary) and is_distinct(prepared.tree):
        sandbox.check_spellings(prepared, statement.text)
    scopes = Scopes(statement.tree, deployment, sandbox.binds)
    constants = Constants(deployment, sandbox, has_old_rules, is_for_base)
    fidelity = fidelity_of(statement)
    covers = list(_covers(scopes, constants)) if fidelity >= Fidelity.CONDITIONS else []
    unruled = _unruled_tables(scopes, covers, prepared, deployment)
    blocks = [cover.block for cover in covers]
    blocks += [Block((table,), TRUE, (TRUE, TRUE), TRUE, Matches()) for table in unruled]
    reasons = [
        f"No rule understands one use of {table}, so none of its readings stay at home." for table in unruled
    ]
    reasons += left_to_the_base(covers)
    over_partials, shares = None, tuple[Share, ...]()
    try:
        if fidelity < Fidelity.WHOLE:
            raise NotApplicable("the query cannot be rewritten with certainty: it has some unusual syntax")
        if unruled or len(covers) != 1:
            raise NotApplicable("the query does not come down to one table or one pair of tables")
        if windows.outlasts_logs and len(blocks[0].tables) > 1:
            raise NotApplicable("it joins readings")
        summary = _summary(covers[0], constants, grid)
        over_partials = _rewritten(statement, prepared, covers[0], summary, sandbox)
        blocks, shares = [replace(blocks[0], result=summary.result)], summary.shares
    except NotApplicable as why:
        if windows.outlasts_logs:
            problem = f"{TOO_LONG}, and the nodes cannot add this up, because {why}"
            raise QueryError.at(sql, statement.size_at, problem) from None
        reasons.append(f"Readings are not summarised in the mesh, because {why}.")
    if constants.failed_cast and not is_admitted:
        impossible = sandbox.bad_cast_in(prepared, statement.text)  # which has a place, and advice
        raise impossible or QueryError.at(sql, 0, cast_problem(constants.failed_cast))
    blocks = [_with_derived(block, constants) for block in dict.fromkeys(blocks)]
    if fleet := deployment.fleet.version:
        blocks = [replace(block, fleet=fleet) for block in blocks]
    query = Query(
        name=statement.name,
        sql=sql,
        select=statement.select,
        size_ms=grid.size_ms,
        advance_ms=grid.advance_ms,
        is_summary=is_summary,
        blocks=tuple(blocks),
        over_partials=over_partials,
        notes=tuple(dict.fromkeys([*(note for block in blocks for note in describe(block)), *reasons])),
        fidelity=fidelity,
        own_windows=None if windows == grid else windows,
        has_old_rules=has_old_rules,
        reads_times=not over_partials
        and (fidelity < Fidelity.WHOLE or reads_times(statement.tree, prepared)),
        shares=shares,
    )
    tables = {name for block in blocks for name in block.tables}
    is_widened = any(queried_tables(deployment)[name] != deployment.settings.tables[name] for name in tables)
    if is_widened and (query.is_by_pane or not is_summary) and not is_for_base:
        query = replace(query, corrected=_plan(sql, as_if_measured(deployment), True, has_old_rules))
    query = with_marks(query, deployment, may_split=not is_for_base)
    if windows.outlasts_logs and not (query.over_partials or is_for_base):
        raise QueryError.at(
            sql, statement.size_at, f"{TOO_LONG}, and its corrected values cannot be added up"
        )
    return query


def _covers(scopes: Scopes, constants: Constants) -> Iterator[Cover]:
    for scope in scopes:
        correlated = list(subqueries(scope, scopes.outer(scope), constants))
        yield from correlated
        yield from inner_joins(scope, [source for each in correlated for source in each.covers], constants)
        yield from outer_joins(scope, constants)


def _unruled_tables(
    scopes: Scopes, covers: list[Cover], prepared: Prepared, deployment: Deployment
) -> list[str]:
    """DuckDB's own parser has the last word on which tables are read."""
    covered = {id(source.node) for cover in covers for source in cover.covers}
    seen = {table.name for _, table in scopes.uses()}
    uncovered = {table.name for node, table in scopes.uses() if id(node) not in covered}
    read = (name for name in deployment.settings.tables if fold_case(name) in prepared.tables)
    return [name for name in read if name in uncovered or name not in seen]


def _summary(cover: Cover, constants: Constants, windows: Windowing) -> Summary:
    grouping = read_grouping(cover)
    try:
        return flags(grouping, may_pair=windows.is_rolling)
    except NotApplicable:
        return totals(grouping, constants)


def _rewritten(
    statement: Statement, prepared: Prepared, cover: Cover, summary: Summary, sandbox: Sandbox
) -> str:
    """The whole SELECT over the partials, once DuckDB has agreed that it has the same columns.

    Its ties go as those of the text do, since it shows the same rows and has the same groups."""
    tree, original = statement.tree, cover.scope.select
    names = {fold_case(node.name) for node in tree.find_all(exp.Table, exp.TableAlias)}
    if PARTIALS_TABLE in names:
        raise NotApplicable("the query cannot be rewritten with certainty")
    try:
        columns = (
            prepared if original is tree else sandbox.prepare(printed(original), is_admitted=True)
        ).schema.names
        items = zip(original.expressions, summary.select.expressions, columns, strict=True)
        summary.select.set("expressions", [_named(before, after, name) for before, after, name in items])
        copy = tree.copy()
        twin = next(twin for node, twin in zip(tree.walk(), copy.walk(), strict=True) if node is original)
        twin.replace(summary.select)
        select = printed(summary.select if twin is copy else copy)
        nothing = {PARTIALS_TABLE: partials_table(summary.result, sandbox.nodes, {})}
        if sandbox.prepare(select, more=nothing, is_admitted=True).schema == prepared.schema:
            return select
    except QueryError:
        pass
    raise NotApplicable("the query cannot be rewritten with certainty")


def _named(before: exp.Expr, after: exp.Expr, name: str) -> exp.Expr:
    """DuckDB names an item after its text, which has changed."""
    return after if isinstance(before, exp.Alias | exp.Column) else exp.alias_(after, name, quoted=True)


def _with_derived(block: Block, constants: Constants) -> Block:
    exprs, names = [block.static, *block.own, block.joint], set()
    if isinstance(block.result, Totals):
        exprs += [term.expr for term in block.result.terms]
        names = set(block.result.keys)
    names |= {field.name for expr in exprs for field in fields(expr) if isinstance(field, Static)}
    return replace(
        block, derived=tuple(constants.derived[name] for name in sorted(names & {*constants.derived}))
    )
