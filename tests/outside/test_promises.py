"""A small run of the independent check, and proof that each of its findings can be made."""

import copy
from dataclasses import replace
from itertools import pairwise
from types import SimpleNamespace

import httpx
import pytest

from tests.outside.checker import NEAR_MS, Check, Promise, _left_out
from tests.outside.clients import look_up
from tests.outside.outages import Outages
from tests.outside.record import FIRST_LIMIT_MM, Record
from tests.outside.recorder import Trial, record

SMALL = Trial(seed=1, nodes=24, speed=40, queries=4, operators=2, long_stop=False)


def test_every_promise_is_kept_and_no_doctored_record_passes(tmp_path):
    """One test, so that parallel workers do not each make a record."""
    record(SMALL, tmp_path)
    honest = Record.load(tmp_path)
    check = Check(honest)
    assert check.breaches == {}
    assert check.counts["rows"] > 5_000 and check.counts["revisions"] > 10 and check.counts["streams"] == 3
    assert_each_is_noticed(honest, DOCTORS)


def test_so_too_with_summaries_and_a_base_that_is_rolled_back(tmp_path):
    record(replace(SMALL, summaries=True, base_back_s=(200,)), tmp_path)
    honest = Record.load(tmp_path)
    assert Check(honest).breaches == {}
    assert_each_is_noticed(honest, MORE_DOCTORS)

    for slow in (with_no_lost_rows_fetched(honest), *with_streams_behind(honest)):
        assert Check(slow).breaches == {}
        assert_each_is_noticed(slow, {spoil_reports_that_were_later_lost: Promise.EXACT})


def test_so_too_with_a_base_that_is_wiped(tmp_path):
    record(replace(SMALL, wipe_base=True), tmp_path)
    check = Check(honest := Record.load(tmp_path))
    assert check.breaches == {} and check.counts["epochs"] == 1
    assert_each_is_noticed(honest, EPOCH_DOCTORS)


def tell_nobody_of_the_loss(record):
    record.events["epoch"].clear()


def tell_a_client_twice(record):
    record.events["epoch"].append(record.events["epoch"][-1])


def tell_one_client_another_time(record):
    record.events["epoch"][-1]["epoch"]["resumes_ms"] += 30_000


def pass_over_the_first_window_of_the_epoch(record):
    """As if the base had gone on one window later than it said."""
    first = next(report for report in record.reports if report["query"] == "flash_flood")

    def is_kept(report):
        return (report["query_id"], report["window_end_ms"]) != (first["query_id"], first["window_end_ms"])

    record.reports[:] = filter(is_kept, record.reports)
    record.events["report"] = [event for event in record.events["report"] if is_kept(event["report"])]


EPOCH_DOCTORS = dict.fromkeys(
    (
        tell_nobody_of_the_loss,
        tell_a_client_twice,
        tell_one_client_another_time,
        pass_over_the_first_window_of_the_epoch,
    ),
    Promise.STREAM,
)


def test_so_too_while_a_table_keeps_changing(tmp_path):
    record(replace(SMALL, operators=0, tables=True), tmp_path)
    honest = Record.load(tmp_path)
    assert Check(honest).breaches == {} and len(honest.events["table"]) > 3
    doctors = {ignore_the_tables: Promise.EXACT, take_up_each_table_a_window_late: Promise.IN_ORDER}
    assert_each_is_noticed(honest, doctors | {misstate_the_first_window: Promise.QUERIES_KEPT})


def test_so_too_while_the_store_and_its_log_are_lost_in_turn(tmp_path):
    record(replace(SMALL, lost_copies=6), tmp_path)
    check = Check(honest := Record.load(tmp_path))
    assert check.breaches == {} and not honest.lost_reports
    assert len({(loss["copy"], loss["kind"]) for loss in honest.events["loss"]}) == 6
    assert check.counts["rebuilds of a copy"] >= 3  # a kill can come before the run has said so


def ignore_the_tables(record):
    for load in record.events["table"]:
        load["most_mm"] = FIRST_LIMIT_MM


