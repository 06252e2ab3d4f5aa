"""A small mesh that a test can run, water, harm and look into. Times here are in seconds."""

from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Deployment, Hardware, Radio, Settings, Station, Table
from meshjoin.emulator.board import MESHJOIN, Software
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.listener import listen
from meshjoin.query.join import Join
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.statements import statement_name
from meshjoin.scenario.model import Air, Fault, Scenario, ScheduledQuery, Trace
from meshjoin.store.store import Report
from meshjoin.verify.verdict import Verdict, verify
from meshjoin.wire.frame import Frame
from meshjoin.wire.messages import Message

WARMUP_S = 240
PERIOD_MS = 10_000
DRY = {"rain": 0.0, "soil": 40.0}
STORM = {"rain": 9.0, "soil": 97.0}
RADIO, HARDWARE = Radio(), Hardware()


def query(name="flash_flood", select=None, where="r.mm > 8 AND s.saturation >= 95", within_m=200, size_s=30):
    return f"""CREATE QUERY {name} AS
    SELECT {select or "r.node AS gauge, r.ts AS rain_ts, r.mm, s.node AS probe, s.ts AS soil_ts"}
    FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, {within_m}) WHERE {where}
    WINDOW TUMBLING (SIZE {size_s} SECONDS)"""


FLASH_FLOOD = query()
WETTER = query(where="r.mm > 8 AND s.saturation > r.mm + 80")
"""No probe can tell by itself whether it matches, so no predicate of its own lets it sleep."""
FLAGS = query("flags", select="DISTINCT r.node AS gauge")
TOTAL = query("total", select="count(*) AS pairs, sum(r.mm + s.saturation) AS total")


def summary(name, select, window="TUMBLING (SIZE 30 SECONDS)"):
    return f"CREATE QUERY {name} AS {select} WINDOW {window}"


def join_of(sql: str, deployment: Deployment) -> Join:
    [block] = plan_query(sql, deployment).blocks
    return Join(block, deployment)


def line_of(*kinds: str, **options) -> "Mesh":
    """Each node hears only the next in line."""
    return columns_of(*kinds, **options)


def columns_of(*columns: str, **options) -> "Mesh":
    """Nodes are numbered as they are written. Each hears its own column and the next, so with
    `columns_of("base", "relay relay", "rain soil")` there is a way around either relay."""
    return Mesh(deployment_of(*columns, **options))


def deployment_of(*columns: str, seconds=480, burst=1, radio=RADIO, hardware=HARDWARE, batteries_j=None):
    """Windows are owed for `seconds` after the warm-up."""
    places = [
        (kind, 180 * x, 10 * y) for x, kinds in enumerate(columns) for y, kind in enumerate(kinds.split())
    ]
    stations = tuple(
        Station(node, *place, {"battery_j": batteries_j.get(node, 21_600)} if batteries_j else {})
        for node, place in enumerate(places)
    )
    tables = {
        "rain": Table("rain", PERIOD_MS, burst, (Column("mm", 5, 1),)),
        "soil": Table("soil", PERIOD_MS, 1, (Column("saturation", 5, 1),)),
    }
    times_ms = WARMUP_S * 1000, (WARMUP_S + seconds) * 1000
    # A story is minutes of storm, often on batteries that are meant to run out.
    settings = Settings("story", tables, *times_ms, must_last_season=False, hardware=hardware, radio=radio)
    return Deployment(settings, stations)


