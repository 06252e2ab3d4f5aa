"""Questions about a past in which a source was down."""

import pytest

from meshjoin.base.past.questions import PATIENCE_MS, Asked
from meshjoin.base.repair.needs import Need
from meshjoin.base.results.windows import Windows
from meshjoin.deployment import Hardware
from tests.support.known_issues import promised
from tests.support.mesh import FLASH_FLOOD, line_of, summary


def test_a_question_about_a_reboot_names_a_hole():
    other = summary("other", "SELECT node, ts FROM soil WHERE saturation > 99")
    mesh = line_of("base", "rain soil", seconds=2_000).running(other)
    mesh.run_to(500).fault("crash", 1, for_s=30)
    past = mesh.run_to(1_000).base.past
    asked = Asked("SELECT node, ts, mm FROM rain WHERE mm > 8", 300_000, 900_000)
    number = past.ask(mesh.simulation.now_ms, asked).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=1_000)
    promised(past.get(number).missing == [(1, "hole")], past.get(number).missing)


@pytest.mark.parametrize(
    ("select", "rows"),
    [
        ("SELECT node, ts FROM rain WHERE mm > 8", 6),
        ("SELECT r.ts, s.ts FROM rain r JOIN soil s ON r.ts // 10000 = s.ts // 10000 WHERE r.mm > 8", 6),
        ("SELECT count(*) AS n FROM rain WHERE mm > 8", 1),
    ],
)
def test_it_fetches_what_matters_beside_the_hole_and_waits_for_no_more(select, rows):
    other = summary("other", "SELECT node, ts FROM soil WHERE saturation > 99")
    mesh = line_of("base", "rain soil", seconds=2_000).running(other)
    mesh.run_to(500).fault("crash", 1, for_s=30)
    mesh.run_to(600).measure(rain=9.0)
    mesh.run_to(660).measure(rain=0.0)
    past = mesh.run_to(1_000).base.past
    number = past.ask(mesh.simulation.now_ms, Asked(select, 300_000, 900_000)).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=1_000)
    answer = past.get(number)
    assert (answer.missing, answer.rows) == ([(1, "hole")], rows)
    assert answer.ended_ms - answer.asked_ms < PATIENCE_MS


def test_a_sensor_that_never_came_up_holds_up_no_question():
    mesh = line_of("base", "soil soil rain", seconds=600).switched_on_late(3, at_s=10_000)
    past = mesh.running(FLASH_FLOOD).run_to(500).base.past
    number = past.ask(mesh.simulation.now_ms, Asked("SELECT count(*) AS n FROM soil", 300_000, 400_000)).id
    assert mesh.run_to(545) and past.get(number).state == "complete"


def test_nor_does_a_live_window_that_always_lacks_a_source_that_can_be_reached(monkeypatch):
    mesh = line_of("base", "soil soil rain", seconds=600).running(FLASH_FLOOD).run_to(400)
    past, settle = mesh.base.past, mesh.base.windows.settle
    lack = {3: Need(0, 30_000, frozenset())}
    monkeypatch.setattr(Windows, "next_deadline_ms", 10**9)
    monkeypatch.setattr(mesh.base.windows, "settle", lambda *given: settle(*given)._replace(excused=lack))
    number = past.ask(mesh.simulation.now_ms, Asked("SELECT count(*) AS n FROM soil", 200_000, 300_000)).id
    assert mesh.run_to(450) and past.get(number).state == "waiting"
    assert mesh.run_to(700) and past.get(number).state == "complete"


def test_a_question_with_two_blocks_names_a_hole_as_soon():
    mesh = line_of("base", "rain rain", seconds=1_000).running()
    mesh.run_to(400).fault("crash", 1, for_s=20)
    past = mesh.run_to(700).base.past
    select = "SELECT ts FROM rain WHERE node = 1 AND mm > 500 UNION ALL SELECT ts FROM rain WHERE node = 2"
    number = past.ask(mesh.simulation.now_ms, Asked(select, 300_000, 500_000)).id
    mesh.run_to(760)
    assert (past.get(number).missing, past.get(number).rows) == ([(1, "hole")], 20)


def test_a_base_that_has_never_heard_anyone_ends_a_question_and_calls_its_sources_unreachable():
    mesh = line_of("base", "soil rain", seconds=600).switched_on_late(1, 2, at_s=10_000)
    past = mesh.running(FLASH_FLOOD).run_to(500).base.past
    asked = Asked("SELECT count(*) AS n FROM soil", 300_000, 400_000, patience_ms=60_000)
    number = past.ask(mesh.simulation.now_ms, asked).id
    assert mesh.run_to(565) and past.get(number).missing == [(1, "unreachable")]
    assert {cause for _, missing in mesh.story_of(300) for cause in missing.values()} == {"unreachable"}
    mesh.keeps_every_promise()


@pytest.mark.parametrize("fault", [None, "pause", "crash"])
def test_readings_that_live_queries_stored_still_count_when_the_log_has_long_wrapped(fault):
    mesh = line_of("base", "rain rain", seconds=9_000, hardware=Hardware(flash_bytes=8_192))
    mesh.running(summary("all", "SELECT node, ts, mm FROM rain"))
    if fault:
        mesh.run_to(1_000).fault(fault, 2, for_s=100)
    mesh.run_to(2_000).fault("crash", 0, for_s=10)
    past = mesh.run_to(9_000).base.past
    asked = Asked("SELECT node, count(*) AS n FROM rain GROUP BY node ORDER BY node", 300_000, 3_000_000)
    question = past.ask(mesh.simulation.now_ms, asked)
    assert question.cost.oldest_logged_ms > asked.to_ms and question.cost.readings_to_fetch == 0
    mesh.run_until(lambda: past.get(question.id).ended_ms)
    answer, rows = past.get(question.id), mesh.archive.answer_to(question.id).to_pylist()
    assert [row["n"] for row in rows] == [270, 260 if fault else 270]
    assert (answer.missing, answer.excluded) == ([(2, "hole")] * bool(fault), [])
    assert answer.gaps == [(2, 991_404, 1_100_000)] * (fault == "crash")


def test_a_question_keeps_what_the_base_has_of_a_source_that_is_cut_off():
    mesh = line_of("base", "rain rain", seconds=1_500).running(summary("all", "SELECT node, ts FROM rain"))
    mesh.run_to(615).fault("sleep", 2)
    past = mesh.run_to(1_000).base.past
    asked = Asked("SELECT count(*) AS n FROM rain", 300_000, 900_000, patience_ms=60_000)
    number = past.ask(mesh.simulation.now_ms, asked).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=600)
    assert mesh.archive.answer_to(number).to_pylist() == [{"n": 60 + 30, "provisional": True}]
    assert (past.get(number).excluded, past.get(number).gaps) == ([], [(2, 600_000, 900_000)])


def test_a_long_fetch_for_old_windows_does_not_use_up_a_questions_patience(monkeypatch):
    mesh = line_of("base", "soil soil rain", seconds=900).running(FLASH_FLOOD).run_to(400)
    past = mesh.base.past
    monkeypatch.setattr(Windows, "has_backlog", True)
    monkeypatch.setattr(mesh.base.windows, "catch_up", lambda *_: {1: Need(0, 30_000, frozenset())})
    number = past.ask(mesh.simulation.now_ms, Asked("SELECT ts FROM soil", 200_000, 300_000)).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=600)
    assert (past.get(number).missing, past.get(number).rows) == ([], 20)
