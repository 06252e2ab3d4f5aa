"""Makes and unpacks the fixtures in tests/upgrade/fixtures: real run folders, written by earlier commits.

    python -m tests.support.releases fc189c9

Each archive holds a `scenario`; a run of it that was `killed`, with its store, log and flash; a copy which
the same commit then resumed until it had `finished`; and in `served.json`, what the API gave before the kill.
From 8add9a9 on, it also holds a killed deployment, `site`; a backup of that, `site.zip`; and in `site.json`,
what its API gave before the backup. From a52fd72 on, that has alarms, receivers and a changed fleet.
With a second word, `losses` or `desk`, it makes an archive of a rarer state, in tests/upgrade/states.
Add one for each release. Never make one again: only what a release really wrote is worth testing.
"""

import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tarfile
import time
from contextlib import suppress
from decimal import Decimal
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import httpx
import pyarrow as pa
import pyarrow.parquet as pq

from tests.support.deployments import free_ports

FIXTURES = Path(__file__).parents[1] / "upgrade" / "fixtures"
STATES = FIXTURES.with_name("states")
KILLED_MS, DURATION_S = 1_500_000, 1_800  # by the kill, each node's log has wrapped
MANIFEST = f"""warmup_s = 240
duration_s = {DURATION_S}
drain_s = 120
may_refuse = ["nonsense"]
[node]
flash_bytes = 2048
[origin]
latitude = 54.6
longitude = -3.1
start = 2024-03-01T00:00:00Z
[tables.rain]
period_s = 10
columns = {{ mm = "DECIMAL(5,1)" }}
[tables.soil]
period_s = 10
columns = {{ wet = "DECIMAL(5,1)" }}
"""
NODES = """node,kind,x,y,catchment,slope
0,base,0,0,0,
1,rain,150,0,1,0.123
2,soil,300,0,1,1.1
3,rain,150,150,2,1.2
4,soil,300,150,2,7
"""
QUERIES = """
CREATE QUERY pairs AS SELECT r.node AS gauge, s.node AS probe, r.ts, r.mm, s.wet FROM rain r JOIN soil s
    ON r.catchment = s.catchment WHERE r.mm > 8 AND s.wet > 8 WINDOW TUMBLING (SIZE 60 SECONDS);
CREATE QUERY totals AS SELECT node, sum(mm) AS total FROM rain GROUP BY node
    WINDOW TUMBLING (SIZE 120 SECONDS);
CREATE QUERY over AS SELECT node, ts, mm, most, slope FROM rain JOIN limits USING (catchment) WHERE mm > most
    WINDOW TUMBLING (SIZE 60 SECONDS);
CREATE QUERY nonsense AS SELECT snow FROM rain WINDOW TUMBLING (SIZE 60 SECONDS);
"""
INSIDE = """CREATE QUERY inside AS SELECT node, ts, name FROM rain JOIN districts ON ST_Within(pos, geometry)
    WHERE mm > 8 WINDOW TUMBLING (SIZE 60 SECONDS)"""
RING = [[-3.11, 54.5995], [-3.09, 54.5995], [-3.09, 54.6005], [-3.11, 54.6005], [-3.11, 54.5995]]
DISTRICT = {"id": 7, "properties": {"name": "town"}, "geometry": {"type": "Polygon", "coordinates": [RING]}}
DAMP = """CREATE QUERY damp AS SELECT node, max(wet) AS top FROM soil GROUP BY node
    WINDOW TUMBLING (SIZE 60 SECONDS)"""
FLEET_CHANGES = [
    {"do": "add table", "name": "level", "period_s": 60, "columns": {"metres": "DECIMAL(5,2)"}},
    {"do": "add", "node": 5, "kind": "level", "x": 200, "y": 70, "static": {"catchment": 1}},
    {"do": "move", "node": 3, "x": 155, "y": 145},
    {"do": "battery", "node": 4, "joules": 30000},
]
WATCH = "alarms", "alarms/ended", "alarm-events", "alarm-rules", "receivers", "fleet/changes", "map-layers"
DESK = "marks", "archives", "fleet/keys", "alarm-rules", "alarms"
OVER_REPORTS = """CREATE QUERY wettest AS SELECT node, sum(total) AS mm FROM totals GROUP BY node
    WINDOW HOPPING (SIZE 360 SECONDS, ADVANCE BY 120 SECONDS)"""


