"""Whether a scenario is still the one that a run was made with."""

from dataclasses import replace
from hashlib import blake2s
from pathlib import Path

import numpy as np

from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.rows import warn

READ_AS_GIVEN = (
    "this run began when tables were read by other rules, and keeps them: polygons as given, in metres and "
    "without ids, and codes told by their values. `meshjoin table load` reads a file by the present rules"
)


def read_as_noted(folder: Path, noted: str | None) -> Scenario:
    """With its tables as the run that noted this fingerprint read them, or published rows would change."""

    def earlier() -> Scenario | None:
        if noted and fingerprint(scenario := read_scenario(folder, tables_as_given=True)) == noted:
            warn(folder / "tables", None, READ_AS_GIVEN)
            return scenario
        return None

    try:
        present = read_scenario(folder)
    except ScenarioError:
        if scenario := earlier():
            return scenario
        raise
    return present if not noted or fingerprint(present) == noted else earlier() or present


def require_scenario(run: Path, noted: str | None, scenario: Scenario) -> None:
    """Rows are worked out again from the store and the scenario, so another would change published rows."""
    if noted != fingerprint(scenario):
        raise FileExistsError(f"the run in {run} is of another scenario, or of this one before it was edited")


def fingerprint(scenario: Scenario) -> str:
    """Of all that a scenario holds, but for where it lies and what cannot bear on a run that has begun."""
    deployment = scenario.deployment
    plain = replace(deployment, settings=replace(deployment.settings, name=""), history={})
    rest = replace(scenario, folder=Path(), deployment=plain, seed=0, may_refuse=frozenset(), readings={})
    digest = blake2s(repr(rest).encode())
    series: list[tuple[object, ...]] = [(n, t.ts, t.values) for n, t in sorted(scenario.readings.items())]
    series += [(name, h.node, h.ts, *h.columns) for name, h in sorted(deployment.history.items())]
    for key, *arrays in series:
        for values in map(np.asarray, arrays):
            digest.update(repr((key, values.shape)).encode() + values.astype(np.int64).tobytes())
    return digest.hexdigest()
