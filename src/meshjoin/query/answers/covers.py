"""Which readings a query's tables cover, as conditions on a single reading.

A reading that is beyond a rating or a forecast gives no row, just as a dry one does. So a rule states what
its tables cover. That is proposed for it in two cases, and no other:

- A table of thresholds covers every reading: all the conditions on a column point one way, so that a worse
  reading cannot lose a row. So does a table that never meets a reading.
- A table of bands covers those for which its own join finds a row, and any below it if high is bad.

A spelling that is not known here costs its rule a statement, and never gives an all-clear.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from sqlglot import exp
from sqlglot.optimizer.scope import Scope

from meshjoin.memo import kept_with_first
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.table_bands import Band, bands_in
from meshjoin.query.answers.trends import (
    COUNT,
    OUTWARD,
    Trend,
    Trends,
    Unclear,
    conditions_of,
    is_aggregate,
    is_readable,
    items_at,
    items_of,
    total,
)
from meshjoin.query.boxes import Readings
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Prepared
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.scope import conjuncts_of


class Cover(NamedTuple):
    """A condition on the rows of one sensor table."""

    sensor: str
    condition: str
    lookups: frozenset[str] = frozenset()  # that it speaks for. With none, it speaks for all
    is_timed: bool = False  # it goes by nothing else

    def prepared(self, answerer: Answerer, is_admitted: bool = True) -> Prepared:
        """Raises QueryError."""
        table = printed(exp.to_identifier(self.sensor, quoted=True))
        select = f"SELECT DISTINCT node FROM {table} WHERE (\n{self.condition}\n) IS NOT TRUE"
        return answerer.sandbox.prepare(select, is_admitted=is_admitted)

    def uncovered(self, answerer: Answerer, readings: Readings) -> set[int]:
        """The nodes that have such a reading. Raises QueryError or QueryFailed."""
        return {*answerer.sandbox.run(_prepared_once(answerer, self), readings)[0].to_pylist()}


@kept_with_first(most=16)
def _prepared_once(answerer: Answerer, cover: Cover) -> Prepared:
    return cover.prepared(answerer)


class Purpose(NamedTuple):
    """What a rule says of the answer."""

    value: str | None
    sign: int  # 1 if the highest value is the worst, or else -1
    has_thresholds: bool


def stated(answerer: Answerer, condition: str, is_admitted: bool = True) -> list[Cover]:
    """For each sensor table whose columns it names. Raises QueryError if there is none."""
    covers, errors = [], []
    for sensor in sorted(answerer.tables.intersection(map(fold_case, answerer.deployment.settings.tables))):
        try:
            others = (cover := Cover(sensor, condition)).prepared(
                answerer, is_admitted
            ).tables - answerer.tables
            if others:
                raise QueryError.at(condition, 0, f"the query does not read {min(others)}")
            covers.append(cover)
        except QueryError as error:
            if isinstance(error.__cause__, QueryFailed) and error.__cause__.is_overrun:
                raise
            errors.append(error)
    if errors and not covers:
        raise errors[0]
    return covers


def proposed(answerer: Answerer, purpose: Purpose) -> list[Cover] | None:
    """None if the rule must state them."""
    if not _has_tables(answerer):
        return []
    if answerer.inputs or not is_readable(answerer):
        return None
    try:
        trends = Trends(answerer)
        bands = [*bands_in(answerer, trends)]
        signs = _signs(trends, purpose, bands)
        covers = [_cover(each, signs, purpose) for each in bands]
        for each in covers:
            each.prepared(answerer)
    except OSError:
        raise
    except Exception:  # besides Unclear, whatever sqlglot makes of a text that it cannot follow
        return None
    return covers


def _has_tables(answerer: Answerer) -> bool:
    """One may also be written into the query."""
    tree = answerer.tree
    return bool(
        answerer.tables.intersection(map(fold_case, answerer.deployment.lookups))
        or any(map(_has_tables, answerer.inputs.values()))
        or tree.find(exp.Values, exp.Unnest)
        or any(not each.name for each in tree.find_all(exp.Table))
        or any(not each.args.get("from_") for each in tree.find_all(exp.Select))
    )


def _cover(band: Band, signs: dict[str, set[int | None]], purpose: Purpose) -> Cover:
    way = signs[band.column] or {purpose.sign}
    condition = band.found if way in ({1}, {-1}) else band.kept
    if band.below and way == {1}:
        condition += f" OR {band.below}" + f" AND {band.is_top}" * bool(
            band.is_top and not signs[band.column]
        )
    return Cover(band.sensor, condition, band.lookups, band.column == "ts")


def _signs(trends: Trends, purpose: Purpose, bands: Sequence[Band]) -> dict[str, set[int | None]]:
    """By measured column: the ways in which it brings a match about. Raises Unclear if one that meets a table
    outside its bands has more than one."""
    signs, value = defaultdict[str, set[int | None]](set), _value(trends, purpose)
    tests = [*_tests(trends), *[(None, value)] * purpose.has_thresholds]
    mixed = [trend for _, trend in tests if trend.is_mixed]
    if any(each.is_timed or each.sign not in (1, -1, OUTWARD) for each in mixed):
        raise Unclear
    choosing = [
        test
        for test, trend in tests
        if test and trend.is_mixed and isinstance(test.find_ancestor(exp.Having, exp.Select), exp.Select)
    ]
    picks = (_rowwise(trends, test) for test, trend in tests if test and not trend.readings - {COUNT})
    graded = _rowwise_value(trends, purpose) if purpose.has_thresholds else 0
    if choosing and not {*picks, graded} <= {0, 1}:
        raise Unclear  # a threshold that chooses among a table's rows is the edge of a band
    is_high_bad = value.sign == 1 and not bands and all(each.sign == 1 for each in mixed)
    for test, trend in [*tests, *[(None, value)] * (value.is_mixed and bool(choosing) and bool(value.sign))]:
        if trend.is_mixed or not (is_high_bad or _is_sanity(test)):
            for name in trend.readings if trend.sign != OUTWARD else ():
                signs[name].add(trend.sign)
    for test, trend in tests:  # beside a limit from above, any function may hide one from below
        if not (trend.is_mixed or _is_sanity(test) or test is None):
            for name in trend.readings.intersection(n for e in mixed if e.sign == -1 for n in e.readings):
                signs[name].add(None)
    if any(len(signs[name]) > 1 for each in mixed for name in each.readings):
        raise Unclear
    for name in value.readings:
        signs[name].add(value.sign)
    return signs


def _value(trends: Trends, purpose: Purpose) -> Trend:
    """It rises as the rule's value gets worse."""
    trend = total(map(trends.of, _value_items(trends, purpose)))
    return trend if purpose.sign > 0 else -trend


