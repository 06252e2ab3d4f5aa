"""Imports small files, and shows what came of them."""

from decimal import Decimal

from meshjoin.scenario.importer.build import import_scenario
from meshjoin.scenario.importer.description import text_of
from meshjoin.scenario.importer.sources import Sources
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from tests.support.surveys import RAIN, STATIONS

TWO_GAUGES = "station,kind,latitude,longitude\nOffice,base,60,10\nMill,rain,60.002,10\nRidge,rain,60.004,10\n"


def at_the_mill(header, *cells):
    lines = [f"Mill,2026-03-01T14:05:{10 * i:02}Z,{each}" for i, each in enumerate(cells)]
    return "\n".join([f"station,time,{header}", *lines])


def measured(scenario, node=1):
    """Each column's values, as exact decimals."""
    columns = scenario.deployment.settings.tables[scenario.deployment.stations[node].kind].columns
    values = scenario.readings[node].values.T.tolist()
    return {
        c.name: [None if v == c.null and c.nullable else str(Decimal(v).scaleb(-c.scale)) for v in values[i]]
        for i, c in enumerate(columns)
    }


def with_column(header, *cells):
    lines = zip(TWO_GAUGES.splitlines(), [header, *cells], strict=True)
    return "\n".join(map(",".join, lines))


def static(scenario, name):
    return [station.static[name] for station in scenario.deployment.stations]


def times(scenario, node=1, layout="%Y-%m-%d %H:%M"):
    """In UTC."""
    return [scenario.origin.time_of(ts).strftime(layout) for ts in scenario.readings[node].ts.tolist()]


def said(remarks):
    return "\n".join([text_of(remarks.descriptions), *remarks.changes])


def imported(folder, stations=STATIONS, rain=RAIN, kinds=("rain",), **options):
    """`rain` is the text or bytes of one file, or those of a folder's files, by their names."""
    files = (
        {f"rain/{name}": each for name, each in rain.items()}
        if isinstance(rain, dict)
        else {"rain.csv": rain}
    )
    for name, content in {"stations.csv": stations, **files}.items():
        (folder / name).parent.mkdir(exist_ok=True, parents=True)
        (folder / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    path = folder / ("rain" if isinstance(rain, dict) else "rain.csv")
    sources = Sources(folder / "stations.csv", dict.fromkeys(kinds, path), **options)
    scenario, remarks = import_scenario(sources, folder / "out")
    write_scenario(scenario)
    return read_scenario(folder / "out"), remarks
