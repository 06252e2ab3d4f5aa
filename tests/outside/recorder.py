"""Generates a storm, runs it with real processes, sets the clients and the saboteur on it, and records.

The system is met only through its command and its API. The run is given a very long drain and is
stopped from here, so that however slow the clients are, they can read everything back.
"""

import json
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from tests.outside import clients
from tests.outside.api import RETRY_S, Api
from tests.outside.copies import lose_copies
from tests.outside.record import FIRST_LIMIT_MM, LIMITS, Event, Pen
from tests.outside.saboteur import Saboteur

MESHJOIN = (sys.executable, "-m", "meshjoin.cli.main")
WARMUP_S, LAST_FAULT_S, DURATION_S = 240, 1_000, 1_500
SETTLE_MS = 610_000  # after the last fault: a little more than the 600 s in which all must be caught up
DRAIN_MS = 90_000
SPARE_QUERIES = 18
WATCHED = "flash_flood"
PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"
# Each with its window, in seconds. A count or a sum shows any reading that is lost or taken twice.
SUMMARIES = (
    (f"SELECT count(*) AS pairs, sum(r.mm * s.saturation) AS wetness {PAIRS} WHERE r.mm > 1", 30),
    ("SELECT node, count(*) AS readings, sum(mm) AS total FROM rain GROUP BY node", 60),
    (f"SELECT r.node, count(*) AS pairs, max(s.saturation) AS wettest {PAIRS} WHERE r.mm > 4 GROUP BY 1", 60),
    ("SELECT count(*) AS readings, avg(saturation) AS mean FROM soil", 120),
    (f"SELECT count(DISTINCT s.node) AS probes {PAIRS} WHERE r.mm > 8 AND s.saturation >= 90", 45),
    ("SELECT node, max(mm) AS peak FROM rain GROUP BY node ORDER BY peak DESC, node LIMIT 3", 30),
)
_LIMITED = f"FROM rain JOIN {LIMITS} USING (kind)"
READERS = {  # of the table that is changed. The nodes hold the first two's threshold, and not the last's
    "over": f"SELECT node, count(*) AS n {_LIMITED} WHERE mm > most GROUP BY node "
    "WINDOW HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)",
    "over_now": f"SELECT count(*) AS n {_LIMITED} WHERE mm > most WINDOW TUMBLING (SIZE 30 SECONDS)",
    "wettest": f"SELECT node, most {_LIMITED} GROUP BY node, most HAVING max(mm) > most "
    "WINDOW TUMBLING (SIZE 4 MINUTES)",
}


@dataclass(frozen=True)
class Trial:
    seed: int
    nodes: int
    speed: float
    queries: int = 16
    operators: int = 4
    strategy: str = "auto"
    weather: str = "storm"
    long_stop: bool = True  # a SIGSTOP that outlasts the clock's patience, which takes 20 real seconds
    summaries: bool = False  # as standing queries, and among the operators' texts
    tables: bool = False  # a lookup table that keeps changing, and its READERS
    lost_copies: int = 0  # times that the store or its commit log is deleted, replaced or corrupted
    wipe_base: bool = False
    base_back_s: tuple[int, ...] = ()  # a rollback of the base's store for each


