"""A run small enough to write by hand, which keeps every promise until a test spoils it.

    base 0 --- gauge 7 --- probe 30 --- probe 31 (too far from the gauge to be a source)

Both sensors sample every 10 s, and every pair of their readings matches.
"""

import json
from dataclasses import dataclass, field, replace
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.deployment import Column, Deployment, Lookup, Radio, Settings, Station, Table
from meshjoin.scenario.model import Fault, Scenario, ScheduledQuery, Trace
from meshjoin.verify.record import Report
from meshjoin.verify.verdict import Verdict, verify
from meshjoin.verify.violation import Promise

GAUGE, PROBE, FAR_PROBE = 7, 30, 31
WINDOW_MS = 30_000
WINDOWS = range(120_000, 990_000, WINDOW_MS)  # their starts
FINISH_MS = 1_110_000
PHASE_MS = {GAUGE: 3000, PROBE: 6000, FAR_PROBE: 9000}
REPORT_AFTER_MS = 10_000
FULL_AIRTIME_US, ACK_AIRTIME_US = 24_000, 8000
EVERY_PAIR = "r.node AS gauge, r.ts AS rain_ts, s.node AS probe, s.ts AS soil_ts, r.mm"


def times_of(node: int, from_ms: int = 0, to_ms: int = FINISH_MS) -> list[int]:
    return [ts for ts in range(PHASE_MS[node], FINISH_MS, 10_000) if from_ms <= ts < to_ms]


def square(west: int, south: int, east: int, north: int) -> list[list[int]]:
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


BANKS = {GAUGE: Decimal("9.250"), PROBE: Decimal("96.500")}  # a static column that is NULL elsewhere
LOOKUPS = {
    "reports": Lookup(
        ("kind", "alarm", "note"), (("rain", Decimal("9.500"), None), ("soil", Decimal(99), "wet"))
    ),
    "zones": Lookup(
        ("zone", "geometry"),
        (("near", json.dumps({"type": "Polygon", "coordinates": [square(100, -50, 600, 50)]})),),
    ),
}


def scenario_asking(select: str) -> Scenario:
    tables = {
        "rain": Table("rain", 10_000, 1, (Column("mm", 5, 1),)),
        "soil": Table("soil", 10_000, 1, (Column("saturation", 5, 1),)),
    }
    settings = Settings("line", tables, WINDOWS.start, WINDOWS.stop, radio=Radio(loss=0))
    places = [(0, "base"), (GAUGE, "rain"), (PROBE, "soil"), (FAR_PROBE, "soil")]
    stations = tuple(
        Station(node, kind, 200 * i, 0, {"bank": BANKS.get(node)}) for i, (node, kind) in enumerate(places)
    )
    readings = {
        node: Trace(np.array(times_of(node)), np.full((len(times_of(node)), 1), value, np.int16))
        for node, value in ((GAUGE, 95), (PROBE, 970), (FAR_PROBE, 970))
    }
    sql = f"""CREATE QUERY flood AS SELECT {select} FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)
        WHERE r.mm > 8 AND s.saturation >= 95 WINDOW TUMBLING (SIZE 30 SECONDS)"""
    queries = (ScheduledQuery("flood", sql),)
    deployment = Deployment(settings, stations, lookups=LOOKUPS)
    return Scenario(Path(), deployment, 1, frozenset(), queries, (), None, readings)


@dataclass
class Entry:
    """A report and its rows. It gets its number and revision when the run is written."""

    start_ms: int
    at_ms: int
    rows: list[tuple]
    missing: list[int] = field(default_factory=list)
    overrides: dict = field(default_factory=dict)


@dataclass
class Transmission:
    start_us: int
    src: int
    dst: int
    heard: list[int]
    data: bytes = bytes(40)
    ack: bool = False
    waited_us: int = 50_000


def hop(start_us: int, src: int, dst: int) -> list[Transmission]:
    ack = Transmission(start_us + FULL_AIRTIME_US, dst, src, [src], b"", ack=True, waited_us=0)
    return [Transmission(start_us, src, dst, [dst]), ack]


def word_at(time_ms: int) -> list[Transmission]:
    return hop(time_ms * 1000, PROBE, GAUGE) + hop(time_ms * 1000 + 100_000, GAUGE, 0)


