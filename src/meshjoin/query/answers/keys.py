"""What tells the rows of a SELECT apart, as far as its text shows. Only prices depend on this."""

from collections.abc import Collection, Iterator, Sequence

from sqlglot import exp

from meshjoin.query.answers.ranking import Cut, narrowest_cut
from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import is_scalar_step
from meshjoin.query.sql.scope import Reference, Scope, Source


def power_of(source: Source, keys: Sequence[Reference] | None) -> float:
    """A station's n readings leave n ** power rows that differ in these keys. A time tells all readings
    apart. Measured values repeat, so that they tell only some apart."""
    names = {key.name for key in keys or () if key.source is source and not key.is_static}
    return 1 if keys is None or "ts" in names else 0.5 if names else 0


def keys_of(scope: Scope, is_summary: bool, is_set: bool) -> list[Reference] | None:
    """The columns in which the SELECT's rows differ, or None if each combination may have a row."""
    select = scope.select
    distinct, group = map(select.args.get, ("distinct", "group"))
    has_star = any(item.is_star for item in select.expressions)
    shown = shown_columns(select)
    if group:
        return None if has_star else _references(scope, [*shown, *group.find_all(exp.Column)])
    if distinct and (on := distinct.args.get("on")):
        return _references(scope, list(on.find_all(exp.Column)))
    if cut := _cut_of(select):
        parted = [column for part in cut.partition for column in part.find_all(exp.Column)]
        return [*_references(scope, parted), *_keys_of_the_tied(scope, cut)]
    is_one_row = is_summary and not shown and not any(item.find(exp.Window) for item in select.expressions)
    return _references(scope, shown) if (distinct or is_set or is_one_row) and not has_star else None


def shown_columns(select: exp.Select) -> list[exp.Column]:
    return [column for item in select.expressions for column in _outside_aggregates(item.unalias())]


def rows_per_key(select: exp.Select) -> float:
    return cut.rows if (cut := _cut_of(select)) and not select.args.get("group") else 1


def keys_left_open(scope: Scope, equated: Collection[str]) -> list[Reference]:
    """Those in which its rows still differ, once a reader has fixed these of its columns."""
    keys = keys_of(scope, True, False)
    if keys is None:
        keys = _keys_of_readings(scope)
    items = (item for item in scope.select.expressions if fold_case(item.output_name) in equated)
    fixed = _references(scope, [column for item in items for column in _outside_aggregates(item.unalias())])
    if scope.select.is_star:
        fixed += [key for key in keys if key.name in equated]
    return [
        key
        for key in keys
        if key not in fixed and Reference(key.source, "node" if key.is_static else "ts") not in fixed
    ]


def _cut_of(select: exp.Select) -> Cut | None:
    return narrowest_cut(select, [qualify.this]) if (qualify := select.args.get("qualify")) else None


def _keys_of_the_tied(scope: Scope, cut: Cut) -> list[Reference]:
    """Only a node or a time is sure to break a tie: in dry weather, every reading is its gauge's highest."""
    if cut.ranked_by is None:
        return []
    alike = [scope.resolve(each) for each in (*cut.partition, *cut.ranked_by) if isinstance(each, exp.Column)]
    return [key for key in _keys_of_readings(scope) if key not in alike]


def _keys_of_readings(scope: Scope) -> list[Reference]:
    return [Reference(source, name) for source in scope.sources if source.sensor for name in ("node", "ts")]


def _outside_aggregates(item: exp.Expr) -> Iterator[exp.Column]:
    parts = item.walk(prune=lambda part: not is_scalar_step(part))
    return (part for part in parts if isinstance(part, exp.Column))


def _references(scope: Scope, columns: Collection[exp.Column]) -> list[Reference]:
    """A time that is only part of an expression, such as its minute, counts as a measured value does,
    unless its steps are about as short as the sensor's period."""
    found = []
    for column in columns:
        if reference := scope.resolve(column):
            is_whole = isinstance(column.parent, exp.Select | exp.Alias | exp.Group | exp.Tuple | exp.Window)
            if reference.name == "ts" and not is_whole and (sensor := reference.source.sensor):
                step = column.parent.expression if isinstance(column.parent, exp.IntDiv | exp.Div) else None
                if not (step and step.is_int and int(step.to_py()) < 2 * sensor.period_ms):
                    reference = Reference(reference.source, sensor.columns[0].name.lower())
            found.append(reference)
    return found
