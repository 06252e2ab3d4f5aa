"""Which columns a query shows, in their order, and where the values of each come from.

Whatever cannot be told for certain from the text is None.
"""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from decimal import Decimal
from functools import cached_property
from typing import NamedTuple

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.conditions import Condition, Value
from meshjoin.query.sandbox.stars import Path, written_out
from meshjoin.query.sandbox.tree import (
    Node,
    alias_of,
    column_name,
    constant_of,
    function_name,
    is_cast_to_text,
    joins_in,
    walk,
)

MOST_KINDS = 64  # each WITH that names the one before it twice may double them
UNNAMED = "\0"
_OF_EVERY_GROUP = "min", "max", "sum", "avg"  # not NULL, unless all its values are


class Origin(NamedTuple):
    """A column of one use of a sensor table, or a constant, or neither."""

    table: str = ""
    column: str = ""
    use: tuple[str, ...] = ()  # the aliases that lead to it
    constant: str | bool | Decimal | None = None
    is_null: bool | None = None
    cells: frozenset[Value] | None = None  # all that a static column may show, perhaps as text


UNKNOWN, NULL = Origin(), Origin(is_null=True)
Kind = tuple[Origin, ...]  # of rows: a UNION has one for each of its parts


@dataclass(frozen=True)
class Schema:
    """Lower-case names, by table."""

    columns: Mapping[str, Sequence[str]]
    never_null: Mapping[str, Collection[str]]  # of each sensor table
    cells: Callable[[str, str], frozenset[Value] | None]  # of a table's static column
    spellings: Collection[str]  # of the columns' names, in their own case


class _Source(NamedTuple):
    alias: str
    names: Sequence[str]
    kinds: Sequence[Kind]


