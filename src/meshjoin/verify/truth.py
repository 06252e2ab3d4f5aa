"""The truth: each query's SQL, run by DuckDB over the readings that were saved.

`Truth.window_rows` is the definition: the query's own text, over one window, with no change but that
its table names stand for that window's readings, and that `ties` are broken. A listing can have millions of
rows in thousands of windows, so `Truth.list_rows` gives the same for all at once, and leaves them in DuckDB.

DuckDB joins by distance by trying every pair of readings. So in a large mesh the pairs of stations that pass
such a query's static conditions are found first, and it is run, with all its conditions, over only those.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from decimal import Decimal
from functools import cached_property
from itertools import count
from typing import Any, NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType
from sqlglot import exp

from meshjoin.deployment import (
    PRECISE_PRECISION,
    PRECISE_SCALE,
    STATIC_PRECISION,
    STATIC_SCALE,
    Deployment,
    StaticValue,
    Table,
    value_range,
)
from meshjoin.scenario.measurements import as_arrow, gathered
from meshjoin.scenario.model import Scenario
from meshjoin.verify import shape
from meshjoin.verify.geometry import lies_within
from meshjoin.verify.question import NotAQuestion, Question
from meshjoin.verify.record import Gap, Integers, Mask, integers
from meshjoin.verify.shape import HIDDEN, hidden, quoted
from meshjoin.verify.ties import with_ties_broken

Row = tuple[Any, ...]
Pairs = tuple[Integers, Integers]
LOWEST, HIGHEST = -1, 1
LARGE_MESH_STATIONS = 2_000

_PLAIN_TYPES = {
    *("tinyint", "smallint", "integer", "bigint", "hugeint", "utinyint", "usmallint", "uinteger", "ubigint"),
    *("decimal", "float", "double", "boolean"),
}

# Squares of whole metres are exact, where a square root would not be.
_SPATIAL = """
    CREATE MACRO st_dwithin(a, b, m) AS
        m >= 0 AND (a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y) <= m::DOUBLE * m::DOUBLE;
    CREATE MACRO st_distance(a, b) AS sqrt((a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y));
    CREATE MACRO st_within(a, geometry) AS lies_within(a.x, a.y, geometry);
    CREATE MACRO st_contains(geometry, a) AS lies_within(a.x, a.y, geometry)"""

# docs/sql.md, "Dates and times". Each type takes its own way through text, to the type of DuckDB's answer.
_CALENDAR = """
    CREATE MACRO unix_ms(ms) AS CASE WHEN ms < 1e12 THEN ms + ({start_ms}) ELSE ms END;
    CREATE MACRO epoch_ms(x) AS cast_to_type(
        CASE WHEN typeof(system.main.epoch_ms(x)) = 'TIMESTAMP'
                THEN make_timestamp_ms(unix_ms(x::TEXT::BIGINT))::TEXT
            WHEN typeof(x) = 'DATE' OR typeof(x) LIKE 'TIMESTAMP%'
                THEN (system.main.epoch_ms(x)::TEXT::BIGINT - ({start_ms}))::TEXT
            ELSE system.main.epoch_ms(x)::TEXT END,
        system.main.epoch_ms(x));
    CREATE MACRO to_timestamp(s) AS system.main.to_timestamp(s)
        + to_milliseconds(CASE WHEN s::DOUBLE < 1e9 THEN {start_ms} ELSE 0 END)"""


@dataclass(frozen=True, eq=False)
class Meaning:
    """A question that DuckDB has accepted. Stations are given by their position in the deployment."""

    question: Question
    sql: str
    tree: exp.Query
    sides: tuple[str, ...]  # the sensor tables, once for each mention
    types: tuple[str, ...]
    is_summary: bool
    pairs: Pairs | None  # of a listing over two sensor tables: those that pass its static predicates
    sources: Mask
    by_partner: tuple[str, str] | None = None  # as `shape.by_partner` writes it, and its table of pairs

    @property
    def distinct(self) -> bool:
        return bool(self.tree.args.get("distinct"))

    @cached_property
    def traced(self) -> str:
        return shape.traced(self.tree, self.sides, paired=self.pairs is not None)


class Variant(NamedTuple):
    """A window's readings as they might have been. Each array has an entry for every station."""

    until_ms: Integers  # its later readings are left out
    extra: Integers | None = None  # LOWEST or HIGHEST adds such a reading at the window's last moment
    gaps: Sequence[Gap] = ()  # the readings in these are left out too


