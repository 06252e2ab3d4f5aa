"""Keeps a rule's thresholds and its query's own filter from contradicting each other.

A query that has no row below 10 cannot show a rule that a place is at 4. So such a pair is refused. Where
one is met all the same, as while a replaced text reports on, its windows prove no calm.
"""

from collections.abc import Callable, Iterator, Mapping
from decimal import ROUND_HALF_UP, Decimal

from sqlglot import exp

from meshjoin.alarms.model import Rule
from meshjoin.memo import kept_with_first
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import call_name
from meshjoin.query.sql.scope import conjuncts_of

LEVELS = "value", "worst", "thresholds", "clear_at"  # the fields of a rule that say which rows match
AMONG_ITS_VALUES = exp.Max, exp.Min, exp.Avg, exp.Median, exp.ArgMax, exp.ArgMin, exp.AnyValue
SIDES: dict[type, int] = {exp.GT: 1, exp.GTE: 1, exp.LT: -1, exp.LTE: -1}


def why_unreachable(rule: Rule, answerer: Answerer) -> str | None:
    """If the query's filter hides values that the rule would raise an alarm for, or keep one open at."""
    edge, level = _edge_of(rule, answerer), _mildest(rule)
    if edge is None or level is None or rule.sign * edge <= rule.sign * level:
        return None
    return (
        f"the rule needs rows for {rule.value} as far as {level:g}, and the query has none "
        f"{'below' if rule.sign > 0 else 'above'} {edge:g}"
    )


def why_idle(rule: Rule, old: Answerer, new: Answerer) -> str | None:
    """If a new text has moved its filter, and so seems meant to move a threshold that is the rule's."""
    edge, level = _edge_of(rule, new), _mildest(rule)
    if edge is None or level is None or edge in (level, _edge_of(rule, old)):
        return None
    first = min(rule.thresholds.values(), key=lambda each: rule.sign * each)
    return f"It has rows from {rule.value} {edge:g}, but its rule still raises an alarm only from {first:g}"


def measure_of(rule: Rule, answerer: Answerer) -> str:
    """How that text works out the rule's value. Thresholds for one measure say nothing of another."""
    return _measure(answerer, fold_case(rule.value or ""))


@kept_with_first(most=4)
def _measure(answerer: Answerer, name: str) -> str:
    selects, names = [*answerer.tree.find_all(exp.Select)], {name}
    items: list[exp.Expr] = []
    for _ in selects:  # each round follows the names one subquery further
        items = [e.unalias() for s in selects for e in s.expressions if fold_case(e.alias_or_name) in names]
        names |= {fold_case(column.name) for each in items for column in each.find_all(exp.Column)}
    is_total = any(each.find(exp.Sum, exp.Count) for each in items)
    return f"{[fold_case(each.sql()) for each in items]} {answerer.query.size_ms * is_total}"


def for_earlier_text(rule: Rule, measure: str, own: Rule, answerer: Answerer) -> Rule:
    """The rule that judges a replaced text, whose last rule was `own`. That still says which rows match if
    the text lacks the new `measure`, or has left to thresholds what its successor filters by itself."""
    keeps_own = measure_of(rule, answerer) != measure if rule.thresholds else own.thresholds
    return rule.model_copy(update={name: getattr(own, name) for name in LEVELS}) if keeps_own else rule


def _mildest(rule: Rule) -> float | None:
    levels = [each for each in (*rule.thresholds.values(), rule.clear_at) if each is not None]
    return min(levels, key=lambda each: rule.sign * each, default=None)


def _edge_of(rule: Rule, answerer: Answerer) -> float | None:
    return _edge(answerer, fold_case(rule.value), rule.sign) if rule.value and rule.thresholds else None


@kept_with_first(most=4)
def _edge(answerer: Answerer, name: str, sign: int) -> float | None:
    """The mildest value that a column of the answer can have, as far as comparisons with numbers show."""
    tables = {fold_case(each.alias): each.this for each in answerer.tree.find_all(exp.CTE)}
    tables = {name: each.tree for name, each in answerer.inputs.items()} | tables
    return max(_bounds(answerer.tree, name, sign, tables), key=lambda each: sign * each, default=None)


def _bounds(select: exp.Expr, name: str, sign: int, tables: Mapping[str, exp.Expr]) -> Iterator[float]:
    """Numbers than which that column of the select is never milder."""
    if not isinstance(select, exp.Select):
        return
    item = next((e.unalias() for e in select.expressions if fold_case(e.alias_or_name) == name), None)
    if item is not None:
        yield from _bounds_of(item, [exp.column(name)], select, sign, tables)


def _bounds_of(
    item: exp.Expr, aliases: list[exp.Column], select: exp.Select, sign: int, tables: Mapping[str, exp.Expr]
) -> Iterator[float]:
    if step := _last_step(item := item.unnest()):
        yield from (float(step[1](Decimal(str(e)))) for e in _bounds_of(step[0], [], select, sign, tables))
    is_sum, names = isinstance(item, exp.Sum), {fold_case(each.name) for each in item.find_all(exp.Column)}
    each = item.this if is_sum or isinstance(item, AMONG_ITS_VALUES) else item
    unshadowed = [alias for alias in aliases if alias.name not in names]
    of_rows = [*_compared(select, "where", [each, *unshadowed * (each is item)], sign)]
    source = select.args["from_"].this if select.args.get("from_") and not select.args.get("joins") else None
    if source and isinstance(each, exp.Column):
        inner = source.this if isinstance(source, exp.Subquery) else tables.get(fold_case(source.name))
        others = {table: tree for table, tree in tables.items() if tree is not inner}
        of_rows += _bounds(inner, fold_case(each.name), sign, others) if inner else ()
    yield from (bound for bound in of_rows if not is_sum or sign * bound >= 0)
    for clause in "having", "qualify":
        yield from _compared(select, clause, [item, *(aliases if clause == "having" else unshadowed)], sign)


def _last_step(item: exp.Expr) -> tuple[exp.Expr, Callable[[Decimal], Decimal]] | None:
    """If it only rounds another value, or changes its unit: that value, and what it does to a number."""
    parts = [each.unnest() for each in item.iter_expressions()]
    parts = parts[:: -1 if isinstance(item, exp.Mul) and parts[0].is_number else 1]
    numbers = [Decimal(each.to_py()) for each in parts[1:] if each.is_number]
    if len(numbers) != len(parts) - 1:
        return None
    if call_name(item) == "round" and abs(digits := int(sum(numbers))) < 40:
        return parts[0], lambda number: number.scaleb(digits).to_integral(ROUND_HALF_UP).scaleb(-digits)
    if isinstance(item, exp.Mul | exp.Div) and numbers[0] > 0:
        return parts[0], numbers[0].__rmul__ if isinstance(item, exp.Mul) else numbers[0].__rtruediv__
    return None


def _compared(select: exp.Expr, clause: str, spellings: list[exp.Expr], sign: int) -> Iterator[float]:
    """The numbers that the clause wants that expression to reach."""
    texts = {fold_case(each.unnest().sql()) for each in spellings}
    for test in conjuncts_of(select.args[clause].this) if select.args.get(clause) else ():
        if isinstance(test, exp.Between):
            pair = test.this, test.args["low" if sign > 0 else "high"]
        elif type(test) in SIDES:
            pair = (test.this, test.expression)[:: sign * SIDES[type(test)]]
        else:
            continue
        if fold_case(pair[0].unnest().sql()) in texts and pair[1].unnest().is_number:
            yield float(pair[1].unnest().to_py())