def take_up_each_table_a_window_late(record):
    firsts = [report for report in record.reports if report["query"] == "over" and not report["revision"]]
    for later, earlier in pairwise(firsts[::-1]):
        later["query_id"] = earlier["query_id"]


def misstate_the_first_window(record):
    record.events["table"][0]["answer"]["first_windows_ms"]["over"] += 60_000


def with_no_lost_rows_fetched(honest):
    lost = honest.lost_reports
    return replace(honest, rows={number: rows for number, rows in honest.rows.items() if number not in lost})


def with_streams_behind(honest):
    """The rollback comes before the streams have carried the later half of what it takes. Then the same,
    but the stream of one query has all, and the client that downloads has fallen behind with the rest."""
    lost = sorted(honest.lost_reports)
    unseen = set(lost[len(lost) // 2 :])
    heard = [event for event in honest.events["report"] if event["report"]["report"] not in unseen]
    yield replace(honest, events=honest.events | {"report": heard})

    def seen(events):
        return [event for event in events if event["report"] not in unseen]

    events = {
        "report": [e for e in honest.events["report"] if e["only"] or e["report"]["report"] not in unseen],
        "listed": [{"reports": seen(event["reports"])} for event in honest.events["listed"]],
        "rows": seen(honest.events["rows"]),
    }
    rows = {number: rows for number, rows in honest.rows.items() if number not in unseen}
    yield replace(honest, events=honest.events | events, rows=rows)


def test_an_error_of_the_server_does_not_pass_for_a_query_that_is_gone():
    def answering(status):
        answer = httpx.Response(status, json={"reason": "why"}, request=httpx.Request("GET", "/"))
        return SimpleNamespace(send=lambda *_: answer)

    assert look_up(answering(404), "flood") == {"reason": "why"}
    with pytest.raises(httpx.HTTPStatusError):
        look_up(answering(500), "flood")


def assert_each_is_noticed(honest, doctors):
    for doctor, promise in doctors.items():
        doctored = Record(honest.scenario, copy.deepcopy(honest.events), dict(honest.rows))
        doctor(doctored)
        assert doctored != honest, f"{doctor.__name__} found nothing to change"
        if promise not in Check(doctored).breaches:
            pytest.fail(f"the checker did not notice when we {doctor.__name__.replace('_', ' ')}")


def first_window(record):
    """The first report that is complete and has rows, or failing that, just has rows."""
    with_rows = [r for r in record.reports if r["query"] == "flash_flood" and r["rows"]]
    return min(with_rows, key=lambda report: len(report["missing"]))


def change_rows(record, change, history=None):
    """With the counts put right, so that only the truth can tell. In a `history`, it is the first report."""
    history = history or record.reports[record.reports.index(first_window(record)) :]
    report = history[0]
    rows = record.rows[report["report"]] = change(record.rows.get(report["report"], []))
    more = len(rows) - report["rows"]
    report["rows"] += more
    for later in history:
        if all(later[key] == report[key] for key in ("query_id", "window_start_ms")):
            later["total_rows"] += more


def invent_a_row(record):
    change_rows(record, lambda rows: [*rows, (*rows[0][:-1], rows[0][-1] + 1)])


def repeat_a_row(record):
    change_rows(record, lambda rows: [*rows, rows[0]])


def withhold_rows(record):
    change_rows(record, lambda rows: [])


def call_every_window_complete(record):
    for report in record.reports:
        report.update(status="complete", missing=[])


def skip_a_window(record):
    record.reports.remove(next(report for report in record.reports if report["revision"] == 0))


def report_a_second_late(record):
    last = [report for report in record.reports if report["revision"] == 0][-1]
    last["reported_at_ms"] = last["window_end_ms"] + 61_000


def backdate_the_reports(record):
    for report in record.reports:
        report["reported_at_ms"] = report["window_end_ms"]


def name_a_node_that_was_there(record):
    last = [report for report in record.reports if report["query"] == "flash_flood"]
    last = max(last, key=lambda report: report["window_end_ms"])
    last.update(status="incomplete", missing=[{"node": 1, "cause": "unreachable"}])


def call_a_node_unreachable_that_never_failed(record):
    record.events["outage"].clear()


def fail_a_window(record):
    first_window(record)["failure"] = "it made the SQL engine crash, hang or run out of memory"


def revise(record, report, missing):
    status = "incomplete" if missing else "complete"
    record.reports.append(report | {"revision": report["revision"] + 1, "status": status, "missing": missing})
    return record.reports[-1]


def some_windows_with_holes(record):
    lasts = {(r["query_id"], r["window_start_ms"]): r for r in record.reports}.values()
    holed = [last for last in lasts if any(missing["cause"] == "hole" for missing in last["missing"])]
    return holed[:: len(holed) // 40 + 1]


def complete_the_windows_that_have_holes(record):
    for last in some_windows_with_holes(record):
        revise(record, last, [])


def drop_holes_while_another_node_stays_named(record):
    for last in some_windows_with_holes(record):
        revise(record, last, [{"node": 0, "cause": "late"}])


def drop_holes_whose_partners_were_down_too(record):
    last = [report for report in record.reports if report["query"] == "flash_flood"]
    last = max(last, key=lambda report: (report["window_end_ms"], report["revision"]))
    nodes = [node["node"] for node in record.end["memory"]]
    start_ms, end_ms = last["window_start_ms"] - 5_000, last["window_end_ms"] + 5_000
    crash = {
        "kind": "crash",
        "by": "doctor",
        "nodes": nodes,
        "start_ms": [start_ms] * 2,
        "end_ms": [end_ms] * 2,
    }
    record.events["outage"].append(crash)
    revise(record, revise(record, last, [{"node": node, "cause": "hole"} for node in nodes]), [])


def never_revise(record):
    record.reports[:] = [report for report in record.reports if report["revision"] == 0]
    name_a_whole_node_unless_one_is_wronged(record)


def name_a_whole_node_unless_one_is_wronged(record):
    """Real timing decides whom the first reports name, and a node with a hole may stay named."""
    outages, answers = Outages(record), Check(record)._answers

    def holed(report):
        return outages.holed(report["window_start_ms"], report["window_end_ms"], record.end["now_ms"])

    for report in record.reports:
        if {each["node"] for each in report["missing"]} - holed(report):
            return
        for gap in _left_out(report):
            spans = [gap, *((gap.node, ts - NEAR_MS, ts + NEAR_MS) for ts in answers.saved_in(gap))]
            if not all(outages.in_doubt(*span) for span in spans):
                return
    for report in record.reports:
        whole = {each["node"] for each in record.end["memory"]} - holed(report)
        report["missing"] += [{"node": node, "cause": "late"} for node in sorted(whole)[:1]]


def forget_a_query(record):
    listing = record.events["listing"][-1]
    listing["queries"] = [query for query in listing["queries"] if query["name"] != "doomed"]


def alter_published_rows(record):
    record.events["rows"][-1]["digest"] = "0"


def lose_a_report_in_a_restart(record):
    record.events["head"][-1]["report"] -= 1


def lose_commits_that_no_client_had_seen(record):
    record.end["restored_ms"] = [500_000]


def stream_a_report_twice(record):
    record.events["report"].append(record.events["report"][-1])


def cut_a_file_short(record):
    record.events["sheet"][-1]["rows"] -= 1


def call_every_file_complete(record):
    for sheet in record.events["sheet"]:
        sheet["name"] = sheet["name"].replace("-incomplete.", "-complete.")


def keep_a_previewed_query(record):
    queries = record.events["listing"][-1]["queries"]
    queries.append(queries[0] | {"name": "draft"})


def let_a_viewer_write(record):
    record.events["denial"][1]["status"] = 200


def overfill_a_node(record):
    record.end["memory"][0]["peak_ram_bytes"] = 32_769


def a_total(record, is_wanted):
    return next(
        report
        for report in reversed(record.reports)
        if report["query"] == "summary_3" and record.rows.get(report["report"]) and is_wanted(report)
    )


def miscount(record, report):
    [(readings, *rest)] = record.rows[report["report"]]
    record.rows[report["report"]] = [(readings + 1, *rest)]


def count_a_reading_twice(record):
    miscount(record, a_total(record, lambda report: not report["missing"]))


def claim_a_gap_whose_readings_were_counted(record):
    report = a_total(record, lambda report: report["missing"])
    span = {"start_ms": report["window_start_ms"], "end_ms": report["window_end_ms"]}
    report["gaps"] += [{"node": node} | span for node in set(record.saved["node"].to_pylist())]


def vouch_for_a_total_that_lacks_a_node(record):
    saved = record.saved.to_pylist()

    def lacks_a_reading(report):
        span_ms = range(report["window_start_ms"], report["window_end_ms"])
        return any(reading["node"] in report["excluded"] and reading["ts"] in span_ms for reading in saved)

    report = a_total(record, lacks_a_reading)
    record.rows[report["report"]] = [(*row[:-1], False) for row in record.rows[report["report"]]]
    report["provisional_rows"] = 0


def keep_a_node_excluded_that_was_only_paused(record):
    for outage in record.events["outage"]:
        if outage["kind"] == "crash" and outage["nodes"] != [0]:
            outage["kind"] = "pause"


def spoil_reports_that_were_later_lost(record):
    """With a false row, whether or not the client was quick enough to fetch the true ones."""
    lost = [report for _, report in sorted(record.lost_reports.items()) if report["query"] == "flash_flood"]
    first = next(report for report in lost if report["revision"] == 0)
    change_rows(record, lambda rows: [*rows, (-1,)], lost[lost.index(first) :])


def lose_more_than_the_rollback_took(record):
    for outage in record.events["outage"]:
        if outage["kind"] == "rollback" and outage["nodes"] == [0]:
            outage["back_ms"] //= 2


def miss_readings_while_running(record):
    record.events["outage"][:] = [outage for outage in record.events["outage"] if outage["kind"] != "pause"]


MORE_DOCTORS = {
    count_a_reading_twice: Promise.EXACT,
    claim_a_gap_whose_readings_were_counted: Promise.EXACT,
    vouch_for_a_total_that_lacks_a_node: Promise.EXACT,
    keep_a_node_excluded_that_was_only_paused: Promise.NOT_LOST,
    spoil_reports_that_were_later_lost: Promise.EXACT,
    lose_more_than_the_rollback_took: Promise.REPORTS_KEPT,
    miss_readings_while_running: Promise.SAVED,
}
DOCTORS = {
    invent_a_row: Promise.EXACT,
    repeat_a_row: Promise.EXACT,
    withhold_rows: Promise.NEVER_PARTIAL,
    call_every_window_complete: Promise.NEVER_PARTIAL,
    skip_a_window: Promise.IN_ORDER,
    report_a_second_late: Promise.ON_TIME,
    backdate_the_reports: Promise.ON_TIME,
    name_a_node_that_was_there: Promise.NAMES_FAIRLY,
    call_a_node_unreachable_that_never_failed: Promise.CAUSES,
    complete_the_windows_that_have_holes: Promise.CAUSES,
    drop_holes_while_another_node_stays_named: Promise.CAUSES,
    drop_holes_whose_partners_were_down_too: Promise.CAUSES,
    fail_a_window: Promise.WITHIN_BUDGET,
    never_revise: Promise.NOT_LOST,
    forget_a_query: Promise.QUERIES_KEPT,
    alter_published_rows: Promise.REPORTS_KEPT,
    lose_a_report_in_a_restart: Promise.REPORTS_KEPT,
    lose_commits_that_no_client_had_seen: Promise.REPORTS_KEPT,
    stream_a_report_twice: Promise.STREAM,
    cut_a_file_short: Promise.FILES,
    call_every_file_complete: Promise.FILES,
    keep_a_previewed_query: Promise.PLANS,
    let_a_viewer_write: Promise.REFUSALS,
    overfill_a_node: Promise.WITHIN_BUDGET,
}
