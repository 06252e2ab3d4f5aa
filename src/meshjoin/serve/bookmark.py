"""The broker's own record of how far it has got, for a base whose folder has gone back.

A backup that is taken while reports wait for the broker has an old cursor. So a base that works off a backlog
leaves its cursor in a retained message, and one that starts with a backlog looks there first. The topic lies
outside the prefix, so that no consumer meets it. A broker that refuses it only gets more repeats.
"""

from contextlib import suppress
from queue import Empty, SimpleQueue

from paho.mqtt.client import Client

TOPIC = "meshjoin-cursors"
ANSWER_S = 5.0


class Bookmark:
    def __init__(self, client: Client, prefix: str, run_id: str) -> None:
        self._client, self._topic = client, f"{TOPIC}/{prefix}/{run_id}"

    def leave(self, number: int) -> None:
        """At most once, since a broker may hang up on it each time."""
        self._client.publish(self._topic, b"%d" % number, retain=True)

    def read(self) -> int:
        """0 if there is none. It would come before the answer to the second request."""
        client, heard = self._client, SimpleQueue[bytes]()
        client.on_message = lambda _client, _data, message: heard.put(bytes(message.payload))
        client.on_unsubscribe = lambda *_: heard.put(b"0")
        client.subscribe(self._topic)
        client.unsubscribe(self._topic)
        with suppress(Empty, ValueError):
            return int(heard.get(timeout=ANSWER_S))
        return 0
