"""Whole meshes whose nodes are not told the time, in each driver."""

import csv
import json
import shutil
import signal
from dataclasses import replace

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from meshjoin.deployment import Hardware, MacKind, Radio
from meshjoin.emulator.parallel.simulation import new_simulation
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.lab.swarm import run_seed
from meshjoin.listening import GUARD_US
from meshjoin.net.pools import SMALLEST_RAM_BYTES
from meshjoin.net.reckoning import Reckoning
from meshjoin.node.footprint import smallest_ram_bytes
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Fault, ScenarioError
from meshjoin.scenario.read import as_it_happened, read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.client import Client
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.results import Results
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from meshjoin.wire.time_frames import is_about_time
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, once, ports, showers
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, columns_of, complete, line_of, summary
from tests.support.thief import revoke

SAMPLED = Radio(mac=MacKind.SAMPLED)
RADIOS = pytest.mark.parametrize("radio", (Radio(), SAMPLED), ids=("scheduled", "sampled"))
GAUGE, PROBE = 2, 3


def valley(drift_ppm=100, **options):
    mesh = columns_of("base", "relay", "rain soil", **options).drifting(drift_ppm).running(FLASH_FLOOD, TOTAL)
    mesh.measure(**STORM)
    return mesh


def listing(mesh, window_s):
    return [report for report in mesh.reports(window_s) if report.query == "flash_flood"]


def saved(mesh):
    return pq.read_table(mesh.folder / "saved.parquet")


@RADIOS
def test_every_window_is_complete_and_stamps_are_within_milliseconds(radio):
    mesh = valley(radio=radio)
    verdict = mesh.verdict()
    assert verdict.ok and verdict.delivery.complete_at_first == verdict.delivery.windows == 32
    errors_ms = pc.abs(pc.subtract(saved(mesh)["stamp"], saved(mesh)["ts"]))
    assert 0 < pc.max(errors_ms).as_py() <= 60


@RADIOS
def test_a_mesh_that_loses_power_gets_the_time_again_by_itself(radio):
    mesh = line_of("base", *["relay"] * 5, "rain", "soil", radio=radio).drifting(100).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(300).fault("crash", *range(1, 8), for_s=45)
    mesh.keeps_every_promise()
    assert mesh.story_of(360) == [complete(rows=9)]


@pytest.mark.slow
@pytest.mark.parametrize(
    "mac", (MacKind.SCHEDULED, pytest.param(MacKind.SAMPLED, marks=known_issue("late-on-the-sampled-radio")))
)
def test_so_does_a_deep_one_whose_links_are_poor(mac):
    mesh = line_of("base", *["relay"] * 24, "rain", "soil", radio=Radio(mac=mac, loss=0.3))
    mesh.drifting(100).running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(300).fault("crash", *range(1, 27), for_s=45)
    broken = mesh.verdict().broken()
    assert set(broken) <= {Promise.ON_TIME}
    promised(not broken, broken)


@RADIOS
def test_readings_taken_without_the_time_are_dated_and_joined_when_the_node_is_back(radio):
    mesh = valley(radio=radio, seconds=1_200)
    mesh.run_to(300).fault("partition", GAUGE, PROBE, for_s=400)
    mesh.run_to(310).fault("crash", GAUGE, PROBE, for_s=5)
    assert mesh.run_to(690).node(GAUGE).timed.node is None
    mesh.keeps_every_promise()
    first, *_, last = listing(mesh, 480)
    assert first.missing and (last.status, last.total_rows) == ("complete", 9)


def test_readings_with_no_dated_record_before_them_leave_a_hole_that_is_named():
    mesh = valley(seconds=1_200)
    mesh.run_to(300).fault("partition", GAUGE, for_s=400)
    mesh.run_to(310).fault("wipe", GAUGE, for_s=5)
    mesh.run_to(600).fault("crash", GAUGE, for_s=5)
    mesh.keeps_every_promise()
    assert saved(mesh)["stamp"].null_count == len(range(321_402, 600_000, 10_000))
    assert (listing(mesh, 480)[-1].missing, listing(mesh, 480)[-1].causes) == ([GAUGE], ["hole"])
    assert listing(mesh, 630)[-1].status == "complete"


