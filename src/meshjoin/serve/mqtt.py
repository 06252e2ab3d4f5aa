"""Publishes every report to an MQTT broker, at least once and in order.

The queue is the base's store itself. All that is kept here is the number of the last report that the
broker acknowledged, and it is written only after the acknowledgement. So an outage of the broker or
a crash of the base can repeat a few reports, which their ids give away, but cannot lose one. A restore
repeats those that waited when its backup was taken. The broker is told of a new epoch like any other reader.

Only MQTT 5 tells a refusal from an acknowledgement, so no older version is spoken. Reports go one at a time,
since any that were already on their way would overtake one that is refused.
"""

import logging
import math
import select
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from types import SimpleNamespace
from typing import Any

import paho.mqtt.client
from paho.mqtt.client import Client, ReasonCode
from paho.mqtt.enums import CallbackAPIVersion, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

from meshjoin import disk
from meshjoin.base.results.epochs import Announcement, number_of
from meshjoin.serve.bases import BROKER_CURSOR, BROKER_NAME, SharedCursor, acknowledged_in
from meshjoin.serve.broker import Broker
from meshjoin.serve.logs import log
from meshjoin.serve.results import Results
from meshjoin.store.store import Report

AT_LEAST_ONCE = 1
BATCH_REPORTS = 100  # and so the most that can be repeated
POLL_S = 0.05
LONGEST_RECONNECT_S = 5
HEADER_BYTES = 10  # of a packet, at most, beside its topic and payload
KEEP_ALIVE_S = 10  # a broker that says nothing is given up after twice this
AFTER_REFUSAL_S = 2
REFUSING_HANG_UPS = 2  # on one report. The first may be an outage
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
        self._why_unreachable, self._limits = "", Properties(PacketTypes.CONNACK)
        self._is_away, self._refusal = False, ""
        self._sent_s = math.inf  # when the report left that has yet to be answered for
        self._client = self._new_client()

    @property
    def connected(self) -> bool:
        return self._client.is_connected()

    @property
    def backlog(self) -> int:
        return self._results.archive.count_after(self.acknowledged)

    def warnings(self) -> list[str]:
        """Says why the broker is getting no reports, if it is not."""
        if self._is_away:
            why = "is not connected (the log says why)"
        elif self._refusal:
            why = f"has refused a report ({self._refusal})"
        elif time.monotonic() - self._sent_s > 2 * KEEP_ALIVE_S:
            why = "does not answer for a report"
        else:
            return []
        return [f"the MQTT broker {why}, so all later reports wait for it"]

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
        self._connect()
        while not stop.is_set():
            if not (batch := self.connected and self._results.epochs.page(self.acknowledged, BATCH_REPORTS)):
                stop.wait(POLL_S)
            else:
                is_taken = all(self._hand_over(entry, stop) for entry in batch)
                self._save()
                stop.wait(0 if is_taken else AFTER_REFUSAL_S)
        self._disconnect()

    def _hand_over(self, entry: Announcement | Report, stop: threading.Event) -> bool:
        """An announcement that is refused holds up no report, since each of those bears its epoch."""
        if self._shared and not self._shared.is_active():
            return False
        if isinstance(entry, Report):
            topic, payload = f"reports/{entry.query}", self._results.as_json(entry)
        else:
            topic, payload = "epochs", self._results.describe_epoch(entry).model_dump_json()
        topic = f"{self._broker.prefix}/{topic}"
        self._sent_s = time.monotonic()
        refusal = self._beyond_its_limits(topic, payload.encode()) or self._send(
            topic, payload.encode(), stop
        )
        self._sent_s, self._refusal = math.inf, refusal if refusal and isinstance(entry, Report) else ""
        if refusal:
            if not stop.is_set():
                log("mqtt refused", logging.ERROR, topic=topic, report=number_of(entry), reason=refusal)
            if stop.is_set() or isinstance(entry, Report):
                return False
        self.acknowledged = number_of(entry)
        return True

    def _beyond_its_limits(self, topic: str, payload: bytes) -> str | None:
        """Those that it stated when it connected. It would have to hang up."""
        size = HEADER_BYTES + len(topic.encode()) + len(payload)
        if size > (most := getattr(self._limits, "MaximumPacketSize", size)):
            return f"its {size:,} bytes are too large for the broker, which takes {most:,}"
        if getattr(self._limits, "MaximumQoS", AT_LEAST_ONCE) < AT_LEAST_ONCE:
            return "the broker takes only QoS 0, which would not say whether it has a report"
        return None

    def _send(self, topic: str, payload: bytes, stop: threading.Event) -> str | None:
        """Returns why it was not taken. The client sends it again after a reconnection."""
        self._hang_ups, hang_ups = SimpleQueue(), 0
        sent = self._client.publish(topic, payload, AT_LEAST_ONCE)
        while not stop.is_set():
            with suppress(Empty):
                said, hang_ups = self._hang_ups.get_nowait(), hang_ups + 1
                if hang_ups >= REFUSING_HANG_UPS:  # not every broker says why, or says it legibly
                    self._disconnect()
                    self._client, self._answers = self._new_client(), SimpleQueue()  # which has forgotten it
                    self._connect()
                    return f"the broker hangs up on it ({said}): its {len(payload):,} bytes may be too large"
            with suppress(Empty):
                answered, reason = self._answers.get(timeout=POLL_S)
                if answered == sent.mid:
                    return str(reason) if reason.is_failure else None
        return "the base is stopping"

    def _new_client(self) -> Client:
        client = client_for(self._broker, f"meshjoin-{self._results.run_id}")
        client.reconnect_delay_set(1, LONGEST_RECONNECT_S)
        client.on_connect, client.on_disconnect = self._on_connect, self._on_disconnect
        client.on_connect_fail = self._on_connect_fail
        client.on_publish = lambda _client, _data, id_, reason, _more: self._answers.put((id_, reason))
        return client

    def _connect(self) -> None:
        self._client.connect_async(self._broker.host, self._broker.port, KEEP_ALIVE_S)
        self._client.loop_start()

    def _disconnect(self) -> None:
        self._client.disconnect()
        self._client.loop_stop()

    def _save(self) -> None:
        with suppress(OSError):  # on a full disk the cursor lags, and a restart repeats more
            disk.put(self._cursor, b"%d" % self.acknowledged)
        if self._shared:
            self._shared.save(self.acknowledged)

    def _on_connect(self, _client: Client, _data: Any, _flags: Any, reason: ReasonCode, limits: Any) -> None:
        self._was_accepted, self._why_unreachable, self._limits = not reason.is_failure, "", limits
        self._is_away = reason.is_failure
        if reason.is_failure:
            log("mqtt refused", logging.ERROR, broker=self._broker.host, reason=str(reason))
        else:
            log("mqtt connected", broker=self._broker.host, after=self.acknowledged)

    def _on_connect_fail(self, _client: Client, _data: Any) -> None:
        """Called while the error is being handled. Each cause is logged once in an outage."""
        if (why := repr(sys.exception())) != self._why_unreachable:
            log("mqtt unreachable", logging.ERROR, broker=self._broker.host, reason=why)
        self._why_unreachable, self._is_away = why, True

    def _on_disconnect(
        self, _client: Client, _data: Any, _flags: Any, reason: ReasonCode, _more: Any
    ) -> None:
        self._is_away = True
        if self._was_accepted:
            self._was_accepted = False
            self._hang_ups.put(reason)
        log("mqtt disconnected", logging.WARNING, broker=self._broker.host, reason=str(reason))
