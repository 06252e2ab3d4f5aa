"""What a base leaves with its gateways, for a later base whose store is old.

A gateway keeps the bytes unread. They are signed with a key that no gateway has.
"""

import hmac
import json
import zlib
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple, Self

from meshjoin.deployment import Lookup
from meshjoin.gateway.messages import DEPOSIT_BYTES
from meshjoin.service.lost_fleet import Change
from meshjoin.service.rollback import Receipt

SIGNATURE_BYTES, BARE_RECEIPT_BYTES = 32, 128


class Deposit(NamedTuple):
    changes: Sequence[Change] = ()  # of the fleet, in the order of their versions
    receipt: Receipt | None = None
    left_out: int = 0  # of the earliest changes, for lack of room

    @classmethod
    def opened(cls, sealed: bytes, key: bytes) -> Self:
        """Empty, unless it is this deployment's."""
        signature, data = sealed[:SIGNATURE_BYTES], sealed[SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, hmac.digest(key, data, "sha256")):
            return cls()
        changes = json.loads((first := zlib.decompressobj()).decompress(data))
        receipt, left_out = json.loads(zlib.decompress(first.unused_data)) if first.unused_data else (None, 0)
        return cls(
            [(at_ms, Lookup.of_json(each)) for at_ms, each in changes],
            receipt and Receipt(*receipt),
            left_out,
        )

    def sealed(self, key: bytes) -> bytes:
        """With the latest changes that fit. The receipt follows them, with its digests if those fit too."""
        changes, left_out = [(at_ms, each.as_json()) for at_ms, each in self.changes], 0
        room_bytes = DEPOSIT_BYTES - SIGNATURE_BYTES
        most_bytes = room_bytes - BARE_RECEIPT_BYTES
        fit = [len(_packed([each])) <= most_bytes for each in changes]  # or it would push all others out
        while len(data := _packed(list(compress(changes[left_out:], fit[left_out:])))) > most_bytes:
            left_out += 1 + (len(changes) - left_out) // 8
        receipt = self.receipt
        if receipt and len(_packed((receipt, left_out))) > room_bytes - len(data):
            receipt = receipt._replace(taken=None)
        if receipt and len(_packed((receipt, left_out))) > room_bytes - len(data):
            receipt = receipt._replace(digests=None, disowned=None)
        data += _packed((receipt, left_out))
        return hmac.digest(key, data, "sha256") + data


def _packed(value: object) -> bytes:
    return zlib.compress(json.dumps(value).encode())
