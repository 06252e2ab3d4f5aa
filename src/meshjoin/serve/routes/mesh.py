"""The deployment, and the state of its mesh as the base knows it."""

from fastapi import APIRouter

from meshjoin.base.catalog.fleet import Fleet
from meshjoin.deployment import ENDLESS_MS
from meshjoin.serve.backend import Backend
from meshjoin.serve.routes.needs import Caller, Served
from meshjoin.serve.schemas import Deployment, Identity, Station, Status

router = APIRouter(tags=["mesh"])


@router.get("/identity")
def get_identity(user: Caller) -> Identity:
    """Whose token this is, and what they may do."""
    return Identity(user=user.name, role=user.role)


@router.get("/deployment")
def get_deployment(backend: Served) -> Deployment:
    """Only its stations ever change."""
    fleet = backend.archive.fleet()
    settings, origin = backend.host.deployment.settings, backend.results.origin
    is_endless = settings.duration_ms >= ENDLESS_MS
    return Deployment(
        name=settings.name,
        run_id=backend.access.run_id,
        start=origin.time_of(0) if origin else None,
        time_zone=origin.zone if origin else None,
        emulated=backend.host.emulator is not None,
        warmup_ms=settings.warmup_ms,
        duration_ms=None if is_endless else settings.duration_ms,
        finish_ms=None if is_endless else settings.finish_ms,
        deadline_ms=settings.deadline_ms,
        season_days=settings.season_days,
        range_m=settings.radio.range_m,
        ram_bytes=settings.hardware.ram_bytes,
        tables={name: [column.name for column in table.columns] for name, table in settings.tables.items()},
        fleet_version=fleet.version,
        stations=_stations(backend, fleet),
    )


@router.get("/status")
def get_status(backend: Served) -> Status:
    """At most a second old."""
    return backend.status()


def _stations(backend: Backend, fleet: Fleet) -> list[Station]:
    deployment, results, stations = fleet.deployment, backend.results, []
    for station in fleet.stations.values():
        longitude, latitude = results.position(station) if results.has_place else (None, None)
        battery_j = fleet.capacity_j.get(station.node) or deployment.battery_j(station)
        more = {"latitude": latitude, "longitude": longitude, "battery_j": battery_j}
        stations.append(
            Station.model_validate(vars(station) | more | {"retired": station.node in fleet.retired})
        )
    return stations
