"""The machines of a deployment's bases, as processes on this one, and what those use."""

import os
import signal
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from meshjoin.lab.bench.scale.usage import family_of, usage_of
from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.standby.roster import BASES_NAME
from meshjoin.standby.survey import ACTIVE, survey
from tests.support.deployments import free_ports, once

USAGE_NAME, TURNS_NAME = "usage.csv", "turns.csv"
ROUND_S = 30


class Machines:
    def __init__(self, site, start, bases):
        """`start` runs a command."""
        self._start, self._processes, self.folders = start, {}, {"a": site}
        paths = str(Path(__file__).with_name("turns")), os.environ.get("PYTHONPATH")
        os.environ |= {
            "PYTHONPATH": os.pathsep.join(filter(None, paths)),
            "TURNS": str(site.with_name(TURNS_NAME)),
        }
        if bases > 1:
            found(folder := Folder.open(site), on_one_machine(folder.config, bases, free_ports(13)))
            self.folders |= {name: (site / BASES_NAME / name).rename(site.with_name(name)) for name in "bc"}
        folder = Folder.open(site)
        self._roster, self._is_over = folder.roster, threading.Event()
        alone = [f"http://127.0.0.1:{folder.config.api.port}"]
        self.urls = [each.api_url for each in self._roster.bases] if self._roster else alone
        for name in self.folders:
            self.boot(name)

    def boot(self, name):
        commands = [("standby", "etcd")] * bool(self._roster) + [("serve",)]
        self._processes[name] = [self._start(*command, self.folders[name]) for command in commands]

    @property
    def active(self):
        if not self._roster:
            return "a"
        return once(lambda: [line.machine.name for line in survey(self._roster) if line.base == ACTIVE])[0]

    @property
    def are_running(self):
        return all(process.poll() is None for each in self._processes.values() for process in each)

    def kill(self, name):
        for process in self._processes.pop(name):
            os.killpg(process.pid, signal.SIGKILL)

    def watch(self, path, zero_s):
        """Writes down each process's processor time in each round, and its memory, until `close`."""
        threading.Thread(target=self._watch, args=(path, zero_s), daemon=True).start()

    def close(self):
        self._is_over.set()

    def _watch(self, path, zero_s):
        before = Counter()
        with path.open("w", buffering=1) as file:
            while not self._is_over.wait(ROUND_S - (time.time() - zero_s) % ROUND_S):
                second = round((time.time() - zero_s) / ROUND_S) * ROUND_S - ROUND_S
                for name, processes in list(self._processes.items()):
                    for pid in (pid for process in processes for pid in family_of(process.pid)):
                        if usage := usage_of(pid):
                            used_s, before[pid] = usage.processor_s - before[pid], usage.processor_s
                            cells = second, name, pid, usage.name, f"{used_s:.2f}", usage.resident_bytes
                            print(*cells, sep=",", file=file)


def long_turns(path, from_s):
    rows = (line.split(",") for line in path.read_text().splitlines()) if path.exists() else ()
    took_s = [float(took_s) for at_s, took_s in rows if float(at_s) >= from_s]
    return (
        f"{len(took_s):,} turns of a loop took over 0.5 s of it, and {max(took_s, default=0):.1f} s at most."
    )


def busiest_rounds(path, from_s):
    by_round = defaultdict(list)
    for second, machine, _, _, used_s, size in (line.split(",") for line in path.read_text().splitlines()):
        if int(second) >= from_s:
            by_round[second, machine].append((float(used_s), int(size)))
    one_s = max((used_s for each in by_round.values() for used_s, _ in each), default=0)
    all_s, all_bytes = (
        max((sum(row[at] for row in each) for each in by_round.values()), default=0) for at in (0, 1)
    )
    return (
        f"In a round, one process of a base took at most {one_s:.1f} s, and a machine's all {all_s:.1f} s. "
        f"They held at most {all_bytes / 1e9:.1f} GB."
    )