class Truth:
    def __init__(
        self, scenario: Scenario, saved: pa.Table | None, threads: int = 1, measured: Mapping[str, Table] = {}
    ) -> None:
        """With no list of `saved` readings, all of the scenario's count. `measured` are the tables as their
        sensors have them, if corrections have widened the scenario's."""
        self.deployment = deployment = scenario.deployment
        self.ids = np.array([station.node for station in deployment.stations])
        self.db = duckdb.connect(config={"threads": threads, "autoload_known_extensions": False})
        self.db.execute("SET GLOBAL TimeZone = 'UTC'")  # as at the base, wherever this is run
        self.db.execute("SET enable_external_access = false; SET enable_progress_bar = false")
        self.db.create_function("lies_within", lies_within)
        self.db.execute(_SPATIAL)
        if (start_ms := deployment.settings.start_unix_ms) is not None:
            self.db.execute(_CALENDAR.format(start_ms=start_ms))
        self._numbers = count()
        self._tables = measured or deployment.settings.tables
        nodes = _nodes(deployment)
        self._static = {name.lower() for name in nodes.column_names}
        self.load("stations", nodes.append_column(HIDDEN + "index", pa.array(range(1, len(nodes) + 1))))
        self._lookups = {"nodes": f"SELECT * EXCLUDE ({hidden('index')}) FROM main.stations WHERE kind <> ''"}
        for name, lookup in deployment.lookups.items():
            columns = [_typed([row[n] for row in lookup.rows], kind) for n, kind in enumerate(lookup.types)]
            self.load(hidden(name), pa.table(columns, names=list(lookup.columns)))
            self._lookups[name] = f"FROM {hidden(name)}"
        if saved is not None:
            self.load("saved", saved)
        for name, table in deployment.settings.tables.items():
            traces = [(s.node, scenario.readings[s.node]) for s in deployment.stations if s.kind == name]
            self.load("measured", as_arrow(table, gathered(table, traces)))
            self.db.execute(
                f"CREATE TABLE {hidden(name)} AS "
                "SELECT stations.node, measured.* EXCLUDE (node), stations.* EXCLUDE (node) FROM measured "
                f"{'' if saved is None else 'SEMI JOIN saved USING (node, ts)'} "
                "JOIN stations USING (node) ORDER BY ts, node"
            )

    def load(self, name: str, table: pa.Table) -> None:
        self.db.register("incoming", table)
        self.db.execute(f"CREATE OR REPLACE TABLE {name} AS FROM incoming")
        self.db.unregister("incoming")

    def define(self, name: str, sql: str) -> None:
        """From now on that name stands for these rows, like a lookup table's."""
        self._lookups[name] = sql

    def over_nothing(self, meaning: Meaning) -> str:
        """As SQL: its answer to no readings, with the columns of a run's files."""
        views = {name: self.readings(name, "false") for name in meaning.sides}
        sql = self._over(views, meaning.sql, meaning.tree)
        items = zip(_as_written(meaning, after=0), self.db.sql(sql).columns, strict=True)
        return f"SELECT {', '.join(f'{item} AS {quoted(name)}' for item, name in items)} FROM ({sql})"

    def readings(self, table: str, condition: str = "true") -> str:
        """As SQL: a sensor table as a query sees it."""
        return f"SELECT * EXCLUDE ({hidden('index')}) FROM {hidden(table)} WHERE {condition}"

    def meaning_of(self, question: Question) -> Meaning:
        sql, tree = question.select, shape.parse(question.select)
        sides = shape.tables_in(tree, self._tables)
        views = {name: self.readings(name, "false") for name in sides}
        with _errors_as_no_answer():
            if tree.find(exp.Interval):
                with suppress(duckdb.BinderException):  # then they stand beside real timestamps, and stay
                    ordered = shape.with_intervals_ordered(tree)
                    self.db.sql(self._over(views, shape.with_intervals_in_ms(ordered), tree))
                    tree = shape.parse(sql := shape.with_intervals_in_ms(tree))
            bound = self.db.sql(self._over(views, sql, tree))
            types = tuple(str(kind) if _comes_as_it_is(kind) else "VARCHAR" for kind in bound.types)
            is_summary = not shape.has_only_listing_clauses(tree) or self._aggregates(views, tree)
            paired = not is_summary and shape.joins_two_sensor_tables(tree, self._tables)
            pairs = self._pairs(tree, sides) if paired else None
            if not is_summary:
                tree = shape.with_rows_spelt_out(tree, self._columns(views, tree), self._tables)
        sources = np.array([station.kind in sides for station in self.deployment.stations])
        if pairs is not None:
            sources = np.isin(np.arange(len(self.ids)), np.concatenate(pairs))
        by_partner = (
            self._by_partner(shape.parse(sql), sides) if len(self.ids) >= LARGE_MESH_STATIONS else None
        )
        if is_summary:
            sql = self._untied(sql, views, tree)
        if is_summary and by_partner:
            one, other = (views[name] for name in sides)
            by_partner = self._untied(by_partner[0], _paired(one, other, by_partner[1]), tree), by_partner[1]
        return Meaning(question, sql, tree, tuple(sides), types, is_summary, pairs, sources, by_partner)

    def _untied(self, sql: str, views: Mapping[str, str], tree: exp.Query) -> str:
        def binds(changed: str) -> bool:
            with suppress(duckdb.Error):
                return bool(self.db.sql(self._over(views, changed, tree)).columns)
            return False

        return with_ties_broken(self.db, sql, self._tables, binds)

    def _by_partner(self, tree: exp.Query, sides: Sequence[str]) -> tuple[str, str] | None:
        if shape.is_plain_join_by_distance(tree, self._tables):
            with suppress(duckdb.Error):  # then only the windows that reach the error fail
                pairs, table = self._pairs(tree, sides), hidden(f"pairs {next(self._numbers)}")
                self._load_pairs(table, pairs)
                return shape.by_partner(tree, self._tables), table
        return None

    def _load_pairs(self, table: str, pairs: Pairs) -> None:
        self.load(
            table, pa.table([self.ids[end] for end in pairs], names=[HIDDEN + "node", HIDDEN + "partner"])
        )

    def window_rows(self, meaning: Meaning, start_ms: int, variant: Variant | None = None) -> list[Row]:
        """Any thread may call this."""
        end_ms = meaning.question.end_of(start_ms)
        condition = f"ts >= {start_ms} AND ts < {end_ms}"
        if variant is not None:
            condition += f" AND ts <= {_by_station(variant.until_ms)}{_outside(variant.gaps)}"
        views = {name: self.readings(name, condition) for name in meaning.sides}
        if variant is not None and variant.extra is not None:
            for name in views:
                views[name] += (
                    f" UNION ALL {_extreme_readings(self._tables[name], end_ms - 1, variant.extra)}"
                )
        sql = meaning.sql
        if meaning.by_partner:
            (sql, pairs), (one, other) = meaning.by_partner, (views[name] for name in meaning.sides)
            views = _paired(one, other, pairs)
        # As the base reads them, since the last digits of a sum of doubles follow the order of rows.
        views = {name: f"FROM ({view}) ORDER BY node, ts" for name, view in views.items()}
        items = _as_written(meaning, after=0)
        with _errors_as_no_answer(), self.db.cursor() as cursor, _safe_joins(cursor, meaning):
            return cursor.execute(self._over(views, sql, meaning.tree, ", ".join(items))).fetchall()

    def list_rows(self, meaning: Meaning, starts_ms: Sequence[int], sides: Sequence[str] = ()) -> None:
        """Fills the table `truth` with a listing's rows in those windows, as they are before DISTINCT.

        Its columns are window_start; node0, ts0, node1, ts1, ... for the reading of each side; and
        c0, c1, ... for the select list. `sides` may give SQL for other readings than the saved ones.
        """
        views = {
            f"{HIDDEN}side {k}": _windowed(side, hidden(f"window {k}"), meaning.question, starts_ms)
            for k, side in enumerate(sides or map(self.readings, meaning.sides))
        }
        if meaning.pairs is not None:
            self._load_pairs(hidden("static pairs"), meaning.pairs)
            views[HIDDEN + "side 0"] = (
                f"FROM ({views[HIDDEN + 'side 0']}) JOIN {hidden('static pairs')} ON node = {hidden('node')}"
            )
        origins = ["window_start", *(f"{c}{k}" for k in range(len(meaning.sides)) for c in ("node", "ts"))]
        # A star in the select list repeats our own columns, so they are told from the query's by name.
        items = [f"#{n}" for n in range(1, len(origins) + 1)] + [f"COLUMNS({shape.OWN_COLUMNS})"]
        sql = self._over(views, meaning.traced, meaning.tree, ", ".join(items))
        own = _as_written(meaning, after=len(origins))
        items = [f"#{n} AS {name}" for n, name in enumerate(origins, 1)]
        items += [f"{item} AS c{number}" for number, item in enumerate(own)]
        # The joins are written in their best order: pairs first, so that no window is crossed with itself.
        # Left to its estimates, the optimiser sometimes does just that.
        self.db.execute("SET disabled_optimizers = 'join_order'")
        with _errors_as_no_answer(), _safe_joins(self.db, meaning):
            self.db.execute(f"CREATE OR REPLACE TABLE truth AS SELECT {', '.join(items)} FROM ({sql})")
        self.db.execute("RESET disabled_optimizers")

    def _aggregates(self, views: Mapping[str, str], tree: exp.Query) -> bool:
        try:
            self.db.sql(self._over(views, shape.with_a_bare_column(tree), tree))
        except duckdb.BinderException:
            return True
        return False

    def _columns(self, views: Mapping[str, str], tree: exp.Query) -> dict[str, list[str]]:
        """Of each table that is mentioned."""
        lookups = {name: self._lookups[name] for name in shape.tables_in(tree, self._lookups)}
        return {name.lower(): self.db.sql(view).columns for name, view in (lookups | dict(views)).items()}

    def _pairs(self, tree: exp.Query, sides: Sequence[str]) -> Pairs:
        views = {f"{HIDDEN}side {k}": f"FROM stations WHERE kind = '{name}'" for k, name in enumerate(sides)}
        sql = self._over(views, shape.static_pairs(tree, self._tables, self._static), tree)
        one, other = (np.searchsorted(self.ids, integers(end)) for end in self.db.sql(sql).to_arrow_table())
        return one, other

    def _over(self, views: Mapping[str, str], sql: str, tree: exp.Query, items: str = "*") -> str:
        """`sql`, in which these names stand for these views, and the others in `tree` for lookup tables."""
        views = {name: self._lookups[name] for name in shape.tables_in(tree, self._lookups)} | dict(views)
        definitions = ", ".join(f"{quoted(name)} AS ({view})" for name, view in views.items())
        return f"{'WITH' if views else ''} {definitions} SELECT {items} FROM ({sql})"