def record(trial: Trial, folder: Path) -> None:
    texts, pen = _generate(trial, folder), Pen(folder)
    with _running(trial, folder) as pid:
        api = Api(folder / "run")
        api.wait_until(WARMUP_S * 1000 // 4)
        pen.note("listing", when="first", queries=api.get("/queries"))
        clients.try_the_doors(api, pen, WATCHED)
        _play(trial, api, pen, folder, pid, texts)
        pen.note("listing", when="last", queries=api.get("/queries"))
        reports = _read_back(api, pen)
        memory, now_ms = api.get("/emulator")["memory"], api.now_ms()
    restored_ms = json.loads((folder / "run" / "run.json").read_text()).get("restored_ms", [])
    failures = folder / "run" / "failures.log"
    pen.note("end", now_ms=now_ms, reports=reports, memory=memory, restored_ms=restored_ms,
             abandoned_ms=api.abandoned_ms,
             failures=failures.read_text() if failures.exists() else "")  # fmt: skip


def _generate(trial: Trial, folder: Path) -> list[str]:
    """Returns statements for the operators: every part of the SQL, on the same map."""
    common = f"--preset storm --seed {trial.seed} --nodes {trial.nodes} --warmup-s {WARMUP_S}"
    common += " --no-must-last-season"  # the operators overload the mesh on purpose
    for name, more in (
        ("scenario", f"--queries {trial.queries}"),
        ("spare", f"--queries {SPARE_QUERIES} --workload varied --repeated-rows"),
    ):
        options = f"{common} --duration-s {DURATION_S} --weather {trial.weather} {more}".split()
        subprocess.run(
            [*MESHJOIN, "scenario", "new", folder / name, *options], check=True, capture_output=True
        )
    manifest = folder / "scenario" / "scenario.toml"
    manifest.write_text(re.sub(r"drain_s = \d+", "drain_s = 36000", manifest.read_text()))
    summaries = [
        f"CREATE QUERY summary_{number} AS {select} WINDOW TUMBLING (SIZE {size_s} SECONDS)"
        for number, (select, size_s) in enumerate(SUMMARIES * trial.summaries)
    ]
    with (folder / "scenario" / "queries.sql").open("a") as file:
        file.writelines(f"\n{text};\n" for text in summaries)
    if trial.tables:
        (tables := folder / "scenario" / "tables").mkdir(exist_ok=True)
        (tables / f"{LIMITS}.csv").write_text(clients.limits_text(FIRST_LIMIT_MM))
        with (folder / "scenario" / "queries.sql").open("a") as file:
            file.writelines(f"\nCREATE QUERY {name} AS {text};\n" for name, text in READERS.items())
    listings = [text.strip() for text in (folder / "spare" / "queries.sql").read_text().split(";")[:-1]]
    return listings + summaries


@contextmanager
def _running(trial: Trial, folder: Path) -> Iterator[int]:
    options = f"--speed {trial.speed} --strategy {trial.strategy}".split()
    command = [*MESHJOIN, "run", str(folder / "scenario"), "--out", str(folder / "run"), *options]
    with (folder / "run.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            while not (folder / "run" / "api.json").exists():
                if process.poll() is not None:
                    raise ChildProcessError(f"the run did not start: see {log.name}")
                time.sleep(RETRY_S)
            yield process.pid
        finally:
            process.terminate()


def _play(trial: Trial, api: Api, pen: Pen, folder: Path, pid: int, texts: list[str]) -> None:
    def dice(name: str) -> Random:
        return Random(f"{trial.seed}/{name}")

    def operator(name: str) -> clients.Operator:
        return clients.Operator(api, pen, name, dice(name).sample(texts, len(texts)), dice(name))

    saboteur = Saboteur(api, pen, folder, pid, operator("doomed"), dice("faults"))
    over, copies_are_safe = threading.Event(), threading.Event()

    def harm_the_copies() -> None:
        try:
            span_ms = WARMUP_S * 1000, LAST_FAULT_S * 1000
            lose_copies(api, pen, folder, saboteur, dice("copies"), trial.lost_copies, span_ms)
        finally:
            copies_are_safe.set()

    def harm_then_heal() -> None:
        saboteur.work(
            WARMUP_S * 1000, LAST_FAULT_S * 1000, trial.long_stop, trial.wipe_base, trial.base_back_s
        )
        copies_are_safe.wait()
        ends_ms = [api.later_ms(), *(fault["end_ms"] or 0 for fault in api.get("/emulator")["faults"])]
        api.wait_until(max(max(ends_ms) + SETTLE_MS, DURATION_S * 1000 + DRAIN_MS))
        saboteur.kill_the_base()  # so that all is read back from its disk
        over.set()

    shifts_ms = WARMUP_S * 1000 // 2, (DURATION_S - 100) * 1000
    jobs: list[Callable[[], None]] = [
        harm_then_heal,
        harm_the_copies if trial.lost_copies else copies_are_safe.set,
        *(partial(operator(f"desk_{n}").work, *shifts_ms) for n in range(trial.operators)),
        partial(clients.Watcher(api, pen, "steady").work, over),
        partial(clients.Watcher(api, pen, "restless", restless=dice("restless")).work, over),
        partial(clients.Watcher(api, pen, "choosy", WATCHED, dice("choosy")).work, over),
        partial(clients.collect_rows, api, pen, over),
        partial(clients.watch_the_head, api, pen, over),
        partial(clients.ponder, api, pen, texts, dice("ponder"), over),
        partial(clients.browse, api, pen, dice("browse"), over),
    ]
    if trial.tables:
        jobs.append(partial(clients.change_the_table, api, pen, list(READERS), dice("table"), *shifts_ms))
    _together(jobs, [over, api.given_up])


def _together(jobs: Sequence[Callable[[], None]], alarms: list[threading.Event]) -> None:
    """If one job fails, the alarms end the others."""
    with ThreadPoolExecutor(len(jobs)) as pool:
        try:
            for future in wait([pool.submit(job) for job in jobs], return_when=FIRST_EXCEPTION).done:
                future.result()
        except BaseException:
            for alarm in alarms:
                alarm.set()
            raise


def _read_back(api: Api, pen: Pen) -> list[Event]:
    reports: list[Event] = []
    while page := api.get("/reports", after=reports[-1]["report"] if reports else 0):
        reports += page
    for report in reports:
        clients.download(api, pen, report["report"])
    return reports