class Handmade:
    def __init__(self, folder: Path, select: str = EVERY_PAIR) -> None:
        self.folder, self.scenario = folder, scenario_asking(select)
        self.entries = [
            Entry(start, start + WINDOW_MS + REPORT_AFTER_MS, self._pairs(start)) for start in WINDOWS
        ]
        self.frames = [frame for start in WINDOWS for frame in word_at(start + WINDOW_MS + 5000)]
        self.saved = [(node, ts) for node in PHASE_MS for ts in times_of(node)]
        self.admissions = [{"query": "flood", "admitted": True, "reason": ""}]
        self.memory = dict.fromkeys(PHASE_MS, (1000, 1000))
        self.speed: float | None = None
        self.facts: dict = {}  # more for run.json
        self.history: list[dict] | None = None
        self.is_summary = False

    def asking(self, select: str, rows: list[tuple], is_summary: bool = False) -> "Handmade":
        """Another query, with the same rows in every window. Word comes from the far probe too."""
        sql = f"CREATE QUERY flood AS {select} WINDOW TUMBLING (SIZE 30 SECONDS)"
        self.scenario = replace(self.scenario, queries=(ScheduledQuery("flood", sql),))
        self.is_summary = is_summary
        for entry in self.entries:
            entry.rows = list(rows)
            self.frames += hop((entry.start_ms + WINDOW_MS + 4000) * 1000, FAR_PROBE, PROBE)
        return self

    @staticmethod
    def _pairs(start_ms: int) -> list[tuple]:
        rain, soil = (times_of(node, start_ms, start_ms + WINDOW_MS) for node in (GAUGE, PROBE))
        return [(GAUGE, rain_ts, PROBE, soil_ts, Decimal("9.5")) for rain_ts in rain for soil_ts in soil]

    def window(self, start_ms: int) -> Entry:
        return next(entry for entry in self.entries if entry.start_ms == start_ms)

    def set(self, **settings: object) -> None:
        deployment = self.scenario.deployment
        deployment = replace(deployment, settings=replace(deployment.settings, **settings))
        self.scenario = replace(self.scenario, deployment=deployment)

    def schedule(
        self, kind: str, node: int, start_ms: int, end_ms: int | None, back_ms: int = 600_000
    ) -> None:
        """Lists a fault, and changes nothing else."""
        faults = (*self.scenario.faults, Fault(start_ms, end_ms, kind, (node,), back_ms))
        self.scenario = replace(self.scenario, faults=faults)

    def suffer(self, kind: str, node: int, start_ms: int, end_ms: int, back_ms: int = 600_000) -> None:
        """Lists a fault, and takes out the frames and readings that it would have prevented."""
        self.schedule(kind, node, start_ms, end_ms, back_ms)
        self.frames = [
            frame
            for frame in self.frames
            if node not in (frame.src, frame.dst) or not start_ms <= frame.start_us // 1000 < end_ms
        ]
        if kind not in ("sleep", "partition"):
            self.saved = [(n, ts) for n, ts in self.saved if n != node or not start_ms <= ts < end_ms]
            for entry in self.entries if EVERY_PAIR in self.scenario.queries[0].sql else ():
                entry.rows = [row for row in entry.rows if {row[:2], row[2:4]} <= set(self.saved)]

    def hold_back(self, start_ms: int, missing: list[int], until_ms: int | None) -> Entry:
        """Reports a window with no rows. If `until_ms` is given, a revision completes it then."""
        first = self.window(start_ms)
        revision = Entry(start_ms, until_ms or 0, first.rows)
        first.rows, first.missing = [], missing
        self.entries += [revision] if until_ms else []
        return revision

    def verdict(self) -> Verdict:
        self.write()
        return verify(self.scenario, self.folder)

    def write(self) -> None:
        (self.folder / "rows").mkdir(parents=True, exist_ok=True)
        (self.folder / "run.json").write_text(
            json.dumps({"strategy": "auto", "seed": 1, "speed": self.speed} | self.facts)
        )
        (self.folder / "admission.json").write_text(json.dumps(self.admissions))
        if self.history is not None:
            (self.folder / "queries.json").write_text(json.dumps(self.history))
        peaks = "".join(f"{node},{ram},{flash}\n" for node, (ram, flash) in self.memory.items())
        (self.folder / "memory.csv").write_text("node,peak_ram_bytes,peak_flash_bytes\n" + peaks)
        self._write_table("saved", [{"node": node, "ts": ts} for node, ts in self.saved])
        self._write_table("frames", [vars(f) | {"queued_us": f.start_us - f.waited_us} for f in self.frames])
        reports: list[Report] = []
        rows = []
        for number, entry in enumerate(sorted(self.entries, key=lambda entry: entry.at_ms)):
            window = entry.start_ms, entry.overrides.get("query_id")
            revision = sum((report.window_start, report.query_id) == window for report in reports)
            span, status = (
                (entry.start_ms, entry.start_ms + WINDOW_MS),
                "in" * bool(entry.missing) + "complete",
            )
            report = Report(number, "flood", *span, entry.at_ms, revision, status, entry.missing)
            reports.append(report._replace(**entry.overrides))
            for row in entry.rows:
                names = [f"v{i}" for i in range(len(row) - self.is_summary)] + [
                    "provisional"
                ] * self.is_summary
                rows.append({"report": number} | dict(zip(names, row, strict=True)))
        self._write_table("reports", [report._asdict() for report in reports])
        self._write_table("rows/flood", rows)
        if not rows:
            (self.folder / "rows" / "flood.parquet").unlink()

    def _write_table(self, name: str, rows: list[dict]) -> None:
        pq.write_table(pa.Table.from_pylist(rows), self.folder / f"{name}.parquet")

    def breaks(self, promise: Promise, saying: str) -> bool:
        """That promise, for that reason, and no other promise."""
        broken = self.verdict().broken()
        assert list(broken) == [promise], broken
        assert any(saying in detail for detail in broken[promise]), broken
        return True

    def holds(self) -> bool:
        assert self.verdict().broken() == {}
        return True
