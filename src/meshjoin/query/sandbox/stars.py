"""Writes out `*` and `COLUMNS(...)`, with their EXCLUDE, REPLACE and RENAME, as DuckDB's binder would."""

from collections.abc import Callable, Collection, Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.tree import (
    Node,
    children,
    column_name,
    column_of,
    constant_of,
    function_name,
    is_unnest,
    shape_of,
)

Path = tuple[str, ...]
"""A column's name, perhaps after its table's."""


def written_out(
    item: Node, paths_of: Callable[[str], Sequence[Path]], spellings: Collection[str]
) -> list[Node] | None:
    """None if that cannot be told. `paths_of` gives the columns of one table, or of "" for all.

    Those are in lower case. A pattern heeds case, so it is held against their `spellings`."""
    stars = [item] if item["class"] == "STAR" else list(_columns_in(item))
    if is_unnest(item) or any(shape_of(star) != shape_of(stars[0]) for star in stars):
        return None
    if not stars:
        return [item]
    columns = _columns_of(stars[0], paths_of(fold_case(stars[0].get("relation_name", ""))), spellings)
    if not columns or any(map(is_unnest, columns)) or "\\" in item.get("alias", "").replace("\\0", ""):
        return None
    items = []
    for column in columns:
        name = column.get("alias") or column_name(column)
        whole = _with(item, stars, column)
        alias = item.get("alias", "\\0").replace("\\0", name)
        items.append(whole if alias == column_name(whole) else {**whole, "alias": alias})
    return items


def _columns_in(node: Node) -> Iterator[Node]:
    """Each that makes an item of every column. `*COLUMNS(...)` makes arguments of them."""
    for child in children(node):
        if child.get("class") == "STAR" and child.get("columns"):
            yield child
        elif "cte_map" not in child and child.get("type") != "OPERATOR_UNPACK":
            yield from _columns_in(child)


def _columns_of(star: Node, paths: Sequence[Path], spellings: Collection[str]) -> list[Node] | None:
    left_out = [{"column": name} for name in star.get("exclude_list", ())]
    left_out += star.get("qualified_exclude_list", ())
    replaced = {fold_case(each["key"]): each["value"] for each in star.get("replace_list", ())}
    names = [path[-1] for path in paths]
    if any(names.count(name) != 1 for name in replaced):
        return None
    if (chosen := _chosen(star["expr"], names, spellings) if "expr" in star else [True] * len(names)) is None:
        return None
    columns = []
    for path in (path for path, is_chosen in zip(paths, chosen, strict=True) if is_chosen):
        if not any(_is_named(path, each) for each in left_out):
            renamed = [each["value"] for each in star.get("rename_list", ()) if _is_named(path, each["key"])]
            column = {**replaced[path[-1]], "alias": path[-1]} if path[-1] in replaced else column_of(*path)
            columns.append({**column, "alias": renamed[0]} if renamed else column)
    return columns


def _chosen(choice: Node, names: list[str], spellings: Collection[str]) -> list[bool] | None:
    """By a pattern or a list. Arrow has the same RE2 as DuckDB."""
    if isinstance(pattern := constant_of(choice), str):
        spelt = [[each for each in spellings if fold_case(each) == name] or [name] for name in names]
        try:
            found = [{*pc.match_substring_regex(pa.array(each), pattern).to_pylist()} for each in spelt]
        except pa.ArrowInvalid:
            return None
        return [each.pop() for each in found] if all(len(each) == 1 for each in found) else None
    listed = [constant_of(each["expression"]) for each in choice.get("arguments", ())]
    if function_name(choice) != "list_value" or not all(isinstance(each, str) for each in listed):
        return None
    wanted = {fold_case(str(each)) for each in listed}
    return [name in wanted for name in names]


def _is_named(path: Path, name: Node) -> bool:
    table = fold_case(name.get("table", ""))
    return path[-1] == fold_case(name["column"]) and (not table or path[:-1] in ((), (table,)))


def _with(node: Node, stars: list[Node], column: Node) -> Node:
    def replaced(value: object) -> object:
        if isinstance(value, list):
            return list(map(replaced, value))
        return _with(value, stars, column) if isinstance(value, dict) else value

    is_star = any(node is star for star in stars)
    return column if is_star else {key: replaced(value) for key, value in node.items()}
