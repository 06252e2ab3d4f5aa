"""The scenario of a run as it was really played, with the outages and storms that it did not plan."""

import json
from pathlib import Path

from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.scenario.read import as_it_happened, read_scenario


def scenario_folder(run: Path, given: Path | None) -> Path:
    """The one that was given, or else the one that the run names."""
    if not (run / "outages.csv").exists():
        raise ScenarioError.at(run, None, "this is not the folder of a run that has ended")
    folder = given or run / json.loads((run / "run.json").read_text()).get("scenario", "")
    if not given and not (folder / "scenario.toml").exists():
        raise ScenarioError.at(run, None, "its scenario has moved: give it with --scenario")
    return folder


def as_played(run: Path, given: Path | None) -> Scenario:
    return as_it_happened(read_scenario(scenario_folder(run, given)), run)
