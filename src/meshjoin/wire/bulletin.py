"""A change of key: who has been stolen, and a new group key that everybody else can unwrap.

A bulletin is no secret, and the base's signature is all that vouches for it. It rests on no earlier one, so
any neighbour can bring a node up to date, however many changes it has missed. It replaces another only if it
shuts out all whom that did, so not even a base that has lost its store can let a stolen node back in.
"""

import struct
from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

from meshjoin.wire import ciphers, subsets
from meshjoin.wire.ciphers import KEY_BYTES, PUBLIC_BYTES, SIGNATURE_BYTES, WRAPPED_BYTES

MOST_STOLEN = 320
_HEAD = struct.Struct(">HH")  # the serial, and how many are stolen
LONGEST_BYTES = _HEAD.size + 2 * MOST_STOLEN + (2 * MOST_STOLEN - 1) * WRAPPED_BYTES + SIGNATURE_BYTES
_SIGNED_AS = b"meshjoin bulletin 1"


class Bulletin(NamedTuple):
    serial: int = 0  # 0 stands for the factory's key, which has no bulletin
    stolen: tuple[int, ...] = ()  # in order
    data: bytes = b""  # as it travels

    def supersedes(self, other: "Bulletin") -> bool:
        return self.serial > other.serial and set(self.stolen) >= set(other.stolen)


class Identity(NamedTuple):
    """What a node or a gateway is given with its firmware."""

    node: int
    factory_key: bytes  # the group key, until the first bulletin
    base_key: bytes  # public
    labels: Callable[[], bytes]  # its own secrets, which are read only for a change of key

    def to_bytes(self) -> bytes:
        return self.node.to_bytes(2) + self.factory_key + self.base_key + self.labels()

    @classmethod
    def of_bytes(cls, data: bytes) -> "Identity":
        layout = f">H{KEY_BYTES}s{PUBLIC_BYTES}s{subsets.LABELS_BYTES}s"
        node, factory_key, base_key, labels = struct.unpack(layout, data)
        return cls(node, factory_key, base_key, lambda: labels)

    def group_key(self, bulletin: Bulletin) -> bytes | None:
        """None if the bulletin shuts this node out."""
        for position, subset in enumerate(subsets.cover(bulletin.stolen)):
            if subsets.contains(subset, self.node):
                at = _HEAD.size + 2 * len(bulletin.stolen) + position * WRAPPED_BYTES
                key = subsets.key_at(self.node, self.labels(), subset)
                return ciphers.unwrap(key, bulletin.data[at : at + WRAPPED_BYTES])
        return None


def read_bulletin(data: bytes, base_key: bytes) -> Bulletin | None:
    """None unless the base has signed it."""
    text, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
    if not (text and base_key and ciphers.is_signed(base_key, _SIGNED_AS + text, signature)):
        return None
    return parse_bulletin(data)


def parse_bulletin(data: bytes) -> Bulletin:
    """One whose signature has been checked."""
    serial, count = _HEAD.unpack_from(data)
    return Bulletin(serial, struct.unpack_from(f">{count}H", data, _HEAD.size), data)


class Authority:
    """The holder of the master key, from which all others follow. Only the base and the factory have it."""

    def __init__(self, master: bytes) -> None:
        self._master = master
        self._seed = ciphers.derive(master, b"signing 0") + ciphers.derive(master, b"signing 1")
        self.base_key = ciphers.public_key(self._seed)
        self.factory_key = self.group_key(0, ())

    def identity(self, node: int) -> Identity:
        return Identity(node, self.factory_key, self.base_key, lambda: subsets.labels_for(node, self._label))

    def group_key(self, serial: int, stolen: tuple[int, ...]) -> bytes:
        """It depends on who is shut out, so a serial that is used twice gives nobody the other's key."""
        return ciphers.derive(self._master, b"group " + _heading(serial, stolen))

    def issue(self, serial: int, stolen: set[int]) -> Bulletin:
        ids = tuple(sorted(stolen))
        secret, text = self.group_key(serial, ids), _heading(serial, ids)
        for subset in subsets.cover(ids):
            text += ciphers.wrap(subsets.key_of(subset, self._label(subset[0])), secret)
        return Bulletin(serial, ids, text + ciphers.sign(self._seed, _SIGNED_AS + text))

    def _label(self, top: int) -> bytes:
        return ciphers.derive(self._master, b"label " + top.to_bytes(2))


@lru_cache(maxsize=4)
def authority_of(master: bytes) -> Authority:
    return Authority(master)


def _heading(serial: int, stolen: tuple[int, ...]) -> bytes:
    return _HEAD.pack(serial, len(stolen)) + struct.pack(f">{len(stolen)}H", *stolen)
