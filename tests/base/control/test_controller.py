import numpy as np
import pytest

from meshjoin.base.catalog import CatalogEdits
from meshjoin.planner import plan as planning
from meshjoin.planner.compiler import compile_plan, served_by
from meshjoin.planner.placement import peaks, place
from meshjoin.planner.strategy import Strategy
from tests.support.control import controller_of, replanned
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, query
from tests.support.offline import END_MS, Offline

COLUMNS = "relay relay", "rain soil soil"
GAUGE, PROBES = 3, {4, 5}


def running(tmp_path, sql=TOTAL):
    base = Offline(tmp_path, COLUMNS, sql)
    controller = controller_of(base)
    assert replanned(base, controller)
    return base, controller


def submit(base, sql):
    CatalogEdits(base.catalog, lambda query, others: [], False).submit(END_MS, sql)


def test_a_new_query_makes_a_new_edition_and_batches_of_the_old_one_can_still_be_read(tmp_path):
    base, controller = running(tmp_path)
    first = controller.edition
    assert not replanned(base, controller) and not controller.is_out_of_date
    submit(base, FLASH_FLOOD)
    assert controller.is_out_of_date and replanned(base, controller)
    assert controller.editions[first.plan.checksum].serves.keys() == {base.key()}
    assert controller.edition.serves.keys() == {base.key(), base.key(2)}


def test_the_same_question_under_another_name_costs_the_mesh_nothing(tmp_path):
    base, controller = running(tmp_path, FLASH_FLOOD)
    submit(base, query("again"))
    assert not replanned(base, controller) and controller.edition.serves.keys() == {base.key(), base.key(2)}


def test_an_edition_waits_until_the_round_has_been_collected(tmp_path):
    base, controller = running(tmp_path)
    submit(base, FLASH_FLOOD)
    assert not replanned(base, controller, is_collecting=True)
    assert controller.take_up_plan(END_MS + 6_000, END_MS, is_collecting=False)


def test_after_a_restart_the_mesh_keeps_its_plan_and_its_tree(tmp_path):
    base, before = running(tmp_path)
    base.restart()
    after = controller_of(base)
    assert after.parent == before.parent
    replanned(base, after)
    assert after.edition.plan.checksum == before.edition.plan.checksum


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_after_a_restart_an_earlier_edition_still_serves_the_blocks_that_it_ran(
    tmp_path, monkeypatch, is_rewritten
):
    """It thins the readings to their peaks, which the later query cannot use."""
    base, before = running(tmp_path, FLAGS)
    first = before.edition.plan
    if is_rewritten:  # as when the flash is full

        def afresh(workload, placed, round_ms, peaks, *_):
            return compile_plan(workload, dict(reversed(placed.items())), round_ms, peaks, b"")

        monkeypatch.setattr(planning, "compile_plan", afresh)
    log = before.log
    submit(base, TOTAL)
    assert replanned(base, before) and before.log.startswith(log) != is_rewritten
    assert [{peak.sign for peak in plan.peaks.values()} for plan in (first, before.edition.plan)] == [
        {1},
        {0},
    ]
    base.restart()
    replanned(base, after := controller_of(base))
    assert after.editions[first.checksum].serves == before.editions[first.checksum].serves
    assert after.edition.plan.checksum == before.edition.plan.checksum


def test_but_not_a_block_that_needs_more_than_its_peaks_although_it_runs_the_fragment(tmp_path):
    base = Offline(tmp_path, COLUMNS, FLAGS, FLASH_FLOOD)
    queries = {entry.record.id: entry.query for entry in base.catalog.owing}
    placed = place(base.workload, queries, Strategy.AUTO, 30_000)
    thinned = peaks(base.workload, queries, {base.key(): placed[base.key()]}, 30_000)
    log, serves = compile_plan(base.workload, placed, 30_000, thinned, b"")
    assert thinned and served_by(base.workload, queries, placed, log) == {base.key(): serves[base.key()]}


def test_a_full_disk_does_not_stop_a_plan(tmp_path, disk):
    base = Offline(tmp_path, COLUMNS, TOTAL)
    disk.fill()
    assert replanned(base, controller_of(base))


def test_the_followers_of_a_wet_gauge_are_woken_and_those_of_a_dry_one_are_not(tmp_path):
    base, controller = running(tmp_path)
    for tenths, woken in ((0, set()), (90, PROBES)):
        controller.statistics.note_status(END_MS, GAUGE, (tenths,))
        controller.end_round(END_MS, np.ones(len(base.deployment.stations), bool))
        assert {index for index, order in controller.reconciler.owed.items() if order.awake} == woken
