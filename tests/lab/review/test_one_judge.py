"""`meshjoin report` and `meshjoin verify` give the same verdict, whatever operators did to a run."""

import json
from dataclasses import replace

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import Fault
from meshjoin.scenario.read import as_it_happened
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.verify.verdict import verify
from tests.support.commands import meshjoin


def operated_until(stop_s, folder, fault=None):
    """The scenario's query is replaced, first with a mistake, and then paused and resumed."""
    scenario = generate(replace(PRESETS["small"], nodes=16, queries=1), folder / "scenario")
    (query,), simulation = scenario.queries, Simulation(scenario, folder / "run")
    if fault:
        simulation.inject(fault)
    for at_s, change in (
        (
            350,
            lambda catalog_api, now_ms: catalog_api.submit(
                now_ms, query.sql.replace("SELECT", "SELECT g.nil,"), replace=True
            ),
        ),
        (
            400,
            lambda catalog_api, now_ms: catalog_api.replace(
                now_ms, query.sql.replace("30 SECONDS", "1 MINUTE")
            ),
        ),
        (610, lambda catalog_api, now_ms: catalog_api.pause(now_ms, query.name)),
        (700, lambda catalog_api, now_ms: catalog_api.resume(now_ms, query.name)),
    ):
        if at_s < stop_s:
            simulation.run_until(at_s * 1000)
            change(simulation.base.catalog_api, simulation.now_ms)
    simulation.run_until(min(round(stop_s * 1000), scenario.deployment.settings.finish_ms))
    simulation.finish()
    # These two mark a run as one in real time, which alone has an API.
    facts = json.loads((folder / "run" / "run.json").read_text())
    (folder / "run" / "run.json").write_text(json.dumps(facts | {"speed": 1}))
    (folder / "run" / AUDIT_NAME).touch()
    return as_it_happened(scenario, folder / "run")


def exit_codes(folder):
    verified = meshjoin("verify", folder / "scenario", folder / "run")
    reported = meshjoin("report", folder / "run")
    assert "Traceback" not in verified.stderr + reported.stderr
    return verified.returncode, reported.returncode


@pytest.mark.parametrize("stop_s", [100, 1_000.2, 1e6], ids=["in warm-up", "stopped", "to its end"])
def test_both_commands_pass_an_honest_run(stop_s, tmp_path):
    operated_until(stop_s, tmp_path)
    assert exit_codes(tmp_path) == (0, 0)


def test_both_miss_a_window_that_was_due_before_the_stop(tmp_path):
    operated_until(1_000.2, tmp_path)
    reports = pq.read_table(path := tmp_path / "run" / "reports.parquet")
    pq.write_table(reports.filter(pc.field("window_end") < 900_000), path)
    assert exit_codes(tmp_path) == (1, 1)
    assert "window to 900 s: never reported" in (tmp_path / "run" / "report.html").read_text()


@pytest.mark.parametrize("node", [0, 3])
@pytest.mark.parametrize("kind", ["crash", "sleep", "partition", "wipe", "rollback"])
def test_a_run_may_be_stopped_in_the_middle_of_a_fault(kind, node, tmp_path):
    scenario = operated_until(1_100, tmp_path, Fault(900_000, 1_200_000, kind, (node,), back_ms=100_000))
    verdict = verify(scenario, tmp_path / "run")
    assert (verdict.violations, verdict.stopped_ms) == ((), 1_100_000)
