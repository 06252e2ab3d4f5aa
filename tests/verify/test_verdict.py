"""A real run of the engine, doctored after the fact: once for each promise."""

from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import Fault, ScenarioError
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.run_folders import copy_of_run

ROWS = "rows/flash_flood"


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    folder = tmp_path_factory.mktemp("honest")
    scenario = generate(replace(PRESETS["small"], nodes=20, queries=2), folder / "scenario")
    gauges = tuple(station.node for station in scenario.deployment.stations if station.kind == "rain")
    scenario = replace(scenario, faults=(Fault(400_000, 500_000, "sleep", gauges),))
    simulate(scenario, folder / "run")
    return scenario, folder / "run"


def doctored(honest, folder, file, change):
    scenario, run = honest
    path = copy_of_run(run, folder / "run") / f"{file}.parquet"
    table = pq.read_table(path)
    pq.write_table(pa.Table.from_pylist(change(table.to_pylist()), table.schema), path)
    return verify(scenario, folder / "run")


def test_the_real_run_is_honest_and_has_revisions(honest):
    verdict = verify(*honest)
    assert verdict.violations == ()
    assert verdict.delivery.complete_at_first < verdict.delivery.complete_at_last == verdict.delivery.windows


@pytest.mark.parametrize(
    ("promise", "file", "change"),
    [
        (Promise.EXACT, ROWS, lambda rows: rows + rows[:1]),
        (Promise.IN_ORDER, "reports", lambda reports: reports[1:]),
        (Promise.NEVER_PARTIAL, ROWS, lambda rows: rows[1:]),
        (Promise.ON_TIME, "reports", lambda rs: [r | {"reported_at": r["reported_at"] + 60_000} for r in rs]),
        (Promise.NOT_LOST, "reports", lambda reports: [r for r in reports if r["revision"] == 0]),
        (Promise.SAVED, "saved", lambda saved: sorted(saved, key=lambda reading: reading["ts"])[1:]),
        (Promise.OVER_THE_AIR, "frames", lambda frames: [f for f in frames if f["start_us"] < 900_000_000]),
    ],
)
def test_doctoring_is_caught(honest, tmp_path, promise, file, change):
    assert promise in doctored(honest, tmp_path, file, change).broken()


def test_the_same_run_would_not_have_fitted_a_smaller_node(honest):
    scenario, run = honest
    settings = scenario.deployment.settings
    hardware = replace(settings.hardware, ram_bytes=verify(scenario, run).peak_ram_bytes - 1)
    deployment = replace(scenario.deployment, settings=replace(settings, hardware=hardware))
    assert list(verify(replace(scenario, deployment=deployment), run).broken()) == [Promise.WITHIN_BUDGET]


def test_a_run_of_another_scenario_is_an_error_not_a_verdict(honest, tmp_path):
    with pytest.raises(ScenarioError, match="node 999 is not in this scenario"):
        doctored(honest, tmp_path, "frames", lambda frames: [frames[0] | {"src": 999}])
