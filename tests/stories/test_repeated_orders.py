"""What an operator has had confirmed holds again once the base returns with an old or an empty store."""

from dataclasses import replace
from decimal import Decimal
from itertools import takewhile

import pytest

from meshjoin.base.past.questions import MOST_UNFINISHED, Asked, Question
from meshjoin.deployment import Lookup
from meshjoin.scenario.model import Fault, ScheduledQuery
from tests.support.disk import Disk
from tests.support.mesh import FLASH_FLOOD, STORM, Mesh, deployment_of, line_of, query, summary

OVER = summary("over", "SELECT count(*) AS n FROM rain r, limits l WHERE r.mm > l.mm")
LINE = "base", "relay", "soil", "rain"
LOSSES = "wipe", "rollback"


def limit_of(mm):
    return Lookup(("mm",), ((Decimal(mm),),))


def load(mesh, mm):
    assert not mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "limits", limit_of(mm)).reason


def counting_over(mm):
    """The gauge takes three readings of 9 mm in each window."""
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    load(mesh, mm)
    assert mesh.base.submit(mesh.simulation.now_ms, OVER).admitted
    return mesh


def counts(mesh):
    """By the start of each window, in seconds."""
    reports = [r for r in mesh.reports() if r.query == "over" and r.status == "complete"]
    by_start = {r.window_start // 1000: mesh.archive.rows(r)["n"][0].as_py() for r in reports}
    assert len(by_start) == len(reports)
    return by_start


def state_of(mesh, name):
    return mesh.base.catalog.latest(name).state


@pytest.mark.parametrize("struck_s", [800, 900, 1210], ids=["all lost", "change lost", "nothing lost"])
def test_after_a_rollback_each_window_has_the_table_that_was_confirmed_for_it(struck_s):
    mesh = counting_over("1.5")
    load(mesh.run_to(600), "100")
    mesh.run_to(struck_s).fault("rollback", 0, for_s=10)
    mesh.run_to(1500)
    assert counts(mesh) == {start_s: 3 if start_s < 690 else 0 for start_s in range(360, 1440, 30)}
    assert [(table.loaded_ms, table.lookup) for table in mesh.archive.every_table_version()] == [
        (240_000, limit_of("1.5")),
        (600_000, limit_of("100")),
    ]


@pytest.mark.parametrize("struck_s", [610, 900], ids=["just after a change", "long after"])
@pytest.mark.parametrize("again", [None, "crash", *LOSSES])
def test_after_a_wipe_a_query_runs_on_the_newest_table_even_if_it_equals_an_older_one(struck_s, again):
    mesh = counting_over("1.5")
    load(mesh.run_to(590), "100")
    load(mesh.run_to(600), "1.5")
    mesh.run_to(struck_s).fault("wipe", 0, for_s=10)
    if again:
        mesh.run_to(struck_s + 10.001).fault(again, 0, for_s=5)
    mesh.run_to(1500)
    assert {counts(mesh).get(start_s) for start_s in range(1050, 1440, 30)} == {3}


@pytest.mark.parametrize("kind", LOSSES)
def test_a_table_that_no_query_reads_comes_back(kind):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD, until_s=600)
    load(mesh, "7")
    mesh.run_to(700).fault(kind, 0, for_s=10)
    assert [table.lookup for table in mesh.run_to(720).archive.every_table_version()] == [limit_of("7")]


@pytest.mark.parametrize("kind", LOSSES)
def test_a_query_that_was_dropped_just_after_its_replacement_stays_dropped(kind):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD, until_s=600)
    assert mesh.base.catalog_api.replace(600_000, FLASH_FLOOD.replace("> 8", "> 7")).admitted
    mesh.run_to(630).base.catalog_api.drop(630_000, "flash_flood")
    mesh.run_to(700).fault(kind, 0, for_s=10)
    assert not mesh.run_to(1000).base.catalog.running
    assert not [report for report in mesh.reports() if report.window_end > 630_000]


@pytest.mark.parametrize("kind", LOSSES)
def test_a_paused_query_can_still_be_resumed(kind):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD, until_s=600)
    mesh.base.catalog_api.pause(600_000, "flash_flood")
    mesh.run_to(700).fault(kind, 0, for_s=10)
    assert state_of(mesh.run_to(720), "flash_flood") == "paused"
    assert mesh.base.catalog_api.resume(720_000, "flash_flood").admitted


