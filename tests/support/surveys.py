"""Stations, readings and polygons, as an authority would hand them to the importer."""

from datetime import UTC, datetime

from meshjoin.scenario.model import Origin

# At 60 degrees north, 0.002 degrees is 222 m northward and 111 m eastward.
STATIONS = """station,kind,latitude,longitude,altitude
Mill,rain,60.002,10,40
Office,base,60,10,12
Ridge,rain,60.004,10,95
Island,rain,60,10.01,3
Typo,rain,600,10,1
Mast,wind,60,10,1
Mill,rain,61,11,1
"""
RAIN = """station,time,mm,pressure
Mill,2026-03-01T14:05:00Z,0.25,1013.27
Mill,2026-03-01T15:05:10+01:00,1.5,1013.2
Mill,2026-03-01 14:05:20,2,1013.1
Mill,2026-03-01T14:05:24Z,2,1013.1
Ridge,2026-03-01T14:05:03Z,-1,990
Ridge,yesterday,1,990
Ridge,2026-03-01T14:05:13Z,n/a,990
Ridge,2026-03-01T14:05:03Z,7,990
Typo,2026-03-01T14:05:03Z,7,990
Ridge,2026-03-01T14:05:23Z,99999,990
"""

LAKES = Origin(54.6, -3.1, datetime(2026, 3, 1, tzinfo=UTC))


def box(west, south, east, north):
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


def polygon(*rings):
    return {"type": "Polygon", "coordinates": rings}
