"""How the active base's beliefs lie in etcd: a whole copy now and then, and one patch against that.

They only save time, so they are no part of the log, and are left beside the loop. The key `beliefs/` lists
the parts of both. It is put last, so it never names a part that is not there.
"""

import time
import zlib
from collections.abc import Sequence

from meshjoin.standby.etcd import Json, delete, put
from meshjoin.standby.log import BELIEFS, LAST, EtcdLog, packed, split
from meshjoin.store.patches import Original, patched

LONGEST_PATCH = 0.25  # of the whole copy, as both lie there
WHOLE_EVERY_S = 600.0  # since patches only grow
_MARK, SIZE_BYTES = b"patched", 4


class Bequest:
    def __init__(self, log: EtcdLog, token: str, is_active: Json) -> None:
        self._log, self._prefix, self._is_active = log, f"{BELIEFS}{token}/", is_active
        self._whole: Original | None = None
        self._keys, self._whole_bytes, self._renew_s, self._count = list[str](), 0, 0.0, 0

    def leave(self, data: bytes) -> int:
        """In the place of the last. Returns how many bytes that took. Raises NoAnswer."""
        self._count += 1
        whole, self._whole, size_bytes = self._whole, None, 0  # until it is known to be there
        patch = whole.patch_for(data) if whole and time.monotonic() < self._renew_s else None
        if not whole or patch is None or len(patch) > LONGEST_PATCH * self._whole_bytes:
            whole, copy = Original(data), zlib.compress(data, 1)
            self._keys = self._put("whole", _MARK + len(copy).to_bytes(SIZE_BYTES) + copy)
            self._whole_bytes, self._renew_s = len(copy), time.monotonic() + WHOLE_EVERY_S
            patch, size_bytes = b"", len(copy)
        keys = self._put("patch", patch)
        self._transact([put(BELIEFS, packed([*self._keys, *keys])), *_deleting_all_but(self._keys, keys)])
        self._whole = whole
        return size_bytes + len(patch)

    def _put(self, kind: str, data: bytes) -> list[str]:
        parts = {f"{self._prefix}{self._count}/{kind}/{at:04}": each for at, each in enumerate(split(data))}
        for key, part in parts.items():
            self._transact([put(key, packed(part))])
        return [*parts]

    def _transact(self, steps: Sequence[Json]) -> None:
        self._log.etcd.transact([self._is_active], steps)


def beliefs_in(left: bytes) -> bytes:
    """From the parts, joined. An earlier release's are passed on as they are."""
    if not left.startswith(_MARK):
        return left
    start = len(_MARK) + SIZE_BYTES
    end = start + int.from_bytes(left[len(_MARK) : start])
    whole = zlib.decompress(left[start:end])
    return patched(whole, left[end:]) if left[end:] else whole


def _deleting_all_but(*runs: list[str]) -> list[Json]:
    """Each run has all the keys from its first to its last."""
    edges = [key for run in sorted(filter(None, runs)) for key in (run[0], run[-1] + LAST)]
    edges = [f"{BELIEFS}0", *edges, BELIEFS + LAST]
    return [delete(start, end) for start, end in zip(edges[::2], edges[1::2], strict=True)]
