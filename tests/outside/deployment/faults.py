"""Three threads of faults, which strike at once: one machine at a time, the nodes, and the connections."""

import math
import resource
import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from tests.outside.deployment.machines import NAMES, parts, send

ROUND_MS, LAST_MOMENT_MS = 30_000, 48_000  # after a window's end: just before the base stops waiting


class MachineFaults:
    """Each strikes the machine of that name, and returns when it is over."""

    def __init__(self, recorder, random):
        self._recorder, self._machines, self._random = recorder, recorder.machines, random
        self.menu = {
            "kill machine": lambda name: self._kill(parts(name)),
            "old disk": lambda name: self._kill(parts(name), partial(self._machines.old_disk, name)),
            "empty disk": lambda name: self._kill(parts(name), partial(self._machines.empty_disk, name)),
            "empty store": lambda name: self._kill([f"base {name}"], partial(self._lose, name, "base.*")),
            "empty etcd": lambda name: self._kill([f"etcd {name}"], partial(self._lose, name, "bases/etcd")),
            "stop base": self._stop,
            "freeze machine": lambda name: self._freeze(parts(name)),
            "freeze base": lambda name: self._freeze([f"base {name}"]),
            "cut machine": self._cut,
            "full disk": self._fill_disk,
            "kill api": partial(self._strike_api, signal.SIGKILL),
            "freeze api": partial(self._strike_api, signal.SIGSTOP),
            "kill at a deadline": self._kill_at_a_deadline,
        }

    def active_once_all_are_well(self):
        began_s = time.time()
        while not self._recorder.over.is_set():
            for what, process in list(self._machines.processes.items()):
                if process.poll() is not None:
                    self._recorder.note("ended by itself", what=what, code=process.returncode)
                    self._machines.start(what)
            is_well, active, said = self._machines.status()
            if is_well and active:
                return active
            if time.time() > began_s + 90:
                self._recorder.note("unwell", said=said)
                began_s = time.time()
        raise SystemExit

    def _away(self):
        time.sleep(self._random.choice((2, 6, 10, 15)))

    def _kill(self, whats, meanwhile=lambda: None):
        self._machines.kill(*whats)
        self._away()
        if len(whats) > 1:
            self._recorder.note("surveyed", down=whats, is_well=self._machines.status()[0])
        meanwhile()
        self._machines.start(*whats)

    def _lose(self, name, pattern):
        for path in (self._machines.home / name).glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def _stop(self, name):
        (process := self._machines.processes[f"base {name}"]).terminate()
        self._recorder.note("stopped", what=name, code=process.wait(60))
        self._kill([f"base {name}"])

    def _freeze(self, whats):
        send(pids := self._machines.pids(*whats), signal.SIGSTOP)
        self._away()
        self._recorder.hurry()
        send(pids, signal.SIGCONT)

    def _cut(self, name):
        self._machines.cut = {frozenset((name, other)) for other in NAMES if other != name}
        time.sleep(6)
        self._away()
        self._machines.cut = set()

    def _fill_disk(self, name):
        """No file of the base can be written past its first page."""
        for limit, for_s in (4096, 14), (resource.RLIM_INFINITY, 0):
            for pid in self._machines.pids(f"base {name}"):
                with suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            time.sleep(for_s)
            if for_s:
                self._recorder.note("disk was full", name=name, active=self._machines.status()[1])
        if self._machines.processes[f"base {name}"].poll() is not None:  # as systemd would
            self._machines.start(f"base {name}")

    def _strike_api(self, number, name):
        for pid in self._machines.pids(f"base {name}"):
            with suppress(OSError):
                send([pid] * (b"serve.processes" in Path(f"/proc/{pid}/cmdline").read_bytes()), number)
        time.sleep(13 if number == signal.SIGSTOP else 2)

    def _kill_at_a_deadline(self, name):
        """No base hears the mesh, so a window waits for as long as it may."""
        time.sleep((-2_000 - self._recorder.now()) % ROUND_MS / 1000)
        self._machines.dark = set(NAMES)
        due_s = time.time() + (2_000 + LAST_MOMENT_MS) / 1000
        time.sleep(30)
        name = self._machines.status()[1] or name
        time.sleep(max(0, due_s - time.time()))
        self._machines.kill(*parts(name))
        time.sleep(8)
        self._machines.dark = set()
        self._machines.start(*parts(name))


