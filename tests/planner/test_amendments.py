"""A plan that follows many changes of the fleet, under a generated scenario's queries."""

from contextlib import suppress
from dataclasses import replace
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.deployment import Lookup
from meshjoin.node import fragments
from meshjoin.planner.amendments import worth_extending
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.serve.fleet_edits import Edits
from meshjoin.wire import plan as wire
from meshjoin.wire.amendments import Amendment, Patch
from meshjoin.wire.bits import Malformed
from meshjoin.wire.sets import members
from tests.support.mesh import deployment_of, summary

PLAIN = deployment_of("base", *["rain soil soil relay"] * 12)
FIRST = replace(
    PLAIN,
    stations=tuple(
        replace(s, static={"river": "dmx"[s.node % 3], "height": s.node % 7}) for s in PLAIN.stations
    ),
    lookups={"limits": Lookup(("river", "most"), (("d", 3), ("m", 9), ("x", 5), ("b", 1)))},
)
SELECTS = (
    "SELECT DISTINCT s.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE r.mm > 8",
    "SELECT r.river, sum(s.saturation) FROM rain r JOIN soil s ON r.river = s.river GROUP BY 1",
    "SELECT r.node, s.node FROM rain r JOIN soil s ON r.height > s.height WHERE r.river = 'm' AND r.mm > 4",
    "SELECT node, ts FROM rain JOIN limits USING (river) WHERE mm > most",
    "SELECT count(*) FROM soil",
)


def test_every_fragment_pairs_the_sources_of_its_own_fleet_and_a_change_takes_few_bytes(monkeypatch):
    for module in "wire.plan", "planner.amendments":
        monkeypatch.setattr(f"meshjoin.{module}.MOST_COPIES", 40)
    dice, deployment, log, keys, added_bytes = Random(1), FIRST, b"", {}, []
    for version in range(1, 13):
        edits, old = (
            Edits(deployment, version),
            dice.choice([s for s in deployment.stations[1:] if not s.is_absent]),
        )
        where, cells = (dice.randrange(2_000), 5), {"river": dice.choice("abdmqx"), "height": "3"}
        edits.add(100 + version, dice.choice(["rain", "soil"]), where, cells)
        edits.retire(old.node) if version % 2 else edits.move(old.node, where, cells)
        workload = Workload(deployment := with_changes(deployment, [(version, FLEET, 0, edits.lookup)]))
        queries = {
            10 * fleet + at: plan_query(summary("q", select), deployment.as_of(fleet))
            for fleet in (version - 1, version)
            for at, select in enumerate(SELECTS)
        }
        placed = place(workload, queries, Strategy.PATH, 30_000)
        before = worth_extending(workload, log, len(placed))
        log, serves = compile_plan(workload, placed, 30_000, (), before)
        added_bytes.append(len(log) - len(before) if before and log.startswith(before) else None)
        plan, index_by_number = fragments.load(log, FIRST.settings), workload.index_by_number
        for key, [number] in serves.items():
            assert keys.setdefault(key[:2], key) == key, "a text's evidence keeps its key as the fleet grows"
            join = workload.join(placed[key].block)
            pairs = [(a, b) for a in range(plan.size) for b in members(plan.partners_in(number, 0, a))]
            assert {(index_by_number[a], index_by_number[b]) for a, b in pairs} == set(
                zip(join.left, join.right, strict=True)
            )
    assert added_bytes.count(None) == 3 and max(filter(None, added_bytes)) < 150, added_bytes


numbers = st.integers(-3, 60) | st.integers(-(2**40), 2**40)
lists, pairs = (st.lists(each, max_size=2).map(tuple) for each in (numbers, st.tuples(numbers, numbers)))
patches = st.lists(st.builds(Patch, numbers, pairs, pairs), max_size=2).map(tuple)


@given(st.builds(Amendment, pairs, pairs, lists, patches, lists))
def test_no_amendment_can_crash_a_node(amendment):
    records = wire.Directory(((1,), (2, 3))), wire.Column((4, 5, 6)), amendment, wire.Selection(30_000, ())
    with suppress(Malformed):
        fragments.load(b"".join(map(wire.encode, records)), FIRST.settings)
