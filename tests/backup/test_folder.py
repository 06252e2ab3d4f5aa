import json
import shutil
import sqlite3
import stat
import zipfile
from contextlib import closing
from datetime import UTC, datetime
from functools import partial

import pytest

from meshjoin.backup import folder as folders
from meshjoin.backup.file import LIST_NAME
from meshjoin.emulator.run_backup import kind_of
from meshjoin.emulator.run_folder import key_of
from meshjoin.emulator.upgrade import scenario_of
from meshjoin.serve.client import Client
from meshjoin.service.config import Config
from meshjoin.service.folder import Folder
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.recovery import place_log
from meshjoin.store.store import Store
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mesh import TOTAL
from tests.support.releases import KILLED_MS, Served, unpack, unused_port
from tests.support.scenarios import table

restore = partial(folders.restore, kind_of=kind_of)


def back_up(folder, path, scenario=None):
    return folders.back_up(folder, path, kind_of(folder, scenario))


@pytest.fixture
def stopped(tmp_path):
    """A run of the release 26dd028, as a kill left it."""
    unpack("26dd028", tmp_path)
    return tmp_path / "killed"


@pytest.fixture
def backup(stopped, tmp_path):
    back_up(stopped, path := tmp_path / "backup.zip", tmp_path / "scenario")
    return path


def files_in(folder):
    return {
        path.relative_to(folder).as_posix(): path.read_bytes() for path in folder.rglob("*") if path.is_file()
    }


def test_a_running_base_is_backed_up_and_goes_on_elsewhere_with_every_promise_kept(tmp_path):
    unpack("26dd028", here := tmp_path / "here")
    (there := tmp_path / "there").mkdir()
    with Served(here, "killed", "--resume", "--speed", "5", "--port", unused_port()) as run:
        run.wait(KILLED_MS + 30_000)
        run.call("PUT", "/tables/limits", text="catchment,most\n1,3.5\n2,4\n")
        before, token = run.everything(), json.loads((run.out / "api.json").read_text())["viewer_token"]
        made = meshjoin("backup", run.out, there / "monday.zip")
        assert made.returncode == 0, made.stderr
        run.wait(run.get("/status")["now_ms"] + 5_000)
    shutil.rmtree(here)

    restored = meshjoin("restore", there / "monday.zip", there / "run")
    assert f"run {there}/run/scenario --out {there}/run --resume" in restored.stdout, restored.stderr
    (there / "scenario").symlink_to(there / "run" / "scenario")
    with Served(there, "run", "--resume", "--speed", "30", "--keep-serving", "--port", unused_port()) as run:
        run.until(lambda: json.loads((run.out / "run.json").read_text())["finished"])
        after = run.until(run.everything)
        assert run.call("GET", "/identity", token)["role"] == "viewer"
    assert after["reports"][: len(before["reports"])] == before["reports"]
    assert {path: after["rows"][path] for path in before["rows"]} == before["rows"]
    assert (after["tables"], after["questions"]) == (before["tables"], before["questions"])
    assert [row["kind"] for row in table(there / "run" / "outages.csv")] == ["crash", "crash"]
    verified = meshjoin("verify", there / "scenario", there / "run")
    assert verified.returncode == 0, verified.stdout


def test_a_backup_before_an_upgrade_upgrades_nothing_and_keeps_its_secrets(stopped, backup, tmp_path):
    restore(backup, restored := tmp_path / "restored")
    for folder in stopped, restored:
        assert "version" not in json.loads((folder / "run.json").read_text())
        with closing(sqlite3.connect(folder / "base.sqlite")) as db:
            assert db.execute("PRAGMA user_version").fetchone() == (4,)
    then, now = files_in(stopped), files_in(restored)
    kept = "mesh.key", "api.json", "audit.jsonl", "resume.log", "nodes/1.flash"
    assert [now[name] for name in kept] == [then[name] for name in kept]
    assert files_in(restored / "scenario") == files_in(tmp_path / "scenario")
    for secret in backup, restored / "mesh.key", restored / "api.json":
        assert stat.S_IMODE(secret.stat().st_mode) == 0o600


def test_a_part_that_is_linked_to_another_disk_goes_along(stopped, tmp_path):
    (stopped / "nodes").symlink_to((stopped / "nodes").rename(tmp_path / "second disk"))
    back_up(stopped, tmp_path / "backup.zip", tmp_path / "scenario")
    restore(tmp_path / "backup.zip", restored := tmp_path / "restored")
    assert (restored / "nodes" / "1.flash").read_bytes() == (stopped / "nodes" / "1.flash").read_bytes()


