"""What people call a place, and where it is.

A station's name is its `name` in nodes.csv, and its catchment is its `catchment_name` or `catchment`.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from statistics import fmean

from meshjoin.alarms.model import Cell, Place
from meshjoin.base.catalog.fleet import Fleet
from meshjoin.deployment import StaticValue, Station
from meshjoin.scenario.model import Origin

CATCHMENT = "catchment"


class Gazetteer:
    def __init__(self, fleet: Callable[[], Fleet], origin: Origin | None) -> None:
        self._fleet, self._origin = fleet, origin

    def place(
        self, key: Mapping[str, Cell], node_columns: Collection[str], sources: Collection[int] = ()
    ) -> Place:
        """It stands at the nodes that the key names. Failing that, it stands at the stations that have the
        key's values in nodes.csv, or else at its sources."""
        fleet = self._fleet()
        named = {c: fleet.stations[v] for c, v in key.items() if c in node_columns and v in fleet.stations}  # type: ignore[index]
        known = [fleet.stations[node] for node in sorted(sources) if node in fleet.stations]
        stations = list(named.values()) or self._having(fleet, key) or known
        catchment = _only({_catchment(station) for station in stations})
        parts = [_name(named[c]) if c in named else _spoken(c, v, catchment) for c, v in key.items()]
        return Place(
            key=dict(key),
            name=_on_one_line(", ".join(dict.fromkeys(parts))) or "Everywhere",
            catchment=catchment,
            nodes=sorted({station.node for station in stations}),
            **self._position(stations),
        )

    def _having(self, fleet: Fleet, key: Mapping[str, Cell]) -> list[Station]:
        def has(station: Station) -> bool:
            shared = [(_static(station, column), value) for column, value in key.items()]
            known = [own == value for own, value in shared if own is not None]
            return bool(known) and all(known)

        in_service = (station for node, station in fleet.stations.items() if node not in fleet.retired)
        return [station for station in in_service if station.kind != "base" and has(station)]

    def _position(self, stations: Sequence[Station]) -> dict:
        if not stations:
            return {}
        x, y = round(fmean(s.x for s in stations)), round(fmean(s.y for s in stations))
        metres = {"x": x, "y": y, "radius_m": math.ceil(max(math.hypot(s.x - x, s.y - y) for s in stations))}
        if not (self._origin and self._origin.has_place):
            return metres
        latitude, longitude = self._origin.lat_lon_of(x, y)
        return metres | {"latitude": round(latitude, 6), "longitude": round(longitude, 6)}


def _static(station: Station, column: str) -> StaticValue:
    return next((value for name, value in station.static.items() if name.lower() == column.lower()), None)


def _name(station: Station) -> str:
    return str(_static(station, "name") or _static(station, "station") or f"{station.kind} {station.node}")


def _catchment(station: Station) -> str | None:
    value = _static(station, "catchment_name") or _static(station, CATCHMENT)
    return value if value is None or isinstance(value, str) else f"{CATCHMENT} {value}"


def _spoken(column: str, value: Cell, catchment: str | None) -> str:
    if column.lower() == CATCHMENT and catchment:
        return catchment
    return value if isinstance(value, str) else f"{column} {'unknown' if value is None else value}"


def _on_one_line(text: str) -> str:
    return "".join(character if character.isprintable() else " " for character in text)


def _only(values: set[str | None]) -> str | None:
    return values.pop() if len(values) == 1 else None
