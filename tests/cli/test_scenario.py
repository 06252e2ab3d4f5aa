"""The scenario and verify commands, run as a user runs them."""

import json
import re
import subprocess
import sys
from dataclasses import replace

from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from tests.support.commands import meshjoin
from tests.support.handmade import PROBE, Handmade
from tests.support.surveys import RAIN, STATIONS


def test_options_override_a_preset(tmp_path):
    options = [
        "--preset=small",
        "--nodes=12",
        "--weather=dry",
        "--loss=0.3",
        "--ram-bytes=9000",
        "--sparse-ids",
        "--true-loss=0.4",
        "--burst-ms=500",
    ]
    assert meshjoin("scenario", "new", tmp_path, *options).returncode == 0
    scenario = read_scenario(tmp_path)
    settings, stations = scenario.deployment.settings, scenario.deployment.stations
    assert (len(stations), len(scenario.queries), settings.radio.loss) == (13, 5, 0.3)
    assert (settings.hardware.ram_bytes, stations[-1].node > 12) == (9000, True)
    assert (scenario.air.loss, scenario.air.burst_ms, settings.must_last_season) == (0.4, 500, True)


def test_bad_input_gets_one_line_and_exit_code_2(tmp_path):
    (tmp_path / "scenario.toml").write_text("warmup_s = 1\nduration_s = soon\n")
    done = meshjoin("scenario", "check", tmp_path)
    assert (done.returncode, done.stderr) == (2, f"meshjoin: {tmp_path}/scenario.toml:2: Invalid value\n")


def test_a_misspelt_key_gets_a_warning(tmp_path):
    meshjoin("scenario", "new", tmp_path, "--preset=small", "--nodes=8")
    (tmp_path / "scenario.toml").write_text("season = 90\n" + (tmp_path / "scenario.toml").read_text())
    done = meshjoin("scenario", "check", tmp_path)
    assert (done.returncode, "scenario.toml:1: warning: the unknown key season " in done.stderr) == (0, True)


def test_imported_data_is_checked_by_the_names_that_its_owners_use(tmp_path):
    (tmp_path / "stations.csv").write_text(STATIONS)
    (tmp_path / "rain.csv").write_text(RAIN)
    sources = [f"--stations={tmp_path}/stations.csv", f"--readings=rain={tmp_path}/rain.csv"]
    unasked = meshjoin("scenario", "import", tmp_path / "out", *sources)
    assert (unasked.returncode, (tmp_path / "out").exists()) == (2, False)
    assert re.search(r"stations\.csv:6: latitude .* --skip-bad-lines", unasked.stderr)
    sources += ["--gaps=drop", "--missing=99999", "--round=pressure", "--skip-bad-lines"]
    summary = meshjoin("scenario", "import", tmp_path / "out", *sources).stdout
    assert "8 lines could not be used" in summary and "no zone are taken as UTC" in summary
    assert (saved := (tmp_path / "out/import.toml").read_text()) in summary and 'mm = "value"' in saved
    meshjoin(
        "scenario", "import", tmp_path / "again", *sources[:2], f"--description={tmp_path}/out/import.toml"
    )
    assert len({(tmp_path / each / "readings/rain.parquet").read_bytes() for each in ("out", "again")}) == 1
    done = meshjoin("scenario", "check", tmp_path / "out")
    assert done.returncode == 1
    assert "Cannot reach the base: 3 (Island)" in done.stdout
    assert "1 (Mill) is the only way to the base for 2 (Ridge)" in done.stdout


def test_the_check_says_when_the_true_links_cannot_carry_the_queries_in_time(tmp_path):
    options = ["--preset=gorge", "--nodes=40", "--weather=steady", "--queries=1", "--duration-s=1000"]
    meshjoin("scenario", "new", tmp_path, *options)
    assert "The links can carry the queries in time" in meshjoin("scenario", "check", tmp_path).stdout
    toml = tmp_path / "scenario.toml"
    toml.write_text(re.sub(r"bitrate = \d+", "bitrate = 300", toml.read_text()))
    overload = json.loads(meshjoin("scenario", "check", tmp_path, "--json").stdout)["overload"]
    assert re.match(r"air time: the routes through node \d+ would need .* s .* and have .* s", overload)


def test_the_check_and_a_simulation_both_say_which_queries_are_refused(tmp_path):
    meshjoin("scenario", "new", tmp_path / "s", "--preset=small", "--nodes=8", "--queries=1", "--faults=0")
    with (tmp_path / "s" / "queries.sql").open("a") as file:
        file.write("CREATE QUERY typo AS SELECT mmm FROM rain WINDOW TUMBLING (SIZE 1 MINUTE);\n")
        file.write("CREATE QUERY vast AS SELECT * FROM rain a, soil b WINDOW TUMBLING (SIZE 1 DAY);\n")
    typo, vast = json.loads(meshjoin("scenario", "check", tmp_path / "s", "--json").stdout)["refused"]
    assert "did you mean mm?" in typo["reason"] and vast["reason"].startswith("memory: the base")
    for command in ("scenario", "check"), ("simulate", "--out", tmp_path / "run"):
        said = meshjoin(*command, tmp_path / "s").stdout
        assert f"typo: {typo['reason']}" in said and f"vast: {vast['reason']}" in said


def test_verify_excuses_a_fault_from_outside_only_when_told_of_it(tmp_path):
    run = Handmade(tmp_path / "run")
    write_scenario(replace(run.scenario, folder=tmp_path / "scenario"))
    run.hold_back(150_000, [PROBE], until_ms=230_000)
    run.write()
    untold = meshjoin("verify", tmp_path / "scenario", run.folder)
    assert (untold.returncode, untold.stdout.count("BROKEN")) == (1, 1)
    (tmp_path / "extra.csv").write_text(f"start_s,end_s,kind,nodes\n190,200,sleep,{PROBE}\n")
    told = meshjoin(
        "verify", tmp_path / "scenario", run.folder, "--also-faults", tmp_path / "extra.csv", "--json"
    )
    assert (told.returncode, json.loads(told.stdout)["delivery"]["revisions"]) == (0, 1)


def test_help_loads_no_heavy_library():
    probe = (
        "import sys, meshjoin.cli.main; print({'numpy', 'pyarrow', 'duckdb', 'sqlglot'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", probe], text=True).strip() == "set()"