def test_a_finished_run_comes_back_with_its_records(stopped, tmp_path):
    back_up(tmp_path / "finished", tmp_path / "backup.zip")
    shutil.rmtree(tmp_path / "scenario")
    restore(tmp_path / "backup.zip", tmp_path / "restored")
    assert meshjoin("report", tmp_path / "restored").returncode == 0


def test_a_deployment_goes_on_in_another_folder_while_its_nodes_live_on(tmp_path):
    def reported_after(client, time_ms):
        return once(lambda: [each for each in client.reports() if each.window_start_ms >= time_ms])

    scenario, old, new = showers(tmp_path / "scenario"), tmp_path / "old", tmp_path / "new"
    made = meshjoin("init", old, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    assert made.returncode == 0, made.stderr
    with commands(tmp_path / "log") as start:
        base = start("serve", old)
        start("emulate", scenario.folder, "--base", old, "--speed", 40)
        with Client.for_run(old) as client:
            before = reported_after(client, 0)
            assert client.submit(TOTAL).admitted
            back_up(old, tmp_path / "backup.zip")
            last = reported_after(client, client.status().now_ms + 60_000)[-1]
        base.kill()
        base.wait()
        restore(tmp_path / "backup.zip", new)
        assert not (new / "emulator").exists() and str(new) in (new / "meshjoin.service").read_text()
        start("serve", new)
        with Client.for_run(new) as client:
            reported_after(client, last.window_end_ms)
            assert {query.name for query in client.queries()} == {"flash_flood", "total"}
            assert list(client.reports())[: len(before)] == before
            owed_ms = set(range(before[0].window_start_ms, last.window_end_ms, 30_000))

            def complete_ms():
                reports = (each for each in client.reports() if each.query == "flash_flood")
                return {each.window_start_ms for each in reports if each.status == "complete"}

            once(lambda: owed_ms <= complete_ms())


@pytest.fixture
def site(tmp_path):
    config = Config(start=(now := datetime.now(UTC).replace(microsecond=0)), commissioned=now)
    return Folder.create(tmp_path / "site", showers(tmp_path / "scenario", hours=1), config)


def test_a_certificate_that_is_named_after_the_base_goes_along(site, tmp_path):
    for name in (names := ["base.example.org.pem", "base.key"]):
        (site.path / name).write_text(name)
    back_up(site.path, tmp_path / "backup.zip")
    restore(tmp_path / "backup.zip", new := tmp_path / "new")
    assert sorted(path.name for path in new.glob("base.*")) == [*names, "base.sqlite"]


def test_a_log_whose_disk_is_mounted_inside_the_folder_does_not(site, tmp_path):
    (site.path / "second").mkdir()
    place_log(site.store_path, site.path / "second" / "log", site.key)
    back_up(site.path, tmp_path / "backup.zip")
    restore(tmp_path / "backup.zip", new := tmp_path / "new")
    assert not list(new.glob("second/*"))


@pytest.fixture
def far(site, tmp_path):
    """A log on a second disk, with a commit that `backup.zip` lacks."""
    place_log(site.store_path, far := tmp_path / "second-disk", site.key)
    back_up(site.path, tmp_path / "backup.zip")
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    return far


def said_in(folder):
    with closing(Folder.open(folder).open_store()) as store:
        return store.state("said")


@pytest.mark.parametrize("name", ["site", "new"])
def test_a_log_that_has_outlived_its_folder_is_taken_up_by_a_restore(site, far, tmp_path, name):
    shutil.rmtree(site.path)
    restored = meshjoin("restore", tmp_path / "backup.zip", tmp_path / name)
    assert said_in(tmp_path / name) == "last" and str(far) in restored.stdout


def test_but_not_one_that_its_folder_still_uses(site, far, tmp_path):
    restore(tmp_path / "backup.zip", tmp_path / "drill")
    assert (said_in(tmp_path / "drill"), said_in(site.path)) == (None, "last")


def test_the_restore_says_how_to_take_that_over(site, far, tmp_path):
    restored = meshjoin("restore", tmp_path / "backup.zip", new := tmp_path / "new")
    assert f"delete {far}.owner" in restored.stdout
    far.with_suffix(".owner").unlink()
    place_log(new / "base.sqlite", far, site.key)
    assert said_in(new) == "last"


def test_and_if_its_disk_is_away_the_restore_says_how_to_use_it(site, far, tmp_path):
    shutil.rmtree(site.path)
    far.rename(moved := tmp_path / "mounted-elsewhere")
    assert "--commit-log" in meshjoin("restore", tmp_path / "backup.zip", site.path).stdout
    place_log(site.store_path, moved, site.key)
    assert said_in(site.path) == "last"


def remove_store(run):
    for path in run.glob("base.sqlite*"):
        path.unlink()


def empty_store(run):
    remove_store(run)
    (run / "base.sqlite").touch()


def change_a_report(run):
    with closing(sqlite3.connect(run / "base.sqlite")) as db, db:
        db.execute("UPDATE reports SET rows = rows + 1 WHERE report = (SELECT min(report) FROM reports)")


def edit_the_scenario(run):
    scenario_of(run, run.parent / "scenario")
    (run.parent / "scenario" / "queries.sql").write_text("")


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (remove_store, "is missing"),
        (empty_store, "is missing"),
        (change_a_report, "is damaged"),
        (lambda run: (run / "mesh.key").unlink(), "has no mesh.key"),
        (lambda run: (run / "mesh.key").write_text("00"), "store of another run"),
        (lambda run: (run / "run.json").unlink(), "not the folder of a run"),
        (edit_the_scenario, "another scenario"),
    ],
)
def test_no_backup_is_made_that_could_not_be_used(stopped, tmp_path, spoil, cause):
    spoil(stopped)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    with pytest.raises((OSError, UnreadableStore), match=cause):
        back_up(stopped, elsewhere / "backup.zip", tmp_path / "scenario")
    assert not any(elsewhere.iterdir())


