"""What only the emulator knows: which readings were saved, who was down, and which frames were sent."""

import csv
import json
import math
import struct
import tomllib
from itertools import pairwise
from typing import NamedTuple

import msgpack
import numpy as np

EDGE_MS = 2_000  # of doubt about a fault's start and end
WIRE_NOTICED_MS, WIRE_MATTERS_MS = 5_000, 15_000
BREAK_LOGS = "crash", "pause", "wipe", "rollback"


class Fault(NamedTuple):
    start: float
    end: float
    kind: str
    nodes: set
    back_ms: int = 0


class Field:
    def __init__(self, scenario, mesh):
        self.scenario, self.settings = scenario, tomllib.loads((scenario / "scenario.toml").read_text())
        self.on_ms = json.loads((mesh / "emulation.json").read_text())["switched_on_ms"]
        rows = csv.DictReader((scenario / "nodes.csv").read_text().splitlines())
        self.stations = {int(row["node"]): row for row in rows}
        self.gateways = {node for node, row in self.stations.items() if row["kind"] in ("base", "gateway")}
        self.saved, self.last_acknowledged, state, wired = {}, {}, {"outages": ()}, [(0, ())]
        """The stamp and doubt of each node's reading, by its true time; when each node was last answered."""
        for entry in _entries((mesh / "records.log").read_bytes()):
            state |= entry
            wired += [(state["now_ms"], entry["wired"])] if "wired" in entry else []
            for node, ts, *dating in entry.get("saved", ()):
                self.saved[node, ts] = max(self.saved.get((node, ts), ()), tuple(dating))
            self.last_acknowledged |= {
                frame[3]: frame[1] // 1000 for frame in entry.get("frames", ()) if frame[5]
            }
        self.end_ms, self.usage = state["now_ms"], state["usage"]
        self.faults = [
            Fault(a, b or math.inf, kind, set(nodes), back) for a, b, kind, nodes, back in state["outages"]
        ]
        for (start, them), (end, _) in pairwise([*wired, (math.inf, ())]):
            if away := self.gateways - set(them):
                self.faults.append(Fault(start - WIRE_NOTICED_MS, end, "no session", away))
        places = np.array([(int(row["x"]), int(row["y"])) for row in self.stations.values()])
        self._in_range = ((places[:, None] - places[None]) ** 2).sum(2) <= self.settings["radio"][
            "range_m"
        ] ** 2
        self._unreached = {}

    def cut_off(self, start, end, brief_wires=True):
        """The nodes that had no route at some moment of the span. A takeover cuts every wire briefly."""
        faults = [
            (n, each)
            for n, each in enumerate(self.faults)
            if brief_wires or each.kind != "no session" or each.end - each.start > WIRE_MATTERS_MS
        ]
        start, end = start - EDGE_MS, end + EDGE_MS
        moments = {start, *(each.start for _, each in faults if start < each.start <= end)}
        at_once = {tuple(n for n, each in faults if each.start <= ms <= each.end) for ms in moments}
        return set().union(*map(self._unreached_under, at_once))

    def holed(self, start, end, by=math.inf):
        """The nodes whose logs may lack a part of the span, through a fault that had begun by then."""
        margin_ms = 10_000 + EDGE_MS  # a period
        return {
            node
            for a, b, kind, nodes, back_ms in self.faults
            if kind in BREAK_LOGS and a <= by + EDGE_MS and start < b + margin_ms
            if {"wipe": -math.inf, "rollback": a - (back_ms or 0)}.get(kind, a) - margin_ms < end
            for node in nodes
        }

    def _unreached_under(self, faults):
        if faults not in self._unreached:
            everybody = np.arange(len(self.stations))
            linked, reached = self._in_range.copy(), np.isin(everybody, list(self.gateways))
            for fault in (self.faults[n] for n in faults):
                inside = np.isin(everybody, list(fault.nodes))
                if fault.kind == "partition":
                    linked &= inside[:, None] == inside[None]
                    continue
                reached &= ~inside
                if fault.kind not in ("backhaul", "no session"):
                    linked &= ~inside[:, None] & ~inside[None]
            while (further := reached | linked[reached].any(0)).sum() > reached.sum():
                reached = further
            self._unreached[faults] = set(np.flatnonzero(~reached).tolist())
        return self._unreached[faults]


def _entries(data):
    at = 0
    while at + 8 <= len(data) and (end := at + 8 + struct.unpack_from("<I", data, at)[0]) <= len(data):
        yield msgpack.unpackb(data[at + 8 : end], use_list=False, strict_map_key=False)
        at = end
