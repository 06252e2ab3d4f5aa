"""A basin of seven nodes with thresholds and districts, for the tests of answers."""

import json
from decimal import Decimal

import numpy as np

from meshjoin.deployment import Column, Deployment, Lookup, Settings, Station, Table
from meshjoin.query.boxes import Readings

TABLES = {
    "rain": Table("rain", 10_000, 1, (Column("mm", 5, 1),)),
    "soil": Table("soil", 10_000, 1, (Column("saturation", 5, 1),)),
    "river": Table("river", 30_000, 1, (Column("level", 4, 2),)),
}
STATIONS = tuple(
    Station(node, kind, x, y, {"catchment": catchment, "name": name, "bank_m": bank_m})
    for node, kind, x, y, catchment, name, bank_m in [
        (0, "base", 0, 0, 1, None, None),
        (1, "rain", 100, 0, 1, None, None),
        (2, "soil", 100, 200, 1, None, None),
        (3, "rain", 1000, 0, 2, None, None),
        (4, "soil", 1000, 100, 2, None, None),
        (5, "rain", 1100, 0, 2, None, None),
        (6, "river", 1000, 300, 2, "Weir", Decimal("2.500")),
    ]
)


def square(left: int, right: int) -> str:
    ring = [[left, -500], [right, -500], [right, 500], [left, 500], [left, -500]]
    return json.dumps({"type": "Polygon", "coordinates": [ring]})


LOOKUPS = {
    "thresholds": Lookup(("catchment", "warning_mm"), ((1, Decimal("6.500")), (2, Decimal("7.500")))),
    "districts": Lookup(("district", "geometry"), (("West", square(0, 500)), ("East", square(500, 1100)))),
}
BASIN = Deployment(Settings("basin", TABLES, warmup_ms=0, duration_ms=3_600_000), STATIONS, lookups=LOOKUPS)


def readings(*rows: tuple[int, int, int]) -> Readings:
    """From rows of (node, ts, value in units of its last decimal place)."""
    matrix = np.array(sorted(rows), np.int64).reshape(-1, 3)
    return Readings(matrix[:, 0], matrix[:, 1], matrix[:, 2:])


STORM = readings(
    (1, 1_000, 90), (1, 11_000, 70), (2, 2_000, 970), (3, 3_000, 120), (4, 4_000, 500), (5, 5_000, 10),
    (6, 6_000, 275),
)  # fmt: skip
