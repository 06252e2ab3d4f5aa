"""Lookup tables that an operator has loaded or changed while the mesh was running.

A table is never changed in place. Each load is a new version, and a query is bound for good to the
versions that there were when it was admitted. So every revision of a window sees the same table, and so
does whatever was pushed down to the nodes from it.
"""

from collections.abc import Collection, Iterable
from dataclasses import replace
from typing import NamedTuple

from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.deployment import Deployment, Lookup
from meshjoin.store.store import TableVersion


class TableChange(NamedTuple):
    """With a `reason` it was refused, and nothing has changed."""

    version: int
    first_windows_ms: dict[str, int]  # by query: the start of its first window with the new table
    reason: str | None = None


def lookup_named(deployment: Deployment, name: str) -> Lookup | None:
    return next((each for its, each in deployment.lookups.items() if its.lower() == name.lower()), None)


def undeclared_change(old: Lookup | None, new: Lookup, retyped: Collection[str]) -> str | None:
    """A file is read with the types that its table has, but another load may have come in between."""
    kept, meant = old.type_by_column if old else {}, {name.lower() for name in retyped}
    for name, kind in zip(new.columns, new.types, strict=True):
        if name.lower() not in meant and kept.get(name.lower(), kind) != kind:
            return f"{name} is now a column of type {kept[name.lower()]}, and a table keeps its types"
    return None


def with_tables(deployment: Deployment, versions: Iterable[TableVersion], upto: int) -> Deployment:
    """The deployment as it was once version `upto` had been loaded. The versions come oldest first."""
    deployment = with_changes(deployment, versions := list(versions)).as_of(upto)
    lookups = deployment.lookups
    for loaded in versions:
        if loaded.version <= upto and loaded.name != FLEET:
            others = {name: each for name, each in lookups.items() if name.lower() != loaded.name.lower()}
            lookups = others | {loaded.name: loaded.lookup}
    return deployment if lookups is deployment.lookups else replace(deployment, lookups=lookups)