def _paired(one: str, other: str, pairs: str) -> dict[str, str]:
    """The views that `shape.by_partner` reads."""
    return {
        HIDDEN + "side 0": f"FROM ({one}) JOIN {pairs} ON node = {hidden('node')}",
        HIDDEN + "side 1": other,
    }


def _comes_as_it_is(kind: DuckDBPyType) -> bool:
    """docs/sql.md: numbers, truth values, and lists and structs of those or of text. All else is VARCHAR."""
    if kind.id in ("list", "struct", "tuple"):
        parts = [part for _, part in kind.children if isinstance(part, DuckDBPyType)]
        return bool(parts) and all(part.id == "varchar" or _comes_as_it_is(part) for part in parts)
    return kind.id in _PLAIN_TYPES


def _as_written(meaning: Meaning, after: int) -> list[str]:
    """As SQL: the select list's columns, which come `after` some others, with the types of a run's files."""
    return [f"#{n}" + "::VARCHAR" * (kind == "VARCHAR") for n, kind in enumerate(meaning.types, after + 1)]


@contextmanager
def _safe_joins(db: duckdb.DuckDBPyConnection, meaning: Meaning) -> Iterator[None]:
    """DuckDB 2.0's range join loses the NULLs of a SEMI JOIN: see journal/bugs/answers/semi-join.md."""
    if is_semi := any(join.kind == "SEMI" for join in meaning.tree.find_all(exp.Join)):
        db.execute(f"SET nested_loop_join_threshold = {1 << 62}")
    try:
        yield
    finally:
        if is_semi:
            db.execute("RESET nested_loop_join_threshold")


