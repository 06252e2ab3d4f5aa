from dataclasses import replace

from meshjoin.deployment import Hardware
from meshjoin.node import fragments
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.wire.plan import Mode
from meshjoin.wire.sets import members
from tests.support.mesh import FLASH_FLOOD, TOTAL, deployment_of, query
from tests.support.snapshots import DEPLOYMENT, WORKLOAD, queries_of


def compiled(*statements, previous=b"", workload=WORKLOAD):
    placed = place(workload, queries_of(*statements), Strategy.PATH, 60_000)
    return compile_plan(workload, placed, 60_000, (), previous)


def loaded(log):
    return fragments.load(log, DEPLOYMENT.settings)


def test_nodes_work_out_the_same_pairs_as_the_base():
    log, serves = compiled(FLASH_FLOOD)
    plan, [[number]], [block] = loaded(log), serves.values(), queries_of(FLASH_FLOOD)[1].blocks
    gauges = [source for source in range(plan.size) if plan.table_of[source] == 0]
    pairs = {(plan.nodes[g], plan.nodes[p]) for g in gauges for p in members(plan.partners_in(number, 0, g))}
    join = WORKLOAD.join(block)
    assert pairs == set(zip(join.left.tolist(), join.right.tolist(), strict=True))


def test_a_change_is_appended_and_reuses_what_the_nodes_hold():
    first = compiled(FLASH_FLOOD).log
    assert compiled(FLASH_FLOOD, previous=first).log == first
    both = compiled(FLASH_FLOOD, TOTAL, previous=first).log
    assert both.startswith(first) and len(both) - len(first) < len(compiled(TOTAL).log) / 2
    back = compiled(FLASH_FLOOD, previous=both).log
    assert back.startswith(both) and loaded(back).running == loaded(first).running


def test_the_log_of_another_deployment_is_not_built_upon():
    foreign = compiled(FLASH_FLOOD, workload=Workload(deployment_of("base", "rain soil"))).log
    assert compiled(FLASH_FLOOD, previous=foreign) == compiled(FLASH_FLOOD)


def test_a_condition_on_time_is_left_to_the_base():
    timed = query(where="r.mm > 8 AND s.saturation >= 95 AND s.ts > r.ts")
    assert compiled(timed).log == compiled(FLASH_FLOOD).log


def with_flash(flash_bytes):
    settings = replace(DEPLOYMENT.settings, hardware=Hardware(flash_bytes=flash_bytes))
    return Workload(replace(DEPLOYMENT, settings=settings))


def test_a_log_that_outgrows_the_flash_is_written_afresh_and_at_worst_has_everything_sent():
    small, log, sizes = with_flash(4 * len(compiled(TOTAL).log) + 200), b"", []
    for mm in range(12):
        log = compiled(query(where=f"r.mm > {mm}"), previous=log, workload=small).log
        assert [fragment.mode for fragment in loaded(log).running.values()] == [Mode.MATCHES]
        sizes.append(len(log))
    assert sizes != sorted(sizes)
    log, serves = compiled(TOTAL, workload=with_flash(4 * len(compiled(TOTAL).log)))
    [numbers] = serves.values()
    assert [loaded(log).running[number].mode for number in numbers] == [Mode.FILTER] * 2
    assert compiled(TOTAL, workload=with_flash(64)) == (b"", {})
