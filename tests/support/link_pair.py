"""Two links, and air between them that loses, repeats and reorders frames as each test likes."""

from random import Random

from meshjoin.net.link import TRIES
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Outbox
from meshjoin.net.transport import Transport
from tests.support.basin import SETTINGS

KEY, FRAME_MS, SENDER, RECEIVER = bytes(16), 30, 1, 2
PAYLOAD_BYTES = SETTINGS.radio.payload_bytes
LONG = bytes(range(4 * (PAYLOAD_BYTES - 1)))


class Pair:
    """`lose` and `lose_ack` are asked about each frame, by its place in the order of transmission."""

    def __init__(
        self, lose=lambda number: False, lose_ack=lambda number: False, ram_bytes=32_768, settings=SETTINGS
    ):
        self.now_ms, self.lose, self.lose_ack = 1_000, lose, lose_ack
        self.ram_bytes, self.settings = ram_bytes, settings
        self.links, self.outboxes, self.sent, self.given_up = {}, {}, [], []
        self.delivered = {SENDER: [], RECEIVER: []}
        self.boot(SENDER)
        self.boot(RECEIVER)

    def boot(self, node):
        self.now_ms, self.outboxes[node] = self.now_ms + 1_000, Outbox()
        memory, random = Memory(self.ram_bytes), Random(self.now_ms)
        self.links[node] = Transport(
            node, self.settings, KEY, self.outboxes[node], memory, random, self.now_ms
        )

    def send(self, data, src=SENDER, tries=TRIES):
        return self.links[src].send(self.now_ms, SENDER + RECEIVER - src, data, data, tries)

    def hear(self, frame):
        node = SENDER + RECEIVER - frame.src
        if data := self.links[node].on_frame(self.now_ms, frame):
            self.delivered[node].append(data)

    def step(self):
        """Each radio sends one frame, if it has any. False once there is nothing left to do."""
        for node, link in self.links.items():
            if link.wake_at_ms <= self.now_ms:
                link.on_timer(self.now_ms)
            self.now_ms += FRAME_MS
            if self.outboxes[node]:
                frame, number = self.outboxes[node].pop(0), len(self.sent)
                self.sent.append(frame)
                if heard := not self.lose(number):
                    self.hear(frame)
                acked = heard and frame.wants_ack and not self.lose_ack(number)
                self.given_up += [about for about, _ in link.on_sent(self.now_ms, frame.dst, acked)]
        return any(self.outboxes[node] or link.wake_at_ms != NEVER for node, link in self.links.items())

    def settle(self):
        while self.step():
            pass
        return self.delivered[RECEIVER]

    def held_bytes(self):
        memories = (link.memory for link in self.links.values())
        return sum(memory.queue.used_bytes + memory.reassembly.used_bytes for memory in memories)

    def nonces_reused(self):
        first = {}
        return [f for f in self.sent if first.setdefault((f.src, f.counter), f[3:5]) != f[3:5]]
