"""Brings a zone's plan to its stranded nodes, to which none of its gateways can spread it.

It goes by source route to a few of them, as the very beacon and chunks that a neighbour would have sent, and
they spread it to the rest. Nothing is acknowledged: the next batches show who still lacks it.
"""

import zlib
from dataclasses import dataclass

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.ways import Ways
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.needs import Lacking
from meshjoin.base.round import Phase, Round
from meshjoin.deployment import Settings
from meshjoin.gateway.interface import Gateway
from meshjoin.net.dissemination import chunk_bytes
from meshjoin.net.pools import Budget
from meshjoin.net.ports import NEVER
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.plan import editions_of

SEEDS = 3  # in a round, of a change that one dispatch holds. A longer one goes to one
PARCEL_FRAMES = 8  # in a dispatch
GAP_TRIES = 24  # between dispatches
PATIENCE_ROUNDS = 2  # in which a node that has sent no batch may yet fetch the plan from a neighbour
MOST_DOUBLINGS = 6


@dataclass
class Courier:
    settings: Settings
    round: Round
    controller: Controller
    monitor: Monitor
    ways: Ways
    downlink: Downlink
    radio: Gateway

    def __post_init__(self) -> None:
        self._queue: list[tuple[int, tuple[bytes, ...]]] = []  # a station, and one dispatch's parcels
        self._waiting: dict[int, tuple[int, int]] = {}  # by index: from when it may be served, and its tries
        self._checksum = self._chosen_ms = self._sent_ms = 0

    def step(self, now_ms: int, lacking: Lacking) -> None:
        edition = self.controller.editions.latest.get(self.monitor.zone)
        if not edition or self.round.phase != Phase.REPAIRING:
            return
        if edition.plan.checksum != self._checksum:
            self._checksum, self._queue, self._waiting, self._chosen_ms = edition.plan.checksum, [], {}, 0
        if not self._queue and self._chosen_ms < self.round.end_ms:
            self._chosen_ms = now_ms
            self._choose(now_ms, lacking)
        if self._queue and now_ms - self._sent_ms >= GAP_TRIES * self.radio.timing.try_ms:
            self._sent_ms = self._chosen_ms = now_ms
            self._send(now_ms, *self._queue.pop(0))

    def _choose(self, now_ms: int, lacking: Lacking) -> None:
        held, round_ms = self.controller.editions.held, self.controller.round_ms
        is_wanted = self.round.due | self.controller.leads
        is_wanted[list(lacking.urgent)] = True
        is_behind = is_wanted & self.monitor.has & (held != self._checksum)
        behind = np.flatnonzero(is_behind & self.ways.is_stranded).tolist()
        for index in behind:
            self._waiting.setdefault(index, (now_ms + PATIENCE_ROUNDS * round_ms * (not held[index]), 0))
        due = sorted((s for s in behind if self._waiting[s][0] <= now_ms), key=lambda s: self._waiting[s][1])
        for index in due[:SEEDS]:
            tries = min(self._waiting[index][1] + 1, MOST_DOUBLINGS)
            self._waiting[index] = now_ms + (round_ms << tries) // 4, tries
            self._queue += (lots := [(index, each) for each in self._parcels(int(held[index]))])
            if len(lots) > 1:
                break

    def _parcels(self, held_checksum: int) -> list[tuple[bytes, ...]]:
        editions, zone, frame_bytes = (
            self.controller.editions,
            self.monitor.zone,
            self.settings.radio.frame_bytes,
        )
        log = editions.logs[zone]
        kept_bytes = next((len(each) for each in editions_of(log) if zlib.crc32(each) == held_checksum), 0)
        stamp_s = int(editions.released_ms[self.monitor.has].max()) // 1000
        beacon = m.Beacon(m.NO_ROUTE, m.Flood(0), m.Version(stamp_s, len(log), self._checksum, zone))
        size = chunk_bytes(frame_bytes, zone)
        chunks = [
            codec.encode(m.Chunk(stamp_s, at // size, log[at : at + size], zone), 0)
            for at in range(kept_bytes - kept_bytes % size, len(log), size)
        ]
        room_bytes = Budget.of(self.settings.hardware.ram_bytes).queue_bytes // 4
        most = min(PARCEL_FRAMES, max(room_bytes // frame_bytes, 1))
        return [(codec.encode(beacon, 0), *chunks[at : at + most]) for at in range(0, len(chunks), most)]

    def _send(self, now_ms: int, index: int, parcels: tuple[bytes, ...]) -> None:
        reach = self.monitor.reach
        for each in self.downlink.send(now_ms, {index: m.Order()}, reach, np.ones(reach.mesh.size), 0, NEVER):
            self.radio.send(now_ms, each.first_hop, each.dispatch._replace(parcels=parcels), each.gateway)