def _value_items(trends: Trends, purpose: Purpose) -> list[exp.Expr]:
    names = trends.tree.named_selects  # type: ignore[attr-defined]
    return items_at(trends.tree, names.index(fold_case(purpose.value))) if purpose.value else []


def _tests(trends: Trends) -> Iterator[tuple[exp.Expr | None, Trend]]:
    """All that may decide whether there is a row. A test that takes rows away has no trend."""
    for part in trends.tree.walk():
        if isinstance(part, exp.Select):
            yield from ((test, trends.of(test)) for test in conditions_of(part))
            if group := part.args.get("group"):
                trends.of(group)  # which raises for a key that unites readings and a table's rows
            distinct, order = part.args.get("distinct"), part.args.get("order")
            on = distinct.args.get("on") if distinct else None
            keys = [
                *filter(None, [on]),
                *(order.expressions if order and (on or part.args.get("limit")) else ()),
            ]
            for key in keys:
                if trends.of(key).is_listed and trends.of(key).sign not in (1, -1):  # which only ranks
                    yield key, trends.of(key).blurred
        elif isinstance(part, exp.Join) and (part.side or part.method or part.kind == "ANTI"):
            select = part.find_ancestor(exp.Select) or trends.tree
            source = trends.scopes[id(select)].sources.get(part.this.alias_or_name)
            inner = source.expression if isinstance(source, Scope) else part.this
            tests = [trends.of(each) for each in conjuncts_of(part.args.get("on") or exp.true())]
            rows = trends.filters(select if part.side in ("RIGHT", "FULL") else inner)
            yield None, total([rows, *(each for each in tests if each.is_mixed)]).blurred
        elif isinstance(part, exp.Except | exp.Intersect):
            yield None, total([*map(trends.of, items_of(part)), trends.filters(part)]).blurred
        elif isinstance(part, exp.Explode | exp.Unnest) or (isinstance(part, exp.Table) and not part.name):
            yield None, total(map(trends.of, part.find_all(exp.Column))).blurred


def _expanded(trends: Trends, part: exp.Expr) -> Iterator[exp.Expr]:
    """Its parts, and those of the items that its columns stand for."""
    for each in part.walk(prune=lambda each: isinstance(each, exp.Query)):
        yield each
        if isinstance(each, exp.Column):
            with suppress(Unclear):
                if not isinstance((trends.source_of(each) or (None, None))[1], exp.Table):
                    yield from (inner for item in trends.meanings(each) for inner in _expanded(trends, item))


def _rowwise(trends: Trends, test: exp.Expr) -> int | None:
    """Of a condition on no reading: 1 if finding more of a table's rows can only make it true, or 0 if it
    is judged on each alone."""
    if not trends.filters(test.parent_select or trends.tree).is_mixed:
        return 0
    if isinstance(test, exp.Ordered | exp.Tuple):
        return None if trends.of(test).is_listed and not trends.of(test).readings else 0
    folds = [each for each in _expanded(trends, test) if is_aggregate(each)]
    if not any(isinstance(each, exp.Count) or trends.of(each).is_listed for each in folds):
        return 0
    is_growing = all(isinstance(each, exp.Max | exp.Count | exp.Sum) for each in folds)
    is_above = isinstance(test, exp.GT | exp.GTE) and not any(
        map(is_aggregate, _expanded(trends, test.right))
    )
    return 1 if is_growing and is_above and not test.find(exp.Sub, exp.Neg, exp.Div) else None


def _rowwise_value(trends: Trends, purpose: Purpose) -> int | None:
    items = [each for each in _value_items(trends, purpose) if not trends.of(each).readings]
    return 0 if not items else 1 if purpose.sign > 0 and all(isinstance(e, exp.Max) for e in items) else None


def _is_sanity(test: exp.Expr | None) -> bool:
    """It only asks for a value, or for one above zero."""
    if isinstance(test, exp.GT | exp.GTE | exp.NEQ):
        return isinstance(test.this, exp.Column) and test.expression.is_number and not test.expression.to_py()
    return isinstance(test, exp.Not) and isinstance(test.this, exp.Is)
