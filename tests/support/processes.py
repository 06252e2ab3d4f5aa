"""Scripts, watches, hangs and kills the real processes of a run."""

import multiprocessing
import os
import signal
import time
from dataclasses import replace
from pathlib import Path

from meshjoin.emulator.processes.driver import LiveRun, Options
from tests.support.programs import RELAYS
from tests.support.scenarios import table

FAST = Options(speed=100, software=RELAYS)


def pid_of(run, node):
    return int((run / "nodes" / f"{node}.pid").read_text())


def status_of(pid):
    """The process's state letter and its parent, or None once it is dead."""
    try:
        state, parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state == "Z" else (state, int(parent))


def eventually(condition):
    give_up_s = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < give_up_s
        time.sleep(0.01)


def script(live, *steps):
    """Run, doing each action at its second of mesh time."""
    for at_s, action in steps:
        live.world.agenda.at(at_s * 1_000_000, action)
    live.run()


def hang(live, node, patience_s):
    """Returns what wakes it. Only the hang gets so little patience: a busy machine is slow to start a run."""
    line, pid = live._devices[node]._line, pid_of(live.world.folder.path, node)
    assert line.patience_s == patience_s * Options.patience_s  # the run's own is as many times the default
    usual_s, line.patience_s = line.patience_s, patience_s
    os.kill(pid, signal.SIGSTOP)

    def wake():
        line.patience_s = usual_s
        os.kill(pid, signal.SIGCONT)

    return wake


RESUME = replace(FAST, speed=1_000, resume=True)


def live_until_killed(scenario, run, at_s, prepare, service):
    live = LiveRun(scenario, run, replace(FAST, speed=1_000, service=service))
    prepare(live)
    live.world.agenda.at(round(at_s * 1e6), os.kill, os.getpid(), signal.SIGKILL)
    live.run()


def nothing(live):
    pass


def kill(scenario, run, at_s, prepare=nothing, service=None):
    medium = multiprocessing.get_context("spawn").Process(
        target=live_until_killed, args=[scenario, run, at_s, prepare, service]
    )
    medium.start()
    medium.join()
    assert medium.exitcode == -signal.SIGKILL
    eventually(lambda: not any(status_of(pid_of(run, path.stem)) for path in run.glob("nodes/*.pid")))


def outages(run):
    return [tuple(row.values()) for row in table(run / "outages.csv")]