def strike_machines(recorder, random):
    faults = MachineFaults(recorder, random)
    recorder.wait_for_warm_up(-45)
    for name in NAMES:
        faults.active_once_all_are_well()
        recorder.machines.snapshot(name)
    recorder.wait_for_warm_up()
    for kind in _shuffled_for_ever(faults.menu, random):
        active = faults.active_once_all_are_well()
        recorder.hurry()
        if recorder.calm.wait(random.uniform(1, 3)):
            return
        name = active if random.random() < 0.85 or kind == "kill at a deadline" else random.choice(NAMES)
        _strike(recorder, kind, partial(faults.menu[kind], name), machine=name, active=active)


def strike_nodes(recorder, random):
    http, sources = recorder.client(), recorder.nodes("rain", "soil")
    places = {node: (int(row["x"]), int(row["y"])) for node, row in recorder.stations.items()}

    def patch(count=5):
        centre = places[random.choice(sources)]
        return sorted(sources, key=lambda node: math.dist(centre, places[node]))[:count]

    def relays():
        parents = {each["parent"] for each in recorder.get(http, "/status").json()["nodes"]}
        return random.sample(sorted(parents & set(sources)) or sources, 2)

    def gateway():
        return [random.choice(recorder.nodes("base", "gateway"))]

    def order(kind, choose):
        body = {"kind": kind, "nodes": choose(), "duration_s": random.choice((5, 20, 45, 90))}
        body["back_s"] = random.choice((3, 45, 200)) if kind == "rollback" else None
        recorder.note("fault", **recorder.change(http, "POST", "/emulator/faults", body))

    def signal_nodes(number):
        nodes, began, files = random.choice((patch, relays))(), recorder.now(), recorder.folder / "mesh/nodes"
        pids = set()
        for node in nodes:
            with suppress(OSError, ValueError):
                pids.add(int((files / f"{node}.pid").read_text()))
        send(pids := pids & set(recorder.machines.pids("mesh")), number)
        if number == signal.SIGSTOP:
            time.sleep(random.choice((2, 25)))
            send(pids, signal.SIGCONT)
        recorder.note("signalled", nodes=nodes, pids=len(pids), signal=int(number), began=began)

    menu = {
        f"{kind} nodes": partial(order, kind, lambda: random.choice((patch, relays))())
        for kind in ("crash", "sleep", "pause", "partition", "wipe", "rollback")
    }
    menu |= {
        f"{kind} gateway": partial(order, kind, gateway) for kind in ("crash", "pause", "wipe", "backhaul")
    }
    menu["wide partition"] = partial(order, "partition", partial(patch, len(sources) // 10))
    menu |= {
        "kill nodes": partial(signal_nodes, signal.SIGKILL),
        "freeze nodes": partial(signal_nodes, signal.SIGSTOP),
    }
    _strike_in_turn(recorder, random, menu, (20, 45))


def strike_connections(recorder, random, receivers):
    def restart_broker():
        receivers.stop_broker()
        time.sleep(random.uniform(1, 20))
        receivers.start_broker()

    menu = {
        "reset wires": recorder.machines.reset_wires,
        "garble wires": lambda: setattr(recorder.machines, "to_garble", 8),
        "restart broker": restart_broker,
        "fail webhook": lambda: setattr(receivers, "flaky_until_s", time.time() + 90),
    }
    _strike_in_turn(recorder, random, menu, (40, 120))


def _strike_in_turn(recorder, random, menu, gaps_s):
    recorder.wait_for_warm_up()
    for kind in _shuffled_for_ever(menu, random):
        if recorder.calm.wait(random.uniform(*gaps_s)):
            return
        _strike(recorder, kind, menu[kind])


def _shuffled_for_ever(menu, random):
    while True:
        yield from random.sample(list(menu), len(menu))


def _strike(recorder, kind, fault, **details):
    recorder.note("struck", kind=kind, **details)
    fault()
    recorder.note("healed", kind=kind)
