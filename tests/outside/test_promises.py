"""A small run of the independent check, and proof that each of its findings can be made."""

import copy

import pytest

from tests.outside.checker import Check, Promise
from tests.outside.record import Record
from tests.outside.recorder import Trial, record

SMALL = Trial(seed=1, nodes=24, speed=40, queries=4, operators=2, long_stop=False)


def test_every_promise_is_kept_and_no_doctored_record_passes(tmp_path):
    """One test, so that parallel workers do not each make a record."""
    record(SMALL, tmp_path)
    honest = Record.load(tmp_path)
    check = Check(honest)
    assert check.breaches == {}
    assert check.counts["rows"] > 5_000 and check.counts["revisions"] > 10 and check.counts["streams"] == 3
    for doctor, promise in DOCTORS.items():
        doctored = Record(honest.scenario, copy.deepcopy(honest.events), dict(honest.rows))
        doctor(doctored)
        if promise not in Check(doctored).breaches:
            pytest.fail(f"the checker did not notice when we {doctor.__name__.replace('_', ' ')}")


def first_window(record):
    """The first report that is complete and has rows, or failing that, just has rows."""
    with_rows = [r for r in record.reports if r["query"] == "flash_flood" and r["rows"]]
    return min(with_rows, key=lambda report: len(report["missing"]))


def change_rows(record, change):
    """With the counts put right, so that only the truth can tell."""
    report = first_window(record)
    rows = record.rows[report["report"]] = change(record.rows[report["report"]])
    more = len(rows) - report["rows"]
    report["rows"] += more
    for later in record.reports[record.reports.index(report) :]:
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


def forget_a_query(record):
    listing = record.events["listing"][-1]
    listing["queries"] = [query for query in listing["queries"] if query["name"] != "doomed"]


def alter_published_rows(record):
    record.events["rows"][-1]["digest"] = "0"


def lose_a_report_in_a_restart(record):
    record.events["head"][-1]["report"] -= 1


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
    never_revise: Promise.NOT_LOST,
    forget_a_query: Promise.QUERIES_KEPT,
    alter_published_rows: Promise.REPORTS_KEPT,
    lose_a_report_in_a_restart: Promise.REPORTS_KEPT,
    stream_a_report_twice: Promise.STREAM,
    cut_a_file_short: Promise.FILES,
    call_every_file_complete: Promise.FILES,
    keep_a_previewed_query: Promise.PLANS,
    let_a_viewer_write: Promise.REFUSALS,
    overfill_a_node: Promise.WITHIN_BUDGET,
}
