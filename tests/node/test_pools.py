"""No state escapes the pools: every node is weighed again and again through a storm with faults."""

from collections import Counter
from itertools import count

import pytest
from meshjoin.node.link import Link

from meshjoin.deployment import Hardware, Radio
from meshjoin.net.pools import SMALLEST_RAM_BYTES, Memory, Pool
from tests.node.census import overdrafts, weigh
from tests.stories.mesh import STORM, WETTER, columns_of

FAULTS = {310: ("sleep", 3), 365: ("crash", 7), 422: ("pause", 1), 480: ("wipe", 9), 540: ("crash", 0)}
WEIGH_EVERY = 61  # events


def weighed_under_load(strategy, ram_bytes=4_096):
    """The most that each account held, and the overdrafts that were found."""
    columns = "base", "relay relay", "relay relay", "rain " * 6 + "soil soil soil"
    mesh = (
        columns_of(*columns, burst=20, hardware=Hardware(ram_bytes=ram_bytes)).bursting(300, 600).noisy(200)
    )
    mesh.running(WETTER, strategy=strategy, until_s=0).measure(**STORM)
    most, found, events = Counter(), {}, count()

    def take_stock():
        nonlocal most
        if next(events) % WEIGH_EVERY == 0:
            for program in (program for node, program in mesh.simulation.nodes.items() if node):
                most |= weigh(program)
                found.update(overdrafts(program))
                assert program.peak_ram_bytes <= ram_bytes

    for at_s, fault in FAULTS.items():
        mesh.simulation.run_until(at_s * 1000, take_stock)
        mesh.fault(*fault, for_s=40)
    mesh.simulation.run_until(660_000, take_stock)
    return most, found


@pytest.mark.parametrize("strategy", ["auto", "path", "region"])
def test_a_node_holds_no_more_than_its_pools_were_charged(strategy):
    most, found = weighed_under_load(strategy)
    assert found == {}
    assert most["queue"] > 300 and most["reassembly"] > 100
    assert strategy == "auto" or most["tuples"] > 300


def test_the_census_finds_a_list_that_nobody_charged_for(monkeypatch):
    on_frame = Link.on_frame

    def remembering(link, now_ms, frame):
        vars(link).setdefault("senders", []).append(frame.src)
        return on_frame(link, now_ms, frame)

    monkeypatch.setattr(Link, "on_frame", remembering)
    assert weighed_under_load("auto")[1].keys() == {"registers"}


def test_the_census_finds_a_pool_that_charges_half(monkeypatch):
    for name, method in (("take", Pool.take), ("give_back", Pool.give_back)):
        monkeypatch.setattr(Pool, name, lambda pool, size_bytes, method=method: method(pool, size_bytes / 2))
    assert "queue" in weighed_under_load("auto")[1]


@pytest.mark.parametrize("ram_bytes", [SMALLEST_RAM_BYTES, 2_900, 32_768])
def test_with_every_pool_full_a_node_is_still_within_its_ram(ram_bytes):
    memory = Memory(ram_bytes)
    for pool in memory.pools:
        assert pool.take(pool.capacity_bytes)
    for pool in memory.pools:
        fill(pool)
    assert memory.peak_bytes == ram_bytes


def fill(pool):
    while pool.take(1):
        pass
    return pool.used_bytes


def test_a_queue_borrows_what_is_unused_but_not_from_reassembly_or_a_site():
    relay, site = Memory(4_096), Memory(4_096)
    site.tuples.is_reserved = True
    assert fill(relay.queue) > 2 * relay.queue.capacity_bytes
    assert fill(relay.reassembly) == relay.reassembly.capacity_bytes
    assert fill(site.queue) > site.queue.capacity_bytes
    assert fill(site.tuples) == site.tuples.capacity_bytes
    assert relay.peak_bytes == 4_096 >= site.peak_bytes


def test_trains_that_are_only_kept_make_way_for_any_pool():
    memory = Memory(SMALLEST_RAM_BYTES)
    link = Link(1, bytes(16), Radio(), memory, now_ms=0)
    assert link.send(0, 2, bytes(2 * link.room_bytes))
    for _ in range(2):
        link.on_sent(0, 2, acked=True)
    assert memory.queue.used_bytes > 2 * link.room_bytes
    fill(memory.reassembly)
    assert memory.queue.used_bytes == 0
