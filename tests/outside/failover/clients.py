"""Clients that know only the bases' URLs and a token, and write down all that they send and get."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx

from meshjoin.serve.parts import in_a_thread
from tests.support.deployments import once

SILENCE_S, ANSWER_S = 3.0, 30.0
CHANGE_EVERY_S, READ_EVERY_S = 1.0, 0.5
CHANGES_AFTER_A_FAULT = 6
EXPECTED = ("GET", 503), ("PUT", 503), ("PUT", 502)  # the last if the base that it was passed to has gone


class Unavailable(Exception):
    """The base has answered with an error."""


class Clients:
    """One stream and one downloader go from base to base. Each base also has a reader and a writer of its
    own, who stay with it through every fault."""

    def __init__(self, out, urls, token, tls):
        self._out, self._urls = out, [f"{url}/api/v1" for url in urls]
        self._options = {"headers": {"Authorization": f"Bearer {token}"}, "verify": tls, "trust_env": False}
        (out / "rows").mkdir(parents=True)
        self._file, self._lock = (out / "record.jsonl").open("w", buffering=1), threading.Lock()
        self.streamed, self._downloaded, self._confirmed_s = [], 0, []
        self._over, self._threads = threading.Event(), ThreadPoolExecutor(2 + 2 * len(urls))
        jobs = [(self._stream, self._urls), (self._download, self._urls[::-1])]
        jobs += [
            (job(index), [url])
            for index, url in enumerate(self._urls)
            for job in (self._reader, self._writer)
        ]
        self._jobs = [self._threads.submit(self._repeat, *job) for job in jobs]

    def note(self, kind, **facts):
        with self._lock:
            print(json.dumps({"kind": kind, "at_s": time.time(), **facts}), file=self._file)

    def follow_with(self, client):
        """The project's own, which must find its way from base to base by itself."""

        def watch():
            for report in client.watch():
                self.note("watched", report=report.model_dump(mode="json"))
                if self._over.is_set():
                    return

        self._jobs.append(in_a_thread(watch))

    def wait_for_changes(self):
        since_s = time.time()
        self.wait(lambda: sum(sent_s > since_s for sent_s in self._confirmed_s) >= CHANGES_AFTER_A_FAULT)

    def wait(self, condition):
        once(lambda: [job.result() for job in self._jobs if job.done()] or condition())

    def finish(self):
        """Every base is then asked for all the reports again, and for the rows of some."""
        streamed = len(self.streamed)
        self.wait(lambda: self._downloaded >= streamed)
        self.close()
        for url in self._urls:
            with httpx.Client(base_url=url, timeout=ANSWER_S, **self._options) as http:
                once(lambda http=http: self._try(self._read_all, http))

    def close(self):
        self._over.set()
        self._threads.shutdown()

    def _repeat(self, job, urls):
        for http in itertools.cycle(
            [httpx.Client(base_url=u, timeout=ANSWER_S, **self._options) for u in urls]
        ):
            if not self._try(job, http):
                time.sleep(0.2)
            if self._over.is_set():
                return

    def _try(self, job, http):
        with suppress(httpx.TransportError, Unavailable):
            job(http)
            return True

    def _checked(self, response):
        if response.is_error:
            if (response.request.method, response.status_code) not in EXPECTED:
                self.note(
                    "error", url=str(response.url), status=response.status_code, text=response.read().decode()
                )
            raise Unavailable
        return response

    def _stream(self, http):
        after = self.streamed[-1]["report"] if self.streamed else 0
        with http.stream("GET", "/stream", params={"after": after}, timeout=SILENCE_S) as response:
            for line in self._checked(response).iter_lines():
                if self._over.is_set():
                    return
                if line.startswith("data: "):
                    self.note("streamed", report=(report := json.loads(line.removeprefix("data: "))))
                    self.streamed.append(report)

    def _download(self, http):
        for report in self.streamed[self._downloaded :]:
            (self._out / "rows" / f"{report['report']}.parquet").write_bytes(self._rows(http, report))
            self._downloaded += 1
        time.sleep(READ_EVERY_S)

    def _rows(self, http, report):
        return self._checked(
            http.get(f"/reports/{report['report']}/download?format=parquet&scope=report")
        ).content

    def _reader(self, base):
        def read(http):
            sent_s, latest = time.time(), self._checked(http.get("/latest", params={"limit": 1})).json()
            self.note(
                "read", base=base, sent_s=sent_s, seen={"reports": latest[0]["report"] if latest else 0}
            )
            self._read_tables(http, base)
            time.sleep(READ_EVERY_S)

        return read

    def _read_tables(self, http, base):
        sent_s, tables = time.time(), self._checked(http.get("/tables")).json()
        self.note(
            "read tables",
            base=base,
            sent_s=sent_s,
            seen={each["name"]: each["rows"][0][0] for each in tables},
        )

    def _writer(self, base):
        """Each load counts higher. It reads first, or the next load would hide the loss of the last."""
        name, counts = f"tally_{base}", itertools.count(1)

        def write(http):
            self._read_tables(http, base)
            sent_s, count = time.time(), next(counts)
            self._checked(http.put(f"/tables/{name}", json={"text": f"n\n{count}\n", "format": "csv"}))
            self.note("confirmed", base=base, sent_s=sent_s, seen={name: count})
            self._confirmed_s.append(sent_s)
            time.sleep(CHANGE_EVERY_S)

        return write

    def _read_all(self, http):
        reports = []
        while page := self._checked(
            http.get(f"/reports?after={reports[-1]['report'] if reports else 0}")
        ).json():
            reports += page
        differing = [
            report["report"]
            for report in self.streamed[: self._downloaded : 1 + self._downloaded // 100]
            if self._rows(http, report) != (self._out / "rows" / f"{report['report']}.parquet").read_bytes()
        ]
        queries = [each for each in self._checked(http.get("/queries")).json() if each["state"] == "running"]
        self.note("in the end", url=str(http.base_url), reports=reports, differing=differing, queries=queries)