@pytest.mark.parametrize("back_ms", [20_000, 60_000, 600_000])
def test_a_query_that_was_paused_just_after_its_replacement_can_still_be_resumed(back_ms):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD, until_s=600)
    assert mesh.base.catalog_api.replace(600_000, FLASH_FLOOD.replace("> 8", "> 7")).admitted
    mesh.run_to(630).base.catalog_api.pause(630_000, "flash_flood")
    mesh.simulation.inject(Fault(640_000, 650_000, "rollback", (0,), back_ms))
    assert state_of(mesh.run_to(660), "flash_flood") == "paused"


def test_a_pause_that_the_backup_shows_as_over_is_not_repeated():
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD)
    mesh.base.catalog_api.pause(240_000, "flash_flood")
    mesh.run_to(250).base.catalog_api.resume(250_000, "flash_flood")
    mesh.run_to(810).base.catalog_api.drop(810_000, "flash_flood")
    mesh.run_to(900).fault("rollback", 0, for_s=10)
    assert {r.window_start for r in mesh.run_to(1100).reports()} == set(range(390_000, 810_000, 30_000))


@pytest.mark.parametrize("kind", LOSSES)
def test_a_query_that_ran_by_an_override_runs_again(kind):
    deployment = deployment_of(*LINE, seconds=1200, batteries_j={1: 100})
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, must_last_season=True))).running()
    assert mesh.base.catalog_api.submit(240_000, FLASH_FLOOD, override_energy=True).overridden
    mesh.run_to(300).fault(kind, 0, for_s=10)
    assert state_of(mesh.run_to(320), "flash_flood") == "running"


@pytest.mark.parametrize("kind", LOSSES)
def test_the_notice_names_every_kind_of_thing_that_may_be_lost(kind):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD, until_s=900)
    mesh.fault(kind, 0, for_s=10)
    notice = mesh.run_to(911).archive.notices()[0].text
    assert "lookup tables" in notice and "questions about the past" in notice


def text(mm, size_s=30):
    return query(where=f"r.mm > {mm} AND s.saturation >= 95", size_s=size_s)


@pytest.mark.parametrize("kind", ["crash", "rollback"])
def test_a_replacement_outlives_a_rollback_though_an_earlier_text_was_to_end_at_the_same_moment(kind):
    mesh = line_of("base", "soil", "rain", seconds=1200).running(text(8))
    mesh.measure(**STORM)  # 9 mm
    assert mesh.run_to(605).base.catalog_api.replace(605_000, text(20)).admitted
    mesh.run_to(615).base.catalog_api.pause(615_000, "flash_flood")
    assert mesh.run_to(620).base.catalog_api.resume(620_000, "flash_flood").admitted
    assert mesh.run_to(625).base.catalog_api.replace(625_000, text(7)).admitted
    mesh.simulation.inject(Fault(640_000, 650_000, kind, (0,), 30_000))
    assert mesh.run_to(1000).story_of(900) == [(9, {})]
    assert mesh.base.catalog.latest("flash_flood").sql == text(7)


@pytest.mark.parametrize("kind", ["crash", "rollback"])
def test_a_long_window_is_still_owed_after_two_replacements_and_a_rollback(kind):
    mesh = line_of("base", "soil", "rain", seconds=1200).running(text(8, size_s=300))
    assert mesh.run_to(605).base.catalog_api.replace(605_000, text(7)).admitted
    assert mesh.run_to(665).base.catalog_api.replace(665_000, text(6)).admitted
    mesh.simulation.inject(Fault(680_000, 690_000, kind, (0,), 30_000))
    assert mesh.run_to(1100).reports(600)


@pytest.mark.parametrize("kind", ["crash", "pause", "rollback"])
def test_a_scheduled_drop_is_not_mistaken_for_the_end_of_a_replaced_text(kind):
    mesh = line_of(*LINE, seconds=1200).running(ScheduledQuery("flash_flood", text(8), 0, 750_000))
    assert mesh.run_to(605).base.catalog_api.replace(605_000, text(7)).admitted
    mesh.simulation.inject(Fault(745_000, 755_000, kind, (0,), 30_000))
    assert state_of(mesh.run_to(900), "flash_flood") == "dropped"
    assert max(report.window_end for report in mesh.reports()) == 750_000


