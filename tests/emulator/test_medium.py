from random import Random

import pytest

from meshjoin.deployment import Radio
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.medium import Medium
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.receipts import receipt

FULL = bytes(40)  # 24 ms on the air, and an acknowledgement 8 ms; each end is awake 1 ms longer
NEVER_HEARD = 1e-12


class Ear:
    def __init__(self, node, air):
        self.node, self.air = node, air

    def hear(self, frame):
        self.air.told.append((self.air.agenda.now_ms, self.node, "heard", frame.src))

    def sent(self, dst, acked):
        self.air.told.append((self.air.agenda.now_ms, self.node, "sent", acked))


class Air:
    """Three radios that all hear each other, except as `weak` says."""

    def __init__(self, weak=()):
        links = {a: {b: NEVER_HEARD if (a, b) in weak else 1.0 for b in range(3) if b != a} for a in range(3)}
        self.agenda, self.log, self.told = Agenda(), [], []
        self.medium = Medium(Radio(), links, self.agenda, Random(1), self.log)
        self.radios = self.medium.transceivers
        for node, radio in self.radios.items():
            radio.listener = Ear(node, self)

    def hand_over(self, src, dst, payload=FULL):
        self.medium.hand_over(self.radios[src], Frame(src, dst, 0, payload, b""), self.agenda.now_us)
        return self

    def run(self):
        while self.agenda.step(1_000_000):
            pass
        return self

    @property
    def spent_mj(self):
        return pytest.approx([radio.spent_mj for radio in self.radios.values()])


def test_a_unicast_waits_out_the_hop_latency_is_acknowledged_at_once_and_is_not_overheard():
    air = Air().hand_over(1, 0).run()
    assert air.log == [
        (0, 50_000, 1, 0, FULL, False, [0], 0, b""),
        (74_000, 74_000, 0, 1, b"", True, [1], 0, receipt(air.radios[0].keys, Frame(1, 0, 0, FULL, b""))),
    ]
    assert air.told == [(74, 0, "heard", 1), (82, 1, "sent", True)]
    assert air.spent_mj == [0.025 * 24 + 0.009 * 67, 0.025 * 67 + 0.009 * 24, 0]


def test_a_lost_frame_is_paid_for_at_both_ends():
    air = Air(weak={(1, 0)}).hand_over(1, 0).run()
    assert air.told == [(82, 1, "sent", False)]
    assert air.spent_mj == [0.025 * 24, 0.025 * 67, 0]


def test_a_lost_acknowledgement_leaves_the_sender_believing_that_it_failed():
    air = Air(weak={(0, 1)}).hand_over(1, 0).run()
    assert air.told == [(74, 0, "heard", 1), (82, 1, "sent", False)]


def test_a_broadcast_costs_only_the_radios_that_are_on():
    air = Air()
    air.radios[2].switch(False, 0)
    air.hand_over(1, BROADCAST).run()
    assert air.log == [(0, 50_000, 1, BROADCAST, FULL, False, [0], 0, b"")]
    assert air.spent_mj == [0.025 * 24, 0.025 * 67, 0]


def test_a_radio_that_comes_on_in_the_middle_of_a_frame_does_not_hear_it():
    air = Air().hand_over(1, 0)
    air.radios[0].switch(False, 0)
    air.agenda.at(60_000, air.radios[0].switch, True, 60_000)
    assert air.run().told == [(82, 1, "sent", False)]


def test_a_radio_that_is_off_sends_nothing_and_says_so_after_the_hop_latency():
    air = Air()
    air.radios[1].switch(False, 0)
    assert air.hand_over(1, 0).run().told == [(50, 1, "sent", False)]
    assert air.log == []


def test_the_next_life_hears_nothing_of_a_frame_from_before_the_power_cut():
    air = Air().hand_over(1, 0)
    air.radios[1].switch(False, 0)
    air.radios[1].reset()
    air.radios[1].switch(True, 0)
    assert air.run().told == air.log == []


def test_a_frame_for_a_node_that_does_not_exist_is_merely_unanswered():
    assert Air().hand_over(1, 99).run().told == [(82, 1, "sent", False)]


def test_an_oversized_payload_is_a_bug():
    with pytest.raises(ValueError, match="41 bytes"):
        Air().hand_over(1, 0, bytes(41))
