"""A deadline runs anew once a base has been stopped, but not because it was busy."""

import multiprocessing
import os
import signal
import threading
import time

import pytest

from meshjoin.station.folder import Folder
from meshjoin.station.gateway.address import parse_address
from meshjoin.station.loop import BaseStation, Setup
from tests.station.test_real_gateway import init

HELD_S = 3


def deadlines_move(path, stops_itself, answer):
    """In a process of its own, which the test wakes."""
    folder = Folder.read(path)
    keys = folder.mesh_key, parse_address(folder.site.gateway), folder.gateway_key
    station = BaseStation(
        Setup(folder.deployment, path, path / "base.sqlite", *keys, folder.site.start), fence=1
    )
    threading.Thread(target=station.run, args=[threading.Event()], daemon=True).start()

    def hold(_base, now_ms):
        os.kill(os.getpid(), signal.SIGSTOP) if stops_itself else time.sleep(HELD_S)
        return now_ms

    held_from_ms = station.call(hold)
    answer.send(station.call(lambda base, _: base.windows.back_ms) > held_from_ms)


@pytest.mark.slow
@pytest.mark.parametrize("is_stopped", [False, True], ids=["busy", "stopped"])
def test_deadlines_move_only_for_a_base_that_was_stopped(tmp_path, is_stopped):
    assert init(tmp_path).returncode == 0
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    base = context.Process(target=deadlines_move, args=[tmp_path / "basin", is_stopped, theirs])
    base.start()
    if is_stopped:
        os.waitpid(base.pid, os.WUNTRACED)
        time.sleep(HELD_S)
        os.kill(base.pid, signal.SIGCONT)
    try:
        assert ours.poll(120) and ours.recv() == is_stopped
    finally:
        base.kill()
        base.join()
