"""What makes an acknowledgement genuine: a tag over the whole frame that it answers, under that frame's key.

The radio works it out, as it has only milliseconds to answer. So it is given the keys that its program
accepts, in a frame that is addressed to the radio itself, and goes no further.
"""

import struct
from collections.abc import Iterable, Mapping
from functools import lru_cache

from meshjoin.wire.ciphers import KEY_BYTES, authenticate
from meshjoin.wire.frame import OWN_RADIO, TAG_BYTES, Frame
from meshjoin.wire.keyring import Key

_KEY, _HEADER = struct.Struct(f">B{KEY_BYTES}s"), struct.Struct(">HHIB")


def receipt(keys: Mapping[int, bytes], frame: Frame, extra: bytes = b"") -> bytes:
    """Empty if the frame's key is not among these. `extra` is what the acknowledgement itself carries."""
    secret = keys.get(frame.key)
    return _receipt(secret, frame, extra) if secret else b""


def for_the_radio(node: int, keys: Iterable[Key]) -> Frame:
    return Frame(node, OWN_RADIO, 0, b"".join(_KEY.pack(*key) for key in keys), b"", False)


def keys_in(frame: Frame) -> dict[int, bytes]:
    """By their ids."""
    return dict(_KEY.iter_unpack(frame.payload))


@lru_cache(maxsize=1)
def _receipt(secret: bytes, frame: Frame, extra: bytes) -> bytes:
    """Remembered, because in a simulation the sender checks it just after the addressee has made it."""
    header = _HEADER.pack(frame.src, frame.dst, frame.counter, len(extra))
    return authenticate(secret, b"receipt", header + extra + frame.payload + frame.tag)[:TAG_BYTES]
