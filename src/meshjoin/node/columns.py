"""Which measured columns a query plan depends on, so that a source tells only of the lapses that matter."""

from collections.abc import Sequence

from meshjoin.query.code import fields_read
from meshjoin.wire.plan import Mode, QueryPlan

ADDING = 0  # the fold of a sum


def columns_read(
    plan: QueryPlan, widths: Sequence[int]
) -> tuple[list[set[int]], dict[tuple[int, int], set[int]]]:
    """By table, all that are read. And by fragment and side, those that decide a sum or a count."""
    read, summed = [set[int]() for _ in widths], {}

    def columns(code: int, side: int | None) -> set[int]:
        statics, program = plan.codes[code]
        left, right = fields_read(program)
        fields = left | right if side is None else (left, right)[side]
        return {at - 1 - len(statics) for at in fields if at > len(statics)}

    for number in plan.selection.fragments:
        fragment = plan.fragments[number]
        codes = [(ADDING, fragment.joint), *fragment.terms] if fragment.mode >= Mode.MATCHES else []
        for side, table in enumerate(fragment.tables):
            own, its = columns(fragment.own[side], None), side if len(fragment.tables) == 2 else None
            read[table].update(own, *(columns(code, its) for _, code in codes))
            if fragment.mode == Mode.BAND:  # which the base alone compares
                read[table].update(range(widths[table]))
            if fragment.mode == Mode.TOTALS:
                summed[number, side] = own.union(*(columns(c, its) for fold, c in codes if fold == ADDING))
    return read, summed
