"""Sends many messages in two round trips, so that none overtakes one that is refused.

At QoS 2 a broker first says whether it takes a message, and is then told to release it. So a run of them is
offered, and only those before the first refusal are released. The others end with the session. That holds
only if the broker passes nothing on before its release, which MQTT leaves open. So each connection tests it.
"""

import time
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import Any

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode, MQTTProtocolVersion

from meshjoin.serve.bookmark import TOPIC
from meshjoin.serve.broker import Broker

ANSWER_S = 5
FIRST_FAILURE = 0x80  # of the reason codes
MOST_OFFERED = 100


class TwoPhase(Client):
    """One connection, which is never renewed. Paho itself releases everything, and hides the refusals."""

    def __init__(self, broker: Broker, run_id: str) -> None:
        name = f"meshjoin-{run_id}-backlog"
        super().__init__(CallbackAPIVersion.VERSION2, name, protocol=MQTTProtocolVersion.MQTTv5)
        self.username_pw_set(broker.user, broker.password)
        if broker.tls:
            self.tls_set()
        self.max_inflight_messages_set(0)
        self._broker, self._test_topic, self._most = broker, f"{TOPIC}/{broker.prefix}/{run_id}/test", 0
        self._is_taken, self._done, self._heard = dict[int, bool](), set[int](), list[bytes]()
        self.on_connect = self._note_limits
        self.on_publish = lambda _client, _data, id_, why, _more: why.is_failure or self._done.add(id_)
        self.on_message = lambda _client, _data, message: self._heard.append(bytes(message.payload))

    def open(self) -> bool:
        """Whether the broker is there, and holds a message back until it is released."""
        try:
            self.connect(self._broker.host, self._broker.port, clean_start=True)
        except OSError:
            return False
        if not (self._until(self.is_connected) and self._most > 1):
            return False
        self.subscribe(self._test_topic)
        held = self.publish(self._test_topic, b"held", 2).mid
        self.publish(self._test_topic, b"free")
        if not self._until(lambda: held in self._is_taken and b"free" in self._heard):
            return False
        is_held = self._is_taken[held] and self._heard == [b"free"]
        return is_held and self._release([held]) == 1

    def send(self, messages: Sequence[tuple[str, bytes]]) -> int:
        """How many of the first have been passed on. If that is not all, the connection must be closed."""
        sent = 0
        while run := messages[sent : sent + self._most]:
            ids = [self.publish(topic, payload, 2).mid for topic, payload in run]
            self._until(lambda last=ids[-1]: last in self._is_taken)  # type: ignore[misc]
            sent += (passed := self._release(list(takewhile(self._is_taken.get, ids))))
            if passed < len(run):
                break
        return sent

    def _release(self, ids: list[int]) -> int:
        for id_ in ids:
            self._send_pubrel(id_)
        self._until(lambda: self._done.issuperset(ids))
        passed = len(list(takewhile(self._done.__contains__, ids)))
        self._is_taken.clear()
        self._done.clear()
        return passed

    def _until(self, condition: Callable[[], bool]) -> bool:
        until_s = time.monotonic() + ANSWER_S
        while not condition() and time.monotonic() < until_s and not self.loop(0.05):
            pass
        return condition()

    def _note_limits(self, _client: Client, _data: Any, _flags: Any, _why: Any, said: Any) -> None:
        if getattr(said, "MaximumQoS", 2) == 2:
            self._most = min(getattr(said, "ReceiveMaximum", MOST_OFFERED), MOST_OFFERED)

    def _handle_pubrec(self) -> MQTTErrorCode:
        packet = self._in_packet["packet"]
        self._is_taken[int.from_bytes(packet[:2])] = len(packet) == 2 or packet[2] < FIRST_FAILURE
        return MQTTErrorCode.MQTT_ERR_SUCCESS
