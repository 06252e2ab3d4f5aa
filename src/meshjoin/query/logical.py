"""The logical plan: what the base needs from the mesh in order to answer one query.

The answer is always given by DuckDB. A plan only says which readings can stay at home, and what may
be worked out on the way. Each use of a sensor table is covered by a `Block`, whose `result` says what
the base needs of it. All arithmetic is on scaled integers.

With `Matches`, the query's own SQL gives the same rows over any set of readings that includes all
those that take part in some block's match as it does over all readings. That stays true when any nodes
are wholly left out of both. So the block's predicates may be weaker than the SQL's.

With any other result the predicates are exactly the SQL's and never mention a reading's time, and
`Query.over_partials` gives the same rows from the partials as the query's own SQL does from the readings.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property
from hashlib import blake2s
from typing import Any

from meshjoin.query.model import Derived, Expr
from meshjoin.query.windowing import Windowing

PARTIALS_TABLE = "partials"

# By index: (number of matches, *folded terms). For `Flags` the tuple is (1,). For `Totals` the
# station is any one member of its group, and one group may appear under several stations. A station
# with no match is absent. `Pairs` are as flags, but by `pair_of` two stations.
Partials = Mapping[int, tuple[int, ...]]
_MOST_STATIONS = 1 << 24

NO_VALUE = 2**62
"""Stands for NULL in a least, and its negative in a greatest. It is the same at any scale."""


class Fold(IntEnum):
    SUM = 0
    MIN = 1
    MAX = 2


class Fidelity(IntEnum):
    """How much of a SELECT sqlglot, whose tree the rules read, is known to have read as DuckDB does."""

    NONE = 0
    CONDITIONS = 1  # every FROM and WHERE
    WHOLE = 2


@dataclass(frozen=True)
class Term:
    """An integer expression over both sides, and how its values over many matches become one."""

    fold: Fold
    expr: Expr


@dataclass(frozen=True)
class Share:
    """A term, or the count at -1, as some aggregate reads it for some rows of the lookups."""

    position: int
    unit: int  # the term is this many times the aggregate's value
    rows: tuple[tuple[int, ...], ...]


@dataclass(frozen=True)
class Matches:
    """The base needs every reading that takes part in a match."""


@dataclass(frozen=True)
class Flags:
    """The base needs only to know which sources of one side have a match in the window."""

    side: int


@dataclass(frozen=True)
class Pairs:
    """The base needs only to know which pairs of sources have a match in the window."""


@dataclass(frozen=True)
class Totals:
    """The base needs the number of matches, and each term folded over them, for each group of sources.

    A group is the sources of `side` that agree in all the static `keys`. These may be none, or include
    "node". Like the name of a `Static`, each key is resolved by `Join.static_array`.
    """

    side: int
    keys: tuple[str, ...]
    terms: tuple[Term, ...]


@dataclass(frozen=True)
class Extremes(Totals):
    """Totals of minima and maxima alone. Nothing reads the number of matches, so any above 0 will do."""


@dataclass(frozen=True)
class RowFlags(Totals):
    """Flags for each of a station's rows in a lookup table. A number says only whether it is above 0."""


@dataclass(frozen=True, eq=False)
class Block:
    """One or two sensor tables. Two readings of a window match if `static`, `own` and `joint` all hold.

    `static` mentions only static columns, and so defines the block's sources. `own[side]` concerns that
    side alone, and `joint` has the rest. With one table, a match is a reading that passes `static` and
    `own[0]`, and the other predicates are TRUE. `derived` holds the static columns that the block mentions
    and that nodes.csv does not have, such as each station's threshold from a lookup table.
    """

    tables: tuple[str, ...]
    static: Expr
    own: tuple[Expr, Expr]
    joint: Expr
    result: Matches | Flags | Pairs | Totals
    derived: tuple[Derived, ...] = ()
    digest: str = field(init=False, repr=False, compare=False)  # of all the above, the same in every process
    fleet: int = field(default=0, repr=False)  # the version whose stations it is about

    def __post_init__(self) -> None:
        object.__setattr__(self, "digest", blake2s(repr(self).encode(), digest_size=8).hexdigest())

    def __eq__(self, other: object) -> bool:
        """Blocks are the keys of many caches, and their expressions are slow to compare."""
        return isinstance(other, Block) and (self.digest, self.fleet) == (other.digest, other.fleet)

    def __hash__(self) -> int:
        return hash(self.digest)


@dataclass(frozen=True)
class Query:
    """`select` is the statement's SELECT for DuckDB, without CREATE QUERY and WINDOW.

    A query with a result other than `Matches` has exactly one block, and `over_partials` is then its SELECT
    rewritten over `nodes`, the lookup tables and a table `partials`, whose columns `partials_columns`
    names. Only marked stations add a second block: see `pushdown.marked`.
    `notes` say in whole sentences what was pushed down, what was not, and why.

    `size_ms` and `advance_ms` are of the grid on which the mesh works. What is reported goes by `windows`.
    """

    name: str
    sql: str
    select: str
    size_ms: int
    advance_ms: int
    is_summary: bool
    blocks: tuple[Block, ...]
    over_partials: str | None
    notes: tuple[str, ...]
    fidelity: Fidelity
    own_windows: Windowing | None = None  # if they are not the grid's
    has_old_rules: bool = False  # see `plan_by_old_rules`
    reads_times: bool = True  # its rows may depend on when in their window the readings were taken
    needed: tuple[Block, ...] = ()  # if there are any, only the pairs that these have bear on the answer
    exact_blocks: tuple[Block, ...] = ()  # if marks have changed its blocks: as they were
    exact_form: tuple[str | None, bool] = None, True  # and so were `over_partials` and `reads_times`
    shares: tuple[Share, ...] = ()  # what `over_partials` reads of the terms, in the order of its aggregates
    corrected: "Query | None" = None  # if a mark has widened a column: as planned for `marks.as_if_measured`

    @property
    def grid(self) -> Windowing:
        return Windowing(self.size_ms, self.advance_ms)

    @cached_property
    def windows(self) -> Windowing:
        return self.own_windows or self.grid

    @property
    def is_by_pane(self) -> bool:
        """Whether each source can work out its part of each pane."""
        return bool(self.over_partials) and len(self.blocks[0].tables) == 1


def pair_of(left: Any, right: Any) -> Any:
    """One number for two stations. They may be arrays."""
    return left * _MOST_STATIONS + right


def ends_of(pair: int) -> tuple[int, int]:
    return divmod(pair, _MOST_STATIONS)


def partials_columns(result: Flags | Pairs | Totals) -> tuple[str, ...]:
    """The columns of `partials`: a station's node id, then its tuple. All are BIGINT or wider integers."""
    if isinstance(result, Pairs):
        return "node", "partner"
    terms = result.terms if isinstance(result, Totals) else ()
    return ("node", "matches", *(f"term_{position}" for position in range(len(terms))))