@pytest.mark.parametrize("trouble", ["gone", "old", "damaged"])
def test_the_commit_log_stands_in_for_a_stopped_store(stopped, tmp_path, trouble):
    old = {path: path.read_bytes() for path in stopped.glob("base.sqlite*")}
    with closing(Store(stopped / "base.sqlite", True, 0, key_of(stopped))) as store:
        store.put_state("said", "last")
    if trouble == "damaged":
        change_a_report(stopped)
    else:
        remove_store(stopped)
    for path, data in old.items() if trouble == "old" else ():
        path.write_bytes(data)
    assert back_up(stopped, tmp_path / "backup.zip", tmp_path / "scenario") > 50
    restore(tmp_path / "backup.zip", restored := tmp_path / "restored")
    with closing(Store(restored / "base.sqlite", True, 0, key_of(restored))) as store:
        assert store.state("said") == "last"


def test_the_command_then_fails(stopped, tmp_path):
    remove_store(stopped)
    made = meshjoin("backup", stopped, tmp_path / "backup.zip", "--scenario", tmp_path / "scenario")
    assert (made.returncode, made.stdout) == (2, "") and "base.sqlite is missing" in made.stderr


def test_neither_command_replaces_anything(stopped, backup, tmp_path):
    before = files_in(tmp_path)
    with pytest.raises(FileExistsError, match="already exists"):
        back_up(stopped, backup, tmp_path / "scenario")
    with pytest.raises(OSError, match="outside it"):
        back_up(stopped, stopped / "backup.zip", tmp_path / "scenario")
    with pytest.raises(FileExistsError, match="not empty"):
        restore(backup, stopped)
    assert files_in(tmp_path) == before


def test_a_backup_that_is_cut_or_has_any_bit_flipped_is_refused_or_gives_the_same_files(backup, tmp_path):
    restore(backup, tmp_path / "whole")
    data, whole, refusals = backup.read_bytes(), files_in(tmp_path / "whole"), 0
    places = [*range(0, len(data), len(data) // 40), *range(len(data) - 3_000, len(data), 13)]
    flipped = [data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :] for at in places]
    for spoilt in [b"", data[:1_000], data[:-1], data[100:], *flipped]:
        backup.write_bytes(spoilt)
        try:
            restore(backup, folder := tmp_path / "restored")
        except OSError as error:
            assert f"{backup} cannot be restored from: " in str(error) and not folder.exists()
            refusals += 1
        else:
            assert files_in(folder) == whole
            shutil.rmtree(folder)
    assert refusals > 100


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda members, _: members.pop("mesh.key"), "it lacks mesh.key"),
        (
            lambda members, listed: (members.update({"../x": b""}), listed["modes"].update({"../x": 0})),
            "outside",
        ),
        (lambda _, listed: listed.update(version=3), "install a newer meshjoin"),
    ],
)
def test_so_is_one_that_is_not_as_its_list_says(backup, tmp_path, change, cause):
    with zipfile.ZipFile(backup) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    change(members, listed := json.loads(members[LIST_NAME]))
    with zipfile.ZipFile(backup, "w") as archive:
        for name, data in (members | {LIST_NAME: json.dumps(listed)}).items():
            archive.writestr(name, data)
    (folder := tmp_path / "restored").mkdir()
    with pytest.raises(OSError, match=cause):
        restore(backup, folder)
    assert not any(folder.iterdir())
