"""A deployment from nothing but a list of stations, and what their sensors measure."""

from collections.abc import Mapping
from dataclasses import replace
from datetime import datetime
from pathlib import Path

import numpy as np

from meshjoin.deployment import Deployment, Radio, Settings, Table
from meshjoin.scenario.importer.sources import Remarks, Sources
from meshjoin.scenario.importer.stations import as_stations, usable_stations
from meshjoin.scenario.model import Origin, Scenario, ScenarioError, Trace


def scenario_of(
    sources: Sources, name: str, tables: Mapping[str, Table], start: datetime
) -> tuple[Scenario, list[str]]:
    """With what was renamed or taken as missing. A gauge is never left out: a bad line is an error."""
    sources, remarks = (
        replace(sources, readings=dict.fromkeys(tables, sources.stations)),
        Remarks(may_skip=True),
    )
    listed = usable_stations(sources, remarks)
    if remarks.unused:
        raise ScenarioError(remarks.unused[0].replace("no readings were given", "no --column was given"))
    origin = Origin(listed.rows[0].number("latitude"), listed.rows[0].number("longitude"), start)
    measured = [column.name for table in tables.values() for column in table.columns]
    stations = as_stations(listed, origin, measured, sources, remarks)
    warmup_ms = 1000 * sources.warmup_s
    settings = Settings(name, tables, warmup_ms, warmup_ms, radio=Radio(range_m=sources.range_m))
    readings = {
        each.node: Trace(np.zeros(0, np.int64), np.zeros((0, len(tables[each.kind].columns)), np.int32))
        for each in stations
        if each.kind in tables
    }
    deployment = Deployment(settings, stations)
    return Scenario(Path(), deployment, 1, frozenset(), (), (), None, readings, origin), remarks.changes
