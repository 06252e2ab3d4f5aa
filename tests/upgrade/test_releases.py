"""What earlier releases really wrote opens whole. `tests/support/releases.py` made the fixtures."""

import json
import lzma
import re
from contextlib import closing
from hashlib import sha256
from itertools import count
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from meshjoin.cli.run import _send_backlog
from meshjoin.emulator.flash import Chip
from meshjoin.emulator.flash_migrations import LABEL, upgrade_flash
from meshjoin.emulator.migrations import FOLDER_VERSION
from meshjoin.emulator.upgrade import scenario_of, scenario_to_resume
from meshjoin.node.log import Log, saved_times
from meshjoin.serve import logs
from meshjoin.serve.broker import Broker
from meshjoin.serve.mqtt import Publisher
from tests.support.commands import meshjoin
from tests.support.releases import FIXTURES, KILLED_MS, Served, has_all_of, unpack, unused_port

COMMITS = sorted(path.name.partition(".")[0] for path in FIXTURES.iterdir())
each_release = pytest.mark.parametrize("commit", COMMITS)


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def assert_verifies(folder, run):
    verified = meshjoin("verify", folder / "scenario", folder / run)
    assert verified.returncode == 0, verified.stdout + verified.stderr


@each_release
def test_a_killed_run_comes_back_with_all_that_it_had_served_and_ends_well(tmp_path, commit):
    then = unpack(commit, tmp_path)
    tokens = json.loads((tmp_path / "killed" / "api.json").read_text())
    with Served(tmp_path, "killed", "--resume", "--keep-serving", "--port", unused_port()) as run:
        run.until(lambda: json.loads((run.out / "run.json").read_text())["finished"])
        now = run.until(run.everything)
        for role in "operator", "viewer":
            assert run.call("GET", "/identity", tokens[f"{role}_token"])["role"] == role
    assert len(then["reports"]) > 50 and sum(map(len, then["rows"].values())) > 100
    for before, after in zip(then["reports"], now["reports"], strict=False):
        assert has_all_of(after, before), (before, after)
    assert len(now["reports"]) > len(then["reports"])
    assert {path: now["rows"][path] for path in then["rows"]} == then["rows"]
    assert has_all_of(now["tables"], then["tables"]) and len(then["tables"]) == 2
    assert has_all_of(now["questions"], then["questions"]) and then["questions"][0]["rows"]
    texts = [
        [(q["name"], q["query_id"], q["sql"], q["state"]) for q in each["queries"]] for each in (then, now)
    ]
    assert texts[0] == texts[1] and {state for *_, state in texts[0]} == {"running", "paused", "refused"}
    assert_verifies(tmp_path, "killed")


@each_release
def test_a_finished_run_verifies_and_has_a_report(tmp_path, commit):
    unpack(commit, tmp_path)
    assert_verifies(tmp_path, "finished")
    assert meshjoin("report", tmp_path / "finished").returncode == 0


@each_release
def test_and_is_exported_and_its_store_left_as_it_was(tmp_path, commit):
    unpack(commit, tmp_path)
    before = (store := (run := tmp_path / "finished") / "base.sqlite").read_bytes()
    watched = meshjoin("query", "watch", "--after", 0, "--json", "--run", run)
    assert watched.returncode == 0, watched.stderr
    reports = [*map(json.loads, watched.stdout.splitlines())]
    assert [each["report"] for each in reports] == pq.read_table(run / "reports.parquet")[
        "report"
    ].to_pylist()
    exported = meshjoin("export", "results", reports[-1]["query"], "--run", run)
    assert exported.returncode == 0 and len(exported.stdout.splitlines()) > 1 and store.read_bytes() == before


def test_a_trace_of_its_frames_says_what_that_release_said(tmp_path):
    unpack("26dd028", tmp_path)
    traced = meshjoin("trace", tmp_path / "finished").stdout
    assert all(word in traced for word in ("Contents(", "Logged(", "Packed(", "Beacon(", "Dispatch("))
    traced = traced.replace("is_ping=", "probe=").replace("pinged=", "probed=")  # that release's names
    assert sha256(traced.encode()).hexdigest()[:16] == "39a3592288b7e021"


