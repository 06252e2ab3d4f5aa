"""Keeps the running versions' logical plans beside the store, so that a start need not make them all again.

The file only saves time. A plan is taken only by the very same program, for the very same tables and fleet.
Whatever is amiss with it, the version is planned afresh. See
journal/bugs/lateness/many-queries-start-slowly.md.
"""

import io
import pickle
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import fields, is_dataclass, replace
from functools import cache
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.tables import with_tables
from meshjoin.base.program_mark import program_mark
from meshjoin.deployment import Deployment
from meshjoin.query import logical, model
from meshjoin.query.logical import Query
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.store import TableVersion

DIGEST_BYTES = 32
_PARTS = {
    (kind.__module__, kind.__name__): kind
    for kind in (
        *(Query, logical.Block, logical.Fidelity, logical.Fold, logical.Term, logical.Share),
        *(logical.Matches, logical.Flags, logical.Pairs, logical.Totals),
        *(model.Constant, model.Time, model.Static, model.Measured, model.Operation, model.Op, model.Derived),
    )
}


class KeptPlans:
    def __init__(self, store_path: Path) -> None:
        self._path, self._versions = Path(f"{store_path}.plans"), list[Entry]()
        self._mark = program_mark() + repr([*map(version, ("duckdb", "sqlglot", "pyarrow"))]).encode()
        self._bases: dict[Entry, bytes] = {}

    def read(
        self, deployment: Deployment, tables_at: Callable[[int], Sequence[TableVersion]]
    ) -> dict[tuple[str, int], Query]:
        """The saved plans that still hold, by their SQL and the version of their tables."""
        basis_at = cache(lambda at: _basis(with_tables(deployment, tables_at(at), at)))
        with suppress(Exception):
            data = self._path.read_bytes()
            if data[:DIGEST_BYTES] == self._digest(data[DIGEST_BYTES:]):
                return {
                    (query.sql, at): dated
                    for query, at, basis in _Unpickler(io.BytesIO(data[DIGEST_BYTES:])).load()
                    if basis == basis_at(at)
                    if (dated := _with_windows(query, deployment))
                }
        return {}

    def keep(self, versions: list[Entry]) -> None:
        """Saves these versions' plans. Their calendars are left out, since a time zone's rules may be
        corrected."""
        if versions != self._versions:
            self._versions, bases = [*versions], {id(e.deployment): basis for e, basis in self._bases.items()}
            for each in versions:
                bases[id(each.deployment)] = bases.get(id(each.deployment)) or _basis(each.deployment)
            self._bases = {each: bases[id(each.deployment)] for each in versions}
            data = pickle.dumps(
                [
                    (replace(e.query, own_windows=None), e.record.tables_version, b)
                    for e, b in self._bases.items()
                ]
            )
            with suppress(OSError):
                disk.put(self._path, self._digest(data) + data, 0o600, durably=False)

    def _digest(self, data: bytes) -> bytes:
        return sha256(self._mark + data).digest()


def _with_windows(query: Query, deployment: Deployment) -> Query | None:
    """The plan, with the windows that its SQL now gives. None if they lie on another grid than it was planned
    for."""
    windows = read_windows(query.sql, deployment.settings.start_unix_ms)
    if windows.grid != query.grid:
        return None
    return query if windows == query.grid else replace(query, own_windows=windows)


def _basis(deployment: Deployment) -> bytes:
    """A digest of all that a plan rests on, besides its text."""
    settings, fleet = deployment.settings, deployment.fleet
    pickler = _ByFields(file := io.BytesIO())
    pickler.fast = True  # so that it does not matter which equal values are one object
    pickler.dump((settings.tables, settings.start_unix_ms, deployment.lookups))
    pickler.dump((deployment.stations, fleet.enrolled, fleet.version))
    return sha256(file.getbuffer()).digest()


class _ByFields(pickle.Pickler):
    """Leaves out what an object has cached."""

    def reducer_override(self, value: Any) -> Any:
        if is_dataclass(value) and not isinstance(value, type):
            return list, ([getattr(value, each.name) for each in fields(value)],)
        return NotImplemented


class _Unpickler(pickle.Unpickler):
    """Makes nothing but the parts of a plan, so no file can have it run any code."""

    def find_class(self, module: str, name: str) -> Any:
        return _PARTS[module, name]
