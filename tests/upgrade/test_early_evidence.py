"""What `fc189c9` gathered for a plain text still counts."""

from dataclasses import replace

import pytest

from meshjoin.base.early_evidence import is_plain
from meshjoin.query.logical import Matches
from meshjoin.wire.messages import Hole
from tests.query.pushdown.basin import plan
from tests.support.known_issues import known_issue, limit, promised
from tests.support.offline import END_MS, START_MS
from tests.support.replanning import SUM, as_it_is, misread, too_narrow, upgraded

NEAR = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 5)"


def returned_after_the_logs_wrapped(folder, monkeypatch, select, before=as_it_is):
    base = upgraded(folder, monkeypatch, select, before, cut_off=[3])
    for node in 1, 2:
        base.intake.take_fact(node, Hole(node, START_MS, END_MS, True))
    base.take_log(3)
    base.step()
    return base, base.archive.revisions(base.reports()[0])[-1]


@pytest.mark.parametrize("select", [SUM, "SELECT DISTINCT node FROM rain WHERE mm > 8"])
def test_a_summary_gains_a_source_that_returns_after_the_others_logs_have_wrapped(
    tmp_path, monkeypatch, select
):
    base, last = returned_after_the_logs_wrapped(tmp_path, monkeypatch, select)
    assert base.rows(last) == base.truth(last) and last.status == "complete"


def test_one_that_is_not_plain_stays_incomplete_and_says_so(tmp_path, monkeypatch):
    _, last = returned_after_the_logs_wrapped(tmp_path, monkeypatch, misread(SUM))
    assert (last.status, last.revision, [*last.missing]) == ("incomplete", 0, [3])


@known_issue("odd-early-summary-stays-incomplete")
def test_one_that_is_not_plain_but_was_planned_rightly_is_completed(tmp_path, monkeypatch):
    base, last = returned_after_the_logs_wrapped(tmp_path, monkeypatch, misread(SUM))
    promised(last.status == "complete" and base.rows(last) == base.truth(last), last.status)


@limit("early-evidence-of-an-odd-text")
def test_what_a_misread_text_left_at_home_is_lost_when_the_logs_wrap(tmp_path, monkeypatch):
    base, last = returned_after_the_logs_wrapped(tmp_path, monkeypatch, misread(SUM), too_narrow)
    assert last.status == "incomplete"
    promised(base.rows(last) == base.truth(last), base.rows(last))


def test_what_a_failing_sandbox_made_a_listing_of_is_no_total(tmp_path, monkeypatch):
    def as_a_listing(query, _):
        return replace(query, blocks=(replace(query.blocks[0], result=Matches()),), over_partials=None)

    base = upgraded(tmp_path, monkeypatch, SUM, as_a_listing)
    for node in base.step():
        base.take_log(node)
    base.step()
    assert all(base.rows(each) == base.truth(each) and each.status == "complete" for each in base.reports())


def test_it_is_stored_again_only_once(tmp_path, monkeypatch):
    base = upgraded(tmp_path, monkeypatch, SUM, as_it_is)
    stored = [*base.store.evidence_since(0)]
    base.restart()
    assert [*base.store.evidence_since(0)] == stored


@pytest.mark.parametrize(
    ("select", "expected"),
    [
        (f"SELECT r.zone, avg(r.mm) AS mm {NEAR} WHERE s.saturation > 1 GROUP BY r.zone", True),
        ("SELECT district, sum(mm) FROM rain r JOIN limits l ON r.zone = l.zone GROUP BY district", True),
        (f"SELECT DISTINCT r.x AS far {NEAR} WHERE far > 0", False),
        (f"SELECT count(*) {NEAR} JOIN limits l ON r.zone = l.zone AND s.zone <= l.zone", False),
        ("SELECT count(*) FROM rain WHERE zone IN (SELECT zone FROM limits)", False),
        ("SELECT count(*) FROM rain WHERE year(epoch_ms(ts)) = 1970", False),
        ("SELECT count(*) FROM rain WHERE ts > INTERVAL 5 SECONDS", False),
    ],
)
def test_which_texts_are_plain(select, expected):
    assert is_plain(plan(select)) == expected
