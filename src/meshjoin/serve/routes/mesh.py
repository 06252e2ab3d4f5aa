"""The deployment, and the state of its mesh as the base knows it."""

from collections.abc import Iterator

from fastapi import APIRouter, Request, Response

from meshjoin import registry
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.serve.access import Role
from meshjoin.serve.backend import Backend
from meshjoin.serve.routes.needs import Served, exact
from meshjoin.serve.schemas import Deployment, Identity, Renaming, Station, Status
from meshjoin.serve.status_changes import cut_at
from meshjoin.serve.values import plain

router = APIRouter(tags=["mesh"])


@router.get("/identity")
def get_identity(request: Request, backend: Served, display: bool = False) -> Identity:
    """What this token may do, and one that may do the same until the run is stopped."""
    holder = request.state.holder
    is_owner = holder.role == Role.OPERATOR and not holder.user  # a named user can be removed
    return Identity(
        **holder._asdict(), display_key=backend.access.display_key if display and is_owner else None
    )


@router.get("/deployment", response_model=Deployment)
def get_deployment(backend: Served) -> Response:
    """It changes with the fleet, and a run's `finish_ms` moves on while a restore is made good."""
    settings = backend.host.deployment.settings
    deployment = Deployment(
        name=settings.name,
        run_id=backend.access.run_id,
        start=backend.results.time_of(0),
        warmup_ms=settings.warmup_ms,
        duration_ms=settings.duration_ms,
        finish_ms=settings.finish_ms,
        deadline_ms=settings.deadline_ms,
        season_days=settings.season_days,
        range_m=settings.radio.range_m,
        ram_bytes=settings.hardware.ram_bytes,
        tables={name: [column.name for column in table.columns] for name, table in settings.tables.items()},
        fleet_version=backend.host.deployment.fleet.version,
        stations=[described(backend, each) for each in backend.host.deployment.stations],
        renamings=list(_renamings(backend)),
    )
    return exact(deployment)


@router.get("/status")
def get_status(backend: Served, since: str = "") -> Status:
    """At most a second old. Whoever polls should give the last `mark`, to get only the nodes that changed."""
    had, fields = cut_at((status := backend.status()).mark, since)
    nodes = [] if since == status.mark else [node for node in status.nodes if node.changed > had]
    return status.model_copy(update=fields | {"nodes": nodes})


def _renamings(backend: Backend) -> Iterator[Renaming]:
    fleet = backend.host.deployment.fleet
    names, renamed = {each.node: each.names[:1] for each in fleet.first}, []
    for version, station in fleet.changes:
        if (before := names.get(station.node)) and before != station.names[:1]:
            renamed.append((version, station.node, before[0]))
        names[station.node] = station.names[:1]
    loaded_ms = {each.version: each.loaded_ms for each in backend.archive.table_versions()} if renamed else {}
    for version, node, name in renamed:
        at_ms = loaded_ms[version]
        yield Renaming(node=node, former_name=name, changed_ms=at_ms, applies_from_ms=at_ms + INSTALL_MS)


def described(backend: Backend, station: registry.Station) -> Station:
    latitude = longitude = None
    if origin := backend.results.origin:
        latitude, longitude = (round(degrees, 6) for degrees in origin.lat_lon_of(station.x, station.y))
    battery_j = backend.host.deployment.battery_j(station)
    known = vars(station) | {"static": plain(dict(station.static))}
    return Station(
        **known, latitude=latitude, longitude=longitude, battery_j=battery_j, retired=station.is_absent
    )
