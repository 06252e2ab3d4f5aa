"""Many clients at once, in a process of their own: half follow the stream, and half ask once a second.

They find their way from base to base as the project's client does."""

import csv
import itertools
import multiprocessing
import random
import re
import threading
import time
from contextlib import suppress

import httpx
import numpy as np

from tests.outside.wall_clock.clients import RETRY_S, connect

REQUESTS_NAME, STREAMS_NAME = "requests.csv", "streams.csv"
ASK_EVERY_S = 1.0
MARK = re.compile(
    rb'"mark":"([^"]*)"'
)  # to parse megabytes would hold up the clients that share this process


class Crowd:
    def __init__(self, out, urls, token, clients):
        context = multiprocessing.get_context("spawn")
        self._process = context.Process(target=_run, args=(out, urls, token, clients), daemon=True)
        self._process.start()

    def close(self):
        assert self._process.is_alive(), "the crowd has ended by itself"
        self._process.kill()
        self._process.join()


def _run(out, urls, token, clients):
    lock = threading.Lock()

    def noting(name):
        file = (out / name).open("w", buffering=1)

        def note(*cells):
            with lock:
                print(*cells, sep=",", file=file)

        return note

    jobs = (_follow, noting(STREAMS_NAME)), (_poll, noting(REQUESTS_NAME))
    for number in range(clients):
        job, note = jobs[number % 2]
        threading.Thread(target=job, args=(connect(urls, token), number, note), daemon=True).start()
    threading.Event().wait()


def _follow(http, client, note):
    """Notes the id of each event, and when it came."""
    latest = 0
    while True:
        begun = latest
        with suppress(httpx.TransportError), http.stream("GET", f"/stream?after={latest}") as response:
            for line in _lines(response) if response.is_success else ():
                if line.startswith(b"id: "):
                    begun = int(line[4:])
                elif not line and begun != latest:
                    note(client, latest := begun, f"{time.time():.3f}")
        time.sleep(RETRY_S)


def _lines(response):
    rest = b""
    for chunk in response.iter_bytes():
        *lines, rest = (rest + chunk).split(b"\n")
        yield from lines


def _poll(http, client, note):
    """Notes when each request was sent, how long it took, and its status: 0 if no base answered."""
    dice, mark, reports = random.Random(client), "", []
    time.sleep(ASK_EVERY_S * dice.random())
    for kind in itertools.islice(itertools.cycle(("status", "latest", "query", "report")), client // 2, None):
        report = dice.choice(reports) if reports else None
        path = {
            "status": f"/status?since={mark}",
            "query": report and f"/queries/{report['query']}",
            "report": report and f"/reports/{report['report']}",
        }.get(kind)
        kind, sent_s, status = kind if path else "latest", time.time(), 0
        with suppress(httpx.TransportError):
            status = (response := http.get(path or "/latest?limit=10")).status_code
        note(kind, f"{sent_s:.3f}", f"{(took_s := time.time() - sent_s):.4f}", status)
        if status == httpx.codes.OK and kind == "status":
            mark = MARK.search(response.content)[1].decode()
        elif status == httpx.codes.OK and kind == "latest":
            reports = response.json()
        time.sleep(max(ASK_EVERY_S - took_s, 0))


def _rows(path):
    with path.open() as file:
        return list(csv.reader(line for line in file if line.endswith("\n")))


def problems(out, published, clients):
    """Each stream must have brought all of those reports, once and in order."""
    got = {client: [] for client in range(0, clients, 2)}
    for client, number, _ in _rows(out / STREAMS_NAME):
        got[int(client)].append(int(number))
    wrong = (client for client, own in got.items() if own != sorted({*own, *published}))
    return [f"the stream of client {client} is not what was published" for client in wrong]


def waits(out, from_s):
    rows = [row for row in _rows(out / REQUESTS_NAME) if float(row[1]) >= from_s]
    took_ms = 1000 * np.array([float(row[2]) for row in rows if row[3] == "200"] or [np.nan])
    median, p99, most = np.percentile(took_ms, [50, 99, 100])
    failed = sum(row[3] != "200" for row in rows)
    return (
        f"Of {len(rows):,} ordinary requests {failed:,} failed. "
        f"The others took {median:,.0f} ms at the median, {p99:,.0f} at the p99 and {most:,.0f} at most."
    )
