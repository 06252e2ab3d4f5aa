"""Eight hours of a small deployment on a fast clock, for promises that a record of minutes cannot reach.

    python -m tests.outside.deployment.absence FOLDER [SEED]

One gauge dies in the middle of a total, one is cut off until its clock is in doubt, and one until its log has
wrapped. Then the archive cannot be written, and the base's disk is lost between two floods.
"""

import json
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import duckdb
import httpx
import pyarrow.parquet

from tests.outside.deployment.machines import COMMAND, meshjoin
from tests.outside.deployment.oracle.field import Field
from tests.outside.deployment.oracle.truth import Truth
from tests.support.deployments import free_ports

MINUTE, HOUR = 60_000, 3_600_000
FLOODS = (5 * HOUR + 10 * MINUTE, 5 * HOUR + 20 * MINUTE), (5 * HOUR + 40 * MINUTE, 7 * HOUR)
QUERIES = {
    "each": ("SELECT node, ts, mm FROM rain", "5 MINUTES"),
    "heavy": ("SELECT node, max(mm) AS mm FROM rain WHERE mm > 8 GROUP BY node", "60 SECONDS"),
    "hourly": (
        "SELECT r.node, sum(r.mm) AS mm FROM rain r JOIN weights w ON r.node = w.id GROUP BY 1",
        "1 HOURS",
    ),
}