@RADIOS
@pytest.mark.parametrize("kind", ("crash", "wipe", "sleep"))
def test_a_node_that_missed_a_change_of_key_gets_that_and_then_the_time(radio, kind):
    mesh = columns_of("base", "relay relay", "rain soil", seconds=900, radio=radio).drifting(100)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.fault("crash", 1)
    mesh.fault(kind, 4, for_s=420)
    revoke(mesh.run_to(270), 1)
    mesh.keeps_every_promise()
    assert mesh.story_of(690) == [complete(rows=9)]


def test_the_time_is_not_told_under_a_key_that_has_been_revoked():
    mesh, frames = columns_of("base", "relay relay", "rain soil", seconds=600).drifting(100), []
    mesh.running(FLASH_FLOOD).fault("crash", 1, for_s=300)
    revoke(mesh.run_to(270), 1)
    mesh.run_to(450).simulation.eavesdrop(frames.append)
    assert mesh.run_to(800).node(1).timed.node is None
    assert {frame.src for frame in frames if is_about_time(frame) and frame.key == 0} == {1}


def with_a_wrong_gateway(mesh, by_s):
    """Its radio tells a time that is out by so much, as its base does not."""
    mesh.simulation.world.motes[0].clock.keeper.reckoning = Reckoning(0, by_s * 1_000_000, 0, 0)


def errors_s(mesh):
    clocks = (mesh.simulation.world.motes[node].clock for node in (1, GAUGE, PROBE))
    return [round(clock._lead_us(1000 * mesh.simulation.now_ms) / 1e6) for clock in clocks]


@RADIOS
@pytest.mark.parametrize("by_s", (86_400, 30, -200))
def test_a_gateway_that_is_wrong_for_a_few_minutes_misleads_nobody(radio, by_s):
    mesh = valley(radio=radio, seconds=900)
    with_a_wrong_gateway(mesh.run_to(500), by_s)
    with_a_wrong_gateway(mesh.run_to(750), 0)
    assert errors_s(mesh) == [0, 0, 0]
    assert not mesh.verdict().broken()


def test_neighbours_that_lack_the_pulses_keep_in_step_with_each_other():
    mesh = valley(radio=SAMPLED, seconds=900)
    with_a_wrong_gateway(mesh.run_to(500), -200)
    for now_s in range(510, 760, 10):
        motes = mesh.run_to(now_s).simulation.world.motes
        relay_us, *others_us = (motes[node].clock._lead_us(10**6 * now_s) for node in (1, GAUGE, PROBE))
        assert all(abs(each - relay_us) < GUARD_US for each in others_us)


@RADIOS
@pytest.mark.parametrize("is_rebooted", (False, True))
def test_a_mesh_that_has_taken_a_false_time_gives_it_up_and_is_complete_again(radio, is_rebooted):
    mesh = valley(radio=radio, seconds=3_600)
    with_a_wrong_gateway(mesh.run_to(300), 86_400)
    mesh.fault("crash", 1, GAUGE, PROBE, for_s=5)
    with_a_wrong_gateway(mesh.run_to(400), 0)
    assert errors_s(mesh) == [86_400] * 3
    if is_rebooted:
        mesh.fault("crash", 1, GAUGE, PROBE, for_s=5)
    assert errors_s(mesh.run_to(2_100)) == [0, 0, 0]
    mesh.run_to(2_400)
    assert [(each.status, each.rows) for each in listing(mesh, 2_280)] == [("complete", 9)]
    assert (listing(mesh, 240)[-1].status, set(listing(mesh, 330)[-1].causes)) == ("complete", {"hole"})


