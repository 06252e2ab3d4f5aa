"""Reads a source's slice for a block other than the one that it was made for.

A slice is kept as its source made it, with the `uses` that say what it holds. It serves any block that passes
the same readings of that source, and needs no more of them once the source's own static values are put in.
The block's digest is then that of *any* readings with the same slice, so it is made of some that are made up.
That is never kept: the next block may need just what was made up.
"""

from meshjoin.base.evidence.meaning import uses_at
from meshjoin.base.evidence.rounds import Rolled
from meshjoin.digest import EXACT, GREATEST, LEAST, SUM, Digest, Form, Row
from meshjoin.memo import kept_with_first
from meshjoin.query.join import Join


def serves(slice_: Rolled, join: Join, index: int) -> bool:
    return slice_.uses == join.uses or _is_enough(join, slice_.uses, index)


def digest_in(slice_: Rolled, join: Join, side: int, index: int) -> Digest:
    """In the join's form. The slice must serve it."""
    digest, form = slice_.parts[side].get(index, ()), join.forms[side]
    if not digest or (slice_.uses[side] == form.uses and len(digest[0]) == form.width):
        return digest
    made_by = Form(slice_.uses[side], is_counted=len(digest[0]) > Form(slice_.uses[side], False).width)
    return form.of([values for row in digest for values in _readings_with(made_by, row)])


@kept_with_first(4_096)
def _is_enough(join: Join, uses: tuple[tuple[int, ...], ...], index: int) -> bool:
    return all(
        has & EXACT or not needed & ~has
        for side, own in enumerate(uses)
        if join.paired[side][index]
        for has, needed in zip(own, uses_at(join, side, index), strict=True)
    )


def _readings_with(form: Form, row: Row) -> list[tuple[int, ...]]:
    count = row[len(form.keys)] if form.is_counted else 2
    exact = dict(zip(form.keys, row, strict=False))
    folds = dict(zip(form.folded, row[len(form.keys) + form.is_counted :], strict=True))
    columns = []
    for column in range(len(form.uses)):
        ends = [folds[column, end] for end in (LEAST, GREATEST) if (column, end) in folds][:count]
        if column in exact or (column, SUM) not in folds:
            rest = [exact.get(column, ends[0] if ends else 0)] * (count - len(ends))
        else:
            rest = _spread(folds[column, SUM] - sum(ends), count - len(ends))
        columns.append(ends + rest)
    return list(zip(*columns, strict=True))


def _spread(total: int, count: int) -> list[int]:
    """Splits the total as evenly as can be, so the parts lie within the ends of any others with that
    total."""
    return [(total + at) // count for at in range(count)]
