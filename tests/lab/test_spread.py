"""The swarm's workers end with it."""

import signal
from pathlib import Path

import pytest

from tests.support.deployments import commands, once


def workers_of(pid):
    children = (each.read_text().split() for each in Path(f"/proc/{pid}/task").glob("*/children"))
    paths = [Path("/proc", child) for some in children for child in some]
    return [path for path in paths if b"spawn_main" in (path / "cmdline").read_bytes()]


def is_running(path):
    try:
        return (path / "stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


@pytest.mark.parametrize("ending", (signal.SIGTERM, signal.SIGKILL))
def test_no_worker_outlives_the_swarm(tmp_path, monkeypatch, ending):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with commands(tmp_path / "log") as start:
        swarm = start("swarm", "--count", 1_000, "--workers", 2, "--failures", tmp_path / "failed")
        once(lambda: len([*tmp_path.glob("meshjoin-swarm-*")]) == 2)
        workers = workers_of(swarm.pid)
        swarm.send_signal(ending)
        swarm.wait()
        assert len(workers) == 2 and once(lambda: not any(map(is_running, workers)))
