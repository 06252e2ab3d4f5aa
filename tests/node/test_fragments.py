"""A plan stays in the flash, so one that could crash a node would do so again at every boot."""

from contextlib import suppress
from random import Random

import pytest

from meshjoin.node import fragments
from meshjoin.wire import plan as wire
from meshjoin.wire.batch import write_batch
from meshjoin.wire.bits import BitWriter, Malformed
from meshjoin.wire.sets import members
from tests.support.basin import ROUND_MS, SELECTS, SETTINGS, batch_of, compiled, weather
from tests.support.messages import damaged

TRUE, THIRD_FIELD_IS_SMALL = b"\x2b", b"\x08\x02\x13"


@pytest.mark.parametrize("name", ["listing", "self_totals", "one_table"])
def test_a_source_has_the_partners_that_the_base_finds_for_it(name):
    plan, (join,) = compiled(name).plan, compiled(name).joins.values()
    pairs = {0: set(), 1: set()}
    for source in range(plan.size):
        for role in plan.roles(source):
            pairs[role.side] |= {
                (plan.nodes[source], plan.nodes[p]) for p in members(plan.partners(role, source))
            }
    assert pairs[0] == set(zip(join.left, join.right, strict=True)) != set()
    assert name == "one_table" or pairs[1] == {pair[::-1] for pair in pairs[0]}


def plan_with(round_ms=ROUND_MS, peaks=(), nodes=((1,), (2,)), **changes):
    fragment = wire.Fragment(wire.Mode.FLAGS, (0, 1), 0, (0, 0), wire.NO_LEAD, 0, 30_000)._replace(**changes)
    codes = (wire.Code((), program) for program in (TRUE, THIRD_FIELD_IS_SMALL, b"", b"\x04", b"\x09"))
    records = wire.Directory(nodes), *codes, fragment, wire.Selection(round_ms, (0,), peaks)
    return b"".join(map(wire.encode, records))


@pytest.mark.parametrize(
    "flaw",
    [
        {"round_ms": 0},
        {"round_ms": 3 * 10**12},
        {"window_ms": 0},
        {"window_ms": 7_000, "tables": (0,), "own": (0,)},
        {"window_ms": 45_000, "peaks": (wire.Peak(0, 1, 30_000),)},
        {"nodes": ((1,), (2,), (3,))},
        {"peaks": (wire.Peak(0, 1, 0),)},
        {"static": 1},
        {"own": (0, 1)},
        {"joint": 1},
        {"joint": 2},
        {"joint": 9},
        {"side": 2},
        {"mode": wire.Mode.TOTALS, "terms": ((3, 3),)},
        {"mode": wire.Mode.TOTALS, "terms": ((0, 4),)},
    ],
    ids=str,
)
def test_a_plan_that_could_not_run_is_malformed(flaw):
    fragments.load(plan_with(mode=wire.Mode.TOTALS, terms=((0, 3),)), SETTINGS)
    with pytest.raises(Malformed):
        fragments.load(plan_with(**flaw), SETTINGS)


@pytest.mark.parametrize("names", [("flags",), ("totals", "one_table"), tuple(SELECTS)])
def test_a_damaged_plan_is_malformed_or_runs(names):
    random, log, ran = Random(1), compiled(*names).log, 0
    for _ in range(500):
        with suppress(Malformed):
            plan = fragments.load(damaged(log, random), SETTINGS)
            end_ms, taken = 4 * plan.round_ms, weather(random, ROUND_MS)
            readings = {
                n: tuple((end_ms - 9 + at, v) for at, (_, v) in enumerate(taken[n][:3])) for n in taken
            }
            if known := {node: log for node, log in readings.items() if node in plan.number_of}:
                write_batch(BitWriter(), batch_of(plan, end_ms, known), plan)
            ran += len([plan.periods_ms(source) for source in range(plan.size)]) > 0
    assert ran > 50
