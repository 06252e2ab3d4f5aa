"""The HTTP API as any client meets it: gone at times, and then worth trying again."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx

from tests.outside.record import Event

RETRY_S = 0.05
PATIENCE_S = 300  # real time: a base that stays away for longer is not coming back


class Api:
    def __init__(self, run_folder: Path) -> None:
        access = json.loads((run_folder / "api.json").read_text())
        self.tokens = {"operator": access["operator_token"], "viewer": access["viewer_token"], "none": ""}
        self.given_up = threading.Event()
        self._http = httpx.Client(base_url=f"http://127.0.0.1:{access['port']}", timeout=60, trust_env=False)
        self._latest_ms = 1
        self.abandoned_ms: list[tuple[int, int]] = []  # a span around each request that got 502

    def send(self, method: str, path: str, role: str = "operator", **options: Any) -> httpx.Response:
        """Sent again until it is answered."""
        for _ in self.attempts(f"an answer to {method} {path}"):
            with suppress(httpx.TransportError):
                return self.send_once(method, path, role, **options)
        raise AssertionError

    def send_once(self, method: str, path: str, role: str = "operator", **options: Any) -> httpx.Response:
        """An API process that outlives its base by a moment says 502, where else it would have hung up."""
        sent_ms = self._latest_ms
        answer = self._http.request(method, f"/api/v1{path}", headers=self._bearer(role), **options)
        if answer.status_code == httpx.codes.BAD_GATEWAY and not answer.content:
            self.abandoned_ms.append((sent_ms, self.later_ms()))
            raise httpx.RemoteProtocolError("the base has gone without an answer")
        return answer

    def get(self, path: str, **params: Any) -> Any:
        return self.send("GET", path, "viewer", params=params).raise_for_status().json()

    def now_ms(self) -> int:
        """The base's clock, which is the only one that a client can read. It may be a little behind."""
        at_least_ms = self._latest_ms
        for _ in self.attempts("the clock"):
            with suppress(httpx.TransportError):
                if (now_ms := self._http.get("/healthz").json()["now_ms"]) >= at_least_ms:
                    self._latest_ms = now_ms
                    return now_ms
        raise AssertionError

    def later_ms(self) -> int:
        """A time that the clock had not passed when this was called: its next reading but one."""
        return self.wait_until(self.wait_until(self.now_ms() + 1) + 1)

    def wait_until(self, time_ms: float) -> int:
        return next(now_ms for _ in self.attempts("its turn") if (now_ms := self.now_ms()) >= time_ms)

    def stream(self, headers: dict[str, str], **params: Any) -> Iterator[Event | None]:
        """One connection's reports and epochs, for as long as it lasts. None stands for any other line."""
        options: Any = {"headers": headers | self._bearer("viewer"), "params": params}
        with suppress(httpx.TransportError), self._http.stream("GET", "/api/v1/stream", **options) as answer:
            for line in answer.raise_for_status().iter_lines():
                yield json.loads(line.removeprefix("data:")) if line.startswith("data:") else None

    def attempts(self, awaited: str) -> Iterator[None]:
        """Never ends, except by raising."""
        until_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < until_s and not self.given_up.is_set():
            yield
            time.sleep(RETRY_S)
        raise TimeoutError(f"gave up waiting for {awaited}")

    def _bearer(self, role: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[role]}"} if self.tokens[role] else {}
