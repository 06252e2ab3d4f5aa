"""One client follows the stream and notes when each report came. Others fetch its rows at once."""

import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache

import httpx

from meshjoin.serve.failover import Failover
from meshjoin.serve.parts import in_a_thread

DOWNLOADERS = 4
PATIENCE_S, RETRY_S = 120, 0.2
RECORD_NAME, ROWS_NAME = "record.jsonl", "rows"


def connect(urls, token):
    """To whichever of those bases is well."""
    headers = {"Authorization": f"Bearer {token}"}
    options = {"headers": headers, "timeout": PATIENCE_S, "trust_env": False}
    return httpx.Client(base_url=f"{urls[0]}/api/v1", transport=Failover(urls, _tls()), **options)


_tls = cache(ssl.create_default_context)  # to make one reads all the machine's certificates


class Clients:
    def __init__(self, out, http):
        self._out, self._http, self._over = out, http, threading.Event()
        (out / ROWS_NAME).mkdir()
        self._latest, self._downloads, self._downloaders = 0, [], ThreadPoolExecutor(DOWNLOADERS)
        self._following = in_a_thread(self._follow)

    def finish(self):
        """Waits for all that has been published so far."""
        (last,) = self._get("/latest?limit=1").json()
        while self._latest < last["report"] and not self._following.done():
            time.sleep(RETRY_S)
        for job in [self._following] if self._following.done() else list(self._downloads):
            job.result()

    def close(self):
        self._over.set()
        self._downloaders.shutdown(cancel_futures=True)

    def _follow(self):
        with (self._out / RECORD_NAME).open("w", buffering=1) as record:
            while not self._over.wait(RETRY_S):
                with suppress(httpx.TransportError):
                    self._read_stream(record)

    def _read_stream(self, record):
        with self._http.stream("GET", "/stream", params={"after": self._latest}) as response:
            for line in response.iter_lines() if _is_answered(response) else ():
                if line.startswith("data: ") and not self._over.is_set():
                    report = json.loads(line.removeprefix("data: "))
                    print(json.dumps({"came_s": time.time(), **report}), file=record)
                    if report["rows"]:
                        self._downloads.append(self._downloaders.submit(self._download, report["report"]))
                    self._latest = report["report"]

    def _download(self, number):
        if response := self._get(f"/reports/{number}/download?format=parquet&scope=report"):
            (self._out / ROWS_NAME / f"{number}.parquet").write_bytes(response.content)

    def _get(self, path):
        while not self._over.is_set():
            with suppress(httpx.TransportError):
                if _is_answered(response := self._http.get(path)):
                    return response
            time.sleep(RETRY_S)


def _is_answered(response):
    """A base may be unavailable. Any other error ends the drill."""
    return response.status_code != httpx.codes.SERVICE_UNAVAILABLE and response.raise_for_status()
