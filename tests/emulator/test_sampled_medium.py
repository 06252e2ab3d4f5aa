"""The radio that collides and pays to listen: its MAC and its medium together, with no program above them."""

from random import Random

import pytest

from meshjoin.deployment import Deployment, MacKind, Radio, Settings, Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.sampled_medium import SampledMedium
from meshjoin.listening import BROADCAST_CHANNEL, WAKE_UP_CHANNEL, channel_of, next_sample_us
from meshjoin.net.contention import KNOCKS
from meshjoin.planner.energy import link_cost
from meshjoin.scenario.model import Air
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.receipts import receipt

RADIO = Radio(mac=MacKind.SAMPLED)
TIMES = RADIO.listening
FULL = bytes(40)


class Ear:
    def __init__(self):
        self.heard, self.outcomes = [], []

    def hear(self, frame):
        self.heard.append(frame.src)

    def sent(self, dst, acked):
        self.outcomes.append(acked)


class Radios:
    """Five, which hear each other without loss, but for the pairs that are `hidden`."""

    def __init__(self, hidden=(), seed=1, radio=RADIO, one_way=()):
        nodes = range(5)
        links = {a: {b: 1.0 for b in nodes if a != b and {a, b} not in hidden} for a in nodes}
        for a, b in one_way:
            del links[b][a]
        stations = tuple(Station(node, "relay" if node else "base", 0, 0, {}) for node in nodes)
        deployment = Deployment(Settings("radios", {}, 0, 10**6, radio=radio), stations)
        self.agenda, self.log, self.ears = Agenda(), [], [Ear() for _ in nodes]
        self.medium = SampledMedium(deployment, links, self.agenda, Random(seed), self.log, Air())
        self.radios = self.medium.transceivers
        for node, each in self.radios.items():
            each.listener = self.ears[node]
            each.switch(True, 0)
        self.run(1)

    def send(self, src, dst, wants_ack=True):
        frame = Frame(src, dst, 0, FULL, b"", wants_ack)
        self.medium.hand_over(self.radios[src], frame, self.agenda.now_us)
        return self

    def run(self, seconds=3):
        until_us = self.agenda.now_us + round(seconds * 1e6)
        while self.agenda.step(until_us):
            pass
        return self

    def tones(self, node):
        return [s for s in self.medium.spans if s[0] == node and s[5] and s[4] == WAKE_UP_CHANNEL]


def test_a_radio_to_which_nobody_speaks_pays_for_its_samples_as_the_planner_expects():
    air = Radios().run(999)
    settings = Settings("", {}, 0, 0, radio=RADIO)
    listening_mw = settings.resting_mw - settings.hardware.idle_mw
    assert listening_mw == pytest.approx(24 * 1400 / TIMES.period_us)
    assert air.radios[1].spent_by_now_mj() == pytest.approx(1000 * listening_mw, rel=1e-3)


@pytest.mark.parametrize("bitrate", [1_200, 20_000, 250_000, 2_000_000])
@pytest.mark.parametrize("wake_ms", [0, 1, 20])
def test_any_radio_carries_unicasts_both_ways_and_broadcasts(bitrate, wake_ms):
    air = Radios(radio=Radio(bitrate=bitrate, wake_ms=wake_ms, mac=MacKind.SAMPLED))
    for src, dst in (1, 2), (2, 0), (0, 3), (4, BROADCAST), (0, BROADCAST):
        air.send(src, dst).run(30)
    assert [ear.heard for ear in air.ears] == [[2, 4], [4, 0], [1, 4, 0], [0, 4, 0], [0]]
    assert [ear.outcomes for ear in air.ears] == [[True, False], [True], [True], [], [False]]


def test_a_unicast_waits_for_its_receivers_sample_and_is_acknowledged_on_that_ones_channel():
    air = Radios().send(1, 2).run()
    (queued_us, start_us, *frame), (_, ack_us, *ack) = air.log
    assert frame == [1, 2, FULL, False, [2], 0, b"", channel_of(2)]
    assert ack == [2, 1, b"", True, [1], 0, receipt({0: bytes(16)}, Frame(1, 2, 0, FULL, b"")), channel_of(2)]
    assert start_us - queued_us < TIMES.period_us + TIMES.slot_us
    assert (start_us - TIMES.phase_us(2)) % TIMES.period_us < TIMES.contention_us + 1000
    assert ack_us - start_us == 24_200


def test_a_train_needs_one_tone():
    air = Radios()
    for _ in range(5):
        air.send(1, 2)
    assert air.run().ears[1].outcomes == [True] * 5 and len(air.tones(1)) == 1


def test_a_reply_finds_its_receiver_warm():
    for src, dst in (1, 2), (2, 1), (3, 4), (4, 3):
        air = Radios().send(src, dst, wants_ack=False)
        while not air.ears[dst].heard:
            air.run(0.001)
        queued_us, start_us, *_ = air.run(0.005).send(dst, src).run().log[1]
        assert air.ears[src].heard == [dst] and start_us - queued_us < TIMES.slot_us + 2 * TIMES.contention_us


def test_the_planners_price_of_a_lone_frame_is_what_it_costs():
    air, quiet = Radios(), Radios().run(200)
    for _ in range(100):
        air.send(1, 2, wants_ack=False).run(2)
    price, bits = link_cost(RADIO, 1.0, 1.0), 8 * len(FULL)
    prices_mj = price.send_frame + bits * price.send_bit, price.hear_frame + bits * price.hear_bit
    spent_mj = [(air.radios[n].spent_by_now_mj() - quiet.radios[n].spent_by_now_mj()) / 100 for n in (1, 2)]
    assert prices_mj == pytest.approx(spent_mj, rel=0.05)


