"""The people at the other end: operators who change queries, and watchers who follow the reports."""

import csv
import hashlib
import re
import threading
import time
from collections.abc import Callable
from http import HTTPStatus
from itertools import islice
from random import Random

from tests.outside.api import RETRY_S, Api
from tests.outside.record import FIRST_LIMIT_MM, LIMITS, MISTAKEN, Event, Pen

NEXT_VERBS = {
    "dropped": ("add",),
    "running": ("replace", "pause", "replace", "drop"),
    "paused": ("resume",),
}
REQUESTS = {
    "add": ("POST", "/queries"),
    "replace": ("PUT", "/queries/{}"),
    "pause": ("POST", "/queries/{}/pause"),
    "resume": ("POST", "/queries/{}/resume"),
    "drop": ("DELETE", "/queries/{}"),
}
RUNNING_MS = 100_000, 330_000  # mostly long enough for a new query to owe some windows
RESTING_MS = 10_000, 60_000
REPEAT_MS = 5_000  # for the emulator to repeat what a store has lost, one change after another
LOOK_EVERY_S = 0.25
PONDER_EVERY_S = 1.0
DRAFT = "draft"  # previewed, and never submitted


class Operator:
    """Looks after one name, so that the order of the changes to it is known."""

    def __init__(self, api: Api, pen: Pen, name: str, texts: list[str], random: Random) -> None:
        self._api, self._pen, self._name, self._texts, self._random = api, pen, name, texts, random
        self._state, self._turn = "dropped", random.randrange(4)

    def work(self, from_ms: int, until_ms: int) -> None:
        at_ms = from_ms + self._random.randint(*RESTING_MS)
        while at_ms < until_ms:
            self._api.wait_until(at_ms)
            self.change()
            at_ms += self._random.randint(*(RUNNING_MS if self._state == "running" else RESTING_MS))

    def change(self, once_confirmed: Callable[[], None] = lambda: None) -> None:
        verbs, self._turn = NEXT_VERBS[self._state], self._turn + (self._state == "running")
        verb, api = verbs[self._turn % len(verbs)], self._api
        method, path = REQUESTS[verb]
        sql = self._next_text() if verb in ("add", "replace") else None
        sent_ms = api.now_ms()
        answer = api.send(method, path.format(self._name), json=sql and {"sql": sql})
        once_confirmed()
        after = look_up(api, self._name)
        answered_ms, again = api.later_ms(), after
        if answered_ms > sent_ms + REPEAT_MS:  # the base was away, and may have lost its store
            api.wait_until(answered_ms + REPEAT_MS)
            again = look_up(api, self._name)
        self._pen.note(
            "order", name=self._name, verb=verb, sql=sql, sent_ms=sent_ms, answered_ms=answered_ms,
            status=answer.status_code, answer=answer.text, after=after, again=again,
        )  # fmt: skip
        if answer.is_success:
            self._state = {"pause": "paused", "drop": "dropped"}.get(verb, "running")

    def _next_text(self) -> str:
        self._texts = [*self._texts[1:], self._texts[0]]
        return _renamed(self._texts[0], self._name)


class Watcher:
    """Follows the stream from the start. A restless one keeps hanging up, and resumes by `after`."""

    def __init__(self, api: Api, pen: Pen, name: str, query: str = "", restless: Random | None = None):
        self._api, self._pen, self._name, self._query, self._restless = api, pen, name, query, restless
        self._last = 0

    def work(self, over: threading.Event) -> None:
        while not over.is_set():
            self._connect(over, lines=self._restless.randint(1, 120) if self._restless else None)
            time.sleep(RETRY_S)
        self._connect(threading.Event(), follow=False)

    def _connect(self, over: threading.Event, lines: int | None = None, follow: bool = True) -> None:
        cursor = {"after": self._last} if self._restless else {}
        headers = {} if self._restless else {"Last-Event-ID": str(self._last)}
        for report in islice(self._api.stream(headers, query=self._query, follow=follow, **cursor), lines):
            if report and "resumes_ms" in report:
                self._pen.note("epoch", client=self._name, only=self._query, epoch=report)
                self._last = report["after"]
            elif report:
                self._last = report["report"]
                self._pen.note("report", client=self._name, only=self._query, report=report)
            if over.is_set():
                return


def limits_text(most_mm: float) -> str:
    return f"kind,most\nrain,{most_mm}\n"


