"""The three messages that spread a bulletin. They cross between nodes that share no key, so they go unsealed.

Nothing in them is believed: they only say what to fetch, and from whom. A checksum stands in the tag's place.
"""

import struct
import zlib
from typing import NamedTuple

from meshjoin.wire.frame import BROADCAST, CLEAR, Frame
from meshjoin.wire.keyring import Edition

_OFFER, _ASK, _PAGE = struct.Struct(">BHHIH"), struct.Struct(">BHIHI"), struct.Struct(">HH")
_PLAIN, _BAFFLED, _ASKS, _IS_PAGE = 0, 1, 2, 0x8000
PAGE_HEADER_BYTES = _PAGE.size
ASKED_AT_ONCE = 32
AGE_STEP_MS = 40
OLDEST_MS = 0xFFFF * AGE_STEP_MS


class KeyOffer(NamedTuple):
    """Which bulletin the sender has."""

    edition: Edition
    age_ms: int  # since a gateway first had it, as far as the sender knows
    is_baffled: bool  # by a frame that it could not open


class KeyAsk(NamedTuple):
    server: int
    check: int
    first: int
    pages: int  # a bit for each, from the first on


class KeyPage(NamedTuple):
    number: int
    check: int  # its low 16 bits
    data: bytes


Clear = KeyOffer | KeyAsk | KeyPage


def clear_frame(src: int, counter: int, message: Clear) -> Frame:
    if isinstance(message, KeyOffer):
        age = min(message.age_ms, OLDEST_MS) // AGE_STEP_MS
        payload = _OFFER.pack(_BAFFLED if message.is_baffled else _PLAIN, *message.edition, age)
    elif isinstance(message, KeyAsk):
        payload = _ASK.pack(_ASKS, *message)
    else:
        payload = _PAGE.pack(_IS_PAGE | message.number, message.check) + message.data
    return Frame(src, BROADCAST, counter, payload, _checksum(payload), False, CLEAR)


def read_clear(frame: Frame) -> Clear | None:
    data = frame.payload
    if len(data) <= _PAGE.size or frame.tag != _checksum(data):
        return None
    if data[0] in (_PLAIN, _BAFFLED) and len(data) == _OFFER.size:
        kind, serial, size_bytes, check, age = _OFFER.unpack(data)
        return KeyOffer(Edition(serial, size_bytes, check), age * AGE_STEP_MS, kind == _BAFFLED)
    if data[0] == _ASKS and len(data) == _ASK.size:
        return KeyAsk(*_ASK.unpack(data)[1:])
    number, check = _PAGE.unpack_from(data)
    return KeyPage(number - _IS_PAGE, check, data[_PAGE.size :]) if number >= _IS_PAGE else None


def _checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(4)