def test_a_gateway_whose_date_stays_too_early_costs_no_reading_that_was_saved():
    def kept():
        log = mesh.node(GAUGE).timed.node._source.log
        return sum(len(stretch[2]) for stretch in log.read(3_600_000, 3_900_000, mesh.simulation.now_ms))

    mesh = valley(seconds=9_000).run_to(4_000)
    assert kept() == 30
    with_a_wrong_gateway(mesh, -3_000)
    assert errors_s(mesh.run_to(6_000)) == [-3_000] * 3
    with_a_wrong_gateway(mesh, 0)
    assert errors_s(mesh.run_to(8_500)) == [0, 0, 0]
    assert kept() == 30
    mesh.fault("crash", GAUGE, for_s=5)
    mesh.run_to(8_900)
    assert kept() == 30 and listing(mesh, 8_790)[-1].status == "complete"


def test_readings_that_were_stamped_by_an_early_time_reach_no_report_without_their_doubt():
    mesh = valley(seconds=6_000)
    with_a_wrong_gateway(mesh.run_to(300), -200)
    assert errors_s(mesh.run_to(2_400)) == [-200] * 3
    with_a_wrong_gateway(mesh.run_to(3_000), 0)
    assert errors_s(mesh.run_to(5_400)) == [0, 0, 0]
    last = listing(mesh.run_to(5_900), 2_400)[-1]
    stated = Results(mesh.archive, mesh.deployment, None, "run").describe(last).doubtful_time
    assert last.total_rows and {each.node for each in stated if each.bound_ms > 200_000} == {GAUGE, PROBE}


@pytest.fixture(scope="module")
def doubted():
    """Two nodes are cut off for an hour, with the worst crystals that are allowed."""
    mesh = valley(drift_ppm=500, seconds=4_800)
    mesh.run_to(300).fault("partition", GAUGE, PROBE, for_s=3_600)
    mesh.keeps_every_promise()
    return mesh


def test_doubt_is_stated_in_the_reports_that_follow_its_arrival_and_names_nobody(doubted):
    results = Results(doubted.archive, doubted.deployment, None, "run")
    first, *_, last = map(results.describe, listing(doubted, 3_600))
    assert first.doubtful_time == [] and last.status == "complete"
    assert {each.node for each in last.doubtful_time} == {GAUGE, PROBE}
    assert all(each.start_ms < 3_630_000 + each.bound_ms > 2_000 for each in last.doubtful_time)
    for window_s in 330, 4_020:
        assert results.describe(listing(doubted, window_s)[-1]).doubtful_time == []


def test_doubt_is_stated_in_the_exports(doubted):
    results, archive = Results(doubted.archive, doubted.deployment, None, "run"), doubted.archive
    windows = pa.concat_tables(
        ResultsExport(results, archive.queries()[:1], 0, 5_000_000).tables()
    ).to_pylist()
    nodes = {row["window_start_ms"]: row["doubtful_time_nodes"] for row in windows}
    assert (nodes[330_000], nodes[3_600_000], nodes[4_020_000]) == (0, 2, 0)
    export = ReadingsExport(results, doubted.deployment.settings.tables["rain"], [GAUGE], 300_000, 4_500_000)
    stated = {row["ts"]: row["time_doubt_ms"] for row in pa.concat_tables(export.tables()).to_pylist()}
    own = [row for row in saved(doubted).to_pylist() if row["node"] == GAUGE and row["stamp"] in stated]
    assert len(own) > 400 and any(stated.values())
    assert all(abs(row["stamp"] - row["ts"]) <= (stated[row["stamp"]] or 1_000) for row in own)


def with_stamps(change):
    def doctor(run):
        rows = pq.read_table(run / "saved.parquet").to_pylist()
        for row in (row for row in rows if row["node"] == GAUGE and 4_700_000 < row["ts"] < 4_710_000):
            row["stamp"] = change(row["stamp"])
        pq.write_table(pa.Table.from_pylist(rows), run / "saved.parquet")

    return doctor


def with_a_needless_doubt(run):
    with (run / "doubtful_time.csv").open("a") as file:
        csv.writer(file).writerow((GAUGE, 4_700_000, 4_800_000, 2_000))


