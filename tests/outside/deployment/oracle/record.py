"""A record, sorted for the checks, with what they have found. Nothing in this folder imports meshjoin."""

import json
import math
from collections import Counter, defaultdict

from tests.outside.deployment.oracle.field import Fault, Field
from tests.outside.deployment.oracle.truth import INSTALL_MS, Truth

ADVANCE_MS = 30_000  # every window ends at a multiple of this


def clock(ms):
    return f"{ms // 3_600_000:02.0f}:{ms // 60_000 % 60:02.0f}:{ms / 1000 % 60:04.1f}"


def read_events(folder):
    with (folder / "record.jsonl").open() as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


class Record:
    def __init__(self, folder, events):
        self.folder, self.events, self.last_ms = folder, defaultdict(list), events[-1]["at"]
        for event in events:
            self.events[event["event"]].append(event)
        self.counts, self.broken, self.got = Counter(), defaultdict(list), defaultdict(list)
        self.began, self.ends = self.events["began"][0], self.events["end"]
        self.field = Field(folder / "scenario", folder / "mesh")
        for event in self.events["report"]:
            self.got[event["who"]].append(event["report"])
        self.heard_ms = {
            e["report"]["report"]: e["at"] for e in self.events["report"] if e["who"] == "steady"
        }
        self.pages = {page["report"]: page for page in self.events["rows"][::-1]}
        self.reports, self.windows = {}, defaultdict(list)
        for report in (
            each for them in (*self.got.values(), *(e["reports"] for e in self.ends)) for each in them
        ):
            if self.reports.setdefault(report["report"], report) != report:
                self.breach("P29", report, "two different reports bear this number")
        for _, report in sorted(self.reports.items()):
            self.windows[report["query"], report["version"], report["window_start_ms"]].append(report)
        self.tables = {name: [(-math.inf, text)] for name, text in self.began["tables"].items()}
        for order in (each for each in self.confirmed("order") if each["verb"] == "table"):
            self.tables[order["table"]].append((order["looks"][0]["loaded_ms"], order["body"]["text"]))
        self.marks = {each["answer"]["mark"]["id"]: each["answer"]["mark"] for each in self.confirmed("mark")}
        self.fleet = list(self._fleet_changes())
        self.truth = Truth(
            self.field, self.began["queries"], self.tables, self.fleet, list(self._marks_in_force())
        )
        self.field.faults += [
            Fault(ms, math.inf, "retired", {node}) for node, ms in self.truth.retired().items()
        ]

    def confirmed(self, kind):
        return [each for each in self.events[kind] if each["status"] < 300]

    def settled_before(self, ms):
        """A mark is dated by its request, but need not count until it is confirmed."""
        return min([ms, *(e["sent"] - 1 for e in self.events["mark"] if e["sent"] <= ms <= e["answered"])])

    def breach(self, promise, about, what):
        if isinstance(about, dict):
            span = f"{clock(about['window_start_ms'])}-{clock(about['window_end_ms'])}"
            at = clock(about["reported_at_ms"])
            about = f"#{about['report']} {about['query']} {span} r{about['revision']} at {at}"
        self.broken[promise].append(f"{about}: {what}")

    def note_most(self, figure, value):
        self.counts[figure] = max(self.counts[figure], value)

    def rows_as_of(self, report):
        """Of its whole window. None if some were not fetched."""
        steps = self.windows[report["query"], report["version"], report["window_start_ms"]]
        steps = [each["report"] for each in steps if each["report"] <= report["report"]]
        pages = [
            self.pages.get(n, {}).get("rows") for n in (steps if report["kind"] == "listing" else steps[-1:])
        ]
        return None if None in pages else [row for page in pages for row in page]

    def _marks_in_force(self):
        """Each with the times at which it took and lost effect, which may be as late as their answers."""
        marks = {}
        for change in self.confirmed("mark"):
            mark = marks.setdefault(change["answer"]["mark"]["id"], dict(change["answer"]["mark"]))
            key = "undone_ms" if change["path"].endswith("/undo") else "made_ms"
            mark[key] = change["answer"]["mark"][key]
            edge_ms = -(-mark[key] // ADVANCE_MS) * ADVANCE_MS
            while edge_ms < change["answered"] and not self._is_in_force(change, edge_ms + INSTALL_MS):
                mark[key], edge_ms = edge_ms + 1, edge_ms + ADVANCE_MS
        return marks.values()

    def _is_in_force(self, change, end_ms):
        """By its answer. That of a repeat does not say, but the queries' ids change with it."""
        if first_ms := change["answer"]["first_windows_ms"].get("totals"):
            return first_ms < end_ms
        totals = (each for each in self.reports.values() if each["query"] == "totals")
        return (
            len({each["query_id"] for each in totals if 0 <= end_ms - each["window_end_ms"] <= ADVANCE_MS})
            > 1
        )

    def _fleet_changes(self):
        """The answer to a repeat does not have the time of the first request."""
        listed = {
            each["stations"][0]["node"]: each["changed_ms"]
            for end in self.ends
            for each in end["fleet/changes"]
        }
        for change in self.confirmed("fleet"):
            [step] = change["body"]["steps"]
            at = listed.get(step["node"], change["answer"]["applies_from_ms"] - INSTALL_MS)
            if not change["sent"] - 1000 <= at <= change["answered"] + 50:
                self.breach("P69", f"change of the fleet at {clock(change['sent'])}", f"is dated {clock(at)}")
            yield at, self.field.stations[step["node"]] | step | {"retired": step["do"] == "retire"}
