"""Read, load and change lookup tables. A change is durable before it is confirmed."""

import os
from pathlib import Path as File
from tempfile import TemporaryDirectory
from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Response

from meshjoin.base.archiving import schedule
from meshjoin.base.catalog import tables
from meshjoin.base.catalog.renewing import Renewing
from meshjoin.base.catalog.tables import lookup_named, with_tables
from meshjoin.base.catalog_api import Planning
from meshjoin.base.program import Base
from meshjoin.deployment import ColumnType, Lookup
from meshjoin.query import marks
from meshjoin.query.sandbox.tables import lookup_table
from meshjoin.query.statements import NAME
from meshjoin.scenario.lookups import Typing, read_lookup
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.polygons import warning_about
from meshjoin.serve.alarms import warnings
from meshjoin.serve.backend import Backend, finishing
from meshjoin.serve.downloads import plain_rows
from meshjoin.serve.routes.needs import OPERATOR, Served, exact, problems
from meshjoin.serve.schemas import LookupTable, TableChange, TableFile
from meshjoin.store.errors import StoreError

router = APIRouter(tags=["tables"])

Name = Annotated[str, Path(pattern=f"^{NAME.pattern}$")]


@router.get("/tables", response_model=list[LookupTable])
def list_tables(backend: Served) -> Response:
    """The newest version of each."""
    return exact(_newest(backend))


def _newest(backend: Backend) -> list[LookupTable]:
    versions = backend.archive.table_versions()
    newest = {loaded.name: loaded for loaded in versions}
    lookups = with_tables(backend.host.deployment, versions, versions[-1].version if versions else 0).lookups
    return [
        LookupTable(
            name=name,
            version=newest[name].version if name in newest else 0,
            loaded_ms=newest[name].loaded_ms if name in newest else 0,
            columns=list(lookup.columns),
            types=list(lookup.types),
            rows=plain_rows(lookup_table(lookup)),
        )
        for name, lookup in lookups.items()
        if not name.startswith((marks.PREFIX, schedule.PREFIX))
    ]


@router.get(
    "/tables/{name}",
    response_model=LookupTable,
    responses=problems(http_404="No lookup table has this name."),
)
def get_table(backend: Served, name: Name) -> Response:
    for table in _newest(backend):
        if table.name.lower() == name.lower():
            return exact(table)
    raise HTTPException(404, f"there is no lookup table named {name}")


@router.put(
    "/tables/{name}",
    dependencies=[OPERATOR],
    responses=problems(http_409="Refused, and nothing has changed. The reason names the line or the query."),
)
def load_table(backend: Served, name: Name, body: TableFile) -> TableChange:
    """A column keeps its type unless `types` changes it, and a row that does not fit is refused.

    Each running query that reads the table is admitted anew, and uses it from the window that the answer
    states. Earlier windows, and all their revisions, keep the table that they had."""
    lookup = _parsed(backend, name, body)
    begun = list[Renewing]()

    def readers(base: Base, now_ms: int) -> Planning:
        begun.append(base.catalog_api.begin_renewing(now_ms, name, lookup))
        return finishing(begun[-1])

    def load(base: Base, now_ms: int) -> tables.TableChange:
        return base.catalog_api.load_table(now_ms, name, lookup, body.types, renewing=begun[-1])

    change = backend.change(load, readers)
    if change.reason:
        raise HTTPException(409, change.reason)
    unwatched = backend.host.call(lambda base, _: base.alarms.unwatched(name)).values()
    warning = warnings(
        warning_about(lookup, backend.host.deployment.stations), *(each() for each in unwatched)
    )
    return TableChange(
        name=name,
        version=change.version,
        types=dict(zip(lookup.columns, lookup.types, strict=True)),
        first_windows_ms=change.first_windows_ms,
        warning=warning,
    )


def _parsed(backend: Backend, name: str, body: TableFile) -> Lookup:
    """By the very code that reads a scenario's tables/ folder, so that the two cannot differ."""
    mesh = backend.host.deployment
    old, readers = backend.host.call(
        lambda base, _: (lookup_named(base.catalog.deployment_with(None), name), base.catalog.readers(name))
    )
    if readers and not old:
        raise HTTPException(409, f"other queries read a query named {name}: give the table another name")
    typing = Typing(_how_to_declare, old.type_by_column if old else {}, body.types)
    try:
        with TemporaryDirectory() as folder:
            (path := File(folder, f"{name}.{body.format}")).write_bytes(
                body.text.encode(errors="surrogatepass")
            )
            return read_lookup(path, mesh.settings.tables, mesh.stations, backend.results.origin, typing)
    except ScenarioError as error:
        raise HTTPException(409, str(error).removeprefix(folder + os.sep)) from None
    except OSError as error:
        raise StoreError(f"the table cannot be written to a temporary file: {error.strerror}") from error


def _how_to_declare(column: str, kind: ColumnType) -> str:
    return f"load it with --type {column}={kind}, or `types` in the API"
