"""Each owed window, and no other, is reported: exactly, in order, on time, and with true causes."""

import csv
import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from hashlib import blake2s

from tests.outside.deployment.oracle.record import clock
from tests.outside.deployment.oracle.truth import INSTALL_MS, bag, rows_of_csv

DEADLINE_MS, RETURN_MS = 60_000, 600_000


@dataclass
class Term:
    """A version of a query, from its confirmation. Each time is a span, from a request to its answer."""

    query: dict
    at: tuple
    at_once: bool
    warm_ms: int
    stops: list = field(default_factory=list)
    successors: list = field(default_factory=list)

    @property
    def version(self):
        return blake2s(self.query["sql"].encode(), digest_size=6).hexdigest()

    def first_ms(self, latest):
        start = max(self.warm_ms, self.at[latest] + INSTALL_MS - self.query["size"] * self.at_once)
        return -(-start // self.query["advance"]) * self.query["advance"]

    def owes(self, start, surely):
        return (
            start % self.query["advance"] == 0
            and start >= self.first_ms(surely)
            and all(start + self.query["size"] <= at[not surely] for at in self.stops)
            and all(self._is_before(start, each, not surely) for each in self.successors)
        )

    def _is_before(self, start, successor, latest):
        """One that begins at once takes over by its first window's end, unless that would leave a gap."""
        first, end = successor.first_ms(latest), start + self.query["size"]
        if not successor.at_once:
            return start < first
        return end < first + successor.query["size"] or (latest and end - self.query["advance"] < first)


def check_windows(record):
    terms, latest = _terms_of(record), {}
    for report in (each for _, each in sorted(record.reports.items()) if each["revision"] == 0):
        if latest.get(key := (report["query"], report["version"]), -1) >= report["window_start_ms"]:
            record.breach("P13", report, "is out of order, or a second first report")
        latest[key] = report["window_start_ms"]
    to_judge = []
    for (name, version, start), reports in record.windows.items():
        own = [term for term in terms[name] if term.version == version]
        if not any(term.owes(start, surely=False) for term in own):
            record.breach("P13", reports[0], "no confirmed version owes this window")
        steps = [(each, record.pages.get(each["report"])) for each in reports]
        to_judge += [(term.query["select"], start, reports[0]["window_end_ms"], steps) for term in own[:1]]
        record.counts["rows judged"] += sum(len(page["rows"] or ()) for _, page in steps if page)
        _check_order_and_time(record, reports)
        _check_names(record, reports, own[0].query["select"] if own else "")
    with_rows = {each["query"] for each in record.reports.values() if each["rows"]}
    record.counts["standing queries that never had a row"] = len(record.began["queries"].keys() - with_rows)
    with ThreadPoolExecutor(8) as pool:
        for faults in pool.map(lambda window: list(record.truth.faults_in(*window)), to_judge):
            for fault in faults:
                record.breach(*fault)
    for name, term in ((name, term) for name, own in terms.items() for term in own):
        last_start = record.last_ms - DEADLINE_MS - 10_000 - term.query["size"]
        for start in range(term.first_ms(latest=True), last_start, term.query["advance"]):
            if term.owes(start, surely=True) and (name, term.version, start) not in record.windows:
                record.breach(
                    "P13", f"{name} {term.version} from {clock(start)}", "was owed, and never reported"
                )


def check_files(record):
    for file in record.events["file"]:
        if (rows := record.rows_as_of(report := record.reports[file["report"]])) is not None:
            record.counts["CSV files"] += 1
            lines, columns = (
                list(csv.DictReader(file["text"].splitlines())),
                record.pages[file["report"]]["columns"],
            )
            seen = bag([json.loads(line[column] or "null") for column in columns] for line in lines)
            statuses = {line["window_status"] for line in lines} - {report["status"]}
            if seen != bag(rows) or statuses or f"-{report['status']}" not in file["name"]:
                record.breach("P30", report, "its CSV file differs")


def _terms_of(record):
    """What the confirmed changes ask for. Each must have shown at once, and at the end."""
    terms, states, warm_ms = defaultdict(list), {}, record.began["warm"]

    def begin(name, *fields):
        terms[name].append(Term(*fields, warm_ms))
        for earlier in terms[name][:-1]:
            earlier.successors.append(terms[name][-1])
        states[name] = "running"

    def is_shown(name, look):
        return name not in states or (look.get("state"), look.get("sql", "").rstrip(";")) == (
            states[name],
            terms[name][-1].query["sql"],
        )

    for name, query in record.began["queries"].items():
        begin(name, query, (record.began["at"], record.events["setting"][0]["at"]), False)
    texts = dict(record.began["tables"])
    for order in record.events["order"]:
        verb, name, span = order["verb"], order["name"], (order["sent"] - 1000, order["answered"] + 50)
        about = f"{verb} {order['path']} at {clock(span[0])} {order['tries']}"
        if order["status"] < 300 and verb == "table":
            texts[order["table"]] = order["body"]["text"]
            if not span[0] <= order["looks"][0]["loaded_ms"] <= span[1]:
                record.breach("P23", about, f"is dated {clock(order['looks'][0]['loaded_ms'])}")
        elif order["status"] < 300 and verb in ("pause", "drop"):
            for term in terms[name]:
                term.stops.append(span)
            states[name] = {"pause": "paused", "drop": "dropped"}[verb]
        elif order["status"] < 300:
            begin(name, order["version"] or terms[name][-1].query, span, order["body"]["at_once"])
        for look in order["looks"]:
            if not (
                bag(look["rows"]) == bag(rows_of_csv(texts[order["table"]]))
                if verb == "table"
                else is_shown(name, look)
            ):
                record.breach(
                    "P76" if order["status"] == 503 else "P20", about, f"then showed {str(look)[:400]}"
                )
    for end in record.ends:
        shown = {each["name"]: each for each in end["queries"]}
        for name in (name for name in states if not is_shown(name, shown.get(name, {}))):
            record.breach("P4", f"{name} on base {end['base']}", f"ends as {str(shown.get(name))[:600]}")
    return terms


def _check_order_and_time(record, reports):
    first, last = reports[0], reports[-1]
    record.counts.update(
        ["windows", f"windows that end {last['status']}", *["revisions"] * (len(reports) - 1)]
    )
    if [each["revision"] for each in reports] != list(range(len(reports))):
        record.breach("P13", last, "its revisions do not count up from 0")
    if any(each["status"] == "complete" for each in reports[:-1]):
        record.breach("P11", last, "follows a complete report")
    delay_ms = record.heard_ms.get(first["report"], first["reported_at_ms"]) - first["window_end_ms"]
    record.note_most("slowest first report, ms", delay_ms)
    if first["reported_at_ms"] < first["window_end_ms"] or delay_ms > DEADLINE_MS:
        record.breach("P74", first, f"was read {delay_ms / 1000:.1f} s after its window's end")


def _check_names(record, reports, select):
    mesh, truth, first, last = record.field, record.truth, reports[0], reports[-1]
    start, end, is_derived = first["window_start_ms"], first["window_end_ms"], bool(truth.input_of(select))
    if name := truth.input_of(select):
        start -= record.began["queries"][name]["size"] - record.began["queries"][name]["advance"]
        if start < min(key[2] for key in record.windows if key[0] == name):
            return  # the time before its input began is a hole
    standing = truth.marks(start, end, end - INSTALL_MS)
    ever = {
        each["node"] for each in record.marks.values() if each["start_ms"] < end and start < each["end_ms"]
    }
    marked, retired = (
        ever if is_derived else {each["node"] for each in standing if each["bad"]},
        set(truth.retired()),
    )
    for report in reports:
        at = report["reported_at_ms"]
        causes = {
            "hole": mesh.holed(start, end, at),
            "unreachable": mesh.cut_off(start, at),
            "retired": retired,
            "marked": marked,
        }
        record.counts.update(f"named as {each['cause']}" for each in report["missing"])
        if wrong := [
            each for each in report["missing"] if each["node"] not in causes.get(each["cause"], mesh.stations)
        ]:
            record.breach("P15", report, f"gives {len(wrong)} false causes: {wrong[:3]}")
        for node in set(report["no_reading"]) - retired - ever if not is_derived else ():
            if any(start <= stamp < end for (n, _), (stamp, _) in mesh.saved.items() if n == node):
                record.breach("P12", report, f"{node} did take a reading")
    for_good = mesh.holed(start, end) | marked | retired
    away = mesh.cut_off(
        start if is_derived or end - start > 60_000 else end, first["reported_at_ms"], brief_wires=False
    )
    if unfair := [each for each in first["missing"] if each["node"] not in away | for_good]:
        record.breach("P14", first, f"names {len(unfair)} that had a route: {unfair[:3]}")
    if awaited := [
        each for each in last["missing"] if each["node"] not in for_good and end < record.last_ms - 90_000
    ]:
        record.counts["windows that still wait at the end"] += 1
        since_ms = record.last_ms - RETURN_MS
        if end < since_ms and {each["node"] for each in awaited} - mesh.cut_off(
            since_ms, record.last_ms, brief_wires=False
        ):
            record.breach("P16", last, f"still names {len(awaited)}: {awaited[:3]}")
    record.note_most("slowest revision after its window, ms", last["reported_at_ms"] - end)
