"""No state escapes the pools: every node is weighed again and again through a storm with faults."""

from collections import Counter
from dataclasses import replace
from itertools import count
from random import Random

import pytest

from meshjoin.deployment import Hardware
from meshjoin.net.link import Link
from meshjoin.net.pools import NEIGHBOUR_BYTES, REGISTER_BYTES, SMALLEST_RAM_BYTES, Memory, Pool
from meshjoin.wire import batch as batches
from meshjoin.wire.model import Model
from tests.support.basin import ROUND_MS, SETTINGS, SOURCES, compiled
from tests.support.census import POOLS, overdrafts, steps, weigh
from tests.support.channel import Air
from tests.support.mesh import STORM, WETTER, columns_of, query

FAULTS = {310: ("sleep", 3), 365: ("crash", 7), 422: ("pause", 1), 480: ("wipe", 9), 540: ("crash", 0)}
WEIGH_EVERY = 61  # events
WETNESS = query("wetness", "count(*) AS pairs, sum(r.mm * s.saturation) AS wetness", "r.mm > 0")
BY_PROBE = query(
    "by_probe", "s.node, sum(r.mm) AS mm, max(r.mm) AS most", "r.mm > 0 GROUP BY s.node", size_s=10
)


def weighed_under_load(strategy, queries=(WETTER,), ram_bytes=4_096):
    """The most that each account held, and the overdrafts and leaks that were found."""
    columns = "base", "relay relay", "relay relay", "rain " * 6 + "soil soil soil"
    mesh = (
        columns_of(*columns, burst=20, hardware=Hardware(ram_bytes=ram_bytes)).bursting(300, 600).noisy(200)
    )
    mesh.running(*queries, strategy=strategy, until_s=0).measure(**STORM)
    most, found, events = Counter(), {}, count()

    def take_stock():
        nonlocal most
        is_due = next(events) % WEIGH_EVERY == 0
        for program in (program for node, program in mesh.simulation.nodes.items() if node):
            # Tuples are held for a moment only, so each new height of that pool is weighed too.
            if is_due or program.memory.tuples.used_bytes > most["tuples charged"]:
                most |= {"tuples charged": program.memory.tuples.used_bytes}
                most |= weigh(program)
                found.update(overdrafts(program))
                assert program.peak_ram_bytes <= ram_bytes

    for at_s, fault in FAULTS.items():
        mesh.simulation.run_until(at_s * 1000, take_stock)
        mesh.fault(*fault, for_s=40)
    mesh.simulation.run_until(660_000, take_stock)
    assert mesh.reports(), "the queries were admitted"
    return most, found


@pytest.mark.parametrize(
    "strategy, ram_bytes, tuple_bytes",
    [
        ("auto", 4_096, 250),
        ("region", 4_096, 250),  # its pool has room for one gauge's burst, and not for two
        ("region", 5_120, 300),
        ("path", 4_096, 300),
        ("at-base", SMALLEST_RAM_BYTES, 0),
        ("region", 32_768, 300),
        ("path", 32_768, 300),
    ],
)
def test_a_node_holds_no_more_than_its_pools_were_charged(strategy, ram_bytes, tuple_bytes):
    queries = (WETNESS, BY_PROBE) if strategy == "path" else (WETTER,)
    most, found = weighed_under_load(strategy, queries, ram_bytes)
    assert found == {}
    assert most["queue"] > 300 and most["reassembly"] > 100
    assert strategy == "at-base" or (most["tuples"] > tuple_bytes and most["contexts"] > 300)


def test_the_sets_of_a_batch_in_a_large_mesh_are_charged_for_as_they_are_held():
    branch = (1 << 900) - (1 << 840)
    batch = batches.Batch(ROUND_MS, covered=branch, blank=branch)
    assert weigh(batch).total() <= batch.size_bytes


