"""What the radio carries: an encrypted payload, and the parts of the overhead that software sees."""

from typing import NamedTuple

BROADCAST, OWN_RADIO = -1, -2
TAG_BYTES = 6
"""Two of them take the place of a CRC, since noise is no likelier to pass than a forgery."""
CLEAR = 63
"""In the place of a key's id: the frame is not sealed."""
CLOCK_SKEW_MS = 2_000
"""How far a sender's clock may be ahead of its receiver's."""


class Frame(NamedTuple):
    src: int
    dst: int
    counter: int  # 32 bits
    payload: bytes
    tag: bytes
    wants_ack: bool = True  # a bit in the overhead. Broadcasts are never acknowledged
    key: int = 0  # 6 bits there: the id of the group key that seals it
