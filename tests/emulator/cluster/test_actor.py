"""The actor by itself, called as Ray might call it on a bad day."""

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
    assert not folder.exists()
