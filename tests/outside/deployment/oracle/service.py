"""The bases as a service: no program fails, each change is kept, and all bases show the same."""

import json
import math
import re
from bisect import bisect_left
from collections import Counter
from itertools import accumulate

from tests.outside.deployment.oracle.record import clock
from tests.outside.deployment.oracle.truth import bag, rows_of_csv

MISHAPS = {"error": "P40", "ended by itself": "P40", "unwell": "P73", "client failed": "the recorder"}
RISING = {"table": "P73", "layer": "P96", "report": "P73", "metrics": "P32"}


def check_programs(record):
    events, folder = record.events, record.folder
    for kind, promise in MISHAPS.items():
        for event in events[kind]:
            record.breach(promise, f"{kind} at {clock(event['at'])}", str(event)[-400:])
    for path in (*folder.glob("*.log"), *folder.glob("mesh/failures.log")):
        for line in re.findall(r"^Traceback.*\n(?:\s.*\n)*(.*)", path.read_text(), re.M):
            record.breach("P40", path.name, line)
    for event in (each for each in events["stopped"] if each["code"]):
        record.breach("P61", f"SIGTERM at {clock(event['at'])}", f"exit code {event['code']}")
    for event in (each for each in events["surveyed"] if each["is_well"]):
        record.breach(
            "P140", f"standby status at {clock(event['at'])}", f"exits with 0 without {event['down']}"
        )
    for event in (each for each in events["disk was full"] if each["active"] in (each["name"], None)):
        record.breach("P140", f"a full disk until {clock(event['at'])}", f"left {event['active']} active")
    logs = "".join(path.read_text() for pattern in ("?/*.jsonl", "*.log") for path in folder.glob(pattern))
    access = json.loads((folder / "spare/api.json").read_text())
    if any(token in logs for name, token in access.items() if name.endswith("token")):
        record.breach("P48", "the logs", "hold a token")
    record.counts.update(f"faults: {event['kind']}" for event in events["struck"])
    record.counts["highest load"] = round(max(event["load"] for event in events["load"]))


def check_changes(record):
    events = record.events
    changes = [
        each
        for kind in ("order", "write", "asked", "act", "fleet", "mark", "setting")
        for each in events[kind]
    ]
    changes += [each[step] for each in events["user"] for step in ("added", "removed")]
    for change in changes:
        record.counts.update(
            [f"changes answered {change['status']}", *["changes sent again"] * change["again"]]
        )
        record.note_most("slowest change, ms", change["answered"] - change["sent"])
        about = f"{change['method']} {change['path']} at {clock(change['sent'])}"
        if change["status"] == 409 and change["event" if "event" in change else "path"] in (
            "order",
            "asked",
            "act",
            "mark",
        ):
            record.counts[f"refused: {re.sub(r'[0-9][0-9.,]*', 'N', change['answer']['reason'])[:200]}"] += 1
        elif change["status"] not in (200, 201, 503):
            record.breach(
                "P21" if change["again"] else "P20", about, f"{change['tries'][-3:]} {change['answer']}"
            )
    confirmed = Counter(
        (each["method"], "/api/v1" + each["path"], _is_logged(each["path"]) and json.dumps(each["body"]))
        for each in changes
        if each["status"] < 300
    )
    for end in record.ends:
        asked = Counter(
            (
                line["method"],
                line["path"],
                _is_logged(line["path"]) and json.dumps(json.loads(line["body"] or "null")),
            )
            for line in end["audit"]
            if line["event"] == "asked"
        )
        if lacking := confirmed - asked:
            record.breach(
                "P112", f"base {end['base']}", f"its audit lacks {lacking.total()}: {list(lacking)[:1]}"
            )
        _check_what_is_kept(record, end)
    for event in events["user"]:
        if 401 in event["before"] or (200 in event["after"] and event["removed"]["status"] != 503):
            record.breach(
                "P57", event["added"]["body"]["name"], f"got {event['before']}, and then {event['after']}"
            )
    for event in record.confirmed("fleet"):
        if behind := [
            base for base, version in event["looks"].items() if version < (event["answer"]["version"] or 0)
        ]:
            record.breach(
                "P73", f"change of the fleet at {clock(event['answered'])}", f"did not show on {behind}"
            )


