"""The medium never waits for a host, however much either has to say."""

import os
import resource
import signal
import subprocess
import sys
import threading
from multiprocessing import Pipe

import pytest

from meshjoin.emulator.board import Firmware
from meshjoin.emulator.processes import host
from meshjoin.emulator.processes.host import Audit, Kill, LocalHost, Saved, Share, Spoil, Start
from meshjoin.emulator.processes.worker import Rendezvous
from tests.support.processes import eventually, pid_of, status_of
from tests.support.programs import RELAYS
from tests.support.scenarios import fault, line

MESH = line().deployment
MANY = 3_000  # messages, of which a pipe holds a few hundred


@pytest.fixture
def forker(tmp_path):
    """A host with one node, and the id of the process that forked it. A test that hangs is set free."""
    firmware = Firmware(RELAYS, MESH.settings, bytes(16), seed=1, history_ms=600_000)
    medium = Rendezvous(("127.0.0.1", 9), b"secret")
    local = LocalHost(Share({1: MESH.stations[1]}, firmware, tmp_path / "nodes", medium))
    local.post(Start(1, 1))
    eventually(lambda: any(path.read_text() for path in tmp_path.glob("nodes/1.pid")))
    pid = status_of(pid_of(tmp_path, 1))[1]
    watchdog = threading.Timer(60, os.kill, [pid, signal.SIGKILL])
    watchdog.start()
    yield local, pid
    local.close()
    assert not watchdog.finished.is_set()
    watchdog.cancel()


def test_a_host_takes_more_commands_than_a_pipe_holds_while_its_notices_go_unread(forker):
    local, _ = forker
    for _ in range(MANY):
        local.post(Audit(1, [5]))
    assert local.close() == [Saved(1, [])] * MANY


def test_posting_to_a_frozen_host_does_not_wait_for_it(forker):
    local, pid = forker
    os.kill(pid, signal.SIGSTOP)
    local.post(Audit(1, list(range(500_000))))
    assert local.notices() == []
    assert local.close() == [Saved(1, [])]


def test_a_host_that_is_stuck_is_killed_as_it_closes(forker, monkeypatch):
    local, pid = forker
    monkeypatch.setattr(host, "CLOSING_PATIENCE_S", 0.1)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, 0))
    local.post(Kill(1), Spoil(1, fault("wipe", 1, 2, 1)))  # which waits for room
    local.close()
    assert status_of(pid) is None


def test_a_host_that_finds_its_pipe_closed_before_the_signal_of_its_parents_death_ends_quietly(tmp_path):
    firmware = Firmware(RELAYS, MESH.settings, bytes(16), seed=1, history_ms=600_000)
    ours, theirs = Pipe()
    with ours:
        ours.send(Share({1: MESH.stations[1]}, firmware, tmp_path, Rendezvous(("127.0.0.1", 9), b"secret")))
    with theirs:
        module, files = "meshjoin.emulator.processes.forker", [theirs.fileno()]
        command = [sys.executable, "-m", module, str(os.getpid()), *map(str, files)]
        ended = subprocess.run(command, pass_fds=files, capture_output=True, check=False)
    assert (ended.returncode, ended.stderr) == (0, b"")
