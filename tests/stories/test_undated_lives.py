"""A gauge that is cut off loses power again before it has learnt the time."""

from collections import Counter
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.base.past.questions import Asked
from meshjoin.deployment import MacKind, Radio
from meshjoin.scenario.model import Fault
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from meshjoin.wire import messages as m
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

GAUGE = 2
EACH = "CREATE QUERY each AS SELECT node, ts, mm FROM rain WINDOW TUMBLING (SIZE 30 SECONDS)"
COUNT = "SELECT node, count(*) FROM rain GROUP BY node"
PAIRS = f"SELECT r.node, count(*) {NEAR} GROUP BY 1"


def cut_off(*queries, for_s=900, seconds=2_100, **options):
    mesh = columns_of("base", "relay", "rain soil", seconds=seconds, **options).drifting(100)
    mesh.running(*queries or [EACH]).measure(**STORM)
    mesh.run_to(600).fault("partition", GAUGE, for_s=for_s)
    return mesh


def strike(mesh, kind, at_s, for_s=5, back_s=600):
    fault = Fault(1000 * at_s, 1000 * (at_s + for_s), kind, (GAUGE,), 1000 * back_s)
    mesh.run_to(at_s).simulation.inject(fault)


def taken(mesh, from_s, until_s):
    rows = pq.read_table(mesh.folder / "saved.parquet").to_pylist()
    return [row for row in rows if row["node"] == GAUGE and 1000 * from_s <= row["ts"] < 1000 * until_s]


def last_reports(mesh):
    reports = (each for start_s in range(240, 2_100, 30) for each in mesh.reports(start_s))
    return {each.window_start // 1000: each for each in reports if each.query == "each"}


def joined(mesh):
    tables = (mesh.archive.rows(each) for each in last_reports(mesh).values())
    return Counter(ms for table in tables for ms in table["ts"].cast(pa.int64()).to_pylist())


def all_are_joined_once(mesh, from_s, until_s):
    stamps, found = [row["stamp"] for row in taken(mesh, from_s, until_s)], joined(mesh)
    between = Counter({ms: count for ms, count in found.items() if stamps[0] <= ms <= stamps[-1]})
    return len(stamps) > 10 and between == Counter(stamps)


@pytest.mark.parametrize("mac", (MacKind.SCHEDULED, MacKind.SAMPLED))
def test_its_readings_are_joined_with_the_outages_for_their_doubt(mac):
    mesh = cut_off(radio=Radio(mac=mac))
    for at_s in 620, 1_000, 1_400:
        strike(mesh, "crash", at_s)
    mesh.keeps_every_promise()
    assert all_are_joined_once(mesh, 300, 1_800)
    assert all(abs(row["stamp"] - row["ts"]) < 20_000 for row in taken(mesh, 620, 1_400))
    report = last_reports(mesh)[810]
    assert (report.status, report.rows) == ("complete", 3)
    assert [each.bound_ms for each in mesh.archive.doubts_of(report)] == [64_000]


def test_so_are_those_of_an_earlier_such_life_with_a_dated_one_between():
    mesh = cut_off(for_s=300)
    mesh.fault("partition", 0, for_s=1_000)
    for at_s in 620, 850:
        strike(mesh, "crash", at_s)
    mesh.run_to(1_200).fault("partition", GAUGE, for_s=300)
    for at_s in 1_220, 1_450:
        strike(mesh, "crash", at_s)
    mesh.keeps_every_promise()
    assert all(row["stamp"] for row in taken(mesh, 300, 1_800)) and all_are_joined_once(mesh, 300, 1_800)


def test_after_a_long_outage_they_are_joined_and_no_window_there_is_complete():
    mesh = cut_off()
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 900, for_s=500)
    mesh.keeps_every_promise()
    assert all_are_joined_once(mesh, 300, 1_800)
    assert all(last_reports(mesh)[start_s].missing == [GAUGE] for start_s in range(630, 1_380, 30))


@pytest.mark.parametrize("select", (COUNT, PAIRS), ids=("subtotals", "digests"))
def test_long_windows_count_them(select):
    mesh = cut_off(summary("wet", select, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 5 MINUTES)"))
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 1_400)
    mesh.keeps_every_promise()
    for start_s in 600, 900, 1_200:
        count = sum(1000 * start_s <= row["stamp"] < 1000 * (start_s + 600) for row in taken(mesh, 0, 2_100))
        assert [row[:2] for row in mesh.answers(start_s)[-1][0]] == [
            (GAUGE, count * (60 if select == PAIRS else 1))
        ]


def test_they_outlast_a_restart_of_the_base_and_a_reboot_before_the_verdict():
    mesh = cut_off()
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 1_000)
    mesh.run_to(1_100).fault("crash", 0, for_s=20)
    mesh.run_to(1_499).run_until(lambda: mesh.node(GAUGE).timed.node)
    assert mesh.node(GAUGE).timed.node._source.log.undated_lives.span
    mesh.fault("crash", GAUGE, for_s=5)
    mesh.keeps_every_promise()
    assert all_are_joined_once(mesh, 300, 1_800)


