"""A backup that succeeds can be started on, has all that was confirmed, and is still there afterwards."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from meshjoin.backup.file import writing
from meshjoin.backup.folder import back_up, restore
from meshjoin.folder_lock import FolderLock
from meshjoin.service.folder import Folder
from meshjoin.store import paths
from meshjoin.store.errors import StoreError
from meshjoin.store.file import connect_to_read
from meshjoin.store.rebuilding import Draft
from meshjoin.store.recovery import place_log
from tests.support.copies import COPIES, keep_a_copy
from tests.support.sites import new_site


@pytest.fixture
def site(tmp_path):
    return Folder.open(new_site(tmp_path))


@pytest.fixture
def monday(tmp_path):
    (tmp_path / "backups").mkdir()
    return tmp_path / "backups" / "monday.zip"


@pytest.mark.parametrize(
    ("name", "added", "cause"),
    [
        ("deployment/nodes.csv", "9,rain,100,100\n", "nodes.csv has changed"),
        ("deployment/tables/limits.csv", "catchment,mm\n1,8\n", "limits.csv has changed"),
        ("deployment/scenario.toml", "[broken", "scenario.toml"),
        ("service.toml", "seriall = []\n", "gateways.seriall"),
        ("service.toml", '[https]\ncertificate = "gone.pem"\nkey = "gone.pem"\n', "gone.pem"),
        ("api.json", "}", "api.json is damaged"),
        ("gateways/0.json", "}", "0.json is damaged"),
        ("gateways/tls.pem", "-----BEGIN CERTIFICATE-----\n", "tls.pem should hold"),
        ("mesh.key", "x", "mesh.key"),
    ],
)
def test_a_folder_on_which_no_base_could_start_gives_no_backup(site, monday, name, added, cause):
    (site.path / name).parent.mkdir(exist_ok=True)
    with (site.path / name).open("a") as file:
        file.write(added)
    with pytest.raises(OSError, match=cause) as refusal:
        back_up(site.path, monday)
    assert str(site.path) in str(refusal.value) and not any(monday.parent.iterdir())


def test_the_log_stands_in_for_an_old_store_under_a_base_that_has_hung(site, monday, tmp_path):
    old = keep_a_copy(site.store_path, tmp_path / "old")
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    paths.remove(site.store_path)
    old.replace(site.store_path)
    with closing(FolderLock(site.path)):
        back_up(site.path, monday)
    restore(monday, tmp_path / "again")
    with closing(Folder.open(tmp_path / "again").open_store()) as store:
        assert store.state("said") == "last"


@pytest.fixture
def mount(site, tmp_path, monkeypatch):
    """Of the disk that has the site's log."""
    mount, is_mount = tmp_path / "mount", os.path.ismount
    (mount / "lost+found").mkdir(parents=True)
    monkeypatch.setattr(os.path, "ismount", lambda path: is_mount(path) or (path / "lost+found").exists())
    place_log(site.store_path, mount / "log", site.key)
    return mount


def unmount(mount):
    away = mount.rename(mount.with_name("away"))
    mount.mkdir()
    return away


def test_without_its_logs_disk_a_store_is_not_known_to_be_current(site, monday, mount):
    unmount(mount)
    with pytest.raises(StoreError, match="Mount its disk"):
        back_up(site.path, monday)


@pytest.mark.parametrize("name", ["archive", "archive/rain"])
def test_nor_is_a_folder_copied_without_a_disk_that_it_links_to(site, monday, tmp_path, name):
    (site.path / name).parent.mkdir(exist_ok=True)
    (site.path / name).symlink_to(tmp_path / "unmounted" / name)
    with pytest.raises(OSError, match=f"{name} is a link to .*Mount its disk"):
        back_up(site.path, monday)
    assert not any(monday.parent.iterdir())


@pytest.mark.parametrize("was_killed", [False, True])
def test_a_stopped_base_on_a_disk_that_takes_no_writes_is_copied(
    site, monday, tmp_path, monkeypatch, was_killed
):
    """Permissions do not bind root, so SQLite's refusal to make a -shm there is played."""

    def connect(path, *others):
        if path.parent == stopped:
            raise sqlite3.OperationalError("attempt to write a readonly database")
        return connect_to_read(path, *others)

    with closing(site.open_store()) as store:
        store.put_state("said", "last")
        shutil.copytree(site.path, tmp_path / "killed", ignore=shutil.ignore_patterns("*-shm"))
    stopped, access = tmp_path / "killed" if was_killed else site.path, os.access
    with monkeypatch.context() as patch:
        patch.setattr("meshjoin.store.recovery.connect_to_read", connect)
        patch.setattr(os, "access", lambda path, *a, **k: path != stopped and access(path, *a, **k))
        back_up(stopped, monday)
    restore(monday, tmp_path / "again")
    with closing(Folder.open(tmp_path / "again").open_store()) as store:
        assert store.state("said") == "last"