def change_the_table(
    api: Api, pen: Pen, readers: list[str], random: Random, from_ms: int, until_ms: int
) -> None:
    most_mm = FIRST_LIMIT_MM
    while (from_ms := from_ms + random.randint(RESTING_MS[0], RUNNING_MS[1])) < until_ms:
        most_mm = random.choice([mm for mm in (0.5, 2.5, 5.0, 12.5) if mm != most_mm])
        sent_ms = api.wait_until(from_ms)
        answer = api.send("PUT", f"/tables/{LIMITS}", json={"text": limits_text(most_mm)})
        after = [look_up(api, name) for name in readers]
        pen.note(
            "table", most_mm=most_mm, sent_ms=sent_ms, answered_ms=api.later_ms(),
            status=answer.status_code, answer=answer.json(), after=after,
        )  # fmt: skip


def look_up(api: Api, name: str) -> Event:
    """Only a 404 says that there is no such query. Any other failure ends the record."""
    answer = api.send("GET", f"/queries/{name}")
    return (answer if answer.status_code == HTTPStatus.NOT_FOUND else answer.raise_for_status()).json()


def download(api: Api, pen: Pen, report: int) -> bytes | None:
    answer = api.send("GET", f"/reports/{report}/download?format=parquet&scope=report", "viewer")
    if answer.status_code == HTTPStatus.NOT_FOUND:
        pen.note("gone", report=report)
        return None
    pen.note("rows", report=report, digest=hashlib.sha256(answer.raise_for_status().content).hexdigest())
    return answer.content


def collect_rows(api: Api, pen: Pen, over: threading.Event) -> None:
    """Downloads each report's rows as soon as it appears."""
    last = 0
    while True:
        was_over, fresh = over.is_set(), api.get("/reports", after=last)
        if fresh:
            pen.note("listed", reports=fresh)
        for last in (report["report"] for report in fresh):
            if parquet := download(api, pen, last):
                pen.keep_rows(last, parquet)
        if not fresh:
            if was_over:
                return
            time.sleep(LOOK_EVERY_S)


def watch_the_head(api: Api, pen: Pen, over: threading.Event) -> None:
    """Evidence of when reports could really be read, whatever time they bear."""
    while not over.wait(LOOK_EVERY_S):
        now_ms = api.now_ms()
        pen.note("head", now_ms=now_ms, report=sum(r["report"] for r in api.get("/latest", limit=1)))


def ponder(api: Api, pen: Pen, texts: list[str], random: Random, over: threading.Event) -> None:
    """Asks for previews and plans, which the base works out while its loop goes on."""
    while not over.wait(PONDER_EVERY_S):
        if not (queries := api.get("/queries")):
            continue
        name = random.choice(queries)["name"]
        for query, method, path, body in (
            (DRAFT, "POST", "/preview", {"sql": _renamed(random.choice(texts), DRAFT)}),
            (name, "GET", f"/queries/{name}/plan", None),
        ):
            answer = api.send(method, path, json=body)
            told = answer.json() if answer.is_success else {}
            planned = told.get("query") == query and bool(told["plan"])
            pen.note(
                "plan",
                path=path,
                planned=planned,
                status=answer.status_code,
                answer=answer.text[:300],
            )


def browse(api: Api, pen: Pen, random: Random, over: threading.Event) -> None:
    """Takes the whole window of one of the newest reports, as a spreadsheet would."""
    while not over.wait(LOOK_EVERY_S):
        if newest := api.get("/latest"):
            number = random.choice(newest)["report"]
            answer = api.send("GET", f"/reports/{number}/download?format=csv", "viewer")
            if answer.status_code == HTTPStatus.NOT_FOUND:
                pen.note("gone", report=number)
                continue
            rows = list(csv.DictReader(answer.raise_for_status().text.splitlines()))
            pen.note(
                "sheet", report=number, name=answer.headers["content-disposition"], rows=len(rows),
                statuses=sorted({row["window_status"] for row in rows}),
            )  # fmt: skip


def try_the_doors(api: Api, pen: Pen, query: str) -> None:
    mistaken = f"CREATE QUERY {MISTAKEN} AS SELECT a.depth FROM rain a JOIN soil b ON TRUE"
    for expected, method, path, role, body in (
        (401, "GET", "/reports", "none", None),
        (403, "DELETE", f"/queries/{query}", "viewer", None),
        (403, "POST", "/preview", "viewer", {"sql": mistaken}),
        (404, "GET", "/reports/999999", "viewer", None),
        (413, "POST", "/queries", "operator", {"sql": " " * 140_000}),
        (409, "POST", "/queries", "operator", {"sql": mistaken}),
        (409, "GET", "/stream?after=999999", "viewer", None),
    ):
        answer = api.send(method, path, role, json=body)
        pen.note("denial", path=path, expected=expected, status=answer.status_code, answer=answer.json())


def _renamed(sql: str, name: str) -> str:
    return re.sub(r"CREATE QUERY \w+", f"CREATE QUERY {name}", sql)