@pytest.mark.parametrize("base_restarts", (False, True))
def test_those_that_were_fetched_before_a_rollback_to_their_undated_selves_count_once(base_restarts):
    mesh, verdicts = cut_off(for_s=400), []
    mesh.listen(lambda _, message: verdicts.extend(verdicts_in(message)))
    strike(mesh, "crash", 620)
    if base_restarts:
        mesh.run_to(1_200).fault("crash", 0, for_s=20)
    strike(mesh, "rollback", 1_400, back_s=500)
    mesh.keeps_every_promise()
    assert {each.may_date for each in verdicts} == {False}
    assert all_are_joined_once(mesh, 300, 1_380)
    assert all(abs(row["stamp"] - row["ts"]) < 1_000 for row in taken(mesh, 300, 1_800))


def rows_of_a_question(mesh):
    past = mesh.base.past
    number = past.ask(mesh.simulation.now_ms, Asked("SELECT node, ts FROM rain", 600_000, 1_410_000)).id
    mesh.run_until(lambda: past.get(number).ended_ms, within_s=300)
    return past.get(number).rows


OF_ANOTHER_TABLE = summary("other", "SELECT node, ts FROM soil WHERE saturation > 200")


def test_a_question_gets_them_though_no_query_reads_the_gauge():
    mesh = cut_off(OF_ANOTHER_TABLE)
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 1_400)
    rows = rows_of_a_question(mesh.run_to(1_800))
    mesh.keeps_every_promise()
    assert rows == len(taken(mesh, 600, 1_410)) > 75


def test_those_that_only_a_question_had_fetched_before_a_rollback_count_once_too():
    mesh = cut_off(OF_ANOTHER_TABLE, for_s=700, seconds=2_700)
    strike(mesh, "crash", 620)
    rows = rows_of_a_question(mesh.run_to(1_800))
    strike(mesh, "rollback", 1_860, back_s=600)
    assert mesh.run_to(2_000).node(GAUGE).timed.node._source.log.undated_lives.span
    assert rows_of_a_question(mesh) == rows > 75
    past = mesh.base.past
    number = past.ask(mesh.simulation.now_ms, Asked("SELECT ts FROM rain", 600_000, 1_980_000)).id
    mesh.run_to(2_700)
    assert past.get(number).ended_ms and not mesh.node(GAUGE).timed.node._source.log.read(
        700_000, 1_800_000, 2_700_000
    )


def test_hours_of_evidence_are_searched_a_piece_at_a_time(monkeypatch):
    monkeypatch.setattr("meshjoin.base.evidence.verdicts.READ_AT_ONCE_BYTES", 2_000)
    mesh = cut_off(EACH, summary("other", "SELECT node, ts FROM soil"), for_s=7_500, seconds=9_000)
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 1_400)
    mesh.keeps_every_promise()
    assert all_are_joined_once(mesh, 300, 1_800)


def verdicts_in(message):
    branches = [message.branch] if isinstance(message, m.Dispatch) else []
    for branch in branches:
        branches += branch.onward.values()
        if branch.order and branch.order.request and branch.order.request.verdict:
            yield branch.order.request.verdict


@pytest.mark.parametrize("kinds", (("rollback", "crash"), ("crash", "rollback")), ids=" and ".join)
def test_no_window_is_complete_where_a_rollback_may_have_taken_what_nobody_had_heard(kinds):
    mesh = cut_off()
    strike(mesh, kinds[0], 800, back_s=150)
    strike(mesh, kinds[1], 1_400, back_s=150)
    mesh.keeps_every_promise()
    is_first = kinds[0] == "rollback"
    assert all_are_joined_once(mesh, 810, 1_400 if is_first else 1_250)
    lost_s = range(660, 780, 30) if is_first else range(1_260, 1_380, 30)
    assert all(last_reports(mesh)[start_s].missing == [GAUGE] for start_s in lost_s)
    assert last_reports(mesh)[1_020].status == "complete"


@known_issue("undated-life-after-a-rollback")
def test_a_life_that_began_with_a_rollback_to_before_the_cut_is_dated():
    mesh = cut_off()
    strike(mesh, "rollback", 620, back_s=100)
    strike(mesh, "crash", 1_400)
    mesh.keeps_every_promise()
    promised(all(row["stamp"] for row in taken(mesh, 630, 1_400)), "its readings are never dated")


def test_a_life_that_one_rollback_takes_and_the_next_puts_back_is_dated():
    mesh = cut_off()
    strike(mesh, "crash", 620)
    strike(mesh, "rollback", 1_000, back_s=500)
    strike(mesh, "rollback", 1_030, back_s=100)
    strike(mesh, "rollback", 1_900, back_s=100)
    mesh.keeps_every_promise()
    assert all(row["stamp"] for row in taken(mesh, 630, 930))


@pytest.mark.parametrize(
    ("by_ms", "promise", "complaint"),
    [(3, Promise.EXACT, "false or repeated"), (60_000, Promise.DATED, "further out than drift explains")],
)
def test_verify_holds_such_a_stamp_to_the_rows_and_to_the_outages(by_ms, promise, complaint):
    mesh = cut_off()
    strike(mesh, "crash", 620)
    strike(mesh, "crash", 1_400)
    mesh.keeps_every_promise()
    rows = pq.read_table(path := mesh.folder / "saved.parquet").to_pylist()
    next(row for row in rows if row["node"] == GAUGE and row["ts"] > 1_000_000)["stamp"] += by_ms
    pq.write_table(pa.Table.from_pylist(rows), path)
    world = mesh.simulation.world
    measured = replace(mesh.scenario, readings={n: world.motes[n].sensor.trace for n in (GAUGE, 3)})
    assert any(complaint in each for each in verify(measured, mesh.folder, world.outages).broken()[promise])
