"""Whatever a holder of the key says to a node in the middle of its rounds, the node carries on."""

from dataclasses import replace
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.deployment import Hardware
from meshjoin.net.pools import SMALLEST_RAM_BYTES, Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.seal import overhear
from tests.support.basin import ROUND_MS, SELECTS, SETTINGS, compiled
from tests.support.channel import KEY, Air
from tests.support.messages import NOW_MS, damaged, messages, noise, patiently

VICTIM = 5
PARENTS = {VICTIM: 0, 2: VICTIM, 3: VICTIM}


def running(ram_bytes=32_768):
    air = Air(*PARENTS.items(), settings=replace(SETTINGS, hardware=Hardware(ram_bytes=ram_bytes)))
    return air.collecting(compiled(*SELECTS), PARENTS).run_to(3 * ROUND_MS - 100)


def tell(air, src, data, random):
    link = Transport(src, air.settings, KEY, Outbox(), Memory(32_768), random)
    dst = random.choice([VICTIM, VICTIM, BROADCAST])
    for frame in link.send_once(air.now_ms, dst, data[:1_800]):
        # Sealed anew, since no honest link asks for the acknowledgement of a broadcast.
        payload = overhear(KEY, air.now_ms, frame) or b""
        air.programs[VICTIM].on_frame(
            air.now_ms, link._seal.close(air.now_ms, dst, payload, len(data) % 2 == 0)
        )


@settings(patiently, max_examples=40)
@given(st.lists(messages, min_size=10, max_size=20), st.randoms(use_true_random=True))
def test_no_message_crashes_a_node_or_stops_its_clock(said, random):
    air = running()
    for message in said:
        tell(
            air.run_for(random.choice([0, 50, 9_000])),
            random.choice([0, 2, 9]),
            codec.encode(message, NOW_MS),
            random,
        )
    air.run_for(2 * ROUND_MS)


@pytest.mark.parametrize("seed", range(6))
def test_nor_do_any_bytes_or_damaged_copies_of_what_it_really_hears(seed):
    air, random = running((SMALLEST_RAM_BYTES, 32_768)[seed % 2]), Random(seed)
    real = [(s.frame.src, codec.encode(s.message, s.at_ms)) for s in air.log if s.message is not None]
    waves = [(s.frame.src, codec.encode(s.message, s.at_ms + ROUND_MS)) for s in air.said(m.Wave, dst=VICTIM)]
    for _ in range(1_500):
        src, data = random.choice(random.choice([real, waves]))
        tell(
            air.run_for(random.choice([0, 20, 500])),
            src,
            random.choice([damaged(data, random), noise(random)]),
            random,
        )
    node = air.run_for(2 * ROUND_MS).programs[VICTIM]
    assert node.rejected_frames > 100 and node.peak_ram_bytes <= air.settings.hardware.ram_bytes


def test_a_malformed_packet_is_counted_and_changes_nothing():
    air, untouched = running(), running()
    tell(air, 9, b"\x3f", Random(1))
    assert air.programs[VICTIM].rejected_frames == 1
    assert air.run_for(ROUND_MS).log == untouched.run_for(ROUND_MS).log