class Story:
    def __init__(self, folder, seed, held):
        self.folder, self.site, self._held, self.told = folder, folder / "site", held, []
        self._generate(folder / "scenario", seed)
        port, gateway_port = free_ports(2)
        ports = "--port", port, "--gateway-port", gateway_port
        meshjoin(
            "init", self.site, "--scenario", folder / "scenario", "--clock", "emulated", *ports, check=True
        )
        headers = {
            "Authorization": f"Bearer {json.loads((self.site / 'api.json').read_text())['operator_token']}"
        }
        self._http = httpx.Client(
            base_url=f"http://127.0.0.1:{port}/api/v1", headers=headers, timeout=60, trust_env=False
        )
        self._base = self._start("serve", self.site)
        self._start(
            "emulate", folder / "scenario", "--base", self.site, "--out", folder / "mesh", "--speed", 100
        )

    def play(self):
        self.ask("PUT", "/receivers/hook", kind="webhook", url=self._listen(), digest_s=0)
        self.ask("PUT", "/alarm-rules/heavy", place=["node"], value="mm")
        self.ask("PUT", "/archives/rain", every_ms=5 * MINUTE, start=5 * MINUTE)
        self._strike(30 * MINUTE, "partition", self.wrapped, 4 * HOUR)
        self._strike(35 * MINUTE, "partition", self.doubted, 35 * MINUTE)
        self.died_ms = self._strike(HOUR + 35 * MINUTE, "crash", self.dead, 40 * MINUTE)
        self._wait_until(self.died_ms + 8 * MINUTE)
        self.weights.append((0, self.weights[0][1] + "".join(f"{self.flooded},{n}\n" for n in range(2, 257))))
        self.ask("PUT", "/tables/weights", text=self.weights[1][1])
        self.weights[1] = self.ask("GET", "/tables/weights")["loaded_ms"], self.weights[1][1]
        self._wait_until(3 * HOUR)
        (files := self.site / "archive/rain").rename(self.folder / "aside")
        files.touch()
        self._wait_until(3 * HOUR + 30 * MINUTE)
        files.unlink()
        (self.folder / "aside").rename(files)
        self._wait_until(5 * HOUR)
        self.events, self.exported = (
            self._all("alarm-events", "event"),
            self.ask("GET", "/readings/rain?format=json"),
        )
        self.reports = [
            (each, self.ask("GET", f"/reports/{each['report']}/rows?scope=report"))
            for each in self._all("reports", "report")
            if each["query"] != "heavy"
        ]
        self.archived = pyarrow.parquet.read_table(next(files.glob("*.parquet")))
        meshjoin("backup", self.site, self.folder / "backup.zip", check=True)
        self._wait_until(FLOODS[1][0] + 10 * MINUTE)
        self._base.kill()
        self._base.wait()
        self.told_before = len(self.told)
        shutil.rmtree(self.site)
        meshjoin("restore", self.folder / "backup.zip", self.site, check=True)
        self._start("serve", self.site)
        self._wait_until(self.ask("GET", "/status")["now_ms"] + 2 * HOUR)
        self.again = [
            each for each in self._all("reports", "report") if each["query"] == "heavy" and each["epoch"]
        ]

    def ask(self, method, path, **body):
        for _ in range(600):
            with suppress(httpx.TransportError):
                if (answer := self._http.request(method, path, json=body or None)).status_code not in (
                    502,
                    503,
                ):
                    assert answer.is_success, answer.text
                    return answer.json()
            time.sleep(0.2)
        raise TimeoutError(path)

    def _generate(self, scenario, seed):
        options = f"--preset small --seed {seed} --nodes 16 --drift-ppm 500 --warmup-s 240 --duration-s 43200"
        meshjoin(
            "scenario", "new", scenario, *options.split(), "--faults", 0, "--no-must-last-season", check=True
        )
        settings = scenario / "scenario.toml"
        settings.write_text(settings.read_text().replace("flash_bytes = 524288", "flash_bytes = 12288"))
        gauges = f"SELECT node FROM '{scenario}/nodes.csv' WHERE kind = 'rain' ORDER BY x * x + y * y DESC"
        gauges = [node for (node,) in duckdb.sql(gauges).fetchall()]
        self.wrapped, self.doubted, self.dead, self.flooded = *gauges[:3], gauges[-1]
        is_flood = " OR ".join(f"ts BETWEEN {a} AND {b}" for a, b in FLOODS)
        mm = f"CASE WHEN node = {self.flooded} AND ({is_flood}) THEN 12 ELSE 1 + hash(node, ts) % 30 / 10 END"
        path = scenario / "readings/rain.parquet"
        rain = duckdb.sql(f"SELECT node, ts, ({mm})::DECIMAL(5,1) AS mm FROM '{path}' ORDER BY 1, 2")
        pyarrow.parquet.write_table(pyarrow.table(rain), path)
        self.weights = [(-HOUR, "id,n\n" + "".join(f"{node},1\n" for node in gauges))]
        (scenario / "tables").mkdir(exist_ok=True)
        (scenario / "tables/weights.csv").write_text(self.weights[0][1])
        statements = (
            f"CREATE QUERY {name} AS {sql} WINDOW TUMBLING (SIZE {size});\n"
            for name, (sql, size) in QUERIES.items()
        )
        (scenario / "queries.sql").write_text("".join(statements))
        for name in "alarms.toml", "schedule.csv":
            (scenario / name).unlink(missing_ok=True)

    def _start(self, *arguments):
        with (self.folder / f"{arguments[0]}.log").open("a") as log:
            process = subprocess.Popen([COMMAND, *map(str, arguments)], stdout=log, stderr=log)
        self._held.callback(process.wait)
        self._held.callback(process.terminate)
        return process

    def _listen(self):
        told = self.told

        class Hook(BaseHTTPRequestHandler):
            def do_POST(self):
                told.extend(json.loads(self.rfile.read(int(self.headers["content-length"])))["events"])
                self.send_response_only(204)
                self.end_headers()

        server = HTTPServer(("127.0.0.1", 0), Hook)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"

    def _wait_until(self, ms):
        while self.ask("GET", "/status")["now_ms"] < ms:
            time.sleep(0.2)

    def _strike(self, at_ms, kind, node, for_ms):
        self._wait_until(at_ms)
        return self.ask("POST", "/emulator/faults", kind=kind, nodes=[node], duration_s=for_ms / 1000)[
            "start_ms"
        ]

    def _all(self, path, key):
        items = []
        while page := self.ask("GET", f"/{path}?after={items[-1][key] if items else 0}"):
            items += page
        return items