def start(folder, *words, env=None):
    with (folder / "output.txt").open("a") as output:
        command = [sys.executable, "-P", "-m", "meshjoin.cli.main", *words]
        return subprocess.Popen(command, cwd=folder, env=env, stdout=output, stderr=output)


class Served:
    """`meshjoin run scenario --out NAME` in a folder, and its API."""

    def __init__(self, folder, name, *options, env=None):
        self.out = folder / name
        self._port = options[options.index("--port") + 1] if "--port" in options else None
        self.process = start(folder, "run", "scenario", "--out", name, *options, env=env)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def call(self, method, path, token="operator_token", **body):
        access = json.loads((self.out / "api.json").read_text())
        port = self._port or access["port"]  # until it has started, a fixture names one that is not ours
        url = f"http://127.0.0.1:{port}/api/v1{path}"
        headers = {"Authorization": f"Bearer {access.get(token, token)}"}
        response = httpx.request(
            method, url, headers=headers, json=body or None, trust_env=False, timeout=120
        )
        assert response.is_success, response.text
        return response.json()

    def get(self, path):
        return self.call("GET", path)

    def until(self, find):
        while True:
            assert self.process.poll() is None, (self.out.parent / "output.txt").read_text()
            with suppress(httpx.TransportError, FileNotFoundError):
                if found := find():
                    return found
            time.sleep(0.05)

    def wait(self, time_ms):
        self.until(lambda: self.get("/status")["now_ms"] >= time_ms)

    def everything(self):
        served = {"reports": self.get("/reports?limit=1000")}
        served |= {name: self.get(f"/{name}") for name in ("queries", "tables", "questions")}
        paths = [f"/reports/{report['report']}/rows" for report in served["reports"]]
        paths += [f"/questions/{each['id']}/rows" for each in served["questions"] if each["rows"]]
        return served | {"rows": {path: self.get(path)["rows"] for path in paths}}


class Deployed(Served):
    """`meshjoin serve NAME` on new ports, and the nodes whose flash is in `site`."""

    def __init__(self, folder, name, speed, env=None):
        self.out, ports = folder / name, free_ports(2)
        self._port, config = ports[-1], self.out / "service.toml"
        config.write_text(re.sub(r"(?m)^port = \d+", lambda _: f"port = {ports.pop()}", config.read_text()))
        self.process = start(folder, "serve", name, env=env)
        self.until(lambda: json.loads((self.out / "api.json").read_text())["port"] == self._port)
        options = "--base", name, "--out", "site/emulator", "--speed", str(speed)
        self.mesh = start(folder, "emulate", "scenario", *options, env=env)

    def __exit__(self, *_):
        self.mesh.kill()
        self.mesh.wait()
        super().__exit__()


def unused_port():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        return str(taken.getsockname()[1])


