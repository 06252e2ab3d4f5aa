"""The scenario of a run as it was really played, with the outages and storms that it did not plan."""

from pathlib import Path

from meshjoin.emulator.upgrade import scenario_of
from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.scenario.read import as_it_happened
from meshjoin.scenario.rows import read_json


def scenario_folder(run: Path, given: Path | None) -> Path:
    """The one that was given, or else the one that the run names."""
    facts = read_json(run / "run.json") if (run / "outages.csv").exists() else None
    if not (isinstance(facts, dict) and "ended_ms" in facts):  # the other files may be of an earlier stop
        raise ScenarioError.at(run, None, "this is not the folder of a run that has ended")
    folder = given or run / str(facts.get("scenario", ""))
    if not given and not (folder / "scenario.toml").exists():
        raise ScenarioError.at(run, None, "its scenario has moved: give it with --scenario")
    return folder


def as_played(run: Path, given: Path | None) -> Scenario:
    return as_it_happened(scenario_of(run, scenario_folder(run, given)), run)
