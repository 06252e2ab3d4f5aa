"""A source's own digests, and their code on a link."""

from contextlib import suppress
from functools import reduce
from random import Random

import pytest

from meshjoin.net.pools import Memory, Pool
from meshjoin.node import fragments
from meshjoin.node.digests import Digests, opened
from meshjoin.node.join import may_merge, merge
from meshjoin.planner.compiler import compile_plan
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.wire.batch import OutOfStep, follow_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.sections import HOLES
from tests.support.mesh import summary
from tests.support.messages import damaged
from tests.support.rolling import DEPLOYMENT, SELECTS, WORKLOAD, Sensor, in_mesh, sql_of


def plan_of(*queries, also=()):
    numbered = {
        at: plan_query(sql, DEPLOYMENT)
        for at, sql in enumerate([*(sql_of(*each) for each in queries), *also])
    }
    placed = in_mesh(numbered)
    return fragments.load(compile_plan(WORKLOAD, placed, 30_000, (), b"").log, DEPLOYMENT.settings)


@pytest.fixture(scope="module")
def mixture():
    windows = [(120, 30), (30, 30), (180, 60), (50, 10), (240, 120)] * 3
    return plan_of(
        ("bag", 60, 60),
        *((name, *window) for name, window in zip(SELECTS, windows, strict=False)),
        also=[
            summary(
                "alone", "SELECT node, sum(mm), max(mm) FROM rain GROUP BY 1", "TUMBLING (SIZE 2 MINUTES)"
            )
        ],
    )


def joined(plan, sensors, end_ms, now_ms):
    batches = (sensor.batch(plan, end_ms, now_ms) for sensor in sensors)
    return reduce(lambda batch, other: merge(plan, batch, other) or batch, batches)


def test_slabs_give_the_same_digests_from_a_fraction_of_the_flash():
    plan, now_ms = plan_of(("ends", 21_600, 60)), 24_000_000
    sensor, read_bytes = Sensor(1, Random(1), now_ms, holes=3), {}
    read, plain = sensor.chip.read, Digests(sensor.log, Pool(Memory(32_768), 0))
    for end_ms in range(22_200_000, now_ms, 60_000):
        found = []
        for digests in (sensor.digests, plain):
            sizes = read_bytes[digests] = []
            sensor.chip.read = lambda at, size, sizes=sizes: sizes.append(size) or read(at, size)
            found.append(digests.due(plan, plan.number_of[1], end_ms, now_ms))
        assert found[0] == found[1] and (0, end_ms - 21_600_000, HOLES) in found[0][0]
        assert end_ms == 22_200_000 or 8 * sum(read_bytes[sensor.digests]) < sum(read_bytes[plain])
    assert 0 < sensor.memory.contexts.used_bytes < 500
    sensor.digests.forget()
    assert sensor.memory.contexts.used_bytes == 0


def test_an_answer_has_the_newest_rounds_that_fit_and_the_next_goes_on_from_there(mixture):
    sensor, until_ms, found = Sensor(2, Random(1), 900_000, holes=2), 900_000, {}
    source = mixture.number_of[2]
    while fact := sensor.digests.answer(mixture, source, (300_000, until_ms), 900_000, 400):
        assert len(fact.data) <= 400 and fact.start_ms < fact.end_ms == until_ms
        found |= {end_ms: sections for end_ms, _, sections in opened(fact, mixture)}
        until_ms = fact.start_ms
    ends_ms = range(330_000, 900_001, 30_000)
    assert found == {ms: sensor.digests.due(mixture, source, ms, 900_000)[0] for ms in ends_ms}


def test_round_after_round_a_parent_reads_its_childs_digests_or_knows_that_it_cannot(mixture):
    random, sent, heard, lengths = Random(1), None, None, []
    sensors = [Sensor(node, random, 1_500_000, holes=1) for node in range(2, 8)]
    for end_ms in range(240_000, 1_500_000, 30_000):
        batch = joined(mixture, [each for each in sensors if random.random() < 0.9], end_ms, 1_500_000)
        afresh = write_batch(full := BitWriter(), batch, mixture)
        read = None
        if sent:
            sent = write_batch(relative := BitWriter(), batch, mixture, sent)
            lengths.append(relative.length / full.length)
            with suppress(OutOfStep):
                read, heard = follow_batch(BitReader.of(relative.to_bytes()), end_ms, mixture, heard)
        if not read or random.random() < 0.15:  # a poll, of which either end may know alone
            sent = afresh
            if not read or random.random() < 0.5:
                read, heard = follow_batch(BitReader.of(full.to_bytes()), end_ms, mixture, None)
        assert (read.covered, read.digests, read.flags, read.totals) == (
            batch.covered,
            batch.digests,
            batch.flags,
            batch.totals,
        )
    assert sum(lengths) < 0.9 * len(lengths)


def test_any_bytes_are_malformed_or_a_batch_that_can_be_joined_and_sent_on(mixture):
    random = Random(1)
    sensors = [Sensor(node, random, 480_000, holes=1) for node in range(1, 7)]
    write_batch(out := BitWriter(), joined(mixture, sensors[:3], 480_000, 480_000), mixture)
    own, readable = joined(mixture, sensors[3:], 480_000, 480_000), 0
    for _ in range(400):
        with suppress(Malformed):
            batch, _ = follow_batch(
                BitReader.of(damaged(out.to_bytes(), random) + bytes(200)), 480_000, mixture, None
            )
            if may_merge(mixture, batch, own):
                merge(mixture, batch, own)
            write_batch(BitWriter(), batch, mixture)
            readable += 1
    assert readable > 10


def test_two_batches_in_which_a_source_had_other_holes_are_not_merged():
    plan = plan_of(("bit", 240, 60))
    whole, again, holed = (
        Sensor(3, Random(1), 480_000, holes).batch(plan, 480_000, 480_000) for holes in (0, 0, 1)
    )
    assert may_merge(plan, whole, again) and not may_merge(plan, whole, holed)
