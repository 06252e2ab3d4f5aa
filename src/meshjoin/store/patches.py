"""Says how some bytes differ from earlier ones, in about as many bytes as have changed.

Both are cut into pieces where the eight bytes at a place have a certain hash, so an insertion moves no later
cut. A patch is a list of spans of the old bytes, and of the pieces that those lack.
"""

import zlib
from itertools import pairwise

import msgpack
import numpy as np

PIECE_BITS, LEAST_PIECE_BYTES = 7, 24  # so a piece has about 150 bytes
HASHED_AT_ONCE = 1 << 16
_SPREAD = np.uint64(0x9E3779B97F4A7C15)


class Original:
    """It may serve for many patches."""

    def __init__(self, data: bytes) -> None:
        self.data, self._crc = data, zlib.crc32(data)
        self._starts = {data[start:end]: start for start, end in pairwise(_cuts(data))}

    def patch_for(self, new: bytes) -> bytes:
        old, parts, copied, fresh = self.data, list[object](), 0, 0  # where the next copy would go on from
        for start, end in pairwise(_cuts(new)):
            piece = new[start:end]
            if fresh == start and parts and old.startswith(piece, copied):
                parts[-1] = parts[-1] + len(piece)  # type: ignore[operator]
            elif (found := self._starts.get(piece)) is not None:
                parts += new[fresh:start], found, len(piece)
                copied = found
            else:
                continue
            copied, fresh = copied + len(piece), end
        return zlib.compress(msgpack.packb([self._crc, *parts, new[fresh:], 0, 0]), 1)


def patched(old: bytes, patch: bytes) -> bytes:
    """Raises ValueError unless the patch is for those very bytes."""
    crc, *parts = msgpack.unpackb(zlib.decompress(patch))
    if crc != zlib.crc32(old):
        raise ValueError("the patch is for other bytes")
    steps = zip(parts[::3], parts[1::3], parts[2::3], strict=True)
    return b"".join(each for fresh, start, size in steps for each in (fresh, old[start : start + size]))


def _cuts(data: bytes) -> list[int]:
    if len(data) < 8:
        return [0, len(data)]
    words = np.ndarray((len(data) - 7,), "<u8", data, strides=(1,))
    blocks = ((at, words[at : at + HASHED_AT_ONCE]) for at in range(0, len(words), HASHED_AT_ONCE))
    cuts = np.concatenate(
        [at + np.flatnonzero(each * _SPREAD >> 64 - PIECE_BITS == 1) for at, each in blocks]
    )
    return [0, *cuts[np.diff(cuts, prepend=0) >= LEAST_PIECE_BYTES].tolist(), len(data)]
