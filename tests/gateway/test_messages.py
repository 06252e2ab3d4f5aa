"""The wire's bytes, and the page that describes them."""

import re
import zlib
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.gateway import messages as g
from meshjoin.gateway.framing import END, LONGEST_MESSAGE_BYTES, Deframer, framed
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.model import Shape
from meshjoin.wire.seal import WIRE_VERSION
from tests.support.gateway_messages import MESSAGES

PAGE = (Path(__file__).parents[2] / "docs" / "gateway-protocol.md").read_text()
LISTED = Path(__file__).with_name("vectors.txt").read_text()
VECTORS = [
    (int(count), eval(text, vars(g)), bytes.fromhex(digits))
    for count, text, digits in re.findall(r"^    (\d+) (\w+\(.*\))\n((?:      [0-9a-f ]+\n)+)", LISTED, re.M)
]
WIDTHS = {"B": "u8", "?": "bool", "H": "u16", "I": "u32", "Q": "u64"}


def test_the_page_has_a_vector_for_every_message():
    assert {type(message) for _, message, _ in VECTORS} == set(g.LAYOUTS)


@pytest.mark.parametrize(("count", "message", "data"), VECTORS, ids=lambda each: type(each).__name__)
def test_a_vector_holds_both_ways(count, message, data):
    assert framed(count, g.encode(message)) == data
    [(its_count, body)] = Deframer().feed(data)
    assert (its_count, type(g.decode(body)), g.decode(body)) == (count, type(message), message)


def test_the_vectors_packets_mean_what_the_page_says():
    def meaning(kind, packet=lambda message: message.packet):
        message = next(message for _, message, _ in VECTORS if type(message) is kind)
        return codec.decode(packet(message), message.at_ms, Shape(10_000, 1))

    assert meaning(g.Heard) == m.Upward(0, [m.Unplaced(7)])
    assert meaning(g.Send) == m.Dispatch(90_000, 0, False, m.Branch(m.Order(ping=True), {}))
    assert meaning(g.Flood, lambda message: message.packets[0]).flood == m.Flood(90, roll_call=4)


@pytest.mark.parametrize("message", g.LAYOUTS, ids=lambda message: message.__name__)
def test_the_page_gives_each_messages_kind_and_fields(message):
    kind, fixed, _ = g.LAYOUTS[message]
    fields = ", ".join(f"`{name}` {WIDTHS[code]}" for name, code in zip(message._fields, fixed, strict=False))
    assert f"| {kind:02x} | `{message.__name__}` | {fields}" in PAGE


def test_the_checksum_is_the_one_that_the_page_names():
    assert f"{zlib.crc32(b'123456789'):08x}" in PAGE


@given(MESSAGES)
def test_a_message_comes_back_as_it_was(message):
    again = g.decode(g.encode(message))
    assert (type(again), again) == (type(message), message)


@given(st.sampled_from([kind for kind, _, _ in g.LAYOUTS.values()]) | st.integers(0, 255), st.binary())
def test_any_bytes_are_a_message_or_malformed(kind, data):
    with suppress(Malformed):
        assert len(g.encode(g.decode(bytes([kind]) + data))) == 1 + len(data)


@given(st.lists(st.tuples(st.binary(), MESSAGES)), st.integers(1, 50))
def test_rubbish_between_frames_loses_none_however_the_bytes_are_cut(parts, piece_bytes):
    frames = [(count, g.encode(message)) for count, (_, message) in enumerate(parts)]
    stream = b"".join(rubbish + framed(*frame) for (rubbish, _), frame in zip(parts, frames, strict=True))
    deframer, starts = Deframer(), range(0, len(stream), piece_bytes)
    assert [frame for at in starts for frame in deframer.feed(stream[at : at + piece_bytes])] == frames


@given(MESSAGES, st.data())
def test_a_frame_with_a_flipped_bit_is_dropped_and_the_next_is_not(message, data):
    damaged = bytearray(framed(1, g.encode(message)))
    damaged[data.draw(st.integers(1, len(damaged) - 2))] ^= 1 << data.draw(st.integers(0, 7))
    assert list(Deframer().feed(bytes(damaged) + framed(2, b"next"))) == [(2, b"next")]


def test_a_frame_that_never_ends_takes_no_more_memory_than_the_longest():
    deframer = Deframer()
    for _ in range(100):
        assert list(deframer.feed(bytes(100_000))) == []
        assert len(deframer._unfinished) < 3 * LONGEST_MESSAGE_BYTES
    longest = END * LONGEST_MESSAGE_BYTES
    assert list(deframer.feed(framed(3, longest) + framed(4, longest + END))) == [(3, longest)]


def test_the_page_gives_the_version_that_a_base_welcomes():
    assert re.findall(r"\| version (\d+)\.", PAGE) == [str(g.VERSION)]
    assert [message.version for _, message, _ in VECTORS if type(message) is g.Hello] == [g.VERSION]


def test_the_version_rises_with_that_of_the_meshs_packets():
    """A gateway of version 3 passed on those of version 2."""
    assert g.VERSION - 3 >= WIRE_VERSION - 2