def test_node_0_needs_none():
    air = Radios().send(1, 0).run()
    assert air.ears[1].outcomes == [True] and not air.tones(1)


def test_senders_that_cannot_hear_each_other_collide_and_neither_is_heard():
    air = Radios(hidden=[{1, 3}]).send(1, 0).send(3, 0).run()
    assert air.ears[0].heard == [] and air.ears[1].outcomes == air.ears[3].outcomes == [False]


def test_and_their_backoff_outlives_those_frames_so_that_their_retries_part():
    for seed in range(10):
        air = Radios(hidden=[{1, 3}], seed=seed)
        for _ in range(7):
            for node in 1, 3:
                if True not in air.ears[node].outcomes:
                    air.send(node, 2)
            air.run(1)
        assert sorted(air.ears[2].heard) == [1, 3]


def test_a_receiver_mostly_invites_one_of_them_at_a_time():
    airs = [Radios(hidden=[{1, 3}], seed=seed).send(1, 2).send(3, 2).run() for seed in range(40)]
    assert [len(air.ears[2].heard) for air in airs].count(2) >= 20


@pytest.mark.parametrize("after_s", (0.25, 0.3, 0.35))
def test_a_train_is_not_cut_by_a_sender_that_cannot_hear_it(after_s):
    air = Radios(hidden=[{1, 3}])
    for _ in range(12):
        air.send(1, 2)
    air.run(after_s).send(3, 2).run()
    assert air.ears[2].heard == [1] * 12 + [3] and all(air.ears[1].outcomes + air.ears[3].outcomes)


def test_a_neighbour_that_is_down_costs_one_series_of_knocks_and_then_one_for_each_try():
    air = Radios()
    for node in 2, 3, 4, 0:
        air.radios[node].switch(False, air.agenda.now_us)
    for _ in range(7):
        air.send(1, 2).run(1)
    assert air.ears[1].outcomes == [False] * 7 and len(air.tones(1)) == KNOCKS + 6 and air.log == []


def test_a_frame_that_wants_no_acknowledgement_crosses_a_link_that_works_one_way():
    air = Radios(one_way=[(1, 2)])
    for _ in range(3):
        air.send(1, 2, wants_ack=False).run()
    assert air.ears[2].heard == [1] * 3


def test_senders_that_can_mostly_take_turns():
    heard = [len(Radios(seed=seed).send(1, 2).send(3, 2).run().ears[2].heard) for seed in range(40)]
    assert set(heard) == {0, 2} and heard.count(2) >= 25


def test_a_broadcast_wakes_every_neighbour_with_one_long_tone_and_the_next_needs_none():
    air = Radios().send(1, BROADCAST).run(0.8).send(1, BROADCAST).run()
    assert [(row[6], row[9]) for row in air.log] == [([0, 2, 3, 4], BROADCAST_CHANNEL)] * 2
    [(_, _, from_us, until_us, *_)] = air.tones(1)
    assert until_us - from_us > TIMES.period_us


def test_they_go_back_to_their_usual_samples():
    air = Radios().send(1, BROADCAST).run(10)
    before_mj = air.radios[2].spent_by_now_mj()
    assert air.run(100).radios[2].spent_by_now_mj() - before_mj == pytest.approx(2400 * TIMES.duty, rel=0.01)


def test_a_radio_that_goes_off_loses_its_frames_reports_each_and_pays_for_nothing():
    air = Radios().send(1, 2).send(1, 2)
    while not air.tones(1):
        air.run(0.001)
    air.run(0.015).radios[1].switch(False, air.agenda.now_us)
    spent_mj = air.radios[1].spent_by_now_mj()
    air.send(1, 2).send(2, 1).run()
    assert air.ears[1].outcomes == [False] * 3 and air.ears[1].heard == air.ears[2].heard == []
    assert air.radios[1].spent_by_now_mj() == spent_mj


def test_a_partition_stops_tones_frames_and_interference():
    air = Radios(hidden=[{1, 3}])
    air.radios[3].partitions = 1
    assert air.send(1, 2).send(3, 2).run().ears[2].heard == [1]


def test_samples_are_logged_before_a_span_that_begins_as_the_books_are_closed():
    air = Radios().send(1, 2)
    sample_us = next_sample_us(air.agenda.now_us + 2_000, TIMES.phase_us(2), TIMES.period_us)
    air.agenda.at(sample_us, air.medium.close_books)
    samples, woken, *_ = sorted(span for span in air.run().medium.spans if span[0] == 2)
    assert samples[6] > 0 and woken[1:3] == (sample_us - TIMES.wake_us, sample_us)


def test_the_log_of_spans_is_the_whole_bill():
    air = Radios().send(1, 2).send(3, BROADCAST).send(2, 0).run(70)
    air.medium.close_books()
    for node, radio in air.radios.items():
        own = [span for span in air.medium.spans if span[0] == node]
        nj = sum((end - start) * (67 if sends else 24) + 24 * us for _, start, _, end, _, sends, us in own)
        assert nj / 1e6 == pytest.approx(radio.spent_by_now_mj())