@contextmanager
def _errors_as_no_answer() -> Iterator[None]:
    try:
        yield
    except duckdb.Error as error:
        raise NotAQuestion(str(error).splitlines()[0]) from None


def _nodes(deployment: Deployment) -> pa.Table:
    rows = [{"node": s.node, "kind": s.kind, "x": s.x, "y": s.y, **s.static} for s in deployment.stations]
    names = dict.fromkeys(name for row in rows for name in row)
    columns = {name: _typed([row.get(name) for row in rows]) for name in names}
    return pa.table(columns | {"pos": pa.array([{"x": s.x, "y": s.y} for s in deployment.stations])})


def _typed(values: Sequence[StaticValue], kind: str | None = None) -> pa.Array:
    if kind == "precise":
        return pa.array(values, pa.decimal128(PRECISE_PRECISION, PRECISE_SCALE))
    if kind == "decimal" or any(isinstance(value, Decimal) for value in values):
        return pa.array(values, pa.decimal128(STATIC_PRECISION, STATIC_SCALE))
    is_whole = kind == "integer" or any(isinstance(value, int) for value in values)
    return pa.array(values, pa.int64() if is_whole else pa.string())


def _by_station(values: Integers) -> str:
    """As SQL: the entry for the row's station. DuckDB reads a long list much faster from a string."""
    return f"('{values.tolist()}'::BIGINT[])[{hidden('index')}]"


