"""What the radio carries: an encrypted payload, and the parts of the overhead that software sees."""

from typing import NamedTuple

BROADCAST = -1
TAG_BYTES = 4
CLOCK_SKEW_MS = 2_000
"""How far a sender's clock may be ahead of its receiver's."""


class Frame(NamedTuple):
    src: int
    dst: int
    counter: int  # 32 bits
    payload: bytes
    tag: bytes
    wants_ack: bool = True  # a bit in the overhead. Broadcasts are never acknowledged