def check_reads(record):
    """What one base has confirmed or shown, every base shows."""
    for kind, promise in RISING.items():
        writes = [each for each in record.events["write"] if each["kind"] == kind]
        reads = [
            each for each in record.events["read"] if each["kind"] == kind and each["status"] in (200, 404)
        ]
        facts = [(-math.inf, 0), *((each["at"], each["value"] or 0) for each in reads)]
        facts += [(each["answered"], each["n"]) for each in writes if each["status"] == 200]
        facts += [
            (each["at"], each["report"]["report"]) for each in record.events["report"] if kind == "report"
        ]
        facts.sort()
        floors = list(accumulate((value for _, value in facts), max))
        undone = {each["n"] for each in writes if each["status"] == 503}
        record.counts["reads held against earlier ones"] += len(reads)
        for read in reads:
            about = f"{kind} from {read['base']} at {clock(read['sent'])}"
            if (read["value"] or 0) < (floor := floors[bisect_left(facts, (read["sent"], -math.inf)) - 1]):
                record.breach(promise, about, f"is {read['value']}, after {floor} had been shown")
            if read["value"] in undone:
                record.breach("P76", about, f"is {read['value']}, a change that got 503")


def check_status(record):
    first_fault_ms = min((each["at"] for each in record.events["struck"]), default=math.inf)
    for event in record.events["status"]:
        record.counts["statuses put together from changes"] += event["is_part"]
        if event["differing"] or event["extra"]:
            record.breach(
                "P180", f"status at {clock(event['at'])}", f"{event['extra']} {event['differing'][:1]}"
            )
        if event["rejected_frames"] and event["at"] < first_fault_ms:
            record.breach(
                "P113", f"status at {clock(event['at'])}", f"{event['rejected_frames']} frames rejected"
            )


def check_streams(record):
    kept = record.ends[0]["reports"] if record.ends else record.got["steady"]
    for end in record.ends:
        published = {n for n, each in record.reports.items() if each["reported_at_ms"] < end["until"] - 1000}
        if lost := published - {each["report"] for each in end["reports"]}:
            record.breach("P72", f"base {end['base']}", f"lacks {len(lost)} published reports")
    for who in "steady", "restless", "choosy", "mqtt":
        numbers = [each["report"] for each in record.got[who]]
        record.counts[f"reports got by {who}"] = len(numbers)
        seen = list(dict.fromkeys(numbers)) if who == "mqtt" else numbers
        owed = [each["report"] for each in kept if who != "choosy" or each["query"] == "standing_0"]
        if seen[: len(owed)] != (owed if record.ends else owed[: len(seen)]):
            lacking = sorted(set(owed) - set(seen))[:3]
            record.breach(
                "P31" if who == "mqtt" else "P27", who, f"lacks {lacking}, or has some twice or out of order"
            )
        for before, number in zip([0, *owed], owed, strict=False):
            if record.reports[number]["follows_in_query" if who == "choosy" else "follows"] != before:
                record.breach("P28", record.reports[number], f"does not follow {before}")
    for page in record.events["rows"]:
        report, rows = record.reports[page["report"]], page["rows"]
        if rows is None or rows != record.pages[page["report"]]["rows"] or len(rows) != report["rows"]:
            record.breach("P29", report, f"its rows have changed, or cannot be read: {page['status']}")


def _is_logged(path):
    """Whether the audit has its body."""
    return "/map-layers/" not in path and "/receivers/" not in path


def _check_what_is_kept(record, end):
    base = f"base {end['base']}"
    for table in (each for each in end["tables"] if each["name"] in record.tables):
        if bag(table["rows"]) != bag(rows_of_csv(record.tables[table["name"]][-1][1])):
            record.breach("P4", base, f"lacks the confirmed table {table['name']}")
    if [each["stations"][0]["node"] for each in end["fleet/changes"]] != [
        each["node"] for _, each in record.fleet
    ]:
        record.breach("P70", base, "lists other changes of the fleet than were confirmed")
    if {each["id"]: each for each in end["marks"]} != record.marks:
        record.breach("P190", base, "lists other marks than were confirmed")
    archived = {each["path"] for each in record.confirmed("setting") if each["path"].startswith("/archives/")}
    if {f"/archives/{each['table']}" for each in end["archives"]} != archived:
        record.breach("P190", base, "lists other archives than were confirmed")