def test_full_tables_of_neighbours_and_children_fit_their_share():
    """The relay hears more neighbours than it can keep, and is the parent of them all."""
    relay, hardware = SOURCES + 1, Hardware(ram_bytes=SMALLEST_RAM_BYTES)
    parents = {relay: 0} | dict.fromkeys(range(1, relay), relay)
    air = Air(*parents.items(), settings=replace(SETTINGS, hardware=hardware))
    air.collecting(compiled("totals"), parents)
    node, fullest = air.programs[relay], 0
    while air.now_ms < 400_000:
        air.run_for(50 if air.now_ms % ROUND_MS < 3_000 else -air.now_ms % ROUND_MS)
        assert overdrafts(node) == {}
        fullest = max(fullest, weigh(node)["neighbours"])
    assert fullest > node.memory.neighbours * NEIGHBOUR_BYTES / 2


def test_a_join_whose_results_outgrow_its_pool_sends_them_on():
    """Short windows and several sums make far more bytes of results than the two tuples had."""
    parents, hardware = {10: 0, 1: 10, 4: 10}, Hardware(ram_bytes=SMALLEST_RAM_BYTES)
    air = Air(*parents.items(), settings=replace(SETTINGS, hardware=hardware))
    air.collecting(compiled("totals", "by_probe", sizes_s=(10,)), parents).run_to(3 * ROUND_MS - 1).crash(4)
    for _ in range(100):
        assert overdrafts(air.run_for(50).programs[10]) == {}
    assert [
        len(batch.totals) for batch in air.root.batches if batch.end_ms == 3 * ROUND_MS and batch.covered
    ] == [12]


def test_the_census_finds_a_list_that_nobody_charged_for(monkeypatch):
    on_frame = Link.on_frame

    def remembering(link, now_ms, frame):
        vars(link).setdefault("senders", []).append(frame.src)
        return on_frame(link, now_ms, frame)

    monkeypatch.setattr(Link, "on_frame", remembering)
    assert weighed_under_load("auto")[1].keys() == {"registers"}


def test_the_census_finds_a_pool_that_charges_half(monkeypatch):
    for name, method in (("take", Pool.take), ("give_back", Pool.give_back)):
        monkeypatch.setattr(
            Pool, name, lambda pool, size, method=method, **how: method(pool, size / 2, **how)
        )
    assert "queue" in weighed_under_load("auto")[1]