@each_release
def test_its_reports_can_still_be_sent_to_a_broker(tmp_path, monkeypatch, capsys, commit):
    unpack(commit, tmp_path)
    monkeypatch.setattr(Publisher, "finish", lambda *_: None)
    monkeypatch.setattr(logs, "log_to", lambda _: None)
    scenario = scenario_to_resume(run := tmp_path / "finished", tmp_path / "scenario")
    _send_backlog(Broker.parse(f"mqtt://127.0.0.1:{unused_port()}"), scenario, run)
    reports = pq.read_metadata(run / "reports.parquet").num_rows
    assert f"to take {reports} reports" in capsys.readouterr().out


@each_release
def test_a_rollback_to_before_the_upgrade_is_made_good(tmp_path, commit):
    """It brings back a store, and flash, of the old version."""
    unpack(commit, tmp_path)
    with Served(tmp_path, "killed", "--resume", "--port", unused_port()) as run:
        run.wait(KILLED_MS + 10_000)
        struck = meshjoin("fault", "rollback", 0, 1, "--back", 500, "--for", 10, "--run", run.out)
        assert struck.returncode == 0, struck.stderr
        assert run.process.wait() == 0, (tmp_path / "output.txt").read_text()
    assert_verifies(tmp_path, "killed")


@each_release
def test_a_log_that_had_wrapped_still_covers_all_its_readings(tmp_path, commit):
    unpack(commit, tmp_path)
    settings = scenario_to_resume(tmp_path / "killed", tmp_path / "scenario").deployment.settings
    table, size = settings.tables["rain"], settings.hardware.flash_bytes
    path = tmp_path / "killed" / "nodes" / "1.flash"
    assert path.read_bytes().endswith(LABEL)
    with closing(Chip.in_file(path, size)) as chip:
        saved_ms = saved_times(chip, table, size)
        [stretch, *_] = Log(chip, table, size, now_ms := saved_ms[-1] + 1).read(0, now_ms, now_ms)
    assert saved_ms[0] > 100_000
    assert [ts for ts, _ in stretch.readings][-100:] == saved_ms[-100:]


@each_release
def test_with_an_edited_scenario_it_is_refused_and_nothing_is_changed(tmp_path, commit):
    unpack(commit, tmp_path)
    (nodes := tmp_path / "scenario" / "nodes.csv").write_text(nodes.read_text().replace("300,150", "301,150"))
    before = contents(tmp_path)
    with pytest.raises(FileExistsError, match="another scenario"):
        scenario_to_resume(tmp_path / "killed", tmp_path / "scenario")
    assert contents(tmp_path) == before


def test_an_upgrade_that_is_killed_at_any_rename_is_finished_by_the_next_command(tmp_path, monkeypatch):
    class Killed(BaseException):
        pass

    def upgraded(folder, renames):
        left = count(renames, -1)

        def move(path, target):
            if not next(left):
                raise Killed
            return replace(path, target)

        unpack("fc189c9", folder)
        with monkeypatch.context() as patch:
            patch.setattr(Path, "replace", move)
            patch.setattr(Path, "rename", move)
            try:
                scenario_of(folder / "killed", folder / "scenario")
            except Killed:
                patch.undo()
                scenario_of(folder / "killed", folder / "scenario")
                return contents(folder), True
        return contents(folder), False

    replace = Path.replace
    whole, _ = upgraded(tmp_path / "whole", -1)
    for renames in count():
        files, was_killed = upgraded(tmp_path / str(renames), renames)
        assert files == whole
        if not was_killed:
            break
    assert renames >= 10


def test_a_newer_folder_or_flash_is_refused(tmp_path):
    unpack(COMMITS[0], tmp_path)
    facts = tmp_path / "killed" / "run.json"
    facts.write_text(json.dumps(json.loads(facts.read_text()) | {"version": FOLDER_VERSION + 1}))
    refused = meshjoin("run", tmp_path / "scenario", "--out", facts.parent, "--resume")
    assert refused.returncode == 2 and f"run folder of version {FOLDER_VERSION + 1}" in refused.stderr
    (flash := tmp_path / "1.flash").write_bytes(bytes(512) + LABEL[:-1] + b"\xff")
    with pytest.raises(OSError, match="flash of version 255"):
        upgrade_flash(flash, 512, None)


@each_release
def test_a_fixture_names_no_place_on_the_machine_that_made_it(commit):
    data = lzma.decompress((FIXTURES / f"{commit}.tar.xz").read_bytes())
    assert not re.findall(rb"/(?:tmp|work|root|home|usr|Users)/", data)