class Mesh:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self._scratch = TemporaryDirectory(prefix="meshjoin-story-")
        self.folder = Path(self._scratch.name) / "run"
        self._times = {
            s.node: np.arange(s.node * 701 % PERIOD_MS + 1, deployment.settings.finish_ms, PERIOD_MS)
            for s in deployment.stations
            if s.kind in DRY
        }
        self._noise, self._air, self._links, self._faults = 0, Air(), None, ()
        self._software = MESHJOIN

    def bursting(self, from_s: float, until_s: float) -> "Mesh":
        """In that span the gauges sample at their declared burst."""
        step_ms = PERIOD_MS // self.deployment.settings.tables["rain"].burst
        for node in self.nodes_of("rain"):
            self._times[node] = np.union1d(
                self._times[node], np.arange(from_s * 1000, until_s * 1000, step_ms)
            )
        return self

    def sampling_every(self, period_ms: int, kind: str) -> "Mesh":
        settings = self.deployment.settings
        tables = {**settings.tables, kind: replace(settings.tables[kind], period_ms=period_ms)}
        self.deployment = replace(self.deployment, settings=replace(settings, tables=tables))
        self._times |= {node: np.arange(node, settings.finish_ms, period_ms) for node in self.nodes_of(kind)}
        return self

    def sampling_late(self, most_ms: int) -> "Mesh":
        """Each sample comes up to this much more than a period after the one before."""
        for node, times in self._times.items():
            times = times + np.random.default_rng(node).integers(1, most_ms + 1, len(times)).cumsum()
            self._times[node] = times[times < self.deployment.settings.finish_ms]
        return self

    def not_sampling(self, node: int, from_s: float, until_s: float) -> "Mesh":
        """In that span the node runs, and its sensor gives nothing."""
        times = self._times[node]
        self._times[node] = times[(times < from_s * 1000) | (times >= until_s * 1000)]
        return self

    def noisy(self, tenths: int) -> "Mesh":
        """Each reading is up to this much above what `measure` says."""
        self._noise = tenths
        return self

    def in_air(self, **air) -> "Mesh":
        """What the air really does, of which no node is told."""
        self._air = Air(**air)
        return self

    def drifting(self, drift_ppm: float) -> "Mesh":
        settings = replace(self.deployment.settings, drift_ppm=drift_ppm)
        self.deployment, self._air = replace(self.deployment, settings=settings), Air(drift_ppm=drift_ppm)
        return self

    def with_links(self, changed: dict[tuple[int, int], float]) -> "Mesh":
        """By sender and receiver: links that deliver another share of frames than the map suggests."""
        stations, radio = self.deployment.stations, self.deployment.settings.radio
        mapped = {
            (a.node, b.node): 1 - radio.loss
            for a in stations
            for b in stations
            if a is not b and np.hypot(a.x - b.x, a.y - b.y) <= radio.range_m
        }
        self._links = {link: delivers for link, delivers in (mapped | changed).items() if delivers}
        return self

    def in_zones_of(self, nodes: int) -> "Mesh":
        settings = replace(self.deployment.settings, zone_nodes=nodes)
        self.deployment = replace(self.deployment, settings=settings)
        return self

    def with_software(self, software: Software) -> "Mesh":
        self._software = software
        return self

    def switched_on_late(self, *nodes: int, at_s: float) -> "Mesh":
        self._faults += (Fault(0, round(1000 * at_s), "crash", nodes),)
        return self

    def running(self, *queries: str | ScheduledQuery, strategy="auto", seed=1, until_s=WARMUP_S) -> "Mesh":
        """In dry weather, up to the start of the first window."""
        scheduled = tuple(ScheduledQuery(statement_name(q), q) if isinstance(q, str) else q for q in queries)
        traces = {node: Trace(ts, np.zeros((len(ts), 1), np.int16)) for node, ts in self._times.items()}
        self.scenario = Scenario(
            self.folder,
            self.deployment,
            seed,
            frozenset(),
            scheduled,
            self._faults,
            self._links,
            traces,
            air=self._air,
        )
        self.simulation = Simulation(self.scenario, self.folder, strategy, seed, self._software)
        self.archive = Published(self.simulation.store_path, self.deployment)
        self.measure(**DRY)
        return self.run_to(until_s)

    @property
    def now_s(self) -> float:
        return self.simulation.now_ms / 1000

    @property
    def base(self):
        return self.simulation.base

    def node(self, node: int):
        return self.simulation.nodes[node]

    def nodes_of(self, kind: str) -> list[int]:
        return [station.node for station in self.deployment.stations if station.kind == kind]

    def parent_of(self, node: int) -> int:
        return self.base.controller.reconciler.parent[node]

    def holds_tuples(self, node: int) -> bool:
        """Whether it is in the middle of a round, with a batch in its memory."""
        return bool(self.node(node).memory.tuples.used_bytes)

    def has_reached_base(self, node: int, from_s: float, until_s: float) -> bool:
        """Whether any of its readings of that span has, with its time or without."""
        evidence, edition = self.base.windows.evidence, self.base.controller.edition
        if evidence.ledger.readings_of(node, 1000 * from_s, 1000 * until_s):
            return True
        if not edition or (source := edition.plan.number_of.get(node)) is None:
            return False
        peak = edition.plan.peaks.get(edition.plan.table_of[source])
        came = (each for round_ in evidence._rounds._rounds for each in round_.peaks.get(node, ()))
        return not (peak and peak.sign) and any(1000 * from_s <= ts < 1000 * until_s for ts, _ in came)

    def status(self) -> dict:
        return self.base.catalog_api.status(self.simulation.now_ms)

    def radio_mj(self, node: int) -> float:
        return self.simulation.world.medium.transceivers[node].spent_mj

    def measure(self, at: list[int] | None = None, **levels: float) -> None:
        """From now on the sensors of each table, or only those `at`, measure this."""
        for kind, level in levels.items():
            for node in (node for node in self.nodes_of(kind) if at is None or node in at):
                sensor = self.simulation.world.motes[node].sensor
                ts, values = sensor.trace.ts, sensor.trace.values.copy()
                later = ts >= sensor.due_ms
                noise = np.random.default_rng(node).integers(0, self._noise + 1, len(ts))
                values[later, 0] = round(10 * level) + noise[later]
                sensor.trace = Trace(ts, values)

    def run_to(self, time_s: float) -> "Mesh":
        self.simulation.run_until(round(time_s * 1000))
        return self

    def run_until(self, condition, within_s=120) -> None:
        assert self.simulation.run_until(self.simulation.now_ms + within_s * 1000, condition), (
            "it never happened"
        )

    def fault(self, kind: str, *nodes: int, for_s: float | None = None, when=None) -> None:
        if when:
            self.run_until(when)
        now_ms = self.simulation.now_ms
        self.simulation.inject(Fault(now_ms, for_s and now_ms + round(for_s * 1000), kind, nodes))

    def transcript(self) -> list[tuple[Frame, Message]]:
        """A list that fills with every message that is sent from now on, and its last frame."""
        said = []
        self.listen(lambda frame, message: said.append((frame, message)))
        return said

    def listen(self, on_message) -> None:
        """It is called as a message's last frame goes out for the first time, before anyone has heard it."""
        listen(self.simulation, self.deployment.settings, on_message)

    def set_link(self, src: int, dst: int, delivers: float) -> None:
        self.simulation.world.medium.transceivers[src].links[dst] = delivers

    def reports(self, window_s: float | None = None) -> list[Report]:
        """All so far, or the revisions of the window that starts then."""
        reports = self.archive.reports(limit=1 << 30)
        return [r for r in reports if window_s is None or r.window_start == window_s * 1000]

    def story_of(self, window_s: float) -> list[tuple[int, dict[int, str]]]:
        """For each revision of that window: the rows that it adds, and whom it names and why."""
        return [(r.rows, dict(zip(r.missing, r.causes, strict=True))) for r in self.reports(window_s)]

    def answers(self, window_s: float) -> list[tuple[list[tuple], tuple[int, ...]]]:
        """For each revision of a summary: its rows, each ending in `provisional`, and whom it excludes."""
        tables = [(self.archive.rows(report), report.excluded) for report in self.reports(window_s)]
        return [
            (sorted(tuple(row.values()) for row in rows.to_pylist()), left_out) for rows, left_out in tables
        ]

    def verdict(self, operated: bool = False) -> Verdict:
        """Runs to the end, and checks the whole run against every promise."""
        simulation, motes = self.simulation, self.simulation.world.motes
        simulation.run_until(self.deployment.settings.finish_ms)
        simulation.finish()
        measured = replace(self.scenario, readings={node: motes[node].sensor.trace for node in self._times})
        return verify(measured, self.folder, simulation.world.outages, operated=operated)

    def keeps_every_promise(self) -> None:
        verdict = self.verdict()
        assert verdict.ok, "\n".join(map(str, verdict.violations))


def complete(rows: int) -> tuple[int, dict[int, str]]:
    return rows, {}
