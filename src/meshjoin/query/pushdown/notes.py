"""Says in whole sentences what a plan leaves to the mesh, and what it does not."""

from collections.abc import Iterator, Sequence

from sqlglot import exp

from meshjoin.query.logical import Block, Extremes, Flags, Fold, Pairs, Totals
from meshjoin.query.model import TRUE
from meshjoin.query.pushdown.filters import Conjunct, Cover
from meshjoin.query.sql.dialect import printed

_LONGEST_QUOTE = 80
_FOLD_NAMES = {Fold.SUM: "a sum", Fold.MIN: "a minimum", Fold.MAX: "a maximum"}


def describe(block: Block) -> Iterator[str]:
    tables = block.tables
    if block.static != TRUE:
        chosen = (
            f"pairs of {tables[0]} and {tables[-1]} stations" if len(tables) == 2 else f"{tables[0]} stations"
        )
        yield f"The conditions on static columns are settled once, and choose the {chosen} that take part."
    for table, own in zip(tables, block.own, strict=False):
        if own != TRUE:
            yield f"Each {table} source tests its own readings, and keeps at home those that fail."
    match block.result:
        case Flags(side):
            yield f"The base needs only to know which {tables[side]} sources have a match in each window."
        case Pairs():
            yield "The base needs only to know which pairs of sources have a match in each window."
        case Totals(side, keys, terms):
            named = [key for key in keys if not key.startswith("derived ")]
            folds = ["the number of matches"] * (not isinstance(block.result, Extremes))
            folds += (_FOLD_NAMES[term.fold] for term in terms)
            groups = f"for each {_listed(named)} of" if named else "over all of"
            yield f"The base needs only {_listed(folds)}, {groups} {tables[side]}."
        case _ if len(tables) == 2:
            yield f"The base needs the readings of {tables[0]} and of {tables[1]} that match each other."
        case _ if block.own[0] != TRUE:
            yield f"The base needs the readings of {tables[0]} that pass."
        case _:
            yield f"The base needs every reading of the {tables[0]} sources."


def left_to_the_base(covers: Sequence[Cover]) -> Iterator[str]:
    """The conjuncts that no block tests in full."""
    tested = {id(conjunct.node) for cover in covers for conjunct in cover.tested}
    for conjunct in (each for cover in covers for each in cover.weakened if id(each.node) not in tested):
        text = printed(conjunct.node)
        quote = text if len(text) <= _LONGEST_QUOTE else text[: _LONGEST_QUOTE - 3] + "..."
        yield f"The condition {quote} is left to the base, because {_obstacle(conjunct, covers)}."


def _obstacle(conjunct: Conjunct, covers: Sequence[Cover]) -> str:
    if conjunct.node.find(exp.Select):
        return "it holds a subquery"
    mentioned = {reference and reference.source for reference in conjunct.references()}
    if not any(mentioned <= cover.tables for cover in covers):
        return "it mentions tables whose rows do not meet in the mesh"
    return "a node can test only exact sums, products and comparisons"


def _listed(items: Sequence[str]) -> str:
    return " and ".join(filter(None, [", ".join(items[:-1]), items[-1]]))
