"""The broker's own record of how far it has got, for a base whose folder has gone back.

A backup that is taken while reports wait for the broker has an old cursor. So a base that works off a backlog
leaves the numbers that were taken in a retained message, and one that starts with a backlog looks there
first. The topic lies outside the prefix, so that no consumer meets it. A broker that refuses it only gets
more repeats.

The last number alone would not do: a copy of the base may have sent other reports, under higher numbers.
"""

import json
from contextlib import suppress
from queue import Empty, SimpleQueue

from paho.mqtt.client import Client

TOPIC = "meshjoin-cursors"
ANSWER_S = 5.0
MOST_SPANS = 20  # each start of a base begins one


class Bookmark:
    def __init__(self, client: Client, prefix: str, run_id: str) -> None:
        self._client, self._topic = client, f"{prefix}/{TOPIC}/{run_id}"
        self._spans: list[tuple[int, int]] = []  # of consecutive numbers: the first and the last

    def note_taken(self, number: int) -> None:
        goes_on = self._spans and self._spans[-1][1] == number - 1
        first = self._spans.pop()[0] if goes_on else number
        self._spans = [*self._spans, (first, number)][-MOST_SPANS:]

    def leave(self) -> None:
        """At most once, since a broker may hang up on it each time."""
        self._client.publish(self._topic, json.dumps(self._spans), retain=True)

    def read(self) -> list[tuple[int, int]]:
        """If there is one, it comes before the answer to the second request."""
        client, heard = self._client, SimpleQueue[bytes]()
        client.on_message = lambda _client, _data, message: heard.put(bytes(message.payload))
        client.on_unsubscribe = lambda *_: heard.put(b"0")
        client.subscribe(self._topic)
        client.unsubscribe(self._topic)
        with suppress(Empty, ValueError, TypeError, OverflowError):
            self._spans = sorted(
                (int(first), int(last)) for first, last in json.loads(heard.get(timeout=ANSWER_S))
            )
        return self._spans