def test_a_paused_query_outlives_a_wipe_that_strikes_during_a_rollback():
    mesh = line_of(*LINE, seconds=1200).running(text(8))
    assert mesh.run_to(605).base.catalog_api.replace(605_000, text(7)).admitted
    mesh.run_to(630).base.catalog_api.pause(630_000, "flash_flood")
    mesh.simulation.inject(Fault(640_000, 650_000, "rollback", (0,), 20_000))
    mesh.simulation.inject(Fault(645_000, 655_000, "wipe", (0,)))
    assert state_of(mesh.run_to(700), "flash_flood") == "paused"


def hungry(name):
    """The base has the time for only so many of these."""
    return summary(name, "SELECT node, ts FROM rain", "HOPPING (SIZE 10 SECONDS, ADVANCE BY 1 SECOND)")


@pytest.mark.parametrize("kind", LOSSES)
def test_a_text_that_was_refused_stays_refused_though_there_is_now_room_for_it(kind):
    mesh = line_of(*LINE).running(FLASH_FLOOD)
    catalog_api = mesh.base.catalog_api
    others = list(
        takewhile(lambda n: catalog_api.submit(240_000, hungry(n)).admitted, map("q{}".format, range(99)))
    )
    assert not catalog_api.submit(240_000, hungry("alarm")).admitted
    assert catalog_api.submit(240_000, query("alarm", size_s=60)).admitted
    for name in others:
        catalog_api.drop(240_000, name)
    confirmed = mesh.archive.queries()
    mesh.run_to(250).fault(kind, 0, for_s=10)
    assert mesh.run_to(270).base.catalog.latest("alarm").sql == query("alarm", size_s=60)
    assert mesh.archive.queries() == confirmed


@pytest.mark.parametrize("kind", LOSSES)
def test_a_query_that_was_admitted_is_not_judged_again(kind, monkeypatch):
    mesh = line_of(*LINE).running(FLASH_FLOOD)
    monkeypatch.setattr("meshjoin.base.catalog.budget.BUSY_SHARE", -1)
    mesh.fault(kind, 0, for_s=10)
    assert state_of(mesh.run_to(260), "flash_flood") == "running"


@pytest.mark.parametrize("again", ["crash", *LOSSES])
@pytest.mark.parametrize("kind", LOSSES)
def test_changes_that_wait_for_room_on_the_disk_outlive_the_base(kind, again):
    with Disk().mounted() as disk:
        mesh = line_of(*LINE).running(FLASH_FLOOD, ScheduledQuery("third", query("third"), 305_000))
        assert mesh.base.catalog_api.submit(240_000, query("second")).admitted
        mesh.run_to(300).fault(kind, 0, for_s=10)
        mesh.run_to(309)
        disk.fill(after_commits=1)  # there is room to start
        mesh.run_to(315).fault(again, 0, for_s=5)
        assert disk.refusals
        disk.make_room()
        assert [r.name for r in mesh.run_to(330).archive.queries()] == ["flash_flood", "second", "third"]


def test_scheduled_orders_that_wait_for_room_are_carried_out_once_after_a_pause_and_a_crash():
    brief, last = ScheduledQuery("brief", query("brief"), 250_000, 260_000), query("last")
    with Disk().mounted() as disk:
        mesh = line_of(*LINE).running(FLASH_FLOOD, brief, ScheduledQuery("last", last, 290_000))
        for kind, from_s in (("pause", 245), ("crash", 285)):
            mesh.run_to(from_s)
            disk.fill()
            mesh.run_to(from_s + 20).fault(kind, 0, for_s=5)
            disk.make_room()
        times = [(r.name, r.submitted_ms, r.dropped_ms) for r in mesh.run_to(330).archive.queries()]
    assert times == [("flash_flood", 0, None), ("brief", 250_000, 260_000), ("last", 290_000, None)]


