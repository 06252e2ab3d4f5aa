"""The commit log as it lies in etcd, and how any base reads it. Only a `Term` writes it.

| key              | holds                                                                  |
|------------------|------------------------------------------------------------------------|
| head             | the last entry's position, and the version of the store that goes on   |
| active           | who may append. It is put again as a heartbeat                         |
| log/N            | entry N, or the first part of it                                       |
| parts/N/DIGEST/I | its other parts, which are put before it                               |
| holds/NAME       | how far that base's disk has come                                      |
| offers/NAME      | which gateways reach that base, if it is fit to be the active one      |
| patience         | see `handover.Patience`                                                |
| tokens           | see `tokens.SharedTokens`                                              |
| uptimes/NAME     | see `vigil`                                                            |
| beliefs/...      | see `bequest`                                                          |

etcd does not check what it reads from its disk, so every value here has a checksum.
"""

import zlib
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import msgpack

from meshjoin.standby.etcd import (
    Etcd,
    NoAnswer,
    Value,
    get,
    holds,
    is_unchanged,
    no_change,
    put,
    was_put_once,
)
from meshjoin.store.entries import Entry, Position, SharedEntry
from meshjoin.store.errors import UnreadableStore

HEAD, ACTIVE, HOLDS, BELIEFS, LAST = "head", "active", "holds/", "beliefs/", "~"
OFFERS, PATIENCE, TOKENS, UPTIMES = "offers/", "patience", "tokens", "uptimes/"
PART_BYTES = 256 << 10  # etcd takes 1.5 MiB, but a large request holds up the heartbeats behind it
READ_AT_ONCE = 16  # entries
RECENT_REVISIONS = 48  # about ten seconds. A base that has been silent for longer may have lost its disk


class Head(NamedTuple):
    at_ms: int
    number: int
    digest: str
    version: int

    @property
    def position(self) -> Position:
        return Position(self.at_ms, self.number, self.digest)


class Active(NamedTuple):
    name: str  # empty once it has resigned
    token: str  # drawn for each term


class Holding(NamedTuple):
    number: int
    version: int
    is_copying: bool = False  # it holds nothing yet, and will need what follows that number


class Offer(NamedTuple):
    gateways: list[int] | None  # None if it could not take over
    revision: int

    def beats(self, gateways: Collection[int]) -> bool:
        return len(self.gateways or ()) > len(gateways)


class Sight(NamedTuple):
    head: Head
    active: Active
    beat: int  # another with each heartbeat


class EtcdLog:
    """Each method may raise NoAnswer."""

    def __init__(self, etcd: Etcd) -> None:
        self.etcd = etcd

    def found(self, head: Head) -> None:
        steps = [put(HEAD, packed(head)), put(ACTIVE, packed(Active("", "")))]
        self.etcd.transact([is_unchanged(HEAD, 0)], steps)

    def look(self, is_sure: bool = True) -> Sight:
        """One that is not sure spares the members a write to their disks, and may be of the past."""
        found = self.etcd.transact([], [get(HEAD), get(ACTIVE), *[no_change()] * is_sure]).values
        if HEAD not in found or ACTIVE not in found:
            raise UnreadableStore(
                "etcd holds no commit log: see docs/standby.md, on the loss of two machines"
            )
        head, active = self.unpacked(found[HEAD].data), self.unpacked(found[ACTIVE].data)
        return Sight(Head(*head), Active(*active), found[ACTIVE].revision)

    def raise_version(self, sight: Sight, version: int) -> bool:
        """Ends the term, unless anything has changed since that sight."""
        steps = [put(HEAD, packed(sight.head._replace(version=version)))]
        steps += [put(ACTIVE, packed(Active("", "")))] * bool(sight.active.name)
        conditions = is_unchanged(ACTIVE, sight.beat), holds(HEAD, packed(sight.head))
        return self.etcd.transact(conditions, steps).has_succeeded

    def has_had_a_term(self) -> bool:
        return not self.etcd.transact([was_put_once(ACTIVE)], []).has_succeeded

    def read(self, after: int, until: int) -> Iterator[SharedEntry]:
        """It ends early if the next has been trimmed away."""
        for first in range(after + 1, until + 1, READ_AT_ONCE):
            numbers = range(first, min(first + READ_AT_ONCE, until + 1))
            found = self.etcd.transact([], [get(entry_key(first), entry_key(numbers.stop))]).values
            for number in numbers:
                if entry_key(number) not in found:
                    return
                position, version, total, others, data = self.unpacked(found[entry_key(number)].data)
                keys = [part_key(Position(*position), index) for index in range(others)]
                if (rest := self._joined(keys)) is None:
                    return
                yield SharedEntry(Entry(Position(*position), zlib.decompress(data + rest)), version, total)

    def beliefs(self) -> bytes | None:
        found = self.etcd.transact([], [get(BELIEFS)]).values
        return self._joined(self.unpacked(found[BELIEFS].data)) if found else None

    def announce(self, name: str, holding: Holding, gateways: list[int] | None) -> None:
        self.etcd.transact([], [put(HOLDS + name, packed(holding)), put(OFFERS + name, packed(gateways))])

    def offers(self) -> dict[str, Offer]:
        """Of the bases that have lately spoken."""
        return {name: Offer(self.unpacked(data), at) for name, (data, at) in self._recent(OFFERS)[0].items()}

    def holdings(self) -> tuple[dict[str, Holding], int]:
        """Of the bases that have lately spoken, and etcd's revision."""
        found, revision = self._recent(HOLDS)
        return {name: Holding(*self.unpacked(each.data)) for name, each in found.items()}, revision

    def unpacked(self, data: bytes) -> Any:
        if zlib.crc32(data[4:]).to_bytes(4) != data[:4]:
            self.etcd.distrust()
            raise NoAnswer("a member of etcd has given a damaged value")
        return msgpack.unpackb(data[4:])

    def _recent(self, prefix: str) -> tuple[dict[str, Value], int]:
        _, revision, found = self.etcd.transact([], [get(prefix, prefix + LAST)])
        recent = {key: each for key, each in found.items() if revision - each.revision < RECENT_REVISIONS}
        return {key.removeprefix(prefix): each for key, each in recent.items()}, revision

    def _joined(self, keys: list[str]) -> bytes | None:
        parts = []
        for key in keys:
            if not (found := self.etcd.transact([], [get(key)]).values):
                return None
            parts.append(self.unpacked(found[key].data))
        return b"".join(parts)


def packed(value: object) -> bytes:
    data = msgpack.packb(value)
    return zlib.crc32(data).to_bytes(4) + data


def split(data: bytes) -> list[bytes]:
    return [data[at : at + PART_BYTES] for at in range(0, len(data), PART_BYTES)]


def entry_key(number: int) -> str:
    return f"log/{number:016}"


def parts_key(number: int) -> str:
    return f"parts/{number:016}"


def part_key(position: Position, index: int) -> str:
    return f"{parts_key(position.number)}/{position.digest}/{index}"
