"""Plans here are any bytes: spreading them does not look inside."""

from contextlib import suppress
from itertools import combinations
from random import Random

import pytest

from meshjoin.emulator.flash import Chip, PowerCut
from meshjoin.net.dissemination import NO_PLAN, plan_room_bytes
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.codec import CHUNK_HEADER_BYTES
from tests.support.basin import SETTINGS
from tests.support.channel import Air, first
from tests.support.dissemination import FLASH_BYTES, MORE, OTHER, PLAN, booted, held_by_all

CHUNK_BYTES = SETTINGS.radio.payload_bytes - CHUNK_HEADER_BYTES


def holding(plan, chain=(0, 1, 2, 3)):
    air = Air(chain).surveyed().publish(plan).run_for(60_000)
    assert held_by_all(air) == plan
    return air


def test_in_clear_air_each_chunk_crosses_each_hop_once():
    assert len(holding(PLAN).said(m.Chunk)) == 3 * -(-len(PLAN) // CHUNK_BYTES)


def test_one_broadcast_serves_all_the_neighbours():
    air = Air(*((0, node) for node in range(1, 7))).surveyed().publish(PLAN).run_for(60_000)
    assert held_by_all(air) == PLAN and len(air.said(m.Chunk)) < 2 * len(PLAN) / CHUNK_BYTES


def test_a_plan_that_has_grown_costs_only_its_end():
    air = holding(PLAN)
    since_ms = air.now_ms
    assert held_by_all(air.publish(PLAN + MORE).run_for(60_000)) == PLAN + MORE
    assert len(air.said(m.Chunk, since_ms=since_ms)) <= 3 * 3


def test_a_few_more_bytes_travel_in_the_advertisements():
    air = holding(PLAN)
    since_ms = air.now_ms
    assert held_by_all(air.publish(PLAN + MORE[:9]).run_for(10_000)) == PLAN + MORE[:9]
    assert air.said(m.Chunk, since_ms=since_ms) == []


@pytest.mark.parametrize("added_bytes", [50, 200])
def test_in_a_crowd_a_few_nodes_pass_an_addition_on_and_nobody_asks_for_it(added_bytes):
    air = Air(*combinations(range(9), 2)).surveyed().publish(PLAN).run_for(60_000)
    since_ms, grown = air.now_ms, PLAN + OTHER[:added_bytes]
    assert held_by_all(air.publish(grown).run_for(2_000)) == grown
    air.run_for(60_000)
    assert air.said(m.Fetch, since_ms=since_ms) == []
    assert len({sent.frame.src for sent in air.said(m.Chunk, since_ms=since_ms)}) <= 5


@pytest.mark.parametrize("lost", [m.Chunk, m.Beacon])
def test_a_node_that_misses_part_of_an_addition_fetches_it(lost):
    air = holding(PLAN)
    air.lose = first(1, lost, src=1)
    assert held_by_all(air.publish(PLAN + OTHER[:150]).run_for(15_000)) == PLAN + OTHER[:150]


def test_an_addition_that_takes_several_frames_spreads_even_if_one_of_those_is_always_lost():
    air = holding(PLAN)
    air.lose = lambda sent: sent.frame.src == 1 and bool(getattr(sent.message, "tail", b""))
    assert held_by_all(air.publish(PLAN + MORE).run_for(60_000)) == PLAN + MORE


@pytest.mark.parametrize("fork", [OTHER, OTHER[:700], PLAN[:700], OTHER[:1] + PLAN[1:] + MORE, b"x"], ids=len)
def test_a_plan_that_does_not_continue_the_one_before_replaces_it(fork):
    assert held_by_all(holding(PLAN).publish(fork).run_for(90_000)) == fork


@pytest.mark.parametrize("new", [PLAN + OTHER, OTHER], ids=["append", "fork"])
@pytest.mark.parametrize("chunks", [1, 3, 20])
def test_a_node_that_reboots_in_mid_download_holds_a_whole_plan_or_none_and_then_catches_up(new, chunks):
    air = holding(PLAN, (0, 1))
    since_ms = air.now_ms
    air.publish(new).run_to(since_ms + 60_000, lambda: len(air.said(m.Chunk, since_ms=since_ms)) == chunks)
    air.boot(1)
    assert held_by_all(air) == (PLAN if new.startswith(PLAN) else b"")
    assert held_by_all(air.run_for(90_000)) == new


@pytest.mark.parametrize("seed", range(5))
def test_a_plan_spreads_through_heavy_loss_while_it_is_replaced(seed):
    air, random = Air((0, 1, 2, 3), (0, 4, 5, 3), (1, 4), (2, 5)).surveyed(), Random(seed)
    air.lose = lambda sent: random.random() < 0.25
    for plan in (PLAN, PLAN + MORE, OTHER):
        air.publish(plan).run_for(random.randrange(1_000, 9_000))
    assert held_by_all(air.run_for(240_000)) == OTHER


def test_an_older_version_and_one_that_cannot_fit_are_ignored():
    (plans := booted(Chip.in_memory(FLASH_BYTES))).publish(50, PLAN)
    for version in (
        m.Version(49, 10, 1),
        m.Version(51, plan_room_bytes(FLASH_BYTES) + 1, 1),
        m.Version(1 << 40, *plans.held[1:]),
    ):
        with suppress(Malformed):
            plans.on_version(
                0, 1, codec.decode(codec.encode(m.Beacon(0, m.Flood(0, 0), version), 0), 0, None).version
            )
        assert plans.newest == plans.held == m.Version(50, len(PLAN), plans.held.checksum)


def test_a_plan_is_not_held_once_a_fork_has_begun_to_overwrite_it():
    (plans := booted(Chip.in_memory(FLASH_BYTES))).publish(50, PLAN)
    plans.publish(50, PLAN + MORE[:20])
    plans.on_version(0, 1, m.Version(51, len(OTHER), 1))
    number = plans.held.size_bytes // CHUNK_BYTES
    plans.on_chunk(0, 1, m.Chunk(51, number, OTHER[number * CHUNK_BYTES :][:CHUNK_BYTES]))
    assert (plans.held, plans.tail) == (NO_PLAN, b"")


def test_a_power_cut_while_a_version_is_written_cannot_leave_one_that_nobody_published():
    """With a stamp from the far future, the node and its neighbours would refuse every later plan."""
    for seed in range(100):
        (plans := booted(chip := Chip.in_memory(FLASH_BYTES))).publish(50, PLAN)
        before = plans.held
        chip.fail_during_next_sync(Random(seed))
        with pytest.raises(PowerCut):
            plans.on_version(0, 1, before._replace(stamp_s=60))
        chip.cut_power()
        assert booted(chip).held in (NO_PLAN, before, before._replace(stamp_s=60))


def test_a_node_that_is_cut_off_in_mid_download_never_gives_up_though_nobody_advertises_again():
    air = Air((0, 1)).surveyed().publish(PLAN)
    air.run_to(100_000, lambda: len(air.said(m.Chunk)) == 5).lose = lambda sent: True
    air.run_for(1_200_000).lose = lambda sent: isinstance(sent.message, m.Beacon)
    assert held_by_all(air.run_for(60_000)) == PLAN


def test_if_its_server_has_died_it_fetches_from_the_next_hop_toward_the_base():
    air = Air((0, 1, 3), (0, 2, 3)).surveyed()
    air.lose = lambda sent: sent.frame.src == 2 and isinstance(sent.message, m.Beacon)
    air.publish(PLAN).run_to(100_000, lambda: air.said(m.Fetch, src=3, dst=1)).crash(1)
    air.programs[3]._transport.neighbours.on_failure(air.now_ms, 1)
    assert held_by_all(air.run_for(45_000)) == PLAN


@pytest.mark.parametrize(("is_for_root", "at_once"), [(False, 3), (True, 24)])
def test_a_gateway_is_served_many_chunks_for_each_wait_for_the_channel(is_for_root, at_once):
    plans, served = booted(Chip.in_memory(FLASH_BYTES)), []
    plans.publish(1, PLAN)
    plans._transport.broadcast = lambda _, chunk: served.append(chunk.number)
    plans.on_fetch(0, m.Fetch(0, (1 << 40) - 1), is_for_root)
    assert served == list(range(at_once))
