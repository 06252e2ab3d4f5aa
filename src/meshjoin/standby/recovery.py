"""When a member of etcd that has restarted may vote again.

Raft trusts a member to remember what it has acknowledged, and nothing on a disk can show that the disk has
not gone back. So no member starts on the word of its own disk. Every commit is on two machines, and so on at
least one of the other two. A member starts once:

- the other two have committed a write without it, so that each of them has every commit; or
- both have said how far their logs go, and no quorum that it could join would lack the longest of the three.

Silence shows nothing. While it waits, a `Listener` has etcd's port, and the other machines send their
`Report`s to that. They cannot be asked, since etcd has their ports and answers nothing without a quorum.
"""

import json
import secrets
import socket
import socketserver
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import NamedTuple

from pydantic import BaseModel

from meshjoin.standby.etcd import Etcd, Json
from meshjoin.standby.roster import Roster
from meshjoin.standby.vigil import Uptime
from meshjoin.standby.wal import NOTHING, RaftPosition

WAITING, REPORT = "meshjoin/waiting", "meshjoin/report"  # methods that etcd itself does not have
SILENCE_S = 10.0


class Report(BaseModel):
    name: str
    position: RaftPosition  # NOTHING if it has lost its data
    may_vote: bool  # its etcd runs, or is about to
    uptime: Uptime | None = None


class Wait(NamedTuple):
    reason: str
    rival: str = ""  # the machine that could let this one go first


def wait_for(own: RaftPosition, is_sole_voter: bool, reports: Mapping[str, Report | None]) -> Wait | None:
    """None if a member with that log may vote. The reports must have been made since it said that it may."""
    heard = [each for each in reports.values() if each]
    longest = max([own, *(each.position for each in heard)])
    is_founding = is_sole_voter and heard and all(each.position == NOTHING for each in heard)
    if (silent := " and ".join(name for name in reports if not reports[name])) and not is_founding:
        return Wait(f"it has not heard from {silent}, so it cannot tell whether its own disk is up to date")
    if own == longest:
        return None
    if is_sole_voter:
        return Wait("its data is from before the others joined, so they must form a quorum first")
    for each in heard:
        if each.may_vote and each.position < longest:
            return Wait(
                f"neither it nor {each.name} has the longest log, so only one may vote yet", each.name
            )
    return None


def send_report(to: Etcd, make: Callable[[], Report]) -> Wait:
    """Raises NoAnswer unless that member is waiting. The challenge proves that the report is no older."""
    waiting = to.call(WAITING, {})
    to.call(REPORT, {"challenge": waiting["challenge"], "report": make().model_dump()})
    return Wait(*waiting["wait"])


class Listener(socketserver.ThreadingTCPServer):
    """Takes reports, and tells whoever else calls why this member is waiting."""

    allow_reuse_address = daemon_threads = True
    request_queue_size = 128

    def __init__(self, roster: Roster) -> None:
        self._roster, self._tls, self._lock = roster, roster.tls(is_server=True), threading.Lock()
        self.wait = Wait("it is starting")
        self.ask_anew()
        try:
            super().__init__((roster.own.listen, roster.own.etcd_port), _Handler)
        except OSError as error:
            raise OSError(f"cannot listen on {roster.own.listen}:{roster.own.etcd_port}: {error}") from None
        threading.Thread(target=self.serve_forever, args=[0.05], name="listener", daemon=True).start()

    def ask_anew(self) -> None:
        """Discards the others' reports. Only those that are made from now on count."""
        with self._lock:
            self._challenge = secrets.token_hex(8)
            self.reports: dict[str, Report | None] = {each.name: None for each in self._roster.others}

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def finish_request(self, request: socket.socket, address: tuple[str, int]) -> None:  # type: ignore[override]
        request.settimeout(SILENCE_S)
        with (
            suppress(OSError, ValueError, KeyError),
            self._tls.wrap_socket(request, server_side=True) as line,
        ):
            super().finish_request(line, address)

    def answer(self, method: str, request: Json) -> tuple[HTTPStatus, object]:
        with self._lock:
            if method == REPORT and request["challenge"] == self._challenge:
                report = Report.model_validate(request["report"])
                self.reports = {
                    name: report if name == report.name else old for name, old in self.reports.items()
                }
            if method in (WAITING, REPORT):
                return HTTPStatus.OK, {"challenge": self._challenge, "wait": self.wait}
        return HTTPStatus.SERVICE_UNAVAILABLE, f"member {self._roster.name} waits: {self.wait.reason}"


class _Handler(BaseHTTPRequestHandler):
    server: Listener
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))))
        status, answer = self.server.answer(self.path.removeprefix("/v3/"), request)
        self.send_response_only(status)
        self.send_header("content-length", str(len(body := json.dumps(answer).encode())))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass
