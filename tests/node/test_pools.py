"""No state escapes the pools: every node is weighed again and again through a storm with faults."""

from collections import Counter
from itertools import count

import pytest

from meshjoin.deployment import Hardware
from meshjoin.node.link import Link
from meshjoin.node.pools import SMALLEST_RAM_BYTES, Memory, Pool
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
    for pool in (part for part in vars(memory).values() if isinstance(part, Pool)):
        assert pool.take(pool.capacity_bytes) and not pool.take(1)
    assert 0.95 * ram_bytes < memory.peak_bytes <= ram_bytes