@pytest.mark.parametrize(
    ("kind", "back_s"), [("wipe", 0), ("rollback", 600), ("rollback", 355), ("rollback", 5)]
)
def test_questions_about_the_past_come_back_as_they_were_and_an_unfinished_one_goes_on(kind, back_s):
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD)

    def ask(to_s):
        asked = Asked("SELECT node, ts FROM rain", 0, 1000 * to_s)
        return mesh.base.past.ask(mesh.simulation.now_ms, asked, override_energy=True).id

    answered = ask(200)
    before, rows = mesh.run_to(600).base.past.get(answered), mesh.archive.answer_to(answered)
    unfinished, cancelled = ask(500), ask(400)
    mesh.base.past.cancel(600_000, cancelled)
    mesh.simulation.inject(Fault(600_000, 610_000, kind, (0,), 1000 * back_s))
    past = mesh.run_to(1200).base.past
    after = past.get(answered)
    if back_s not in (5, 355):  # the backup has never heard of it, so it is answered anew
        assert after.ended_ms > 610_000
        after = replace(after, ended_ms=before.ended_ms, is_repeated=False)
    assert after == before and mesh.archive.answer_to(answered) == rows
    assert [(each.id, each.state, each.rows) for each in past.recent()] == [
        (answered, "complete", 20),
        (unfinished, "complete", 50),
        (cancelled, "cancelled", None),
    ]


def answered_and_lost(mesh):
    """Returns the question's id."""
    number = mesh.base.past.ask(240_000, Asked("SELECT node, ts FROM rain", 0, 200_000)).id
    assert mesh.run_to(600).base.past.get(number).state == "complete"
    mesh.fault("wipe", 0, for_s=10)
    return number


def test_an_answer_that_the_store_has_lost_comes_back_only_over_the_air():
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD)
    number = answered_and_lost(mesh)
    mesh.fault("sleep", 3, for_s=100)
    mesh.run_to(611).fault("wipe", 0, for_s=5)
    question = mesh.run_to(690).base.past.get(number)
    assert (question.rows, question.readings) == (None, 0)
    question = mesh.run_to(1200).base.past.get(number)
    assert (question.state, question.rows) == ("complete", 20)


def test_it_is_not_fetched_again_at_the_cost_of_the_season(monkeypatch):
    deployment = deployment_of(*LINE, seconds=1200)
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, must_last_season=True)))
    number = answered_and_lost(mesh.running(FLASH_FLOOD))
    monkeypatch.setattr("meshjoin.base.past.cost.days_left", lambda _, radio_mw, used_j: 0.0 * used_j)
    question = mesh.run_to(900).base.past.get(number)
    assert question.state == "failed" and "cannot be fetched again: energy" in question.failure


def test_answers_that_are_being_fetched_again_leave_room_for_a_new_question():
    mesh = line_of(*LINE, seconds=1200).running(FLASH_FLOOD)

    def ask(to_s):
        return mesh.base.past.ask(mesh.simulation.now_ms, Asked("SELECT node, ts FROM rain", 0, 1000 * to_s))

    for number in range(MOST_UNFINISHED):
        ask(100 + number)
    assert [each.state for each in mesh.run_to(900).base.past.recent()] == ["complete"] * MOST_UNFINISHED
    mesh.fault("wipe", 0, for_s=10)
    assert len(mesh.run_to(915).base.past.recent()) == MOST_UNFINISHED
    assert isinstance(outcome := ask(200), Question), outcome
    assert [isinstance(ask(201 + n), Question) for n in range(MOST_UNFINISHED)].count(False) == 1
    assert [each.state for each in mesh.run_to(1500).base.past.recent()] == ["complete"] * 2 * MOST_UNFINISHED


def test_a_scheduled_submission_that_changed_nothing_does_not_undo_a_drop_of_the_same_millisecond():
    mesh = line_of(*LINE).running(ScheduledQuery("flash_flood", text(8), 300_500))
    assert mesh.base.catalog_api.submit(240_000, text(7)).admitted
    mesh.run_to(300.5).base.catalog_api.drop(300_500, "flash_flood")
    mesh.run_to(400).fault("crash", 0, for_s=10)
    assert state_of(mesh.run_to(420), "flash_flood") == "dropped"


def test_a_drop_that_is_scheduled_with_its_submission_outlives_a_crash_between_the_two():
    with Disk().mounted() as disk:
        mesh = line_of(*LINE).running(ScheduledQuery("flash_flood", FLASH_FLOOD, 300_500, 300_500))
        mesh.run_to(300.499)
        disk.fill(after_commits=1)
        assert state_of(mesh.run_to(305), "flash_flood") == "running"
        mesh.fault("crash", 0, for_s=5)
        disk.make_room()
        assert state_of(mesh.run_to(320), "flash_flood") == "dropped"
