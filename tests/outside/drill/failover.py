"""A client that has the addresses of a base and its standby, and does as docs/store.md advises."""

import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import httpx

from tests.outside.api import Api
from tests.outside.record import Pen

SILENCE_S = 15
SLOW_S = 120  # for plans and previews, which are worked out at the lowest priority
STRIDE_MS = 30_000
TRY_AGAIN = (503, 507)


def connect(folder: Path, **options: Any) -> httpx.Client:
    """It trusts the drill's certificate alone, under any name."""
    context = ssl.create_default_context(cafile=folder / "cert.pem")
    context.check_hostname = False
    return httpx.Client(verify=context, trust_env=False, **options)


class _Turns(httpx.BaseTransport):
    """After any failure, the next request goes to the next address."""

    def __init__(self, client: httpx.Client, urls: Sequence[str], pen: Pen) -> None:
        self._pen, self._client, self._urls, self._turn = pen, client, [httpx.URL(url) for url in urls], 0

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url = self._urls[(turn := self._turn) % len(self._urls)]
        request.url = request.url.copy_with(scheme=url.scheme, host=url.host, port=url.port)
        is_slow = request.url.path.endswith(("/preview", "/plan"))
        request.extensions["timeout"] = httpx.Timeout(SLOW_S if is_slow else SILENCE_S, connect=3).as_dict()
        try:
            answer = self._client.send(request, stream=True)
            if answer.is_server_error:
                if answer.status_code not in TRY_AGAIN:
                    self._pen.note("error", path=request.url.path, status=answer.status_code)
                answer.close()
                raise httpx.ConnectError(f"answered {answer.status_code}")
            return answer
        except httpx.TransportError:
            self._turn = max(self._turn, turn + 1)
            raise


class Failover(Api):
    def __init__(self, folder: Path, urls: Sequence[str], pen: Pen) -> None:
        super().__init__(folder / "deployment")
        self._http = httpx.Client(
            base_url=urls[0], transport=_Turns(connect(folder), urls, pen), trust_env=False
        )

    def wait_until(self, time_ms: float) -> int:
        """In real time that may take longer than the patience for any one answer."""
        while (now_ms := self.now_ms()) < time_ms - STRIDE_MS:
            super().wait_until(now_ms + STRIDE_MS)
        return super().wait_until(time_ms)
