import numpy as np

from meshjoin.base.catalog import Catalog, CatalogApi
from meshjoin.base.catalog.rebinding import draft_change
from meshjoin.base.control.controller import Controller, MeshState
from meshjoin.base.control.runner import Delayed
from meshjoin.base.store import Edit
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import Effort
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from tests.base.offline import END_MS, KEY, Offline
from tests.stories.mesh import FLASH_FLOOD, TOTAL, query, summary

COLUMNS = "relay relay", "rain soil soil"
GAUGE, PROBES = 3, {4, 5}


def controller_of(base):
    runner = Delayed(base.workload)
    return Controller(base.workload, base.store, base.catalog, Strategy.AUTO, runner, base.subscriptions)


def replanned(base, controller, is_collecting=False):
    """Early in a round. Returns whether the nodes have a new edition to fetch."""
    size = len(base.deployment.stations)
    mesh = MeshState(Mesh.mapped(base.deployment).quality, np.ones(size, bool), np.zeros(size))
    controller.replan(END_MS + 1_000, END_MS, mesh, Effort.ADJUST)
    assert not controller.take_up_plan(END_MS + 1_000, END_MS, is_collecting), "planning takes time"
    return controller.take_up_plan(END_MS + 5_000, END_MS, is_collecting)


def running(tmp_path, sql=TOTAL):
    base = Offline(tmp_path, COLUMNS, sql)
    controller = controller_of(base)
    assert replanned(base, controller)
    return base, controller


def submit(base, sql):
    CatalogApi(base.catalog, lambda query, others: [], False).submit(END_MS, sql)


def test_a_new_query_makes_a_new_edition_and_batches_of_the_old_one_can_still_be_read(tmp_path):
    base, controller = running(tmp_path)
    first = controller.edition
    assert not replanned(base, controller) and not controller.is_out_of_date
    submit(base, FLASH_FLOOD)
    assert controller.is_out_of_date and replanned(base, controller)
    assert controller.editions[first.plan.checksum].serves.keys() == {KEY}
    assert controller.edition.serves.keys() == {KEY, (2, 0)}


def test_the_same_question_under_another_name_costs_the_mesh_nothing(tmp_path):
    base, controller = running(tmp_path, FLASH_FLOOD)
    submit(base, query("again"))
    assert not replanned(base, controller) and controller.edition.serves.keys() == {KEY, (2, 0)}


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


def test_after_a_restart_a_plan_that_lacks_a_new_source_vouches_for_nothing(tmp_path):
    """With no static column, the fragment is the very same. But no node has tried the newcomer's pairs."""
    every_pair = summary("pairs", "SELECT count(*) AS n FROM rain r, soil s WHERE r.mm + s.saturation > 99")
    base, before = running(tmp_path, every_pair)
    fleet, records = draft_change(base.catalog, base.store, [Edit("add", 9, "soil", x=0, y=0)], END_MS)
    base.store.add_fleet_change(fleet.change)
    for record in records:
        base.store.put_query(record)
    base.store.put_state("parents", None)
    base.catalog, base.deployment = Catalog(base.deployment, base.store), fleet.deployment
    base.workload = Workload(fleet.deployment)
    replanned(base, after := controller_of(base))
    assert after.edition.serves[2, 0] == before.edition.serves[KEY]
    assert list(after.editions) == [after.edition.plan.checksum]


def test_a_full_disk_does_not_stop_a_plan(tmp_path, disk):
    base = Offline(tmp_path, COLUMNS, TOTAL)
    disk.fill()
    assert replanned(base, controller_of(base))


def test_the_followers_of_a_wet_gauge_are_woken_and_those_of_a_dry_one_are_not(tmp_path):
    base, controller = running(tmp_path)
    for tenths, spoke_ms, woken in ((0, END_MS, set()), (90, 0, set()), (90, END_MS, PROBES)):
        controller.statistics.note_status(END_MS, GAUGE, (tenths,))
        controller.statistics.spoke_ms[controller.leads] = spoke_ms  # if the wave is lacking, none is woken
        controller.end_round(END_MS, np.ones(len(base.deployment.stations), bool))
        assert {station for station, order in controller.reconciler.owed.items() if order.awake} == woken


def test_after_a_restart_batches_of_earlier_editions_are_read_for_the_blocks_that_they_ran(tmp_path):
    """A district that was cut off still runs one of them."""
    base, before = running(tmp_path)
    for sql in (FLASH_FLOOD, query("drizzle", where="r.mm > 1")):
        submit(base, sql)
        assert replanned(base, before)
    base.restart()
    replanned(base, after := controller_of(base))
    assert list(after.editions) == list(before.editions)
    assert [len(edition.serves) for edition in after.editions.values()] == [1, 2, 3]
