"""What clients and faults share: the clock, the record, and requests that go to any base."""

import json
import threading
import time
import traceback
from queue import Queue
from random import Random, choice

import httpx

AWAY = 500, 502, 503
NOT_SENT, NO_ANSWER = 0, -1  # in the place of a status


class Recorder:
    def __init__(self, folder, seed):
        self.folder, self._seed, self._file = folder, seed, (folder / "record.jsonl").open("w")
        self.calm, self.over, self._lock = threading.Event(), threading.Event(), threading.Lock()
        """Faults and changes have ended; so has the record."""
        self.machines, self.stations, self.unfetched = None, {}, Queue()
        self.zero_ms = self.warm_ms = self._hurry_until_s = 0

    def now(self):
        """On the deployment's clock."""
        return round(time.time() * 1000) - self.zero_ms

    def dice(self, name):
        return Random(f"{self._seed}/{name}")

    def note(self, event, **fields):
        with self._lock:
            print(json.dumps({"event": event, "at": self.now(), **fields}), file=self._file, flush=True)

    def spawn(self, job, *arguments):
        def guarded():
            try:
                job(self, self.dice(f"{job.__name__}{arguments}"), *arguments)
            except Exception:
                self.note("client failed", traceback=traceback.format_exc())

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def wait_for_warm_up(self, and_s=0):
        self.calm.wait((self.warm_ms - self.now()) / 1000 + and_s)

    def hurry(self):
        """Has clients ask more often for some seconds, around a fault."""
        self._hurry_until_s = time.time() + 4

    @property
    def is_hurried(self):
        return time.time() < self._hurry_until_s

    def nodes(self, *kinds):
        return [node for node, row in self.stations.items() if row["kind"] in kinds]

    def client(self):
        headers = {"Authorization": f"Bearer {self.machines.token}"}
        return httpx.Client(timeout=15, trust_env=False, headers=headers)

    def once(self, http, base, method, path, **options):
        url = self.machines.urls[base] + (path if path == "/metrics" else "/api/v1" + path)
        try:
            answer = http.request(method, url, **options)
        except httpx.TransportError as error:
            return NOT_SENT if isinstance(error, httpx.ConnectError) else NO_ANSWER, None
        if (status := answer.status_code) == 500 or (
            status >= 400 and status != 502 and '"reason"' not in answer.text
        ):
            self.note("error", base=base, method=method, path=path, status=status, body=answer.text[:300])
        return status, answer

    def get(self, http, path, base=None, **params):
        while not self.over.is_set():
            status, answer = self.once(
                http, base or choice(list(self.machines.urls)), "GET", path, params=params
            )
            if status > 0 and status not in AWAY:
                return answer
            time.sleep(0.2)
        raise SystemExit

    def change(self, http, method, path, body=None):
        """Sends it until its outcome is known. A 503 with Retry-After is final if no try can have arrived."""
        tries, sent, is_in_doubt = [], self.now(), False
        while not self.over.is_set():
            base, ticket, status = choice(list(self.machines.urls)), "none", 428
            while status == 428:
                options = {"headers": {"Meshjoin-Ticket": ticket}, "timeout": 4 if ticket == "none" else 60}
                status, answer = self.once(http, base, method, path, json=body, **options)
                ticket = answer.headers["Meshjoin-Ticket"] if status == 428 else ticket
            tries.append((base, status, self.now()))
            is_undone = status == 503 and "retry-after" in answer.headers
            if (is_undone and not is_in_doubt and ticket != "none") or (status > 0 and status not in AWAY):
                request = {"method": method, "path": path, "body": body, "sent": sent, "tries": tries[-8:]}
                return request | {
                    "answered": self.now(),
                    "status": status,
                    "answer": answer.json(),
                    "again": is_in_doubt,
                }
            is_in_doubt |= status != NOT_SENT and not is_undone and ticket != "none"
            time.sleep(0.2)
        raise SystemExit

    def rows(self, http, path, base=None, **params):
        """All pages, without the columns that the API adds."""
        rows, offset = [], 0
        while offset is not None:
            if not (answer := self.get(http, path, base, offset=offset, limit=10_000, **params)).is_success:
                return {"status": answer.status_code, "rows": None}
            rows, offset = rows + (page := answer.json())["rows"], page["next_offset"]
        added = "_utc", "_latitude", "_longitude"
        own = {name: at for at, name in enumerate(page["columns"]) if not name.endswith(added)}
        return {
            "status": 200,
            "columns": list(own),
            "rows": [[row[at] for at in own.values()] for row in rows],
        }
