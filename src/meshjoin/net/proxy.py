"""Fetches another zone's plan for a neighbour, its *ward*, that hardly hears that zone.

Over a link that delivers one frame in ten, each chunk costs its server ten broadcasts. By way of a node
across the border it costs one, and one frame more. The proxy keeps nothing of that plan: it passes the ward's
requests to a node of its zone, and hands on the chunks and the new versions that it hears from there.
"""

import struct

from meshjoin.net.neighbours import POOR_ETX, Neighbours
from meshjoin.net.transport import Transport
from meshjoin.wire.codec import CHUNK_NUMBER_BITS
from meshjoin.wire.messages import Chunk, Fetch, Version

WARD_KEPT_MS = 86_400_000  # from its last request. Until then it is told of each new version
REQUEST_GAP_TRIES = 6  # so that no request goes round a circle of nodes whose zones have changed
NEWS = (1 << CHUNK_NUMBER_BITS) - 1
"""The number of a chunk that holds a version. A beacon would make the proxy pass for one of that zone."""
_NEWS = struct.Struct(">IHI")


def version_in(chunk: Chunk) -> Version | None:
    is_news = chunk.number == NEWS and len(chunk.data) == _NEWS.size
    return Version(*_NEWS.unpack(chunk.data))._replace(zone=chunk.zone) if is_news else None


def proxies_for(neighbours: Neighbours, is_ill_served: bool) -> list[int]:
    """None while it has a good link within its zone, unless its fetches have shown otherwise."""
    good = _good_links(neighbours)
    abroad = [node for node, zone in good.items() if neighbours.is_foreign(zone)]
    return abroad if is_ill_served or len(abroad) == len(good) else []


def _good_links(neighbours: Neighbours) -> dict[int, int]:
    """The zone of each such neighbour, the best first."""
    by_etx = sorted((known.etx, node, known.zone) for node, known in neighbours.table.items())
    return {node: zone for etx, node, zone in by_etx if etx < POOR_ETX}


class Proxy:
    def __init__(self, transport: Transport, chunk_bytes: int) -> None:
        self._transport, self._chunk_bytes = transport, chunk_bytes
        self._ward = self._until_ms = self._next_request_ms = 0
        self._version = Version(0, 0, 0)  # the latest that the ward has been told of. It has the ward's zone
        self._wanted = 0  # a bit for each chunk
        self._turn = 0  # among the servers, which moves on after a request that brought nothing
        self._is_answered = True

    def on_fetch(self, now_ms: int, src: int, fetch: Fetch) -> None:
        """The sender becomes the ward, in place of any other."""
        transport = self._transport
        servers = [
            n for n, zone in _good_links(transport.neighbours).items() if zone == fetch.zone and n != src
        ]
        if not servers or now_ms < self._next_request_ms:
            return
        if (src, fetch.zone) != (self._ward, self._version.zone):
            self._ward, self._version = src, Version(0, 0, 0, fetch.zone)
        self._until_ms, self._wanted = now_ms + WARD_KEPT_MS, fetch.chunks << fetch.first
        self._next_request_ms = now_ms + REQUEST_GAP_TRIES * transport.timing.try_ms
        self._turn, self._is_answered = (self._turn + (not self._is_answered)) % len(servers), False
        transport.mention(now_ms, servers[self._turn], fetch)

    def on_version(self, now_ms: int, src: int, version: Version) -> None:
        """The ward will want what that has added, which may be about to come unasked."""
        before, size = self._version, self._chunk_bytes
        if self._serves(now_ms, src, version.zone) and version.stamp_s > before.stamp_s:
            has_grown = 0 < before.size_bytes < version.size_bytes
            self._wanted = (1 << -(-version.size_bytes // size)) - (1 << before.size_bytes // size)
            self._version, self._wanted = version, self._wanted * has_grown
            news = Chunk(version.stamp_s, NEWS, _NEWS.pack(*version[:3]), version.zone)
            self._transport.deliver(now_ms, self._ward, news)

    def on_chunk(self, now_ms: int, src: int, chunk: Chunk) -> None:
        if self._serves(now_ms, src, chunk.zone) and self._wanted >> chunk.number & 1:
            self._wanted, self._is_answered = self._wanted ^ 1 << chunk.number, True
            self._transport.mention(now_ms, self._ward, chunk)

    def _serves(self, now_ms: int, src: int, zone: int) -> bool:
        is_current = now_ms < self._until_ms and zone == self._version.zone and src != self._ward
        return is_current and not self._transport.neighbours.is_in_doubt(self._ward)