def with_a_doubt_left_out(run):
    table = pq.read_table(run / "reports.parquet")
    rows = table.to_pylist()
    [row for row in rows if row["doubtful_time"] and row["query"] == "flash_flood"][5]["doubtful_time"] = []
    pq.write_table(pa.Table.from_pylist(rows, table.schema), run / "reports.parquet")


@pytest.mark.parametrize(
    ("doctor", "promise", "complaint"),
    [
        (with_stamps(lambda stamp: stamp + 1_200), Promise.DATED, "further out than was said"),
        (with_stamps(lambda stamp: stamp - 10_100), Promise.DATED, "do not rise"),
        (with_stamps(lambda stamp: stamp + 1), Promise.EXACT, "false or repeated"),
        (with_stamps(lambda stamp: None), Promise.DATED, "left readings undated"),
        (with_a_needless_doubt, Promise.DATED, "had long been in reach"),
        (with_a_doubt_left_out, Promise.DATED, "does not list a doubt"),
    ],
)
def test_verify_finds_what_is_wrong_with_the_stamps(doubted, tmp_path, doctor, promise, complaint):
    doctor(run := shutil.copytree(doubted.folder, tmp_path / "run"))
    world = doubted.simulation.world
    measured = replace(doubted.scenario, readings={n: world.motes[n].sensor.trace for n in (GAUGE, PROBE)})
    assert any(complaint in each for each in verify(measured, run, world.outages).broken()[promise])


def test_verify_demands_that_the_hole_of_an_undated_reading_is_named(tmp_path):
    mesh = valley(seconds=1_200)
    mesh.run_to(300).fault("partition", GAUGE, for_s=400)
    mesh.run_to(310).fault("wipe", GAUGE, for_s=5)
    mesh.run_to(600).fault("crash", GAUGE, for_s=5)
    mesh.keeps_every_promise()
    table = pq.read_table(mesh.folder / "reports.parquet")
    rows = table.to_pylist()
    [row for row in rows if row["window_start"] == 480_000][-1].update(missing=[], gaps=[], status="complete")
    pq.write_table(pa.Table.from_pylist(rows, table.schema), mesh.folder / "reports.parquet")
    world = mesh.simulation.world
    measured = replace(mesh.scenario, readings={n: world.motes[n].sensor.trace for n in (GAUGE, PROBE)})
    assert {Promise.NEVER_PARTIAL, Promise.EXACT} & verify(
        measured, mesh.folder, world.outages
    ).broken().keys()


@pytest.fixture
def generated(tmp_path):
    recipe = Recipe(nodes=10, queries=2, gateways=1, warmup_s=240, duration_s=540, must_last_season=False)
    scenario = build_scenario(recipe, tmp_path / "scenario").with_drift(100)
    some = tuple(scenario.readings)[:4]
    faults = Fault(300_000, 400_000, "partition", some), Fault(320_000, 325_000, "crash", some)
    write_scenario(replace(scenario, faults=(*faults, Fault(430_000, 445_000, "pause", some))))
    return read_scenario(scenario.folder)


def test_workers_give_the_same_run(generated, tmp_path):
    for workers in 0, 2:
        new_simulation(generated, tmp_path / str(workers), "auto", 1, workers).run_to_end()
    for name in "frames.parquet", "saved.parquet", "reports.parquet":
        assert pq.read_table(tmp_path / "0" / name) == pq.read_table(tmp_path / "2" / name)
    assert verify(generated, tmp_path / "2").violations == ()


def test_it_runs_as_real_processes_and_resumes_after_a_kill(generated, tmp_path):
    run = tmp_path / "run"
    with commands(tmp_path / "log") as start:
        first = start("run", generated.folder, "--out", run, "--speed", 40)
        with once(lambda: (run / "api.json").exists() and Client.for_run(run)) as client:
            once(lambda: any(report.window_end_ms >= 420_000 for report in client.reports()))
        first.kill()
        first.wait()
    LiveRun(generated, run, Options(speed=40, resume=True)).run()
    assert verify(as_it_happened(generated, run), run).violations == ()


