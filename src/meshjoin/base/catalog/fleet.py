"""Changes to the fleet, as versions in the same sequence as those of lookup tables.

A version adds stations at the end, or retires some. None is ever removed, so an index is for good. A query
is bound to the fleet that there was when its text was admitted: every other station is *absent* to it.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

from meshjoin.deployment import Deployment, Lookup, Station
from meshjoin.store.store import TableVersion

FLEET = "nodes"  # which no lookup table may be called
_OWN_COLUMNS = "node", "kind", "x", "y", "is retired"


def as_change(stations: Sequence[Station]) -> Lookup:
    """Those that are absent are retired, and the others added."""
    names = tuple(stations[0].static)
    rows = ((s.node, s.kind, s.x, s.y, int(s.is_absent), *(s.static[n] for n in names)) for s in stations)
    return Lookup((*_OWN_COLUMNS, *names), tuple(rows))


def with_fleet(
    deployment: Deployment, versions: Iterable[TableVersion], upto: int | None = None
) -> Deployment:
    """With every station that there has ever been, as of that version or else the newest."""
    if not (changes := list(_changes(versions))):
        return deployment
    stations = {station.node: station for station in deployment.stations}
    for version, changed in changes:
        has_happened = upto is None or version <= upto
        if not changed.is_absent:
            stations[changed.node] = replace(changed, is_absent=not has_happened)
        elif has_happened:
            stations[changed.node] = changed
        elif all(other.node != changed.node or other.is_absent for _, other in changes):
            stations[changed.node] = replace(changed, is_absent=False)  # it was there from the start
    return replace(deployment, stations=tuple(stations.values()))


def _changes(versions: Iterable[TableVersion]) -> Iterator[tuple[int, Station]]:
    for each in (each for each in versions if each.name == FLEET):
        names = each.lookup.columns[len(_OWN_COLUMNS) :]
        for node, kind, x, y, is_retired, *cells in each.lookup.rows:
            place = int(node or 0), str(kind), int(x or 0), int(y or 0)
            yield each.version, Station(*place, dict(zip(names, cells, strict=True)), bool(is_retired))
