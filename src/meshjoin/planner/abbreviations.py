"""Says briefly how the query plan differs after a change to the fleet.

Every node must fetch every byte of the plan, and on a large mesh the whole of it takes many minutes, in which
it crowds the rounds. So a column is written as an amendment to the one that it most resembles, and a fragment
as a variant of one that differs only in its columns. Either decodes to just what the full records would.
"""

from collections.abc import Sequence
from itertools import repeat

import numpy as np

from meshjoin.wire import plan as wire
from meshjoin.wire.plan import Amendment, Code, Column, Directory, Fragment, Newcomer, Record, Variant

MOST_AMENDED_SHARE = 0.1  # of a column's values


def joining(old: Directory, new: Directory) -> bytes:
    """The records that make the old directory into the new one, or none if it has not just grown."""
    kept = tuple(nodes[: len(before)] for before, nodes in zip(old.nodes, new.nodes, strict=False))
    if kept != old.nodes or len(kept) < len(new.nodes):
        return b""
    added = (Newcomer(t, node) for t, nodes in enumerate(new.nodes) for node in nodes[len(old.nodes[t]) :])
    return b"".join(map(wire.encode, added))


def abbreviated(
    new: Sequence[Record], columns: Sequence[Column], codes: Sequence[Code], fragments: Sequence[Fragment]
) -> list[Record]:
    """Of a fragment, and the columns and codes that it has brought. The lists end with these new records."""
    if not new:
        return []
    known = len(columns) - sum(isinstance(record, Column) for record in new)
    short = [_amended(columns[number], columns[:number]) for number in range(known, len(columns))]
    form = _form_of(fragments[-1], codes)
    like = next((n for n, earlier in enumerate(fragments[:-1]) if _form_of(earlier, codes) == form), None)
    if like is None:
        return [*short, *(record for record in new if not isinstance(record, Column))]
    return [*short, Variant(like, wire.columns_of(fragments[-1], codes))]


def _amended(column: Column, earlier: Sequence[Column]) -> Record:
    if not earlier:
        return column
    differs = np.array([each.values for each in earlier]) != column.values
    nearest = int(differs.sum(axis=1).argmin())
    sources = np.flatnonzero(differs[nearest]).tolist()
    amendment = Amendment(nearest, tuple((source, column.values[source]) for source in sources))
    return amendment if len(sources) <= 1 + MOST_AMENDED_SHARE * len(column.values) else column


def _form_of(fragment: Fragment, codes: Sequence[Code]) -> object:
    """All of it but its columns."""
    programs = [(codes[number].program, len(codes[number].columns)) for number in wire.codes_of(fragment)]
    return wire.with_numbers(fragment, repeat(0), repeat(0)), programs
