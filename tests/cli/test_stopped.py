"""The commands that read the past take a folder in which nothing runs."""

import csv
import json
import shutil
from contextlib import closing

import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import Access
from meshjoin.store.paths import WritersLock
from tests.support.commands import meshjoin
from tests.support.site_changes import hear
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture(scope="module")
def simulated(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stopped")
    recipe = Recipe("basin", nodes=12, weather=Weather.STORM, warmup_s=240, duration_s=600, queries=1)
    write_scenario(build_scenario(recipe, folder / "basin"))
    assert meshjoin("simulate", folder / "basin", "--out", folder / "run").returncode == 0
    return folder / "run"


def test_a_simulations_reports_are_watched_and_exported(simulated):
    [query] = json.loads(meshjoin("query", "list", "--json", "--run", simulated).stdout)
    watched = meshjoin("query", "watch", "--after", 0, "--json", "--run", simulated)
    exported = meshjoin("export", "results", query["name"], "--run", simulated)
    assert (watched.returncode, exported.returncode) == (0, 0) and "No base runs in" in exported.stderr
    numbers = {json.loads(line)["report"] for line in watched.stdout.splitlines()}
    _warm_up, *rows = csv.DictReader(exported.stdout.splitlines())
    assert {int(row["report"]) for row in rows} == numbers != set()


def test_their_ids_are_those_that_the_run_gave(simulated, tmp_path):
    def ids(run):
        watched = meshjoin("query", "watch", "--after", 0, "--json", "--run", run).stdout
        return [json.loads(line)["id"] for line in watched.splitlines()]

    assert ids(simulated) == ids(simulated)
    served = shutil.copytree(simulated.parent, tmp_path / "copy") / "run"
    (access := Access.new("127.0.0.1", 1)).save(served)
    assert {each.startswith(access.run_id) for each in ids(served)} == {True}


@pytest.mark.parametrize(
    "command", ["alarm history", "alarm list", "mark list", "fleet list", "export readings rain"]
)
def test_so_is_the_rest_of_its_record(simulated, command):
    done = meshjoin(*command.split(), "--run", simulated)
    assert done.returncode == 0 and done.stdout, done.stderr


def test_a_rule_is_tried_on_the_archive_of_a_run_that_has_ended(tmp_path):
    recipe = Recipe("basin", nodes=8, weather=Weather.DRY, warmup_s=240, duration_s=900, queries=1)
    write_scenario(scenario := build_scenario(recipe, tmp_path / "basin"))
    (simulation := Simulation(scenario, tmp_path / "run", "auto", 1)).run_until(200_000)
    archiver = simulation.base.archiver
    archiver.put(200_000, "soil", archiver.judge(200_000, "soil", 300_000, 0, 0, True).schedule)
    simulation.run_to_end()
    sql = "CREATE QUERY damp AS SELECT DISTINCT node FROM soil WINDOW TUMBLING (SIZE 1 MINUTE)"
    tried = meshjoin("alarm", "try", sql, "--place", "node", "--json", "--run", tmp_path / "run")
    probes = {each.node for each in scenario.deployment.stations if each.kind == "soil"}
    assert {each["place"]["node"] for each in json.loads(tried.stdout)["tried"]["alarms"]} == probes != set()


def test_a_deployment_whose_base_is_down_gives_its_past_and_not_its_present(tmp_path):
    with life_of(site := new_site(tmp_path), 10, Gateway()) as life:
        hear(life)
    assert "flash_flood" in meshjoin("query", "show", "flash_flood", "--run", site).stdout
    assert meshjoin("alarm", "list", "--ended", "--run", site).returncode == 0
    assert meshjoin("alarm", "list", "--run", site).returncode == 3
    with closing(WritersLock(site / "base.sqlite")):
        assert meshjoin("alarm", "history", "--run", site).returncode == 3
