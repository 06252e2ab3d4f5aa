"""Each flood has its alarm, no all-clear is false, and every receiver is told."""

import json
import math
import re
from collections import defaultdict
from itertools import pairwise

from tests.outside.deployment.oracle.field import EDGE_MS
from tests.outside.deployment.oracle.record import ADVANCE_MS, clock
from tests.outside.deployment.oracle.truth import INSTALL_MS

TOLD_MS = 60_000
HELD_MS = 360_000  # for which a brief alarm fires on in Alertmanager
FAILOVER_MS = 15_000  # of that time, which each failover may not count
CAP_TYPES = {"raised": "Alert", "escalated": "Update", "cleared": "Update", "withdrawn": "Cancel"}


def history_of(record):
    if record.ends:
        return record.ends[0]["alarm-events"]
    hooks = (each for each in record.events["hook"] if each["path"] == "/steady")
    return list({event["event"]: event for hook in hooks for event in hook["body"]["events"]}.values())


def check_rules(record):
    history = history_of(record)
    record.counts.update(f"events: {each['alarm']['rule']} {each['change']}" for each in history)
    for rule in (each["answer"] for each in record.confirmed("setting") if "/alarm-rules/" in each["path"]):
        events = [each for each in history if each["alarm"]["rule"] == rule["query"]]
        windows = {
            each[0]["window_end_ms"]: each for key, each in record.windows.items() if key[0] == rule["query"]
        }
        _check_floods(record, rule, events, windows)
        _check_all_clears(record, rule, events, windows)


def check_acts(record):
    history = history_of(record)
    for act in (each for each in record.events["act"] if each["at"] < record.last_ms - TOLD_MS):
        about = f"{act['verb']} at {clock(act['at'])}"
        noted = [each["alarm"]["alarm"] for each in history if each["note"] == act["body"]["note"]]
        if act["status"] != 200 and noted:
            record.breach(
                "P76" if act["status"] == 503 else "P21", about, f"got {act['status']}, and took effect"
            )
        for alarm in act["answer"] if act["status"] == 200 else ():
            if (times := noted.count(alarm["alarm"])) > 1 or not (times or alarm["ended_ms"]):
                record.breach("P21" if times else "P80", about, f"is in the history {times} times")


def check_receivers(record):
    settled = [each for each in history_of(record) if each["at_ms"] < record.last_ms - TOLD_MS]
    told, messages = defaultdict(list, broker=[each["body"] for each in record.events["mqtt alarm"]]), {}
    for hook in record.events["hook"]:
        told[hook["path"]] += hook["body"]["events"] * hook["taken"]
        if messages.setdefault(hook["key"], hook["body"]) != hook["body"]:
            record.breach("P81", hook["key"], "two different messages bear this id")
    for who, taken in (*told.items(), *((f"base {end['base']}", end["alarm-events"]) for end in record.ends)):
        once = list({json.dumps(each, sort_keys=True): each for each in taken}.values())
        record.counts[f"events taken by {who}"] = len(once)
        if once[: len(settled)] != (settled if record.ends and who != "/flaky" else settled[: len(once)]):
            first = next(b["event"] for a, b in zip([*once, None], settled, strict=False) if a != b)
            record.breach("P81", who, f"has not taken exactly the history, from event {first} on")


def check_alertmanager(record):
    history = history_of(record)
    alarms = {each["alarm"]["id"]: each["alarm"] for each in history}
    raised = {
        each["alarm"]["id"]: each["at_ms"] for each in history if each["change"] in ("raised", "escalated")
    }
    first = {each["alarm"]["id"]: each["at_ms"] for each in history[::-1]}
    found = {}
    for look in (
        each for each in record.events["firing"] if record.ends and each["at"] < record.ends[0]["until"]
    ):
        record.counts["looks at Alertmanager"] += 1
        for name, alarm in alarms.items():
            ended_ms, fires = alarm["ended_ms"] or math.inf, name in look["alarms"]
            if not fires and first[name] + TOLD_MS < look["at"] < ended_ms:
                found["P82", name] = f"is open at {clock(look['at'])}, and does not fire"
            elif fires and look["at"] > ended_ms + TOLD_MS:
                since = (e for e in record.events["struck"] if raised[name] < e["at"] < look["at"])
                lost_ms = FAILOVER_MS * sum("machine" in each for each in since)
                is_held = look["at"] < raised[name] + HELD_MS + lost_ms + TOLD_MS
                found["P82 brief-alarm-fires-on" if is_held else "P82", name] = (
                    f"fires at {clock(look['at'])}, after its end"
                )
    for (promise, name), what in found.items():
        record.breach(promise, f"alarm {name}", what)


def check_cap(record):
    for message in record.events["cap"]:
        change, tags = message["of"]["change"], dict(re.findall(r"<(\w+)>([^<]+)<", message["text"]))
        if change in CAP_TYPES:
            record.counts["CAP messages"] += 1
            said = tags.get("msgType"), "references" in tags, tags.get("responseType") == "AllClear"
            if said != (CAP_TYPES[change], change != "raised", change == "cleared"):
                record.breach("P82", f"CAP of event {message['of']['event']}", f"{change}: {tags}")
            if tags.get("status") != "Exercise":
                record.breach("P144", f"CAP of event {message['of']['event']}", f"is {tags.get('status')}")