@pytest.mark.parametrize("workers", ((), ("--workers", 2)), ids=("processes", "pooled"))
def test_a_deployment_keeps_time_and_is_verified(tmp_path, workers):
    scenario, folder = showers(tmp_path / "first"), tmp_path / "base"
    assert (
        meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports()).returncode
        == 0
    )
    faults = (Fault(250_000, 260_000, "crash", (3, 4)),)
    write_scenario(replace(scenario, folder=tmp_path / "drifting", faults=faults).with_drift(40))
    write_scenario(replace(scenario, folder=tmp_path / "worse").with_drift(41))
    refused = meshjoin("emulate", tmp_path / "worse", "--base", folder)
    assert refused.returncode == 2 and "allows for, 40 ppm" in refused.stderr
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        start("serve", folder)
        emulator = start("emulate", tmp_path / "drifting", "--base", folder, "--speed", 40, *workers)
        once(lambda: any(report.window_end_ms >= 420_000 for report in client.reports()))
        emulator.send_signal(signal.SIGTERM)
        emulator.wait(PATIENCE_S)
    verdict = json.loads(meshjoin("verify", tmp_path / "drifting", folder, "--json").stdout)
    assert verdict["violations"] == [] and verdict["delivery"]["complete_at_first"] >= 3


def test_a_generated_scenario_drifts_and_its_run_is_traced_and_reported(tmp_path):
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    small = "--preset", "small", "--nodes", 8, "--queries", 1, "--duration-s", 420, "--no-must-last-season"
    assert meshjoin("scenario", "new", scenario, *small, "--drift-ppm", 501).returncode == 2
    assert meshjoin("scenario", "new", scenario, *small, "--drift-ppm", 40).returncode == 0
    assert meshjoin("simulate", scenario, "--out", run).returncode == meshjoin("report", run).returncode == 0
    assert "When(" in (trace := meshjoin("trace", run, "--to", 60).stdout) and "Now(" in trace


def test_a_crystal_beyond_the_limit_is_refused(generated):
    path = generated.folder / "scenario.toml"
    path.write_text(path.read_text().replace("drift_ppm = 100", "drift_ppm = 501"))
    with pytest.raises(ScenarioError, match=r"scenario.toml:\d+: air.drift_ppm: .* 500"):
        read_scenario(generated.folder)


@pytest.mark.parametrize("is_sampled", (False, True))
def test_the_swarm_draws_drift_beside_the_other_faults(is_sampled):
    outcome = run_seed(3, is_sampled=is_sampled, drifts=True)
    assert "ppm of drift" in outcome.summary and outcome.problems == ()


def test_neighbours_that_cannot_hear_do_not_keep_a_rebooted_gauge_from_the_time():
    gauge, deaf = 2, (3, 4)
    mesh = columns_of("base", "relay", "rain relay relay", seconds=1_500).drifting(40)
    mesh.with_links({(src, dst): 0 for src in range(5) for dst in deaf if src != dst})
    mesh.running(summary("wet", "SELECT node, ts, mm FROM rain")).measure(**STORM)
    for at_s in range(900, 1_500, 150):
        mesh.run_to(at_s).fault("crash", gauge, for_s=2)
        [first, *_] = mesh.run_to(at_s + 149).reports(at_s + 60)
        assert (first.rows, first.missing) == (3, [])


@RADIOS
def test_the_least_ram_that_admission_accepts_is_enough_beside_the_clock(radio):
    def mesh_with(ram_bytes):
        hardware = Hardware(ram_bytes=ram_bytes)
        return columns_of("base", *["rain soil"] * 4, hardware=hardware, radio=radio, seconds=240).drifting(
            40
        )

    least_bytes = smallest_ram_bytes(mesh_with(SMALLEST_RAM_BYTES).deployment.settings)
    small = mesh_with(least_bytes - 1).running()
    refused = small.base.catalog_api.submit(240_000, FLASH_FLOOD)
    assert f"would need {least_bytes:,} bytes of RAM" in refused.reason
    mesh = mesh_with(least_bytes).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.keeps_every_promise()
