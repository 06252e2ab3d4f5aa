"""Which windows each query owes, to the millisecond, and what a change to the fleet makes of them."""

import pytest

from meshjoin.base.catalog import Catalog, CatalogApi
from meshjoin.base.catalog.api import NoSuchQuery
from meshjoin.base.catalog.budget import Overrun
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.base.catalog.rebinding import draft_change
from meshjoin.base.errors import FleetRefused
from meshjoin.base.store import Edit, Store
from meshjoin.deployment import Lookup
from meshjoin.query.model import QueryError
from tests.stories.mesh import deployment_of, summary

DEPLOYMENT = deployment_of("base", "rain rain soil")
FIRST_MS, SIZE_MS = DEPLOYMENT.settings.warmup_ms, 30_000
FIRST_END_MS, LAST_END_MS = FIRST_MS + SIZE_MS, DEPLOYMENT.settings.duration_ms
MOVE = [Edit("move", 1, x=100)]


class Desk:
    def __init__(self, path):
        self.store = Store(path, durable=False, now_ms=0)
        self.restart()

    def restart(self):
        self.catalog = Catalog(DEPLOYMENT, self.store)
        self.api = CatalogApi(self.catalog, lambda query, others: [], enforces_season=False)
        return self

    def submit(self, name="q", select="SELECT max(mm) FROM rain", at_ms=0):
        """Returns its entry, if it is admitted."""
        return self.api.submit(at_ms, summary(name, select)).admitted and self.catalog.owing[-1]

    @property
    def owing(self):
        return [entry.record.name for entry in self.catalog.owing]

    def handed_over(self, at_ms):
        """The id and the end of each record that moving a gauge would commit."""
        return [(r.id, r.dropped_ms) for r in draft_change(self.catalog, self.store, MOVE, at_ms)[1]]


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path / "base.sqlite")


def test_the_first_window_starts_after_the_warm_up_and_after_the_time_to_install(desk):
    times_ms = 0, FIRST_MS - INSTALL_MS, FIRST_MS - INSTALL_MS + 1
    assert [desk.catalog.first_start_ms(ms, SIZE_MS) for ms in times_ms] == [FIRST_MS, FIRST_MS, FIRST_END_MS]


def test_a_window_is_owed_if_it_ends_no_later_than_its_query_and_the_run(desk):
    entry, owes = desk.submit(), desk.catalog.owes
    assert owes(entry, LAST_END_MS - SIZE_MS) and not owes(entry, LAST_END_MS - SIZE_MS + 1)
    desk.api.drop(FIRST_END_MS, "q")
    assert desk.catalog.entry(entry.record.id) is entry and desk.catalog.records == [entry.record]
    assert owes(entry, FIRST_MS) and not owes(entry, FIRST_MS + 1)


def test_a_suspended_query_owes_nothing_and_one_that_was_paused_can_still_be_resumed(desk):
    entry = desk.submit()
    desk.api.pause(LAST_END_MS, "q")
    desk.api.suspend(LAST_END_MS, "q", "too slow")
    assert not desk.catalog.owes(entry, FIRST_MS) and entry.record.paused
    assert desk.restart().owing == []


@pytest.mark.parametrize(("dropped_ms", "owing"), [(FIRST_END_MS - 1, []), (FIRST_END_MS, ["q"])])
def test_a_dropped_query_is_kept_while_it_owes_a_window_before_and_after_a_restart(desk, dropped_ms, owing):
    desk.submit()
    assert not desk.submit("refused", "SELECT nothing FROM rain")
    desk.api.drop(dropped_ms, "q")
    desk.catalog.retire(dropped_ms)
    assert desk.owing == desk.restart().owing == owing


def test_so_is_one_whose_end_has_yet_to_come_and_one_that_runs_although_it_owes_no_more(desk):
    desk.submit()
    desk.submit("late", at_ms=LAST_END_MS)
    desk.api.drop(0, "q", dropped_ms=FIRST_MS)
    desk.catalog.retire(FIRST_MS - 1)
    assert desk.owing == ["q", "late"]
    desk.catalog.retire(FIRST_MS)
    assert desk.owing == ["late"]


def test_a_name_means_the_latest_text_that_was_admitted(desk):
    entry = desk.submit()
    desk.api.drop(0, "q")
    assert not desk.submit("Q", "SELECT nothing FROM rain")
    assert desk.catalog.latest("q") == entry.record