def unpack(commit, folder):
    with tarfile.open(FIXTURES / f"{commit}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return json.loads((folder / "served.json").read_text())


def unpack_state(name, folder):
    with tarfile.open(STATES / f"{name}.tar.xz") as archive:
        archive.extractall(folder, filter="data")


def write_scenario(folder):
    for part in ("readings", "tables"):
        (folder / part).mkdir(parents=True)
    texts = {"scenario.toml": MANIFEST, "nodes.csv": NODES, "queries.sql": QUERIES}
    texts["tables/limits.csv"] = "catchment,most\n1,8.004\n2,9\n"
    texts["tables/districts.geojson"] = json.dumps({"features": [DISTRICT]})
    texts["faults.csv"] = "start_s,end_s,kind,nodes\n500,700,partition,3\n1390,1600,partition,4\n"
    for name, text in texts.items():
        (folder / name).write_text(text)
    rng = Random(1)
    for table, column, nodes in ("rain", "mm", (1, 3)), ("soil", "wet", (2, 4)):
        times = [(node, ts) for node in nodes for ts in range(1000 + node, (DURATION_S + 120) * 1000, 10_000)]
        rows = [(*each, Decimal(rng.randrange(120)) / 10) for each in times]
        schema = pa.schema({"node": pa.int32(), "ts": pa.int64(), column: pa.decimal128(5, 1)})
        columns = list(zip(*rows, strict=True))
        pq.write_table(pa.table(columns, schema=schema), folder / "readings" / f"{table}.parquet")


def operate(run):
    run.wait(300_000)
    run.call("POST", "/queries", sql=INSIDE)
    run.wait(750_000)
    run.call("PUT", "/tables/limits", text="catchment,most\n1,10.5\n2,7\n")
    run.call(
        "POST",
        "/questions",
        sql="SELECT node, max(wet) AS top FROM soil GROUP BY node",
        from_ms=0,
        to_ms=600_000,
    )
    run.wait(1_200_000)
    run.call("POST", "/queries/inside/pause")
    run.wait(KILLED_MS)


def begin_watch(site):
    """Nothing listens at the receivers' address, so all events wait for them."""
    site.wait(300_000)
    for kind in "webhook", "alertmanager":
        site.call("PUT", f"/receivers/{kind}", kind=kind, url=f"http://127.52.0.1:{unused_port()}")
    site.call("PUT", "/alarm-rules/totals", place=["node"], value="total", severity="severe")
    site.call("PUT", "/alarm-rules/damp", sql=DAMP, place=["node"], value="top", clear_after=3)
    site.call("PUT", "/map-layers/towns", type="FeatureCollection", features=[DISTRICT | {"type": "Feature"}])
    site.call("POST", "/fleet/changes", steps=FLEET_CHANGES)


def end_watch(site):
    """Leaves an alarm in each of four states."""
    bob = site.call("POST", "/users", name="bob", role="operator")["token"]
    site.call("POST", "/fleet/changes", steps=[{"do": "retire", "node": 5}])
    one, two, three, _ = (each["alarm"] for each in site.get("/alarms") if each["rule"] in ("totals", "damp"))
    site.call("POST", "/alarms/acknowledge", bob, alarms=[one], note="crew sent")
    site.call("POST", "/alarms/shelve", bob, alarms=[two], for_s=86_400)
    site.call("POST", "/alarms/withdraw", bob, alarms=[three])
    return {"bob": bob, "watch": {path: site.get(f"/{path}") for path in WATCH}}


def remove_units(site):
    """They name places on this machine. A start writes one again."""
    for unit in site.glob("meshjoin*.service"):
        unit.unlink()


def deploy(folder, env):
    assert not start(folder, "init", "site", "--scenario", "scenario", "--clock", "emulated", env=env).wait()
    with Deployed(folder, "site", 10, env) as site:
        site.wait(0)
        remove_units(site.out)
        ada = site.call("POST", "/users", name="ada", role="viewer")["token"]
        begin_watch(site)
        operate(site)
        (folder / "site.json").write_text(json.dumps(end_watch(site) | site.everything() | {"ada": ada}))
        assert not start(folder, "backup", "site", "site.zip", env=env).wait()


def prepare(commit, folder):
    """Returns the environment in which the command is that commit's."""
    source = subprocess.run(["git", "archive", commit, "src"], capture_output=True, check=True).stdout
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    env = os.environ | {"PYTHONPATH": str(folder / "src")}
    write_scenario(folder / "scenario")
    return env


def pack(path, folder, *names):
    with tarfile.open(path, "x:xz") as archive:
        for name in "scenario", *names:
            archive.add(folder / name, name, filter=without_owner)


def make_losses(commit, folder):
    """Two runs that were killed inside a `wipe` and a `rollback` of their base."""
    env = prepare(commit, folder)
    for kind, *more in ["wipe"], ["rollback", "--back", "400"]:
        with Served(folder, kind, "--speed", "30", "--port", unused_port(), env=env) as run:
            run.wait(300_000)
            run.call("POST", "/queries", sql=INSIDE)
            run.wait(750_000)
            run.call("PUT", "/tables/limits", text="catchment,most\n1,10.5\n2,7\n")
            run.call("PUT", "/queries/totals", sql=run.get("/queries/totals")["sql"].replace("sum", "max"))
            run.call("POST", "/queries/inside/pause")
            run.wait(900_000)
            (folder / f"{kind}.json").write_text(
                json.dumps({n: run.get(f"/{n}") for n in ("queries", "tables")})
            )
            assert not start(folder, "fault", kind, "0", *more, "--for", "200", "--run", kind, env=env).wait()
            time.sleep(2)
    time.sleep(5)  # for their nodes to notice
    pack(STATES / f"{commit}-losses.tar.xz", folder, "wipe", "wipe.json", "rollback", "rollback.json")


def make_desk(commit, folder):
    """A killed deployment with marks, archives, an alarm over reports and a stolen node, and two backups of
    it, of which the second is since the first."""
    env = prepare(commit, folder)
    assert not start(folder, "init", "site", "--scenario", "scenario", "--clock", "emulated", env=env).wait()
    with Deployed(folder, "site", 10, env) as site:
        site.wait(300_000)
        remove_units(site.out)
        site.call("PUT", "/archives/rain", every_ms=300_000, override_energy=True)
        site.call("PUT", "/archives/soil", every_ms=300_000, step_ms=60_000, override_energy=True)
        site.call("PUT", "/alarm-rules/wettest", sql=OVER_REPORTS, place=["node"], value="mm")
        site.wait(720_000)
        marking = {"start": 600_000, "override_energy": True}
        site.call("POST", "/marks", station=1, end=700_000, bad=True, note="jug test", **marking)
        site.call("POST", "/marks", station=3, gain=1.08, offset=0.5, note="check gauge", **marking)
        undone = site.call("POST", "/marks", station=2, end=660_000, bad=True, note="a mistake", **marking)
        site.call("POST", f"/marks/{undone['mark']['id']}/undo", override_energy=True)
        assert not start(folder, "backup", "site", "first.zip", env=env).wait()
        site.call("POST", "/fleet/changes", steps=[{"do": "retire", "node": 4, "stolen": True}])
        site.wait(KILLED_MS)
        site.call("POST", "/alarms/acknowledge", alarms=[site.get("/alarms")[0]["alarm"]], user="bob")
        served = site.everything() | {path: site.get(f"/{path}") for path in DESK}
        (folder / "site.json").write_text(json.dumps(served).replace(f"{folder}/", ""))
        assert not start(folder, "backup", "site", "since.zip", "--since", "first.zip", env=env).wait()
    time.sleep(5)  # for the nodes to notice
    pack(STATES / f"{commit}-desk.tar.xz", folder, "site", "site.json", "first.zip", "since.zip")


def make(commit, folder):
    env = prepare(commit, folder)
    with Served(folder, "killed", "--speed", "30", env=env) as run:
        operate(run)
        (folder / "served.json").write_text(json.dumps(run.everything()))
    deploy(folder, env)
    time.sleep(5)  # for their nodes to notice
    shutil.copytree(folder / "killed", folder / "finished")
    with Served(folder, "finished", "--resume", env=env) as run:
        assert run.process.wait() == 0
    names = "killed", "finished", "served.json", "site", "site.zip", "site.json"
    pack(FIXTURES / f"{commit}.tar.xz", folder, *names)


def without_owner(entry):
    return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        {"": make, "losses": make_losses, "desk": make_desk}["".join(sys.argv[2:])](
            sys.argv[1], Path(scratch)
        )


def has_all_of(now, then):
    """A later release may say more."""
    if isinstance(then, dict):
        return all(key in now and has_all_of(now[key], value) for key, value in then.items())
    if isinstance(then, list):
        return len(now) == len(then) and all(map(has_all_of, now, then))
    return now == then
