"""Publishes every report to an MQTT broker, at least once and in order.

The queue is the base's store itself. All that is kept here is the number of the last report that the
broker acknowledged, and it is written only after the acknowledgement. So an outage of the broker or
a crash of the base can repeat a few reports, which their ids give away, but cannot lose one.

Only MQTT 5 tells a refusal from an acknowledgement, so no older version is spoken. Reports go one at a time,
since any that were already on their way would overtake one that is refused.
"""

import logging
import select
import sys
import threading
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from queue import Empty, SimpleQueue
from types import SimpleNamespace
from typing import Any

import paho.mqtt.client
from paho.mqtt.client import Client, ReasonCode
from paho.mqtt.enums import CallbackAPIVersion, MQTTProtocolVersion

from meshjoin import disk
from meshjoin.serve.bases import BROKER_CURSOR, BROKER_NAME, BROKER_SPANS, SharedCursor, acknowledged_in
from meshjoin.serve.bookmark import Bookmark
from meshjoin.serve.broker import Broker
from meshjoin.serve.logs import log
from meshjoin.serve.results import Results
from meshjoin.store.store import Report

AT_LEAST_ONCE = 1
BATCH_REPORTS = 100  # and so the most that can be repeated
POLL_S = 0.05
LONGEST_RECONNECT_S = 5
KEEP_ALIVE_S = 10  # a broker that says nothing is given up after twice this
AFTER_REFUSAL_S = 2
REFUSING_HANG_UPS = 2  # on one report. The first may be an outage
GATEWAY_WAIT_S = 20  # before a backlog is sent. One that is running has dialled by then
LAST_WAIT_S = 30  # after a run's end: several tries to reconnect


def _select(readers: list[Any], writers: list[Any], _: object, timeout_s: float) -> tuple[list[Any], ...]:
    """As `select.select`, which fails in a process that has over 1,023 files open, as beside many viewers."""
    poller = select.poll()
    for each in readers:
        poller.register(each, select.POLLIN | select.POLLOUT * (each in writers))
    events = dict(poller.poll(1000 * timeout_s))
    readable = [each for each in readers if events.get(each.fileno(), 0) & ~select.POLLOUT]
    return readable, [each for each in writers if events.get(each.fileno(), 0) & select.POLLOUT], []


vars(paho.mqtt.client)["select"] = SimpleNamespace(select=_select)  # its loop writes only where it also reads


def client_for(broker: Broker, client_id: str) -> Client:
    client = Client(CallbackAPIVersion.VERSION2, client_id, protocol=MQTTProtocolVersion.MQTTv5)
    client.username_pw_set(broker.user, broker.password)
    if broker.tls:
        client.tls_set()
    return client


