import pytest

from meshjoin.wire.batch import Batch, follow_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.facts import read_facts, write_facts
from meshjoin.wire.lapses import ALL, SKIP, lapses_between, read_lapses, write_lapses
from meshjoin.wire.messages import Subtotal, Subtotals
from meshjoin.wire.model import Shape
from tests.support.mesh import FLASH_FLOOD, columns_of


def test_a_lapse_has_only_the_whole_seconds_between_two_readings():
    assert lapses_between([5_000, 35_900, 70_100], 0, 101_000, 30_000) == (
        (36_000, 70_000, ALL),
        (71_000, 101_000, ALL),
    )


def test_lapses_cross_a_link_once_though_nothing_else_has_changed():
    plan = columns_of("base", "rain soil").running(FLASH_FLOOD).base.controller.edition.plan
    sent = heard = None
    for at, lapses in enumerate(
        [
            {},
            {
                1: ((0, 40_000, ALL), (90_000, 600_000, ALL), (599_000, 600_000, 0), (5_000, 600_000, 2)),
                0: ((1_000, 31_000, ALL),),
            },
            {},
        ]
    ):
        batch = Batch(600_000 + at * plan.round_ms, 0b11, lapses=lapses)
        sent = write_batch(out := BitWriter(), batch, plan, sent)
        read, heard = follow_batch(BitReader.of(out.to_bytes()), batch.end_ms, plan, heard)
        assert read == batch


def test_a_subtotal_carries_its_own():
    lapses = (0, 40_000, ALL), (5_000, 600_000, 2), (9_000, 10_000, SKIP)
    facts = [Subtotal(7, 0, 600_500, 1, 3, (2, 18), lapses), Subtotals(7, 0, 600_000, 1, 3, b"rows", lapses)]
    write_facts(out := BitWriter(), facts, 700_000)
    assert read_facts(BitReader.of(out.to_bytes()), 700_000, Shape(10_000, 1)) == facts


def test_none_can_begin_before_the_meshs_time():
    write_lapses(out := BitWriter(), ((0, 40_000, ALL),), 60_000)
    with pytest.raises(Malformed):
        read_lapses(BitReader.of(out.to_bytes()), 30_000)
