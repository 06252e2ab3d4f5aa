"""The clients that a served base has besides those of a run. They add these events to the record:

pulse     one base's address began or ceased to answer
error     a failure of the server that is neither 503 nor 507. The request was then sent again
account   a change to a user or a token that one base confirmed, and what the token opened afterwards
alarm     an event of the alarms' stream
webhook   a message that reached the receiver, and whether the receiver accepted it
ack       alarms whose acknowledgement was confirmed
desk      at the end: all alarms and their events, the users, the audit log, and what each token opens
"""

import json
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import httpx

from tests.outside.api import RETRY_S, Api
from tests.outside.drill.failover import connect
from tests.outside.record import Event, Pen

PULSE_EVERY_S, PULSE_TIMEOUT_S = 0.2, 3
CLERK_EVERY_S, ACKNOWLEDGE_EVERY_S = 2, 3
REFUSED_SHARE = 0.2
# Each is named after its query, whose first column is a node and the place.
RULES = {
    "flags": {"place": ["probe"], "raise_after": 1, "clear_after": 2},
    "sliding_flags": {"place": ["probe"], "raise_after": 2, "clear_after": 1},
    "busy_gauges": {"place": ["gauge"], "value": "pairs", "raise_after": 1, "clear_after": 1},
}


def feel_the_pulse(folder: Path, url: str, pen: Pen, over: threading.Event) -> None:
    """A base ceased to answer at the time of its last answer."""
    http, was_up, answered_s = connect(folder, timeout=PULSE_TIMEOUT_S), False, 0.0
    while not over.wait(PULSE_EVERY_S):
        is_up = False
        with suppress(httpx.TransportError):
            is_up = http.get(f"{url}/healthz").is_success
        answered_s = time.time() if is_up else answered_s
        if is_up != was_up:
            pen.note("pulse", base=url, is_up=(was_up := is_up), since_s=answered_s)


def keep_accounts(folder: Path, url: str, name: str, api: Api, pen: Pen, over: threading.Event) -> None:
    """Deals with one base only, and waits for it however long it is frozen. So a base that wakes has a change
    before it, which it must not confirm unless that is kept."""
    headers = {"Authorization": f"Bearer {api.tokens['administrator']}"}
    http = connect(folder, base_url=f"{url}/api/v1", headers=headers, timeout=120)
    for number in count():
        if over.wait(CLERK_EVERY_S):
            return
        user = f"{name}-{number}"
        with suppress(httpx.HTTPError):
            http.put(f"/users/{user}", json={"role": "viewer"}).raise_for_status()
            pen.note("account", change="added", user=user)
            token = http.post(f"/users/{user}/tokens", json={}).raise_for_status().json()
            if revokes := number % 2:
                http.delete(f"/tokens/{token['id']}").raise_for_status()
            change, secret = "revoked" if revokes else "issued", token["secret"]
            pen.note("account", change=change, user=user, secret=secret, opens=_opens(api, user, secret))


def _opens(api: Api, user: str, secret: str) -> int:
    api.tokens[user] = secret
    return api.send("GET", "/identity", user).status_code


def webhook_receiver(address: tuple[str, int], pen: Pen, random: Random) -> ThreadingHTTPServer:
    """It turns some messages away, after it has read them."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(length := int(self.headers["Content-Length"]))
            if len(body) == length:
                is_accepted = random.random() > REFUSED_SHARE
                pen.note("webhook", message=json.loads(body), is_accepted=is_accepted)
                with suppress(OSError):
                    self.send_response(204 if is_accepted else 500)
                    self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    return ThreadingHTTPServer(address, Handler)


def set_up_alarms(api: Api, webhook_url: str) -> None:
    channel = {"url": webhook_url, "digest_s": 20, "repeat_s": 200}
    api.send("PUT", "/channels/desk", "administrator", json=channel).raise_for_status()
    for name, rule in RULES.items():
        api.send("PUT", f"/alarm-rules/{name}", json=rule | {"query": name}).raise_for_status()


def watch_alarms(api: Api, pen: Pen, over: threading.Event) -> None:
    last = 0
    while not over.wait(RETRY_S):
        for event in api.stream({}, "/alarm-stream", after=last):
            if event:
                last = event["event"]
                pen.note("alarm", told=event)
            if over.is_set():
                return


def acknowledge(api: Api, pen: Pen, random: Random, over: threading.Event) -> None:
    while not over.wait(ACKNOWLEDGE_EVERY_S):
        if waiting := [alarm["id"] for alarm in api.get("/alarms") if not alarm["acknowledged_by"]]:
            chosen = [random.choice(waiting)]
            answer = api.send("POST", "/alarms/acknowledge", json={"alarms": chosen})
            pen.note("ack", alarms=chosen, status=answer.status_code)


def all_pages(api: Api, path: str, cursor: str) -> list[Event]:
    found: list[Event] = []
    while True:
        params = {"after": found[-1][cursor] if found else 0, "limit": 1_000}
        if not (page := api.send("GET", path, "administrator", params=params).raise_for_status().json()):
            return found
        found += page


def read_the_desk_back(api: Api, pen: Pen, folder: Path) -> None:
    """Also keeps the exports, under `exports/`."""
    clerks = {user: secret for user, secret in api.tokens.items() if "-" in user}
    desk: dict[str, Any] = {
        "events": all_pages(api, "/alarm-events", "event"),
        "alarms": api.get("/alarms", state="all", limit=10_000),
        "users": [user["name"] for user in api.send("GET", "/users", "administrator").json()],
        "audit": all_pages(api, "/audit", "number"),
        "opens": {user: _opens(api, user, secret) for user, secret in clerks.items()},
    }
    pen.note("desk", **desk)
    (folder / "exports").mkdir()
    tables = [f"{kind}/{table}" for kind in ("readings", "coverage") for table in ("rain", "soil")]
    for path in (*tables, *(f"results/{query}" for query in RULES)):
        answer = api.send("GET", f"/export/{path}?format=parquet", "viewer").raise_for_status()
        (folder / "exports" / f"{path.replace('/', '-')}.parquet").write_bytes(answer.content)
