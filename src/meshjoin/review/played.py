"""The scenario of a run, as it was really played: with the faults and storms that were added live."""

import json
from dataclasses import replace
from pathlib import Path

from meshjoin.scenario.measurements import read_measurements
from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.scenario.read import read_faults, read_scenario


def scenario_folder(run: Path, given: Path | None) -> Path:
    """The one that was given, or else the one that the run names."""
    if not (run / "outages.csv").exists():
        raise ScenarioError.at(run, None, "this is not the folder of a run that has ended")
    folder = given or run / json.loads((run / "run.json").read_text()).get("scenario", "")
    if not given and not (folder / "scenario.toml").exists():
        raise ScenarioError.at(run, None, "its scenario has moved: give it with --scenario")
    return folder


def as_played(run: Path, given: Path | None) -> Scenario:
    scenario = read_scenario(scenario_folder(run, given))
    deployment, readings = scenario.deployment, dict(scenario.readings)
    for name, table in deployment.settings.tables.items():
        if (path := run / "readings" / f"{name}.parquet").exists():
            sensors = [station.node for station in deployment.stations if station.kind == name]
            readings |= read_measurements(path, table, sensors, earliest_ms=0).traces(sensors)
    outages = read_faults(run / "outages.csv", deployment.index_of)
    return replace(scenario, readings=readings, faults=(*scenario.faults, *outages))