def check_lost_gateways(record):
    for event in (each for each in history_of(record) if each["alarm"]["rule"] == "mesh.lost_gateway"):
        gateway, at = int(event["alarm"]["place"]["gateway"]), event["at_ms"]
        down = [each[:2] for each in record.field.faults if gateway in each.nodes]
        if event["change"] == "cleared" and any(a + 10_000 < at < b - EDGE_MS for a, b in down):
            record.breach("P84", f"gateway {gateway}", f"is cleared at {clock(at)}, while it was away")
        if event["change"] == "raised" and not any(a < at < b + 30_000 for a, b in down):
            record.breach("P84", f"gateway {gateway}", f"is raised at {clock(at)}, while it was there")


def check_rehearsals(record):
    """Over an archive that may lack readings, each alarm begins and peaks with a true match."""
    for event in record.confirmed("rehearsal"):
        for alarm in event["answer"]["tried"]["alarms"]:
            record.counts["rehearsed alarms"] += 1
            select, node = record.began["queries"]["heavy"]["select"], int(alarm["place"]["node"])
            since, peak = (
                dict(list(record.truth.whole(select, alarm[key] - ADVANCE_MS, alarm[key], event["at"])))
                for key in ("since_ms", "peak_ms")
            )
            if node not in since or peak.get(node, 0) < alarm["peak"]:
                record.breach("P194", f"rehearsal on base {event['base']}", f"has no true match for {alarm}")


def _check_floods(record, rule, events, windows):
    alarms, matched, steps = defaultdict(dict), defaultdict(dict), range(1, rule["clear_after"] + 1)
    for event in events:
        alarms[event["alarm"]["nodes"][0]][event["alarm"]["alarm"]] = event["alarm"]
    for end, reports in windows.items():
        for report in reports:
            for row in record.rows_as_of(report) or ():
                matched[row[0]].setdefault(end, (report, row))
    for event in (
        each for each in events if each["change"] == "raised" and each["at_ms"] < record.last_ms - 20_000
    ):
        known = [
            report
            for report, _ in matched[event["alarm"]["nodes"][0]].values()
            if report["reported_at_ms"] <= event["at_ms"]
        ]
        if len(known) < rule["raise_after"]:
            record.breach("P78", f"event {event['event']}", "is raised with no cause")
    for place, matches in matched.items():
        for earlier, later in pairwise(sorted(alarms[place].values(), key=lambda each: each["raised_ms"])):
            if (earlier["ended_ms"] or math.inf) > later["raised_ms"]:
                record.breach("P78", f"{rule['query']} at {place}", "has two open alarms")
        for end, (report, row) in matches.items():
            run = [matches.get(end - n * ADVANCE_MS) for n in range(rule["raise_after"])]
            if None in run or max(each["reported_at_ms"] for each, _ in run) > record.last_ms - TOLD_MS:
                continue
            record.counts["matches held against alarms"] += 1
            last = end  # a flood that is learnt from its end backwards is told once
            while later := [last + n * ADVANCE_MS for n in steps if last + n * ADVANCE_MS in matches]:
                last = later[0]
            own = [
                each
                for each in alarms[place].values()
                if each["since_ms"] <= last and end <= (each["ended_ms"] or math.inf)
            ]
            is_severe = "severe" in rule["thresholds"] and row[1] >= rule["thresholds"]["severe"]
            if not any(each["severity"] == "severe" or not is_severe for each in own):
                record.breach("P78", report, f"{row} matches, and has {'a milder' if own else 'no'} alarm")


def _check_all_clears(record, rule, events, windows):
    query, truth = record.began["queries"][rule["query"]], record.truth

    def matches(place, end):
        return any(row[0] == place for row in truth.whole(query["select"], end - query["size"], end, None))

    for event in (each for each in events if each["change"] == "cleared"):
        [place], at = event["alarm"]["nodes"][:1], event["at_ms"]
        ends = sorted(end for end, reports in windows.items() if reports[0]["reported_at_ms"] <= at)[
            -rule["clear_after"] :
        ]
        about, span = (
            f"{rule['query']} at {place}, cleared at {clock(at)}",
            (ends[0] - query["size"], ends[-1]),
        )
        if any(matches(place, end) for end in ends):
            record.breach("P186" if truth.input_of(query["select"]) else "P79", about, "truly matches")
        for mark in (each for each in truth.marks(*span, record.settled_before(at)) if each["node"] == place):
            if mark["bad"] or mark["made_ms"] + INSTALL_MS > ends[0]:
                record.breach(
                    "P188",
                    about,
                    f"rests on the marked span {clock(mark['start_ms'])}-{clock(mark['end_ms'])}",
                )
    changed = {*(each["node"] for each in record.marks.values()), *(each["node"] for _, each in record.fleet)}
    calm = [end for end in windows if record.last_ms - 170_000 < end]
    for alarm in (each for end in record.ends[:1] for each in end["alarms"] if each["rule"] == rule["query"]):
        if alarm["nodes"][0] not in changed and not any(matches(alarm["nodes"][0], end) for end in calm):
            if not alarm["unknown_because"]:
                record.breach(
                    "P79", f"{rule['query']} at {alarm['nodes']}", "has long been quiet, and is still open"
                )
            record.counts[f"open though quiet: {re.sub('[0-9]+', 'N', str(alarm['unknown_because']))}"] += 1