def verdicts(story):
    """Yields each promise, whether it held, and the figures."""
    field = Field(story.folder / "scenario", story.folder / "mesh")
    truth, windows = Truth(field, {}, {"weights": story.weights}, [], []), {}
    for report, page in story.reports:
        own = [at for at, name in enumerate(page["columns"]) if not name.endswith(("_utc", "itude"))]
        page = {
            "columns": [page["columns"][at] for at in own],
            "rows": [[row[at] for at in own] for row in page["rows"]],
        }
        windows.setdefault((report["query"], report["window_start_ms"], report["window_end_ms"]), []).append(
            (report, page)
        )
    wrong = [
        fault
        for (name, *span), steps in windows.items()
        for fault in truth.faults_in(QUERIES[name][0], *span, steps)
    ]
    yield "P6 to P9", not wrong, f"{len(windows)} windows {wrong[:1]}"
    yield _doubts(story, field, windows)
    first = windows["hourly", HOUR, 2 * HOUR][0][0]
    lost_ms = [story.died_ms - gap["start_ms"] for gap in first["gaps"] if gap["node"] == story.dead]
    yield (
        "P179",
        bool(lost_ms) and max(lost_ms) <= 6 * MINUTE,
        f"its gaps begin {lost_ms} ms before its death",
    )
    yield _archive_alarms(story, field)
    raised = [
        [
            each["alarm"]["since_ms"] > FLOODS[0][1] + 2 * MINUTE
            for each in events
            if (each["alarm"]["rule"], each["change"]) == ("heavy", "raised")
        ]
        for events in (story.told[: story.told_before], story.told[story.told_before :])
    ]
    is_reported_again = any(each["rows"] and each["window_end_ms"] < FLOODS[0][1] for each in story.again)
    yield (
        "P197",
        is_reported_again and raised == [[False, True], [True]],
        f"which was the open flood, before and after: {raised}",
    )


def _doubts(story, field, windows):
    in_doubt = {(node, stamp): bound for (node, _), (stamp, bound) in field.saved.items() if bound}
    stated, unstated = 0, []
    for steps in (steps for (name, *_), steps in windows.items() if name == "each"):
        came = []
        for report, page in steps:
            came += [(node, ts) for node, ts, _ in page["rows"] if (node, ts) in in_doubt]
            for node, ts in came:
                doubts = (each for each in report["doubtful_time"] if each["node"] == node)
                is_stated = any(
                    each["start_ms"] <= ts < each["end_ms"] and each["bound_ms"] >= in_doubt[node, ts]
                    for each in doubts
                )
                stated, unstated = (
                    stated + is_stated,
                    unstated + [(report["report"], node, ts)] * (not is_stated),
                )
    rows = [
        row for row in story.exported if row["status"] == "measured" and (row["node"], row["ts"]) in in_doubt
    ]
    unstated += [row for row in rows if (row["time_doubt_ms"] or 0) < in_doubt[row["node"], row["ts"]]]
    return (
        "P175",
        bool(stated and rows and not unstated),
        f"{stated} in reports, {len(rows)} exported {unstated[:2]}",
    )


def _archive_alarms(story, field):
    """The log's length is from the end of what it has lost until its return."""
    groups = json.loads(story.archived.schema.metadata[b"meshjoin.coverage"])
    start, end = next(each["lost"][-1] for each in groups if story.wrapped in each["nodes"])
    first_loss_ms = start + next(each.end for each in field.faults if each.nodes == {story.wrapped}) - end
    wrapping, unwritable = (
        {
            each["change"]: each["at_ms"]
            for each in story.events[::-1]
            if each["alarm"]["rule"] == rule and each["alarm"]["nodes"] == nodes
        }
        for rule, nodes in (("mesh.log_wrapping", [story.wrapped]), ("mesh.archive_unwritable", []))
    )
    is_held = wrapping["raised"] < first_loss_ms < wrapping["cleared"]
    is_held &= 3 * HOUR < unwritable["raised"] < 3.5 * HOUR < unwritable["cleared"]
    return (
        "P193",
        is_held,
        f"it came {(first_loss_ms - wrapping['raised']) / MINUTE:.0f} minutes before the first loss",
    )


if __name__ == "__main__":
    (out := Path(sys.argv[1]).resolve()).mkdir(parents=True)
    with ExitStack() as running:
        (played := Story(out, [*sys.argv, 1][2], running)).play()
    for promise, has_held, figures in (found := list(verdicts(played))):
        print(promise, "held:" if has_held else "BROKEN:", figures)
    sys.exit(not all(has_held for _, has_held, _ in found))