@pytest.mark.parametrize("most", [9, 2**15 - 1, 2**28])
def test_a_passing_tuple_is_charged_for_its_steps_to_the_byte(most):
    random = Random(1)
    for _ in range(300):
        times, columns = sorted(random.sample(range(600_000), random.randint(1, 70))), random.randint(1, 3)
        kept = tuple((ts, tuple(random.randint(-most, most) for _ in range(columns))) for ts in times)
        assert batches._passing_bytes(kept) == -(-steps(kept).length // 8)


def test_the_census_finds_passing_tuples_that_are_charged_half(monkeypatch):
    passing_bytes = batches._passing_bytes
    monkeypatch.setattr(batches, "_passing_bytes", lambda kept: passing_bytes(kept) // 2)
    assert "tuples" in weighed_under_load("region")[1]


def test_the_census_finds_a_model_that_is_charged_half(monkeypatch):
    size_bytes = Model.size_bytes.fget
    monkeypatch.setattr(Model, "size_bytes", property(lambda model: size_bytes(model) // 2))
    assert "contexts" in weighed_under_load("region")[1]


def test_the_census_finds_a_pool_that_is_given_back_too_little(monkeypatch):
    give_back = Pool.give_back
    monkeypatch.setattr(Pool, "give_back", lambda pool, size_bytes: give_back(pool, max(size_bytes - 1, 0)))
    assert {name for name, (held, _) in weighed_under_load("auto")[1].items() if not held} >= {*POOLS[:3]}


@pytest.mark.parametrize("ram_bytes", [SMALLEST_RAM_BYTES, 2_900, 24_576])
def test_with_every_pool_full_a_node_is_still_within_its_ram(ram_bytes):
    memory = Memory(ram_bytes)
    for pool in (getattr(memory, name) for name in POOLS):
        assert pool.take(pool.capacity_bytes) and not pool.take(1)
    assert ram_bytes - len(POOLS) < memory.peak_bytes <= ram_bytes


@pytest.mark.parametrize(("ram_bytes", "reserve_bytes"), [(28_672, 4_096), (32_768, 8_192), (65_536, 8_192)])
def test_the_pools_of_a_larger_node_leave_room_for_its_stack_and_drivers(ram_bytes, reserve_bytes):
    memory = Memory(ram_bytes)
    pools = [getattr(memory, name) for name in POOLS]
    for pool in pools:
        while pool.take(1, may_borrow=True):
            pass
    fixed_bytes = REGISTER_BYTES + memory.neighbours * NEIGHBOUR_BYTES
    assert fixed_bytes + sum(pool.used_bytes for pool in pools) == ram_bytes - reserve_bytes
    assert memory.peak_bytes == ram_bytes


def test_the_decoded_plan_counts_as_ram_and_leaves_the_pools_less():
    mesh = columns_of("base", "relay", "rain soil").running(WETTER)
    assert mesh.node(1).memory.plan_bytes == len(mesh.base._radio.log) > 0
    (memory := Memory(4_096)).hold_plan(2_500)
    assert memory.peak_bytes == Memory(4_096).used_bytes + 2_500
    assert memory.queue.take(4_096 - memory.peak_bytes) and not memory.queue.take(1)
    assert memory.peak_bytes == 4_096


def test_a_pool_borrows_only_what_the_others_leave_free():
    memory = Memory(SMALLEST_RAM_BYTES)
    assert memory.reassembly.take(2 * memory.reassembly.capacity_bytes, may_borrow=True)
    for pool in (memory.queue, memory.tuples, memory.contexts):
        while pool.take(1):
            pass
    assert not memory.reassembly.take(1, may_borrow=True) and memory.peak_bytes == SMALLEST_RAM_BYTES


@pytest.mark.slow
@pytest.mark.parametrize("ram_bytes", [4_096, 32_768])
def test_a_relay_is_charged_for_the_bags_that_it_holds(ram_bytes):
    excess = query("excess", "count(*) AS pairs, sum(r.mm) AS mm", "r.mm > 100 - s.saturation")
    hopping = excess.replace("TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 90 SECONDS, ADVANCE BY 30 SECONDS)")
    most, found = weighed_under_load("path", [hopping], ram_bytes)
    assert found == {} and most["tuples"] > 200


def test_a_decoded_plan_that_has_no_room_shows_in_the_peak():
    (memory := Memory(32_768)).hold_plan(30_000)
    assert memory.peak_bytes > memory.ram_bytes


def test_a_longer_plan_waits_until_the_pools_have_given_back_its_room():
    (memory := Memory(4_096)).hold_plan(1_500)
    for pool in (getattr(memory, name) for name in POOLS):
        while pool.take(1):
            pass
    assert memory.make_room_for_plan(1_400) and not memory.make_room_for_plan(1_600)
    memory.queue.give_back(60)
    assert not memory.queue.take(1) and not memory.make_room_for_plan(1_600)
    memory.queue.give_back(60)
    assert memory.make_room_for_plan(1_600)
    memory.hold_plan(1_600)
    assert memory.queue.take(20) and not memory.queue.take(1) and memory.peak_bytes == 4_096


def test_a_node_whose_pools_are_full_takes_up_a_new_query_once_they_have_drained():
    mesh = columns_of("base", "relay", "rain soil").running(WETTER)
    memory, before = mesh.node(3).memory, mesh.node(3).memory.plan_bytes
    memory.used_bytes += (ballast_bytes := memory.ram_bytes - memory.used_bytes - 10)
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, query("more", where="r.mm > 3")).admitted
    mesh.run_to(mesh.simulation.now_ms // 1000 + 40)
    assert memory.plan_bytes == before < mesh.node(1).memory.plan_bytes
    memory.used_bytes -= ballast_bytes
    mesh.measure(rain=9.0, soil=97.0)
    mesh.run_to(mesh.simulation.now_ms // 1000 + 90)
    assert memory.plan_bytes == mesh.node(1).memory.plan_bytes
