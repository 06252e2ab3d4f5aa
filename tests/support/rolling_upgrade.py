"""Upgrades a deployment with standbys from an earlier commit, a machine at a time, as docs/standby.md says.

    python -m tests.support.rolling_upgrade a52fd72 [--all-at-once | --fixture]

It takes some minutes, and needs the repository's history. With `--fixture` it only stops the old release, and
saves its three folders in tests/upgrade/states. Their queries are paused, or they would age with the clock.
"""

import json
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import httpx

from tests.support.deployments import free_ports
from tests.support.releases import DAMP, STATES, Served, has_all_of, pack, prepare, start

FOUND = """import sys; from pathlib import Path; from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
found(site := Folder.open(Path("site")), on_one_machine(site.config, 3, [*map(int, sys.argv[1:])]))"""
MACHINES = "site", "site/bases/b", "site/bases/c"
FIXTURE_PORTS = range(9_520, 9_535)  # etcd's data names them


class Machine(Served):
    def __init__(self, folder, name):
        self.folder, self.name, self.out, self._port, self._running = folder, name, folder / name, None, []

    def start(self, env=None):
        self._running = [
            start(self.folder, *words, self.name, env=env) for words in (["serve"], ["standby", "etcd"])
        ]

    @property
    def base(self):
        return self._running[0]

    def stop(self):
        for process in self._running:
            end(process)


def end(process):
    process.terminate()
    process.wait()


def until(what, find):
    began_s = time.monotonic()
    while time.monotonic() < began_s + 400:
        with suppress(httpx.TransportError, AssertionError):
            if found := find():
                print(f"{what}: after {time.monotonic() - began_s:.0f} s", flush=True)
                return found
        time.sleep(1)
    raise TimeoutError(what)


def save(commit, folder, machines, then):
    """The last commit is left in etcd alone, as when the active base is killed before its own write."""
    *standbys, active = machines
    for query in active.get("/queries"):
        if query["state"] == "running":
            active.call("POST", f"/queries/{query['name']}/pause")
    then |= {"watch": {path: active.get(f"/{path}") for path in ("alarm-events", "alarm-rules")}}
    (folder / "site.json").write_text(json.dumps(then))
    for machine in standbys:
        end(machine.base)
    active.base.send_signal(signal.SIGSTOP)
    before = {path: path.read_bytes() for path in active.out.glob("base.*")}
    active.base.send_signal(signal.SIGCONT)
    active.call("PUT", "/tables/last", text="word\nkept\n")
    active.base.kill()
    for machine in machines:
        machine.stop()
    time.sleep(5)  # for the API's processes to notice
    for path, data in before.items():
        path.write_bytes(data)
    for path in folder.glob("site/**/*.service"):
        path.unlink()  # it names places on this machine
    pack(STATES / f"{commit}-standbys.tar.xz", folder, "site", "site.json")


def upgrade(commit, folder, held, is_rolling, is_fixture):
    old = prepare(commit, folder)
    port, gateway_port, *ports = map(str, FIXTURE_PORTS if is_fixture else free_ports(15))
    (folder / "scenario" / "faults.csv").unlink()
    words = "init", "site", "--scenario", "scenario", "--port", port, "--gateway-port", gateway_port
    assert not start(folder, *words, env=old).wait()
    subprocess.run([sys.executable, "-P", "-c", FOUND, *ports], cwd=folder, env=old, check=True)
    a, b, c = machines = [Machine(folder, name) for name in MACHINES]

    def is_well(env=None):
        return not start(folder, "standby", "status", "site", env=env).wait()

    def emulate(env=None):
        held.callback(end, mesh := start(folder, "emulate", "scenario", "--base", "site", env=env))
        return mesh

    for machine in machines:
        held.callback(machine.stop)
        machine.start(old)
    until("all is well", lambda: is_well(old))
    mesh = emulate(old)
    until("reports", lambda: a.get("/reports"))
    ada = a.call("POST", "/users", name="ada", role="viewer")["token"]
    a.call("PUT", "/alarm-rules/damp", sql=DAMP, place=["node"], value="top")
    a.call("PUT", "/tables/limits", text="catchment,most\n1,10.5\n2,7\n")
    until("an alarm", lambda: a.get("/alarms"))
    then = a.everything()
    active = re.findall(r"base (\w) took over", json.dumps(a.get("/status")["notices"]))[-1]
    machines.append(machines.pop("abc".index(active)))
    if is_fixture:
        end(mesh)
        return save(commit, folder, machines, then | {"ada": ada})
    for machine in () if is_rolling else machines[::-1]:
        machine.stop()
    for machine in machines:
        machine.stop()
        machine.start()
        if is_rolling and machine is not machines[-1]:
            time.sleep(20)
            until("the old base still commits", lambda: machines[-1].call("POST", "/queries/over/pause"))
    until("all is well again", is_well)
    end(mesh)
    emulate()
    now_ms = until("the time", lambda: a.get("/status"))["now_ms"]
    until(
        "a new, complete window",
        lambda: any(r["window_end_ms"] > now_ms and not r["missing"] for r in b.get("/reports")),
    )
    for machine in a, b, c:
        now = machine.everything()
        assert has_all_of(now["reports"][: len(then["reports"])], then["reports"])
        assert has_all_of(now["rows"], then["rows"]) and has_all_of(now["tables"], then["tables"])
        assert machine.call("GET", "/identity", ada)["role"] == "viewer" and machine.get("/alarm-rules")
    print("Each base has all that was confirmed.")


if __name__ == "__main__":
    with TemporaryDirectory() as scratch, ExitStack() as stack:
        try:
            upgrade(
                sys.argv[1], Path(scratch), stack, "--all-at-once" not in sys.argv, "--fixture" in sys.argv
            )
        except Exception:
            print(Path(scratch, "output.txt").read_text()[-8_000:])
            raise
