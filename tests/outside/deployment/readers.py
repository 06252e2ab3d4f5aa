"""Clients that change nothing. Each is a thread, and notes what it gets."""

import json
import re
import time
from contextlib import suppress
from queue import Empty

import httpx

from tests.outside.deployment.workload import LEAST_STANDING, OPERATORS, draw_query

RISING = {
    "table": ("/tables/counter", lambda answer: answer.json()["rows"][0][0]),
    "layer": ("/map-layers/counter", lambda answer: int(answer.json()["features"][0]["properties"]["name"])),
    "report": ("/latest", lambda answer: max([0, *(each["report"] for each in answer.json())])),
    "metrics": (
        "/metrics",
        lambda answer: sum(map(float, re.findall(r"^meshjoin_reports_total.* (\S+)$", answer.text, re.M))),
    ),
}
LISTS = (
    "queries",
    "tables",
    "questions",
    "fleet/changes",
    "fleet/keys",
    "marks",
    "archives",
    "status",
    "alarms",
)


def reader(recorder, _, base):
    """Stays with one base, and reads things that may only rise."""
    http = recorder.client()
    while not recorder.over.wait(0.2 if recorder.is_hurried else 1.5):
        for kind, (path, value_of) in RISING.items():
            sent = recorder.now()
            status, answer = recorder.once(http, base, "GET", path, timeout=60)
            value = value_of(answer) if status == 200 else None
            recorder.note("read", base=base, kind=kind, sent=sent, status=status, value=value)


def watcher(recorder, random, who, query=""):
    """Follows the stream from base to base. A restless one keeps hanging up."""
    http, last = recorder.client(), 0
    while not recorder.over.wait(0.1):
        base, url = random.choice(list(recorder.machines.urls.items()))
        options = {
            "timeout": 3,
            "params": {"query": query} if query else {},
            "headers": {"Last-Event-ID": str(last)},
        }
        with suppress(httpx.TransportError), http.stream("GET", url + "/api/v1/stream", **options) as answer:
            if answer.status_code not in (200, 502, 503):
                recorder.note("error", base=base, path="/stream", status=answer.status_code)
            for line in answer.iter_lines() if answer.status_code == 200 else ():
                if line.startswith("data:"):
                    last = (report := json.loads(line[5:]))["report"]
                    recorder.note("report", who=who, base=base, report=report)
                    if who == "steady":
                        recorder.unfetched.put(last)
                if recorder.over.is_set() or (who == "restless" and random.random() < 0.03):
                    break


def fetcher(recorder, random, _):
    http = recorder.client()
    while not recorder.over.is_set():
        with suppress(Empty):
            _fetch(recorder, http, number := recorder.unfetched.get(timeout=0.2))
            if random.random() < 0.1:
                answer = recorder.get(http, f"/reports/{number}/download", format="csv")
                recorder.note(
                    "file", report=number, text=answer.text, name=answer.headers["content-disposition"]
                )


def poller(recorder, _, base):
    """Lays each answer to `/status?since=` over the last, and compares that with a whole status."""
    http, nodes, mark = recorder.client(), {}, None
    while not recorder.over.wait(2):
        part = recorder.get(http, "/status", base, **{"since": mark} if mark else {}).json()
        nodes = (nodes if part["only_changes"] else {}) | {each["node"]: each for each in part["nodes"]}
        if (whole := recorder.get(http, "/status", base).json())["mark"] == (mark := part["mark"]):
            differing = [
                (each, nodes.get(each["node"])) for each in whole["nodes"] if nodes.get(each["node"]) != each
            ]
            recorder.note(
                "status",
                is_part=part["only_changes"],
                differing=differing[:2],
                extra=len(nodes) - len(whole["nodes"]),
                rejected_frames=whole["rejected_frames"],
            )


def questioner(recorder, random):
    http = recorder.client()
    recorder.wait_for_warm_up(20)
    while not recorder.calm.is_set():
        to_ms = random.randint(recorder.warm_ms - 30_000, recorder.now())
        span = {"from_ms": to_ms - random.randint(5_000, 60_000), "to_ms": to_ms}
        body = {"sql": draw_query(random, "q", "fixed")["select"], "patience_s": 60, **span}
        recorder.note("asked", **(done := recorder.change(http, "POST", "/questions", body)))
        if done["status"] == 201:
            path = f"/questions/{done['answer']['id']}"
            while not (question := recorder.get(http, path).json())["ended_ms"]:
                time.sleep(1)
            recorder.note("answer", body=body, question=question, **recorder.rows(http, path + "/rows"))
        recorder.calm.wait(random.choice((5, 30)))


def exporter(recorder, random):
    http = recorder.client()
    recorder.wait_for_warm_up(30)
    while not recorder.over.wait(8):
        to_ms = min(random.randint(recorder.warm_ms, recorder.now() + 100_000), recorder.now() - 5_000)
        span = {"from_ms": to_ms - random.randint(20_000, 90_000), "to_ms": to_ms}
        kind, name = random.choice(
            [
                ("readings", "rain"),
                ("readings", "soil"),
                ("results", f"standing_{random.randrange(LEAST_STANDING)}"),
                ("results", f"desk_{random.randrange(OPERATORS)}_{random.randrange(2)}"),
            ]
        )
        sent, answer = recorder.now(), recorder.get(http, f"/{kind}/{name}", format="json", **span)
        added = "utc", "latitude", "longitude", "name", "time", "until"
        rows = answer.is_success and [
            {k: v for k, v in row.items() if not k.endswith(added)} for row in answer.json()
        ]
        recorder.note("export", kind=kind, name=name, sent=sent, status=answer.status_code, rows=rows, **span)


def read_back(recorder, random, base):
    """All that one base has, at the end."""
    http, lists, until = recorder.client(), {}, recorder.now()
    for path, key in ("reports", "report"), ("alarm-events", "event"), ("audit", "line"):
        items = lists[path] = []
        while page := recorder.get(http, f"/{path}", base, after=items[-1][key] if items else 0).json():
            items += page
    lists |= {path: recorder.get(http, f"/{path}", base).json() for path in LISTS}
    recorder.note("end", base=base, until=until, **lists)
    for report in random.sample(lists["reports"], min(len(lists["reports"]), 50)):
        _fetch(recorder, http, report["report"], base)
    told = [each for each in lists["alarm-events"] if each["alarm"]["rule"] == "heavy"]
    for event in random.sample(told, min(len(told), 40)):
        answer = recorder.get(http, f"/cap/{event['event']}", base)
        recorder.note("cap", of=event, status=answer.status_code, text=answer.text)
    answer = recorder.get(http, "/rehearsal", base, query="heavy")
    recorder.note("rehearsal", base=base, status=answer.status_code, answer=answer.json())


def _fetch(recorder, http, number, base=None):
    recorder.note(
        "rows", report=number, **recorder.rows(http, f"/reports/{number}/rows", base, scope="report")
    )
