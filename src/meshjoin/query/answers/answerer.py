"""One query bound to one deployment: its columns, and its answer for a window.

The answer is the query's own SQL over the readings, or its rewriting over the partials. Nothing here
keeps anything of a window, so any thread may ask, and asking twice gives the same rows.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import cached_property

import pyarrow as pa
from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.answers.influence import Influence
from meshjoin.query.answers.marked import MarkedListing, marked_join, widened, with_the_marked
from meshjoin.query.answers.needed import needed
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.logical import PARTIALS_TABLE, Fidelity, Matches, Partials, Query
from meshjoin.query.marks import as_if_measured, as_queried, marks_of, queried_tables
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Prepared, sandbox_of
from meshjoin.query.sandbox.steadiness import is_steady
from meshjoin.query.sandbox.tables import partials_table
from meshjoin.query.sql.deciding import deciding_names
from meshjoin.query.sql.lineage import origins_of
from meshjoin.query.sql.scope import Scopes
from meshjoin.query.sql.statement import read_select

ANSWER_LIMIT_S = 15.0
"""Of the sandbox's processor time, for one window. Admission aims at a third of this."""

THIS_WINDOW, WINDOW_COLUMNS = "this_window", ("window_start", "window_end")  # see `derived`


class Answerer:
    inputs: Mapping[str, "Answerer"] = {}
    """The queries whose reports it reads, by their names in lower case."""

    def __init__(self, query: Query, deployment: Deployment, like: "Answerer | None" = None) -> None:
        """`like` has the same SQL over the same tables, but for their marks. Raises QueryError."""
        self.query = query
        self.joins = tuple(Join(block, deployment, query.needed) for block in query.blocks)
        self.sandbox = sandbox_of(deployment)
        self.deployment = deployment
        self.tree: exp.Query = like.tree if like else read_select(query.select)
        self.scopes: Scopes = like.scopes if like else Scopes(self.tree, deployment, self.sandbox.binds)
        self.prepared: Prepared = (
            like.prepared if like else self.sandbox.prepare(query.select, is_admitted=True)
        )
        self.schema: pa.Schema = self.prepared.schema
        self.tables = self.prepared.tables  # that it reads, in lower case
        self.pair_listing = self._as_pair_listing()
        """If there is one, it gives the same rows as `answer`, faster."""

    def answer(self, readings: Readings, partials: Partials | None = None, is_dated: bool = True) -> pa.Table:
        """From the partials, if there are any. Raises QueryFailed."""
        try:
            if partials is None:
                is_trimmed = self._hangs_on_the_plan and not marks_of(self.deployment)
                readings = needed(self.joins, readings) if is_trimmed else readings
                answer = self.sandbox.run(self.prepared, readings, None, ANSWER_LIMIT_S, is_dated)
            else:
                own = self
                if marked := self.marked_join:
                    own, readings = self._as_if_measured, as_queried(readings, self.deployment)[0]
                    partials = with_the_marked(widened(partials, self.query), readings, marked, own.joins[0])
                tables, nothing = own._as_tables(partials), self.sandbox.no_readings
                answer = self.sandbox.run(own._over_partials, nothing, tables, ANSWER_LIMIT_S, is_dated)
            return answer.cast(self.schema)
        except (QueryError, pa.ArrowInvalid) as error:
            raise QueryFailed(str(error)) from None

    @cached_property
    def marked_join(self) -> Join | None:
        return marked_join(self.query, self.deployment)

    def reach_ms(self, start_ms: int) -> int:
        """The time from which readings bear on the window that starts then."""
        return start_ms

    def provisional(self, answer: pa.Table, left_out: Collection[int]) -> list[bool]:
        """For each row, whether more readings of these nodes could change or remove it.

        What a retired node could change is not traced, since this fleet lacks it."""
        stations, index_of = self.deployment.stations, self.deployment.index_of
        is_traced = not any(stations[index_of[node]].is_absent for node in left_out if node in index_of)
        if left_out and is_traced and self.query.fidelity == Fidelity.WHOLE:
            return self._influence.could_change(answer, left_out)
        return [bool(left_out)] * len(answer)

    def open_tie(self) -> QueryError | None:
        return self.sandbox.tie_in(self.prepared, self.query.sql)

    def station_columns(self) -> dict[str, tuple[str, str]]:
        """The table and the static column that each of its columns shows, if it reads only that table."""
        tree, static = self.tree, {*map(fold_case, self.sandbox.nodes.column_names)}
        tables = [*tree.find_all(exp.Table, exp.Subquery, exp.Join)]
        if not (isinstance(tree, exp.Select) and len(tables) == 1 and self.query.fidelity == Fidelity.WHOLE):
            return {}
        return {
            item.alias_or_name.lower(): (fold_case(tables[0].name), fold_case(column.name))
            for item in tree.expressions
            if isinstance(column := item.unalias(), exp.Column) and fold_case(column.name) in static
        }

    @cached_property
    def deciding_names(self) -> set[str]:
        """Of the measured columns that may decide whether there is a row."""
        tables = self.deployment.settings.tables.items()
        measured = {
            fold_case(c.name) for name, t in tables if fold_case(name) in self.tables for c in t.columns
        }
        return deciding_names(self.tree, measured) if self.query.fidelity >= Fidelity.CONDITIONS else measured

    @cached_property
    def sensor_uses(self) -> Counter[str]:
        """How often it reads each sensor table."""
        return Counter(table.name for _, table in self.scopes.uses())

    def columns_showing(self, name: str) -> list[str]:
        """The columns of the answer that are some table's `node`, or a reading's `ts`."""
        origins = zip(self.schema, self._origins, strict=True)
        return [field.name for field, origin in origins if origin == name and pa.types.is_integer(field.type)]

    @cached_property
    def _hangs_on_the_plan(self) -> bool:
        """Whether a row may show what no tie-break fixes, such as the last digit of a sum of doubles."""
        return self.prepared.objection is not None or not is_steady(self.prepared.tree)

    @cached_property
    def _origins(self) -> list[str | None]:
        return origins_of(self.tree, self.sandbox.columns_of(self.tables), len(self.schema))

    @cached_property
    def _influence(self) -> Influence:
        return Influence(self.tree, self.scopes, self.sandbox, self.prepared)

    @cached_property
    def _over_partials(self) -> Prepared:
        assert self.query.over_partials, "only a query with flags or totals has partials"
        prepared = self.sandbox.prepare(self.query.over_partials, more=self._as_tables({}), is_admitted=True)
        return replace(prepared, schema=self.schema)

    def _as_tables(self, partials: Partials) -> dict[str, pa.Table]:
        result = self.query.blocks[0].result
        assert not isinstance(result, Matches)
        return {PARTIALS_TABLE: partials_table(result, self.sandbox.nodes, partials)}

    def _as_pair_listing(self) -> PairListing | None:
        query = self.query
        if query.is_summary or query.over_partials or len(self.joins) != 1 or query.fidelity < Fidelity.WHOLE:
            return None
        if not marks_of(self.deployment):
            return self._plain_listing()
        listing = self._as_if_measured._plain_listing()
        return listing and MarkedListing(listing, self.deployment)

    def _plain_listing(self) -> PairListing | None:
        scope = next((scope for scope in self.scopes if scope.select is self.tree), None)
        constants = Constants(self.deployment, self.sandbox)
        return PairListing.of(scope, self.joins[0], constants, self.schema) if scope else None

    @cached_property
    def _as_if_measured(self) -> "Answerer":
        """The same query, for readings to which the marks have been applied."""
        query = self.query.corrected or replace(
            self.query, blocks=self.query.exact_blocks or self.query.blocks
        )
        is_widened = queried_tables(self.deployment) != self.deployment.settings.tables
        return Answerer(query, as_if_measured(self.deployment), None if is_widened else self)