class Publisher:
    def __init__(
        self,
        broker: Broker,
        results: Results,
        run_folder: Path,
        shared: SharedCursor | None = None,
    ) -> None:
        self._broker, self._results, self._shared = broker, results, shared
        self._cursor = run_folder / BROKER_NAME
        self.acknowledged = acknowledged_in(run_folder)
        self._answers = SimpleQueue[tuple[int, ReasonCode]]()  # each with the id of its message
        self._hang_ups, self._was_accepted = SimpleQueue[ReasonCode](), False
        self._client = client = client_for(broker, f"meshjoin-{results.run_id}")
        client.reconnect_delay_set(1, LONGEST_RECONNECT_S)
        client.on_connect, client.on_disconnect = self._on_connect, self._on_disconnect
        client.on_connect_fail, self._why_unreachable = self._on_connect_fail, ""
        client.on_publish = lambda _client, _data, id_, reason, _more: self._answers.put((id_, reason))
        self._bookmark = Bookmark(client, broker.prefix, results.run_id)

    @property
    def connected(self) -> bool:
        return self._client.is_connected()

    @property
    def backlog(self) -> int:
        return self._results.archive.count_after(self.acknowledged)

    def unsent_ms(self) -> int | None:
        """When the first report that the broker lacks was published."""
        return next((r.reported_at for r in self._results.archive.kept_reports(self.acknowledged, 1)), None)

    def finish(self, stop: threading.Event) -> None:
        """Runs until all is sent, `stop` is set, or the broker has taken nothing for LAST_WAIT_S."""
        running = threading.Thread(target=self.run, args=[stop], daemon=True)
        running.start()
        acknowledged, moved_s = self.acknowledged, time.monotonic()
        while self.backlog and time.monotonic() - moved_s < LAST_WAIT_S and not stop.wait(POLL_S):
            if self.acknowledged != acknowledged:
                acknowledged, moved_s = self.acknowledged, time.monotonic()
        stop.set()
        running.join()

    def run(self, stop: threading.Event) -> None:
        stored = self._results.archive.state(BROKER_CURSOR) or 0  # if it is, or ever was, one of several
        self.acknowledged = max(self.acknowledged, stored)
        self._save()
        self._client.connect_async(self._broker.host, self._broker.port, KEEP_ALIVE_S)
        self._client.loop_start()
        if self._results.archive.count_after(self.acknowledged) > BATCH_REPORTS:
            self._read_the_bookmark(stop)
            self._skip_taken()
        while not stop.is_set():
            batch = self._results.archive.kept_reports(self.acknowledged, BATCH_REPORTS)
            if not (batch and self.connected):
                stop.wait(POLL_S)
            else:
                is_taken = all(self._deliver(report, stop) for report in batch)
                self._save()
                if len(batch) == BATCH_REPORTS:
                    self._leave_the_bookmark()
                    self._skip_taken()  # a gateway may have come since
                stop.wait(0 if is_taken else AFTER_REFUSAL_S)
        self._client.disconnect()
        self._client.loop_stop()

    def _read_the_bookmark(self, stop: threading.Event) -> None:
        until_s, shared = time.monotonic() + GATEWAY_WAIT_S, self._shared
        while not self.connected or (shared and time.monotonic() < until_s and shared.awaits_a_gateway()):
            if stop.wait(POLL_S):
                return
        self._bookmark.read()

    def _leave_the_bookmark(self) -> None:
        self._bookmark.leave()
        if self._shared:
            self._shared.leave(self._bookmark.spans)

    def _skip_taken(self) -> None:
        archive = self._results.archive
        spans = [*self._bookmark.spans, *(archive.state(BROKER_SPANS) or ())]

        def is_taken(report: Report) -> bool:
            return any(first <= report.report <= last for first, last in spans)

        while taken := list(takewhile(is_taken, archive.kept_reports(self.acknowledged))):
            self.acknowledged = taken[-1].report
        self._save()

    def _deliver(self, report: Report, stop: threading.Event) -> bool:
        """The client sends it again after each reconnection, until the broker has answered."""
        if self._shared and not self._shared.is_active():
            return False
        topic = f"{self._broker.prefix}/reports/{report.query}"
        payload, hang_ups = self._results.as_json(report).encode(), 0
        self._hang_ups = SimpleQueue()
        sent = self._client.publish(topic, payload, AT_LEAST_ONCE)
        while not stop.is_set():
            with suppress(Empty):
                said, hang_ups = self._hang_ups.get_nowait(), hang_ups + 1
                if hang_ups >= REFUSING_HANG_UPS:  # not every broker says why, or says it legibly
                    why = f"the broker hangs up on it ({said}): its {len(payload):,} bytes may be too large"
                    log("mqtt refused", logging.ERROR, topic=topic, report=report.report, reason=why)
            with suppress(Empty):
                answered, reason = self._answers.get(timeout=POLL_S)
                if answered != sent.mid:
                    continue
                if reason.is_failure:
                    log("mqtt refused", logging.ERROR, topic=topic, report=report.report, reason=str(reason))
                    return False
                self.acknowledged = report.report
                self._bookmark.note_taken(report.report)
                return True
        return False

    def _save(self) -> None:
        with suppress(OSError):  # on a full disk the cursor lags, and a restart repeats more
            disk.put(self._cursor, b"%d" % self.acknowledged)
        if self._shared:
            self._shared.save(self.acknowledged)

    def _on_connect(self, _client: Client, _data: Any, _flags: Any, reason: ReasonCode, _more: Any) -> None:
        self._was_accepted, self._why_unreachable = not reason.is_failure, ""
        if reason.is_failure:
            log("mqtt refused", logging.ERROR, broker=self._broker.host, reason=str(reason))
        else:
            log("mqtt connected", broker=self._broker.host, after=self.acknowledged)

    def _on_connect_fail(self, _client: Client, _data: Any) -> None:
        """Called while the error is being handled. Each cause is logged once in an outage."""
        if (why := repr(sys.exception())) != self._why_unreachable:
            log("mqtt unreachable", logging.ERROR, broker=self._broker.host, reason=why)
        self._why_unreachable = why

    def _on_disconnect(
        self, _client: Client, _data: Any, _flags: Any, reason: ReasonCode, _more: Any
    ) -> None:
        if self._was_accepted:
            self._was_accepted = False
            self._hang_ups.put(reason)
        log("mqtt disconnected", logging.WARNING, broker=self._broker.host, reason=str(reason))
