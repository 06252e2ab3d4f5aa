"""Sends a client's requests to whichever of a deployment's bases is well.

A base that is frozen takes a connection and says nothing, just like one that is judging a query. So unless a
base has just answered, it is first asked for its health, which is quick. A read that fails is tried at
another base. A change is, only if it has surely not been made.
"""

import re
import ssl
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf

import httpx

from meshjoin.serve.tickets import NEEDS_TICKET, NO_TICKET, TICKET_HEADER

BASES_HEADER = "meshjoin-bases"
TRUSTED_S = 1.0  # after a base's last answer
HEALTH_S = 4.0  # one that is cut off takes three seconds to say so
STREAM_S, READ_S = 5.0, 20.0  # of silence. A stream speaks every second
_SLOW_READ = re.compile(
    r"/rehearsal$|/plan$|/v1/(readings|results)/\w+$"
)  # these get the client's own patience


class Failover(httpx.HTTPTransport):
    """With one base, and until that names others, it changes nothing."""

    def __init__(self, urls: Iterable[str], tls: ssl.SSLContext | bool) -> None:
        """Requests must be addressed to the first."""
        super().__init__(verify=tls, trust_env=False)
        self._urls = list(dict.fromkeys(httpx.URL(url.strip(" ").rstrip("/")) for url in urls))
        self._current, self._answered_s = self._urls[0], -inf

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if request.method != "GET":
            request.headers[TICKET_HEADER] = NO_TICKET
        while (response := self._at_any_base(request)).status_code == NEEDS_TICKET:
            if not (ticket := response.headers.get(TICKET_HEADER)):
                break
            response.read()
            request.headers[TICKET_HEADER] = ticket
        return response

    def _at_any_base(self, request: httpx.Request) -> httpx.Response:
        if len(self._urls) == 1:
            return self._noted(super().handle_request(request))
        is_read, name = request.method == "GET", request.url.path.rpartition("/")[2]
        is_slow = _SLOW_READ.search(request.url.path)
        most_s = inf if not is_read or is_slow else STREAM_S if name == "stream" else READ_S
        may_repeat = httpx.TransportError if is_read else httpx.ConnectError
        for _ in self._urls[1:]:
            with suppress(may_repeat):
                response = self._send(self._well_base(), request, most_s)
                if not is_turned_away(response):
                    return self._noted(response)
                response.close()
            self._current, self._answered_s = self._in_turn()[1], -inf
        return self._noted(self._send(self._well_base(), request, most_s))

    def _in_turn(self) -> list[httpx.URL]:
        at = self._urls.index(self._current)
        return self._urls[at:] + self._urls[:at]

    def _well_base(self) -> httpx.URL:
        """Or if none is, the present one, which can then say what is wrong."""
        if time.monotonic() > self._answered_s + TRUSTED_S:
            self._current = next(filter(self._is_well, self._in_turn()), self._current)
        return self._current

    def _is_well(self, url: httpx.URL) -> bool:
        with suppress(httpx.TransportError):
            response = self._send(url, httpx.Request("GET", f"{self._urls[0]}/healthz"), HEALTH_S)
            return bool(response.read()) and response.status_code == 200
        return False

    def _send(self, base: httpx.URL, request: httpx.Request, most_s: float) -> httpx.Response:
        url = httpx.URL(f"{base}{str(request.url).removeprefix(str(self._urls[0]))}")
        headers = [(name, value) for name, value in request.headers.raw if name.lower() != b"host"]
        timeouts = request.extensions["timeout"] if most_s == inf else httpx.Timeout(most_s).as_dict()
        moved = httpx.Request(
            request.method, url, headers=headers, content=request.read(), extensions={"timeout": timeouts}
        )
        return super().handle_request(moved)

    def _noted(self, response: httpx.Response) -> httpx.Response:
        """A client that began with TLS never goes on without."""
        self._answered_s = time.monotonic()
        with suppress(httpx.InvalidURL):
            named = map(httpx.URL, filter(None, response.headers.get(BASES_HEADER, "").split(",")))
            schemes = "https", self._urls[0].scheme
            self._urls = list(dict.fromkeys([*self._urls, *(url for url in named if url.scheme in schemes)]))
        return response


def is_turned_away(response: httpx.Response) -> bool:
    """By a base that has done nothing about it."""
    return response.status_code == 503 and "Retry-After" in response.headers
