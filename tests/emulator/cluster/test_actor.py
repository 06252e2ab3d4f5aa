"""The actor by itself, called as Ray might call it on a bad day."""

import os
from pathlib import Path

import pytest

from meshjoin.emulator.board import Firmware
from meshjoin.emulator.cluster.actor import STATE_VARIABLE, HostActor
from meshjoin.emulator.processes.host import Audit, Saved, Share
from meshjoin.emulator.processes.worker import Rendezvous
from tests.support.processes import eventually
from tests.support.programs import RELAYS
from tests.support.scenarios import line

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


@pytest.mark.parametrize("mode", [0o777, 0o1777, 0o770])
def test_a_state_folder_that_others_can_change_is_refused(tmp_path, mode):
    tmp_path.chmod(mode)
    with pytest.raises(PermissionError, match=f"other users can change {tmp_path}:"):
        HostActor().open(SHARE, None)
    assert not [*tmp_path.iterdir()]


def test_so_is_one_that_belongs_to_another_user(tmp_path, monkeypatch):
    if os.geteuid() == 0:
        os.chown(tmp_path, 65_534, -1)
    else:
        monkeypatch.setattr(os, "geteuid", lambda: 65_534)
    with pytest.raises(PermissionError, match="other users"):
        HostActor().open(SHARE, None)


def test_one_that_is_made_for_the_run_is_private_and_cannot_be_swapped_for_another(tmp_path, monkeypatch):
    monkeypatch.setenv(STATE_VARIABLE, str(state := tmp_path / "state"))
    actor = HostActor()
    actor.open(SHARE, None)
    assert state.stat().st_mode & 0o777 == 0o700
    state.rename(tmp_path / "aside")
    (decoy := state / SHARE.node_folder).mkdir(parents=True)
    assert actor.close(0, [Audit(1, [])], 0) == ([Saved(1, [])], {"1.flash": b""})
    assert not [*decoy.iterdir()]
