"""The frames by which nodes learn the time. They need no clock to be read, and hold nothing secret.

A `When` carries a random challenge. The `Now` that answers it says at what time that frame ended, and its tag
covers the challenge, so a recording of it answers no later question. The kind of each is in the frame's
counter, which has no other use here. A sealed frame that has such a counter by chance fails this tag.
"""

import math
import struct
from hmac import compare_digest
from typing import NamedTuple

from meshjoin.wire.ciphers import authenticate
from meshjoin.wire.frame import BROADCAST, CLEAR, TAG_BYTES, Frame
from meshjoin.wire.keyring import Key

FIRST_COUNTER = (1 << 32) - 8
# The first two go to a neighbour that is in step. The rest are broadcast so that any neighbour hears them.
ASK, ANSWER, CALL, OFFER, ASK_ALOUD, ANSWER_ALOUD = range(FIRST_COUNTER, FIRST_COUNTER + 6)
CHALLENGE_BYTES = 8
MOST_LEVELS, MOST_AGE = 255, 0x7FFF
_STEP_US = 8  # of a time or a tick
TICKS_WRAP_US = _STEP_US << 24
_NOW = struct.Struct(">6s3sHBBH")  # time, ticks, age and a flag, level, error, and the rate with its error
_ERROR_STEPS = 8  # to a doubling
_RATE_STEPS = 511
_STANDING = struct.Struct(">IB")  # a pulse and a level
_NODE = struct.Struct(">H")
_ANYONE = 0xFFFF


class Standing(NamedTuple):
    """Of a node's time. The greater is the better."""

    pulse: int
    """The latest in which it came from a gateway, or -1 if the node has none."""
    height: int
    """Minus the hops by which it came."""


NO_STANDING = Standing(-1, -MOST_LEVELS)


class When(NamedTuple):
    challenge: bytes
    asked: int = BROADCAST
    above: Standing = NO_STANDING
    """Only a node with a better one is to answer."""


class Now(NamedTuple):
    asker: int
    """The low byte of its id. The tag says the rest."""
    time_us: int
    age: int
    """In pulses: that of the time itself, less that of its sender's standing."""
    level: int
    error_us: int = 0
    """By which the time is likely to be out. This and the rest are sent roughly, and bound nothing."""
    ticks_us: int = 0
    """The sender's own at that time, but for a multiple of TICKS_WRAP_US."""
    rate: float = 0
    rate_error: float = 1
    """The rate that it has learnt, and its likely error, as shares of the most that a crystal can be out."""
    load: int = 0
    """The frames that it has lately sent. What is said aloud has no room for this."""
    has_prevailed: bool = False
    """This time has lately been taken in place of another, because it insisted."""


class Offer(NamedTuple):
    standing: Standing
    has_rate: bool


def is_about_time(frame: Frame) -> bool:
    return frame.counter >= FIRST_COUNTER and not frame.wants_ack


def is_aloud(frame: Frame) -> bool:
    """It is for neighbours that may be out of step with its sender, as is one that brings a new key."""
    return (frame.counter >= CALL or frame.key == CLEAR) and frame.dst == BROADCAST


def is_awaited(frame: Frame) -> bool:
    """It follows a broadcast of the node that it is meant for, which is therefore listening."""
    return frame.counter >= ASK_ALOUD and frame.dst == BROADCAST


def write_when(key: Key, src: int, when: When, aloud: bool) -> Frame:
    if when.asked == BROADCAST:
        return _tagged(key, src, BROADCAST, CALL, when.challenge + _packed(when.above), b"")
    if aloud:
        return _tagged(key, src, BROADCAST, ASK_ALOUD, when.challenge + _NODE.pack(when.asked), b"")
    return _tagged(key, src, when.asked, ASK, when.challenge, b"")


def write_now(key: Key, src: int, dst: int, now: Now, challenge: bytes) -> Frame:
    rate_error = min(round(-_ERROR_STEPS * math.log2(max(now.rate_error, 1e-9))), 63)
    payload = _NOW.pack(
        (now.time_us // _STEP_US).to_bytes(6),
        (now.ticks_us % TICKS_WRAP_US // _STEP_US).to_bytes(3),
        now.age << 1 | now.has_prevailed,
        now.level,
        min(round(_ERROR_STEPS * math.log2(now.error_us + 1)), 255),
        round((now.rate + 1) * _RATE_STEPS) << 6 | rate_error,
    )
    kind, last = (ANSWER_ALOUD, now.asker) if dst == BROADCAST else (ANSWER, min(now.load, 255))
    return _tagged(key, src, dst, kind, payload + bytes([last]), challenge)


def write_offer(key: Key, src: int, offer: Offer) -> Frame:
    return _tagged(key, src, BROADCAST, OFFER, _packed(offer.standing) + bytes([offer.has_rate]), b"")


def read(frame: Frame) -> When | Now | Offer | None:
    """Whether or not it is genuine."""
    kind, data, size = frame.counter, frame.payload, len(frame.payload)
    if kind == ASK and size == CHALLENGE_BYTES:
        return When(data, frame.dst)
    if kind == ASK_ALOUD and size == CHALLENGE_BYTES + _NODE.size:
        return When(data[:CHALLENGE_BYTES], int.from_bytes(data[CHALLENGE_BYTES:]))
    if kind == CALL and size == CHALLENGE_BYTES + _STANDING.size:
        return When(data[:CHALLENGE_BYTES], BROADCAST, _unpacked(data[CHALLENGE_BYTES:]))
    if kind in (ANSWER, ANSWER_ALOUD) and size == _NOW.size + 1:
        time, ticks, age, level, error, rate = _NOW.unpack_from(data)
        return Now(
            frame.dst % 256 if kind == ANSWER else data[-1],
            int.from_bytes(time) * _STEP_US,
            age >> 1,
            level,
            round(2 ** (error / _ERROR_STEPS)) - 1,
            int.from_bytes(ticks) * _STEP_US,
            (rate >> 6) / _RATE_STEPS - 1,
            2 ** (-(rate & 63) / _ERROR_STEPS),
            data[-1] * (kind == ANSWER),
            bool(age & 1),
        )
    is_offer = kind == OFFER and size == _STANDING.size + 1
    return Offer(_unpacked(data[:-1]), bool(data[-1])) if is_offer else None


def is_genuine(key: Key, frame: Frame, challenge: bytes) -> bool:
    """The challenge is empty, but for a `Now`."""
    if not (0 <= frame.src < _ANYONE and BROADCAST <= frame.dst < _ANYONE):
        return False
    expected = _tagged(key, frame.src, frame.dst, frame.counter, frame.payload, challenge)
    return compare_digest(expected.tag, frame.tag)


def _tagged(key: Key, src: int, dst: int, kind: int, payload: bytes, challenge: bytes) -> Frame:
    tag = authenticate(key.secret, b"time", struct.pack(">HiI", src, dst, kind) + challenge + payload)
    return Frame(src, dst, kind, payload, tag[:TAG_BYTES], False, key.id)


def _packed(standing: Standing) -> bytes:
    return _STANDING.pack(standing.pulse + 1, -standing.height)


def _unpacked(data: bytes) -> Standing:
    pulse, level = _STANDING.unpack(data)
    return Standing(pulse - 1, -level)
