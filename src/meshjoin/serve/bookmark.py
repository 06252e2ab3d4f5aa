"""The broker's own record of how far it has got, for a base whose folder has gone back.

A backup that is taken while reports wait for the broker has an old cursor. So a base that works off a backlog
leaves the numbers that were taken in a retained message, and one that starts with a backlog looks there
first. The topic lies outside the prefix, so that no consumer meets it. A broker may refuse it, so a
deployment also leaves those numbers with its gateways, in its receipt.

The last number alone would not do: a copy of the base may have sent other reports, under higher numbers.
"""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from queue import Empty, SimpleQueue

from paho.mqtt.client import Client

TOPIC = "meshjoin-cursors"
ANSWER_S = 5.0
MOST_SPANS = 20  # each start of a base begins one


Span = tuple[int, int]
"""Of consecutive numbers: the first and the last."""


def merged(spans: Iterable[Sequence[int]]) -> list[Span]:
    """The latest, in order."""
    joined: list[Span] = []
    for first, last in sorted(map(tuple, spans)):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = joined[-1][0], max(joined[-1][1], last)
        else:
            joined.append((first, last))
    return joined[-MOST_SPANS:]


class Bookmark:
    def __init__(self, client: Client, prefix: str, run_id: str) -> None:
        self._client, self._topic = client, f"{TOPIC}/{prefix}/{run_id}"
        self.spans: list[Span] = []

    def note_taken(self, number: int) -> None:
        self.spans = merged([*self.spans, (number, number)])

    def leave(self) -> None:
        """At most once, since a broker may hang up on it each time."""
        self._client.publish(self._topic, json.dumps(self.spans), retain=True)

    def read(self) -> None:
        """If there is one, it comes before the answer to the second request."""
        client, heard = self._client, SimpleQueue[bytes]()
        client.on_message = lambda _client, _data, message: heard.put(bytes(message.payload))
        client.on_unsubscribe = lambda *_: heard.put(b"0")
        client.subscribe(self._topic)
        client.unsubscribe(self._topic)
        with suppress(Empty, ValueError, TypeError, OverflowError):
            self.spans = merged(
                (int(first), int(last)) for first, last in json.loads(heard.get(timeout=ANSWER_S))
            )
