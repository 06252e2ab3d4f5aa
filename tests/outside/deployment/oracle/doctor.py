"""Falsifies a finished record in many ways, one at a time. The oracle must notice each."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

from tests.outside.deployment.oracle.record import read_events
from tests.outside.deployment.oracle.verdict import judge


def pick(events, kind, test=lambda event: True):
    found = [event for event in events if event["event"] == kind and test(event)]
    return found[len(found) // 2]


def edit_rows(query, edit, events):
    """Of a complete first report, alike for every client, so that only the truth can show it."""

    def fits(event):
        report = event["report"]
        return (report["query"], report["status"], report["revision"]) == (query, "complete", 0) and report[
            "rows"
        ]

    number = pick(events, "report", fits)["report"]["report"]
    for event in (each for each in events if each["event"] == "rows" and each["report"] == number):
        event["rows"] = rows = edit(event["rows"])
    for event in events:
        for report in [event["report"]] if event["event"] == "report" else event.get("reports", ()):
            report |= {"rows": len(rows)} if report["report"] == number else {}


def raise_a_total(rows):
    return [[rows[0][0], rows[0][1] + 1, *rows[0][2:]], *rows[1:]]


def lose_window(events):
    lost = pick(events, "report", lambda e: e["report"]["query"] == "standing_1")["report"]
    key = lost["query"], lost["window_start_ms"]
    reports = (event["report"] for event in events if event["event"] == "report")
    numbers = {each["report"] for each in reports if (each["query"], each["window_start_ms"]) == key}
    events[:] = [
        e
        for e in events
        if (e["report"]["report"] if e["event"] == "report" else e.get("report")) not in numbers
    ]
    for end in (each for each in events if each["event"] == "end"):
        end["reports"] = [each for each in end["reports"] if each["report"] not in numbers]


def lose_readings(events):
    rows = pick(events, "export", lambda e: any(row.get("status") == "measured" for row in e["rows"] or ()))[
        "rows"
    ]
    rows[:] = [row for row in rows if row["status"] != "measured"]


def lose_alarm(events):
    for end in (each for each in events if each["event"] == "end"):
        place = next(
            each["alarm"]["nodes"] for each in end["alarm-events"] if each["alarm"]["rule"] == "heavy"
        )
        end["alarm-events"] = [each for each in end["alarm-events"] if each["alarm"]["nodes"] != place]


def clear_early(rule, events):
    for end in (each for each in events if each["event"] == "end"):
        event = next(
            each
            for each in end["alarm-events"]
            if (each["alarm"]["rule"], each["change"]) == (rule, "cleared")
        )
        event["at_ms"] = event["alarm"]["raised_ms"]


def lose_message(events):
    key = pick(events, "hook", lambda e: e["path"] == "/steady")["key"]
    for event in (each for each in events if each.get("key") == key):
        event["taken"] = False


def ignore_marks(events):
    events[:] = [event for event in events if event["event"] != "mark"]


def name_the_reachable(events):
    number = pick(events, "report", lambda e: e["report"]["query"] == "heavy")["report"]["report"]
    for report in (each["report"] for each in events if each["event"] == "report"):
        if report["report"] == number:
            report["missing"] += [{"node": node, "cause": "hole"} for node in range(1, 20)]


def first_report(event):
    return event["who"] == "steady" and event["report"]["revision"] == 0


DOCTORINGS = {
    "a row is invented": ("P6", partial(edit_rows, "standing_2", lambda rows: [*rows, [9999, *rows[0][1:]]])),
    "a row comes twice": ("P7", partial(edit_rows, "standing_2", lambda rows: [*rows, rows[0]])),
    "a row is withheld": ("P8", partial(edit_rows, "standing_0", lambda rows: rows[1:])),
    "a total is wrong": ("P9", partial(edit_rows, "standing_4", raise_a_total)),
    "marks are ignored": ("P9", ignore_marks),
    "a window never comes": ("P13", lose_window),
    "a cause is false": ("P15", name_the_reachable),
    "an answer lacks a row": ("P19", lambda all_: pick(all_, "answer", lambda e: e["rows"])["rows"].clear()),
    "a change does not show": (
        "P20",
        lambda all_: pick(all_, "order", lambda e: e["version"] and e["status"] < 300)["looks"][1].update(
            sql=""
        ),
    ),
    "a stream skips a report": (
        "P27",
        lambda all_: all_.remove(pick(all_, "report", lambda e: e["who"] == "restless")),
    ),
    "MQTT skips reports": (
        "P31",
        lambda all_: [
            e.update(who="") for e in all_ if e.get("who") == "mqtt" and e["report"]["query"] == "heavy"
        ],
    ),
    "a base answers from the past": (
        "P73",
        lambda all_: pick(all_, "read", lambda e: e["kind"] == "table" and (e["value"] or 0) > 2).update(
            value=1
        ),
    ),
    "a window is late": (
        "P74",
        lambda all_: (e := pick(all_, "report", first_report)).update(at=e["at"] + 60_000),
    ),
    "a change that got 503 is made": (
        "P76",
        lambda all_: [e.update(status=503) for e in all_ if e["event"] == "write" and e["n"] == 2],
    ),
    "an alarm is not raised": ("P78", lose_alarm),
    "an all-clear is false": ("P79", partial(clear_early, "heavy")),
    "a webhook misses events": ("P81", lose_message),
    "an open alarm does not fire": (
        "P82",
        lambda all_: pick(all_, "firing", lambda e: e["alarms"])["alarms"].clear(),
    ),
    "an export lacks readings": ("P87", lose_readings),
    "the audit lacks changes": (
        "P112",
        lambda all_: (end := pick(all_, "end")).update(audit=end["audit"][:100]),
    ),
    "a total of totals is wrong": ("P182", partial(edit_rows, "minute", raise_a_total)),
    "a rule on a rule clears falsely": ("P186", partial(clear_early, "soaked")),
    "a mark is lost": ("P190", lambda all_: pick(all_, "end")["marks"].pop()),
}


def unnoticed(folder):
    with ProcessPoolExecutor(3, get_context("spawn")) as pool:
        honest, *doctored = pool.map(partial(_breaches, folder), [None, *DOCTORINGS])
    missed = [
        name
        for (name, (promise, _)), found in zip(DOCTORINGS.items(), doctored, strict=True)
        if found.get(promise, 0) <= honest.get(promise, 0)
    ]
    print(f"{len(DOCTORINGS) - len(missed)} of {len(DOCTORINGS)} were noticed.")
    return missed


def _breaches(folder, doctoring):
    events = read_events(folder)
    if doctoring:
        DOCTORINGS[doctoring][1](events)
    return {promise: len(breaches) for promise, breaches in judge(folder, events).broken.items()}
