"""The base returns after hours. Work is counted, so the machine's speed plays no part."""

from unittest.mock import patch

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.alarms.verdicts import Window
from meshjoin.base.alarms import places
from meshjoin.base.alarms.keeper import Alarms
from meshjoin.base.results import deadlines, eviction, first_reports
from meshjoin.base.results.blanks import Blanks
from meshjoin.base.results.completeness import CompletenessCheck
from meshjoin.base.results.publisher import Publisher
from meshjoin.query.answers.answerer import Answerer
from meshjoin.serve.backend import _status_of
from meshjoin.store.store import Store
from tests.support.known_issues import known_issue, promised
from tests.support.long_outages import CLOSE, COUNT, HOUR_MS, TEXTS, back_after
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, line_of, query, summary
from tests.support.offline import END_MS, START_MS


def counting(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


@pytest.fixture
def little_time(monkeypatch):
    """As on the largest mesh, only the newest windows can wait for their sources."""
    monkeypatch.setattr(deadlines, "WINDOW_MS", 60_000)


def report_all(base):
    """In turns of a second, with no revisions."""
    base.windows.open_ended(base.now_ms, base.now_ms, base.standing())
    while base.windows.next_deadline_ms is not None:
        base.windows.settle(base.now_ms, base.standing())
        base.now_ms += 1_000
    return base.reports()


def test_a_nights_windows_are_reported_in_order_and_few_are_judged_or_answered(tmp_path, little_time):
    base = back_after(tmp_path, 8 * HOUR_MS, *(texts := (FLASH_FLOOD, FLAGS, TOTAL, COUNT, CLOSE)))
    with counting(CompletenessCheck, "find_needs") as judged, counting(Answerer, "answer") as answered:
        reports = report_all(base)
    assert max(judged.call_count, answered.call_count) < 600
    for id_, _ in enumerate(texts, 1):
        starts_ms = [each.window_start for each in reports if each.query_id == id_]
        assert starts_ms == [*range(START_MS, START_MS + 8 * HOUR_MS, 30_000)]
    assert sum(each.reported_at > base.windows.back_ms + 5_000 for each in reports) < 600
    assert reports[-1].reported_at <= base.windows.back_ms + 60_000


def test_the_windows_of_a_shorter_outage_all_wait_for_their_sources(tmp_path):
    base = back_after(tmp_path, 2 * HOUR_MS, FLASH_FLOOD, CLOSE, query("third"))
    base.windows.open_ended(base.now_ms, base.now_ms, standing := base.standing())
    lacking = base.windows.settle(base.now_ms + 30_000, standing)
    assert not base.reports() and min(need.start_ms for need in lacking.excused.values()) == START_MS


def test_no_turn_has_a_whole_week_of_windows_to_go_through(tmp_path):
    base = back_after(tmp_path, 7 * 24 * HOUR_MS, FLASH_FLOOD, COUNT)
    base.windows.open_ended(base.now_ms, base.now_ms, base.standing())
    assert 0 < len([*base.windows.unreported]) < 2_100


def test_nor_does_one_commit_grow_with_the_mesh(tmp_path, little_time):
    base = back_after(tmp_path, 24 * HOUR_MS, COUNT, columns=["rain " * 10] * 20)
    base.windows.open_ended(base.now_ms, base.now_ms, standing := base.standing())
    base.windows.settle(base.now_ms, standing)
    assert base.store.last_report == 500
    base.windows.publish_answered(base.now_ms, standing)
    assert [each.window_start for each in base.reports()] == [START_MS + 30_000 * n for n in range(1_000)]


def test_an_alarm_does_not_go_through_all_its_places_again_for_each_blank_window(tmp_path, little_time):
    by_node = summary("wet", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node")
    base = back_after(tmp_path, 24 * HOUR_MS, by_node, columns=["rain rain rain"])
    base.windows._publisher._alarms = alarms = Alarms(
        base.deployment, base.store, base.catalog, bytes(16), 0, lambda: base.windows.evidence
    )
    alarms.set_rule(0, "wet", Rule(place=("node",)))
    base.windows.open_ended(base.now_ms, base.now_ms, standing := base.standing())
    with (
        counting(places, "lacking") as worded,
        patch.object(Window, "unpacked", wraps=Window.unpacked) as read_back,
    ):
        base.windows.settle(base.now_ms, standing)
    assert base.store.last_report >= 2_000 and (worded.call_count, read_back.call_count) == (3, 0)


def test_each_report_is_as_if_its_window_had_been_judged_by_itself(tmp_path, monkeypatch, little_time):
    monkeypatch.setattr(deadlines, "MOST_DUE_TOGETHER", 1)

    def said(folder):
        base = back_after(folder, HOUR_MS // 2, *TEXTS)
        gauge, probe = base.sources
        base.take_batch(base.sources, end_ms=END_MS + 60_000)
        base.take_log(gauge, 425_000, 475_000)
        base.take_log(probe, 550_000, 1_000_000)  # which has no reading from 600,000 on
        base.take_log(gauge, 905_000, 1_300_000)
        unnumbered = dict.fromkeys(("report", "reported_at", "follows", "follows_in_query"), 0)
        return {
            (each.query, each.window_start): (each._replace(**unnumbered), base.rows(each))
            for each in report_all(base)
        }

    with counting(Blanks, "statement") as copied:
        quickly = said(tmp_path / "quickly")
    monkeypatch.setattr(Blanks, "has_model", lambda *_: False)
    assert copied.call_count > 150 and quickly == said(tmp_path / "slowly")


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_the_windows_that_waited_for_nobody_are_all_completed(monkeypatch, little_time, fault):
    monkeypatch.setattr(deadlines, "MOST_DUE_TOGETHER", 30)
    monkeypatch.setattr(first_reports, "OPENED_AT_ONCE", 30)
    mesh = line_of("base", "rain", "soil", seconds=2_100).running(*TEXTS)
    mesh.measure(**STORM)
    mesh.run_to(400).fault(fault, 0, for_s=1_200)
    with counting(Blanks, "statement") as copied:
        mesh.keeps_every_promise()
    last_words = {(each.query, each.window_start): each.status for each in mesh.reports()}
    assert copied.call_count > 100 and set(last_words.values()) == {"complete"}


def test_a_blank_window_that_is_evicted_waits_for_its_sources(tmp_path, monkeypatch, little_time):
    monkeypatch.setattr(deadlines, "MOST_DUE_TOGETHER", 1)
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    base = back_after(tmp_path, HOUR_MS, COUNT)
    report_all(base)
    base.windows.open_ended(base.now_ms, END_MS, base.standing(cut_off=base.sources))
    [(first_ms, last_ms)] = base.windows._evicted.spans.values()
    assert first_ms == START_MS and last_ms > base.now_ms - 400_000


def test_status_warns_for_as_long_as_a_window_is_past_its_deadline(monkeypatch):
    mesh = line_of("base", "rain", "soil").running(FLASH_FLOOD)

    def warnings_at(time_s):
        return _status_of(mesh.run_to(time_s).base, 1000 * time_s)["warnings"]

    with monkeypatch.context() as overloaded:
        overloaded.setattr(Publisher, "_answered", lambda *_: {})
        assert not warnings_at(329)
        assert warnings_at(331) == [
            "the reports of flash_flood are past their deadline, and up to 61 s behind: so are their alarms"
        ]
    assert not warnings_at(333)


def test_an_alarm_comes_to_the_present_long_before_the_other_queries(tmp_path, little_time):
    others = [query(f"other{number}") for number in range(9)]
    base = back_after(tmp_path, 24 * HOUR_MS, *others, FLASH_FLOOD)
    base.windows._publisher._alarms = alarms = Alarms(
        base.deployment, base.store, base.catalog, bytes(16), 0, lambda: base.windows.evidence
    )
    alarms.set_rule(0, "flash_flood", Rule())
    base.windows.open_ended(base.now_ms, base.now_ms, standing := base.standing())
    while base.catalog.entry(10).next_start_ms < base.now_ms - HOUR_MS:
        base.windows.settle(base.now_ms, standing)
        assert base.store.last_report < 2 * 2_880


@known_issue("day-long-outage-is-late")
def test_the_present_does_not_wait_for_a_write_to_the_store_for_each_window_of_the_outage(
    tmp_path, little_time
):
    base = back_after(tmp_path, 24 * HOUR_MS, COUNT)
    with counting(Store, "add_report") as written:
        assert len(report_all(base)) == 2_880
    promised(written.call_count < 1_500, "a minute has time for 60,000, and there may be 40 such queries")