def test_a_table_that_was_refused_leaves_no_trace_in_the_next(desk):
    desk.api.load_table(0, "limits", Lookup(("most",), ((1,),)))
    desk.submit(select="SELECT max(mm - most) FROM rain, limits")
    assert desk.api.load_table(0, "limits", Lookup(("other",), ((2,),))).reason
    assert not desk.api.load_table(0, "limits", wanted := Lookup(("most",), ((3,),))).reason
    assert desk.catalog.running[0].deployment.lookups["limits"] == wanted


def test_nor_does_a_fleet_that_was_only_drafted(desk):
    record = desk.submit().record
    for x in (100, 150):
        fleet, _ = draft_change(desk.catalog, desk.store, [Edit("move", 1, x=x)], 0)
        assert desk.catalog.draft(record, fleet=fleet).deployment.stations[1].x == x


def test_a_change_to_the_fleet_hands_each_querys_later_windows_to_a_copy_of_its_own(desk):
    desk.submit("one")
    desk.submit("other")
    assert desk.handed_over(FIRST_END_MS - INSTALL_MS) == [
        (1, FIRST_END_MS), (3, None), (2, FIRST_END_MS), (4, None),
    ]  # fmt: skip
    assert desk.handed_over(5)[:2] == [(1, 5), (3, None)], "with no window left, it ends at once"
    assert len(desk.handed_over(LAST_END_MS)) == 4, "it is still running, whatever it owes"


@pytest.mark.parametrize(("end_ms", "is_copied"), [(FIRST_END_MS + SIZE_MS, True), (FIRST_END_MS, False)])
def test_so_too_a_text_that_is_about_to_end_if_it_has_such_a_window(desk, end_ms, is_copied):
    desk.submit()
    desk.api.drop(0, "q", dropped_ms=end_ms)
    assert desk.handed_over(FIRST_END_MS - INSTALL_MS) == [(1, FIRST_END_MS), (2, end_ms)] * is_copied


def test_a_change_that_a_query_could_not_be_planned_on_is_refused(desk, monkeypatch):
    """No query is known whose planning fails on one fleet and not on another, so that is made to happen."""

    def fail(sql, deployment):
        raise QueryError.at(sql, 0, f"node 1 is at {deployment.stations[1].x}")

    desk.submit()
    monkeypatch.setattr("meshjoin.base.catalog.queries.plan_query", fail)
    with pytest.raises(FleetRefused, match=r"q could not run on this fleet: .*node 1 is at 100"):
        desk.handed_over(0)


def test_each_query_that_reads_a_new_table_is_judged_beside_the_others_and_not_beside_itself(desk):
    desk.api.load_table(0, "limits", Lookup(("most",), ((1,),)))
    for name in ("one", "other"):
        desk.submit(name, "SELECT max(mm - most) FROM rain, limits")
    beside = []
    api = CatalogApi(desk.catalog, lambda query, others: beside.append(len(others)) or [], False)
    api.load_table(0, "limits", Lookup(("most",), ((2,),)))
    assert beside == [1, 1] and [entry.record.id for entry in desk.catalog.running] == [3, 4]


def test_a_refused_text_cannot_be_dropped_and_one_with_no_name_is_given_its_number(desk):
    assert desk.api.submit(0, "nonsense").query == "statement_1"
    with pytest.raises(NoSuchQuery):
        desk.api.drop(0, "statement_1")


def test_of_several_texts_only_the_latest_is_paused(desk):
    desk.submit()
    desk.api.replace(0, summary("q", "SELECT min(mm) FROM rain"))
    desk.api.pause(0, "q")
    assert [record.paused for record in desk.catalog.records] == [False, True]


def test_an_end_that_is_repeated_to_a_restored_store_finds_the_one_text_that_it_was_for(desk):
    first = desk.submit().record
    desk.api.drop(0, "q", dropped_ms=LAST_END_MS)
    refusing = CatalogApi(desk.catalog, lambda query, others: [Overrun("memory", "none")], False)
    assert not refusing.submit(0, first.sql).admitted and desk.submit(at_ms=1)
    desk.api.end_text(2, "q", (first.sql, 0), end_ms=2, paused=False)
    assert [record.dropped_ms for record in desk.catalog.records] == [2, None, None]