@pytest.mark.parametrize("is_there_for_the_restore", [False, True])
def test_a_restored_base_waits_for_its_logs_disk(site, monday, mount, is_there_for_the_restore):
    back_up(site.path, monday)
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    shutil.rmtree(site.path)
    if is_there_for_the_restore:
        restore(monday, site.path)
    away = unmount(mount)
    if not is_there_for_the_restore:
        restore(monday, site.path)

    def said():
        place_log(site.store_path, mount / "log", site.key)
        with closing(site.open_store()) as store:
            return store.state("said")

    with pytest.raises(StoreError, match="Mount its disk"):
        said()
    away.replace(mount)
    assert said() == "last"


@pytest.mark.parametrize("copy", COPIES)
def test_a_running_base_keeps_a_file_that_turns_up_in_a_copys_place(site, tmp_path, copy):
    other = Folder.open(shutil.copytree(site.path, tmp_path / "other"))
    with closing(other.open_store()) as store:
        store.put_state("said", "only here")
    data = (only := keep_a_copy(COPIES[copy](other.store_path), tmp_path / "only")).read_bytes()
    with closing(site.open_store()) as store:
        only.replace(place := COPIES[copy](site.store_path))
        store.put_state("said", "next")
        assert f"kept as {place.name}.replaced" in store.notices()[-1].text
    assert Path(f"{place}.replaced").read_bytes() == data


def test_of_two_backups_to_one_name_the_slower_is_refused(site, monday, tmp_path):
    with pytest.raises(FileExistsError, match="replaces nothing"), writing(monday):
        back_up(site.path, monday)
    restore(monday, tmp_path / "again")
    assert Folder.open(tmp_path / "again").key == site.key and list(monday.parent.iterdir()) == [monday]


KILLED = """
import os, sys
from pathlib import Path
from meshjoin.backup.file import writing

with writing(Path(sys.argv[1])):
    os.kill(os.getpid(), 9)
"""


def test_the_draft_of_a_backup_that_was_killed_goes_with_the_next(site, monday):
    assert subprocess.run([sys.executable, "-c", KILLED, monday]).returncode == -9
    assert any(monday.parent.iterdir())
    back_up(site.path, tuesday := monday.with_stem("tuesday"))
    assert list(monday.parent.iterdir()) == [tuesday]


def cut_short(monkeypatch, backup, folder, moves):
    rename, left = Path.rename, iter(range(moves, -1, -1))
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Path, "rename", lambda *both: rename(*both) if next(left) else sys.exit())
        restore(backup, folder)


@pytest.mark.parametrize("moves", [1, 7])
def test_a_restore_that_was_killed_can_be_done_again(site, monday, tmp_path, monkeypatch, moves):
    back_up(site.path, monday)
    cut_short(monkeypatch, monday, again := tmp_path / "again", moves)
    (again / "mine.json").write_text(json.dumps("not the restore's"))
    with pytest.raises(FileExistsError):
        restore(monday, again)
    (again / "mine.json").unlink()
    restore(monday, again)
    Folder.open(again).open_store().close()
    assert not (again / "restore.draft").exists()


@pytest.mark.parametrize("then", ["it is mounted", "it has moved", "it is lost"])
@pytest.mark.parametrize("is_old", [False, True])
def test_a_base_that_is_restored_before_that_disk_is_mounted_waits_unasked(
    site, monday, mount, monkeypatch, then, is_old
):
    if is_old:  # as a backup of a52fd728, which has no note of that disk
        Path(f"{paths.link_of(site.store_path)}.mount").unlink()
        monkeypatch.setattr("meshjoin.backup.folder.is_older", lambda _: True, raising=False)
    back_up(site.path, monday)
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    shutil.rmtree(site.path)
    away = unmount(mount)
    restore(monday, site.path)
    with pytest.raises(StoreError, match="Mount its disk"):
        site.open_store()
    if then == "it is mounted":
        away.replace(mount)
    elif then == "it has moved":
        place_log(site.store_path, away / "log", site.key)
    else:
        paths.link_of(site.store_path).unlink()
    with closing(site.open_store()) as store:
        assert store.state("said") == (None if then == "it is lost" else "last")


def test_a_move_of_the_log_that_fails_leaves_the_old_one(site, monday, mount, tmp_path, monkeypatch):
    back_up(site.path, monday)
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    with monkeypatch.context() as patch, pytest.raises(StoreError, match="no room"):
        patch.setattr(Draft, "of_log", Mock(side_effect=OSError("no room")))
        place_log(site.store_path, tmp_path / "third", site.key)
    shutil.rmtree(site.path)
    restore(monday, site.path)
    with closing(site.open_store()) as store:
        assert store.state("said") == "last"
