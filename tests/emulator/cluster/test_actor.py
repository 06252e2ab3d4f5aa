"""The actor by itself, called as Ray might call it on a bad day."""

import os
from pathlib import Path

import pytest

from meshjoin.emulator.board import Firmware
from meshjoin.emulator.cluster.actor import STATE_VARIABLE, HostActor
from meshjoin.emulator.processes.host import Audit, Saved, Share
from meshjoin.emulator.processes.worker import Rendezvous
from tests.emulator.meshes import line
from tests.emulator.processes.test_driver import eventually
from tests.emulator.programs import RELAYS

MESH = line().deployment
SHARE = Share(
    {station.node: station for station in MESH.stations[1:]},
    Firmware(RELAYS, MESH.settings, bytes(16), seed=1, history_ms=600_000),
    Path("share"),
    Rendezvous(("127.0.0.1", 9), b"secret"),
)


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv(STATE_VARIABLE, str(tmp_path))
    return tmp_path / SHARE.node_folder


def test_a_repeated_exchange_does_nothing_twice_and_loses_no_notice():
    actor = HostActor()
    actor.open(SHARE, None)
    eventually(lambda: actor.exchange(0, [Audit(1, [])], 0))
    assert actor.exchange(0, [Audit(1, [])], 0) == [Saved(1, [])]
    notices, _ = actor.close(0, [Audit(1, []), Audit(2, [])], 1)
    assert notices == [Saved(2, [])]


@pytest.mark.parametrize(("mark", "kept"), [("ours.disk", True), ("stale.disk", False)])
def test_logs_are_kept_only_on_the_disk_that_the_medium_last_knew(folder, mark, kept):
    folder.mkdir()
    (folder / mark).touch()
    (folder / "1.flash").write_bytes(b"log\0\0")
    actor = HostActor()
    assert (actor.open(SHARE, "ours.disk") == "ours.disk") is kept
    assert actor.close(0, [], 0) == ([], {"1.flash": b"log"} if kept else {})
    actor.discard()
    assert not folder.exists()
    assert [path.read_bytes() for path in folder.parent.rglob("*.flash")] == ([] if kept else [b"log\0\0"])


@pytest.mark.parametrize(
    ("opened", "mode"), [("a/state", 0o777), ("a/state", 0o1777), ("a/state", 0o770), ("a", 0o777)]
)
def test_a_state_folder_that_others_can_change_is_refused(tmp_path, monkeypatch, opened, mode):
    (state := tmp_path / "a/state").mkdir(mode=0o700, parents=True)
    (tmp_path / opened).chmod(mode)
    monkeypatch.setenv(STATE_VARIABLE, str(state))
    with pytest.raises(PermissionError, match=f"other users can change {tmp_path / opened}:"):
        HostActor().open(SHARE, None)
    assert not [*state.iterdir()]


def test_so_is_one_that_belongs_to_another_user(tmp_path, monkeypatch):
    if os.geteuid() == 0:
        os.chown(tmp_path, 65_534, -1)
    else:
        monkeypatch.setattr(os, "geteuid", lambda: 65_534)
    with pytest.raises(PermissionError, match="other users"):
        HostActor().open(SHARE, None)


def test_one_that_is_made_for_the_run_is_private(tmp_path, monkeypatch):
    monkeypatch.setenv(STATE_VARIABLE, str(state := tmp_path / "state"))
    actor = HostActor()
    actor.open(SHARE, None)
    actor.close(0, [], 0)
    assert state.stat().st_mode & 0o777 == 0o700