def _outside(gaps: Sequence[Gap]) -> str:
    """As SQL: a further condition. A list, since hundreds of terms would nest too deeply."""
    if not gaps:
        return ""
    listed, gap = [list(each) for each in gaps], hidden("gap")
    return (
        f" AND NOT EXISTS (FROM (SELECT unnest('{listed}'::BIGINT[][]) AS {gap}) "
        f"WHERE {gap}[1] = node AND {gap}[2] <= ts AND ts < {gap}[3])"
    )


def _extreme_readings(table: Table, ts: int, extra: Integers) -> str:
    values = []
    for column in table.columns:
        least, most = (Decimal(value).scaleb(-column.scale) for value in value_range(column))
        kind = f"DECIMAL({column.precision}, {column.scale})"
        values.append(f"if({hidden('extra')} = {HIGHEST}, {most}, {least})::{kind}")
    return (
        f"SELECT node, {ts}, {', '.join(values)}, * EXCLUDE (node, {hidden('index')}, {hidden('extra')}) "
        f"FROM (SELECT *, {_by_station(extra)} AS {hidden('extra')} FROM main.stations) "
        f"WHERE kind = '{table.name}' AND {hidden('extra')} <> 0"
    )


def _windowed(readings: str, window: str, question: Question, starts_ms: Sequence[int]) -> str:
    """Each reading, once for every one of these windows that holds it, whose start is the column `window`."""
    size_ms, advance_ms, back = question.size_ms, question.advance_ms, hidden("back")
    first_ms, last_ms = (starts_ms[0], starts_ms[-1]) if starts_ms else (0, -1)
    if question.ends_ms:
        spans = ", ".join(map(str, question.ends_ms.items()))
        return f"""
            SELECT * EXCLUDE ({back}) FROM ({readings}), (VALUES {spans}) spans({window}, {back})
            WHERE ts >= {window} AND ts < {back} AND {window} BETWEEN {first_ms} AND {last_ms}"""
    return f"""
        SELECT * EXCLUDE ({back}),
            ts - (ts + {-question.first_ms % advance_ms}) % {advance_ms} - {back} AS {window}
        FROM ({readings}), range(0, {size_ms}, {advance_ms}) steps({back})
        WHERE ts < {window} + {size_ms} AND {window} BETWEEN {first_ms} AND {last_ms}"""