class Layout:
    """Of one SELECT or set operation. `defined` is what WITH has named."""

    def __init__(
        self, query: Node, schema: Schema, defined: Mapping[str, Node], met: dict[object, "Layout"]
    ) -> None:
        self.query, self.defined, self._schema, self._met = query, defined, schema, met

    def of(self, query: Node, without: str = "") -> "Layout":
        """Of a query inside it, which may be the one that a name stands for. Each is worked out once."""
        defined = {name: each for name, each in self.defined.items() if name != without}
        layout = Layout(query, self._schema, defined, self._met)
        return self._met.setdefault((id(query), *defined), layout)

    def behind(self, table: Node) -> "Layout | None":
        """Of a subquery in FROM, or of what WITH has given that name."""
        name = fold_case(table.get("table_name", ""))
        parts = walk(table.get("subquery") or self.defined.get(name, {}))
        return next((self.of(part, name) for part in parts if "cte_map" in part), None)

    @cached_property
    def parts(self) -> list["Layout"]:
        """Of a set operation."""
        return [self.of(part) for part in self.query.get("children", ()) if "setop_type" in self.query]

    @cached_property
    def items(self) -> list[Node] | None:
        """The select list, with its stars written out."""
        written = [self.written_out(item) for item in self.query.get("select_list", ())]
        return [item for some in written for item in some or ()] if written and all(written) else None

    @cached_property
    def names(self) -> list[str] | None:
        """A column that is named after its text gets one that no query can write."""
        if not self.parts:
            given = (fold_case(item.get("alias", "")) or column_name(item) for item in self.items or ())
            return [name or f"{UNNAMED}{place}" for place, name in enumerate(given)] or None
        if self.query["setop_type"] != "UNION_BY_NAME":
            return self.parts[0].names
        names = [name for part in self.parts for name in part.names or [UNNAMED]]
        return None if any(name.startswith(UNNAMED) for name in names) else list(dict.fromkeys(names))

    def places_in(self, part: "Layout") -> list[int | None]:
        """Of each of its columns in that part. None if the part lacks it."""
        own, its = self.names or [], part.names or []
        if self.query["setop_type"] != "UNION_BY_NAME":
            return list(range(len(own)))
        return [its.index(name) if name in its else None for name in own]

    @cached_property
    def kinds(self) -> list[Kind]:
        """Each of its rows is of one of them."""
        if self.parts:
            shown = self.parts if self.query["setop_type"].startswith("UNION") else self.parts[:1]
            kinds = [kind for part in shown for kind in self.kinds_from(part)]
        else:
            kinds = [tuple(self._origin(item, row) for item in self.items or ()) for row in self._rows()]
        kinds = list(dict.fromkeys(kinds))
        return kinds if len(kinds) <= MOST_KINDS else [(UNKNOWN,) * len(self.names or ())]

    def kinds_from(self, part: "Layout") -> list[Kind]:
        places = self.places_in(part)
        if len(part.names or ()) != sum(place is not None for place in places):
            return [(UNKNOWN,) * len(places)]
        return [tuple(NULL if at is None else kind[at] for at in places) for kind in part.kinds]

    def reads(self, name: str) -> bool:
        """Whether FROM is known to have that column."""
        return any(name in source.names for source in self._sources or ())

    def origin_of(self, item: Node) -> Origin:
        """Of a column of FROM, if that has only one kind of row."""
        row, *others = [*self._rows()] or [[]]
        return self._origin(item, row) if column_name(item) and not others else UNKNOWN

    @cached_property
    def _sources(self) -> list[_Source] | None:
        sources = [self._source(table) for table in _tables(self.query.get("from_table", {}))]
        return list(filter(None, sources)) if all(sources) else None

    def _source(self, table: Node) -> _Source | None:
        name = fold_case(table.get("table_name", ""))
        if inner := self.behind(table):
            names: Sequence[str] | None = inner.names
            kinds = inner.kinds
        else:
            values = [f"col{place}" for place in range(len(table.get("values", [()])[0]))]
            names = values or self._schema.columns.get(name)
            kinds = [tuple(self._stored(name, column) for column in names or ())]
        if not names:
            return None
        for renamed in self.defined.get(name, {}).get("aliases", ()), table.get("column_name_alias", ()):
            names = [*map(fold_case, renamed), *names[len(renamed) :]]
        return _Source(alias_of(table), names, kinds) if len({*names}) == len(names) else None

    def _stored(self, table: str, column: str) -> Origin:
        cells = self._schema.cells(table, column)
        if table not in self._schema.never_null:
            return Origin(cells=cells)
        is_null = False if column in self._schema.never_null[table] else None
        return Origin(table, column, is_null=is_null, cells=cells)

    def written_out(self, item: Node) -> list[Node] | None:
        return written_out(item, self._paths, self._schema.spellings)

    def _paths(self, table: str) -> list[Path]:
        """What the star of that table stands for, or a bare one. Empty if that cannot be told."""
        joins = [] if table else list(joins_in(self.query.get("from_table", {})))
        if any(each["ref_type"] == "NATURAL" for each in joins):
            return []
        sources = self._sources or []
        shared = [fold_case(name) for each in joins for name in each.get("using_columns", ())]
        paths: list[Path] = [
            (name,) if name in shared or len(sources) == 1 else (source.alias, name)
            for source in sources
            for name in source.names
            if table in ("", source.alias)
        ]
        is_merged = all(paths.count((name,)) == shared.count(name) + 1 for name in shared)
        return list(dict.fromkeys(paths)) if is_merged else []

    @cached_property
    def where(self) -> Condition:
        return Condition(self.query.get("where_clause"))

    def _rows(self) -> Iterator[list[tuple[str, str, Origin]]]:
        """The columns of FROM, for each kind of its rows. An outer join or a ROLLUP may blank any."""
        joins = list(joins_in(self.query.get("from_table", {})))
        blanked = {
            alias_of(t) for each in joins if each["join_type"] == "LEFT" for t in _tables(each["right"])
        }
        sources = [
            each._replace(kinds=[(UNKNOWN,) * len(each.names)]) if each.alias in blanked else each
            for each in self._sources or ()
        ]
        if len(self.query.get("group_sets", ())) > 1 or any(
            each["join_type"] not in ("INNER", "LEFT", "SEMI", "ANTI") for each in joins
        ):
            sources = []
        for number in range(len(sources[0].kinds) if len(sources) == 1 else 1):
            yield [
                (alias, name, origin if len(kinds) == 1 or len(sources) == 1 else UNKNOWN)
                for alias, names, kinds in sources
                for name, origin in zip(names, kinds[number], strict=False)
            ]

    def _origin(self, item: Node, row: list[tuple[str, str, Origin]]) -> Origin:
        if item.get("literal", {}).get("kind") == "NULL_LITERAL":
            return NULL
        if (constant := constant_of(item)) is not None:
            return Origin(constant=constant, is_null=False)
        if item["class"] == "CAST":
            cast = self._origin(item["child"], row)
            is_kept = is_cast_to_text(item) or cast == NULL
            return Origin(is_null=cast.is_null, cells=cast.cells) if is_kept else UNKNOWN
        if item["class"] == "FUNCTION" and function_name(item) in _OF_EVERY_GROUP:
            is_whole = self.query.get("group_expressions") and not item.get("filter")
            added = self._origin(item["arguments"][0]["expression"], row)
            return Origin(is_null=False) if is_whole and added.is_null is False else UNKNOWN
        path = [fold_case(each) for each in item.get("column_names", ())]
        found = (
            origin._replace(use=(alias, *origin.use)) if origin.table else origin
            for alias, name, origin in row
            if path in ([name], [alias, name])
        )
        if (origin := next(found, UNKNOWN)).cells is None:
            return origin
        return origin._replace(cells=frozenset(c for c in origin.cells or () if self.where.allows(item, c)))


def place_of(key: Node) -> int | None:
    """Counted from 0, if a key of ORDER BY or DISTINCT ON is a number, as in `2` or `#2`."""
    if key.get("class") == "POSITIONAL_REFERENCE":
        return int(key["index"]) - 1
    literal = key.get("literal", {})
    return (
        int(literal["text"]) - 1 if literal.get("kind") == "INTEGER" and literal["text"].isdigit() else None
    )


def _tables(table: Node) -> Iterator[Node]:
    """Those whose columns a join shows."""
    if table.get("type") != "JOIN":
        yield table
    else:
        yield from _tables(table["left"])
        if table["join_type"] not in ("SEMI", "ANTI"):
            yield from _tables(table["right"])
