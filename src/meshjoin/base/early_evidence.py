"""The one step of a store's upgrade that takes the planner: to say which block its oldest evidence is for.

Version 2 named a block by its query and place alone. That is enough for a *plain* text, which every planner
that wrote such a store gave the block that it has today. The evidence of any other vouches for nothing, and
its open windows are proved again from the logs. A plain text may once have had a wider block, if the sandbox
failed. That sent more readings, and no summary. See journal/bugs/answers/upgraded-summary-stays-incomplete.md
"""

from contextlib import suppress
from functools import cache

from sqlglot import exp

from meshjoin.base.catalog.queries import Catalog
from meshjoin.base.evidence.records import packed, unpacked
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.base.results.publisher import LAST_UNPROVABLE
from meshjoin.planner.ways import MODES, BlockKey
from meshjoin.query.logical import Query
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sql.dialect import call_name
from meshjoin.query.sql.statement import read_select
from meshjoin.store.store import Store, StoreError
from meshjoin.wire.plan import Mode

KEYED = "early evidence has digests"  # a key of the state
_PARTS = (
    *(exp.From, exp.Join, exp.Where, exp.Group, exp.Having, exp.Order, exp.Ordered, exp.Limit, exp.Distinct),
    *(exp.Table, exp.TableAlias, exp.Column, exp.Alias, exp.Identifier, exp.Literal, exp.Star, exp.Paren),
    *(exp.And, exp.Or, exp.Not, exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE, exp.Between, exp.In),
    *(exp.Add, exp.Sub, exp.Mul, exp.Neg, exp.Abs, exp.Count, exp.Sum, exp.Min, exp.Max, exp.Avg),
    *(exp.Div, exp.Case, exp.If, exp.Like, exp.Is, exp.Null, exp.Boolean, exp.Filter),
)
_CALLS = "coalesce", "round", "st_dwithin"


def give_evidence_its_digests(store: Store, catalog: Catalog) -> None:
    """Once, and in one commit. With no room, a later start does."""
    if store.state(LAST_UNPROVABLE) is None or store.state(KEYED):
        return

    @cache
    def key_of(query_id: int, at: int, mode: Mode) -> BlockKey | None:
        with suppress(QueryError, LookupError):  # a text that has long been dropped must not stop an upgrade
            query = catalog.entry(query_id).query
            block = query.blocks[at]
            if is_plain(query) and mode in (Mode.FILTER, Mode.BAND, MODES.get(type(block.result))):
                return query_id, at, block.digest
        return None

    def with_digests(batch: Coverage) -> Coverage:
        early = ((old, key_of(*old[:2], mode)) for old, (mode, _) in batch.blocks.items() if not old[2:])
        keys = {old: key for old, key in early if key}
        return batch._replace(
            blocks={key: batch.blocks[old] for old, key in keys.items()},
            results={(keys[old], ms): rows for (old, ms), rows in batch.results.items() if old in keys},
        )

    with suppress(StoreError), store.transaction():
        for record in list(store.evidence_since(0)):
            if kept := [batch for batch in map(with_digests, unpacked(record)[1]) if batch.blocks]:
                last_ms, first_ms = max(each.end_ms for each in kept), min(each.start_ms for each in kept)
                store.add_evidence([(last_ms, packed([], kept))], floor_ms=0, first_ms=first_ms)
        store.put_state(KEYED, True)


def is_plain(query: Query) -> bool:
    """One SELECT over inner joins, of arithmetic, comparisons and the usual aggregates.

    Later planners choose pairs by an item's alias and through a third table, and fold fewer averages."""
    tree = read_select(query.select)
    tables, joins = [*tree.find_all(exp.Table)], [*tree.find_all(exp.Join)]
    aliases = {fold_case(each.alias) for each in tree.find_all(exp.Alias)}
    tested = (column for part in tree.find_all(exp.Where, exp.Join) for column in part.find_all(exp.Column))
    is_of_one_table = all(len(block.tables) == 1 for block in query.blocks)
    return (
        isinstance(tree, exp.Select)
        and query.select in query.sql  # or it had an interval
        and all(type(part) in _PARTS or call_name(part) in _CALLS for part in [*tree.walk()][1:])
        and all(join.args.get("on") and not (join.side or join.kind) for join in joins)
        and all(fold_case(table.alias_or_name) != "alias" for table in tables)
        and not any(group.args.get("all") for group in tree.find_all(exp.Group))
        and bool(query.over_partials or not tree.find(exp.Avg))
        and (
            is_of_one_table
            or (len(tables) == 2 and not any(fold_case(c.name) in aliases and not c.table for c in tested))
        )
    )
