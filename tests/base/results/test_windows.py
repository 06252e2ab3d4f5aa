"""When a window is published, whom it names, and that its answer is right whatever arrives."""

from collections import Counter
from itertools import count
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from meshjoin.base.results import dormant, overruns, publisher, revisions, windows
from meshjoin.base.results.answers import failed
from meshjoin.base.results.eviction import HORIZON_MS, Eviction
from meshjoin.node.log import horizon_ms
from meshjoin.query.sandbox.process import CRASHED, QueryFailed
from meshjoin.store.store import StoreError
from meshjoin.wire import band
from meshjoin.wire.messages import Bounded, Hole
from meshjoin.wire.plan import Mode
from tests.support.answering import ByHand
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, query, summary
from tests.support.offline import END_MS, MIDDLE_MS, START_MS, Offline

PAIR = ("rain soil soil",)
GAUGE, PROBE, OTHER = 1, 2, 3
READINGS = summary("readings", "SELECT count(*) AS readings FROM rain")


def said(base):
    return [(r.window_start, dict(zip(r.missing, r.causes, strict=True))) for r in base.reports()]


def test_a_window_is_published_as_soon_as_it_is_proved_and_asks_only_for_what_it_lacks(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    assert {index: need[:2] for index, need in base.step().items()} == {OTHER: (START_MS, END_MS)}
    assert not base.reports()
    base.take_log(OTHER)
    assert base.step() == {} and said(base) == [(START_MS, {}), (MIDDLE_MS, {})]


def test_a_complete_window_waits_for_the_one_before_it(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.take_log(OTHER, MIDDLE_MS, END_MS)
    base.step()
    assert not base.reports()
    base.step(cut_off=[OTHER])
    assert said(base) == [(START_MS, {OTHER: "unreachable"}), (MIDDLE_MS, {})]


def test_at_its_deadline_it_names_the_source_that_is_late_and_is_then_revised(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.step()
    deadline_ms = base.windows.next_deadline_ms
    base.step(after_ms=deadline_ms - 1 - base.now_ms)
    assert not base.reports()
    base.step(after_ms=1)
    assert said(base)[0] == (START_MS, {OTHER: "late"}) and deadline_ms <= END_MS + 61_000
    base.take_log(OTHER)
    base.step()
    assert [(r.rows, r.status) for r in base.reports() if r.window_start == START_MS] == [
        (9, "incomplete"),
        (9, "complete"),
    ]


def log_ms(base):
    settings = base.deployment.settings
    return horizon_ms(settings.tables["soil"], settings.hardware.flash_bytes)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_source_that_is_away_for_days_is_joined_while_its_log_can_hold_the_window(tmp_path, has_restarted):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.step(cut_off=[OTHER])
    assert log_ms(base) > 4 * HORIZON_MS
    for node in base.sources:  # so that the base has published something lately
        base.take_log(node, END_MS, END_MS + 30_000)
    base.step(cut_off=[OTHER], after_ms=log_ms(base) - 60_000, end_ms=END_MS + 30_000)
    if has_restarted:
        base.restart()
    base.take_log(OTHER, 590_000, 600_000)  # which shows that it is back
    assert base.step()[OTHER][:2] == (START_MS, END_MS)
    base.take_log(OTHER)
    base.step()
    last = {report.window_start: report for report in base.reports()}
    assert [(r.status, base.rows(r)) for r in last.values()] == [
        ("complete", base.truth(r)) for r in last.values()
    ]


@pytest.fixture
def evicted(tmp_path, monkeypatch):
    """Only the first two windows lack these sources. Another is published after they have left memory, which
    is when the store prunes its evidence."""
    monkeypatch.setattr(windows, "KEPT_MS", 60_000)

    def without(sql, *away):
        base = Offline(tmp_path, PAIR, sql)
        base.take_batch([node for node in base.sources if node not in away])
        for node in base.sources:
            base.take_log(node, END_MS, 600_000)
        base.step(cut_off=away, after_ms=300_000, end_ms=570_000)
        base.step(cut_off=away, after_ms=2 * log_ms(base))
        base.step(cut_off=away, end_ms=600_000)
        assert base.windows.incomplete_windows == 0 and base.evidence.ledger.floor_ms > END_MS
        return base

    return without


def fetch(base, only, cut_off=(), steps=6):
    for _ in range(steps):
        for index, need in base.step(cut_off).items():
            if index in only:
                base.take_log(index, *need[:2])


def first_windows(base):
    return [
        [r for r in base.reports() if r.window_start == start_ms][-1] for start_ms in (START_MS, MIDDLE_MS)
    ]


@pytest.mark.parametrize("sql", [FLASH_FLOOD, FLAGS, TOTAL], ids=["listing", "flags", "total"])
@pytest.mark.parametrize("restarts_at", [None, 0, 1])
def test_past_the_horizon_it_leaves_memory_and_is_completed_when_its_source_returns(
    evicted, sql, restarts_at
):
    """The others' logs have long wrapped, so what they said then must have been kept."""
    base = evicted(sql, OTHER)
    for step in range(2):
        if step == restarts_at:
            base.restart()
        base.step()
    fetch(base, only=[OTHER])
    assert [(r.status, base.rows(r)) for r in first_windows(base)] == [
        ("complete", base.truth(r)) for r in first_windows(base)
    ]


def test_a_evicted_window_is_revised_for_each_source_that_returns_slice_by_slice(evicted, monkeypatch):
    monkeypatch.setattr(Eviction, "_longest_slice_ms", lambda _: 30_000)
    base = evicted(FLASH_FLOOD, PROBE, OTHER)
    fetch(base, only=[GAUGE, PROBE], cut_off=[OTHER], steps=60)
    assert [(r.missing, r.total_rows) for r in first_windows(base)] == [([OTHER], 9)] * 2
    assert base.windows.incomplete_windows == 0
    fetch(base, only=[OTHER], steps=60)
    assert [(r.status, base.rows(r)) for r in first_windows(base)] == [
        ("complete", base.truth(r)) for r in first_windows(base)
    ]
    assert not base.windows.has_backlog


@pytest.mark.parametrize("away", [(OTHER,), (PROBE, OTHER)], ids=["one", "one of two"])
def test_the_next_slice_does_not_wait_for_the_next_round(evicted, monkeypatch, away):
    monkeypatch.setattr(Eviction, "_longest_slice_ms", lambda _: 30_000)
    base = evicted(FLASH_FLOOD, *away)
    for _ in range(12):
        base.now_ms += 2_000
        for index, need in base.windows.catch_up(base.now_ms, base.standing(away[1:])).items():
            if index not in away[1:]:
                base.take_log(index, *need[:2])
    assert [tuple(r.missing) for r in first_windows(base)] == [away[1:]] * 2


def test_a_source_that_speaks_of_the_present_is_asked_for_all_its_absence_at_once(tmp_path, monkeypatch):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    for node in (GAUGE, PROBE):
        base.take_log(node, START_MS, 600_000)
    base.step(cut_off=[OTHER], after_ms=600_000, end_ms=600_000)
    base.step(cut_off=[OTHER])
    monkeypatch.setattr(revisions, "REVISED_AT_ONCE", 2)
    base.take_log(OTHER, 870_000, 900_000)
    assert base.step()[OTHER][:2] == (START_MS, 600_000)


def test_a_source_that_is_back_and_says_nothing_keeps_no_other_source_waiting(evicted, monkeypatch):
    monkeypatch.setattr(Eviction, "_longest_slice_ms", lambda _: 30_000)
    base = evicted(FLASH_FLOOD, PROBE, OTHER)
    for _ in range(20):
        base.step(after_ms=60_000)
        fetch(base, only=[GAUGE, PROBE], steps=2)
    assert [(r.missing, r.total_rows) for r in first_windows(base)] == [([OTHER], 9)] * 2
    fetch(base, only=[OTHER], steps=60)
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


def test_nor_does_one_that_falls_silent_in_the_middle_of_its_slice(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_log(GAUGE, START_MS, 600_000)
    base.take_log(PROBE, END_MS, 600_000)
    base.take_log(OTHER, START_MS, END_MS)
    base.step(cut_off=[PROBE, OTHER], after_ms=300_000, end_ms=600_000)
    base.step(cut_off=[PROBE, OTHER], after_ms=2 * HORIZON_MS)
    base.take_log(PROBE, START_MS, START_MS + 1)
    assert base.step(cut_off=[OTHER])[PROBE][1] == END_MS
    fetch(base, only=[OTHER])
    assert [r.window_start for r in base.store.open_reports(0)] == [START_MS, MIDDLE_MS]


def test_a_slice_is_read_and_judged_a_piece_at_a_time(evicted):
    base = evicted(FLASH_FLOOD, OTHER)
    base.turn.clock = count().__next__  # so that each piece uses up a turn
    base.take_log(OTHER, START_MS, START_MS + 1)
    base.step()
    assert base.windows.is_worth_revising and not base.windows.incomplete_windows
    fetch(base, only=[OTHER], steps=20)
    assert [(r.status, base.rows(r)) for r in first_windows(base)] == [
        ("complete", base.truth(r)) for r in first_windows(base)
    ]


@known_issue("long-absence-is-revised-slowly")
def test_a_source_that_returns_has_only_its_partners_evidence_read(tmp_path):
    base = Offline(tmp_path, ("rain soil", *["soil soil"] * 4), FLASH_FLOOD)
    for node in base.sources[1:]:
        base.take_log(node)
    base.step(cut_off=[GAUGE])
    base.catalog.owing[0].record = base.catalog.owing[0].record._replace(dropped_ms=END_MS)
    base.step(cut_off=[GAUGE], after_ms=2 * HORIZON_MS)
    assert not len(base.evidence.ledger.readings(START_MS, END_MS).ts)
    base.take_log(GAUGE, START_MS, START_MS + 1)
    assert GAUGE in base.step()
    promised(not base.evidence.ledger.readings_of(base.sources[-1], START_MS, END_MS), "it is no partner")


def restarted_without(tmp_path, monkeypatch, last_word_ms=0):
    """The base, and the count of its judgings. `OTHER` is dead."""
    monkeypatch.setattr(dormant, "MOST_JUDGED", 0)
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    if last_word_ms:
        base.take_log(OTHER, START_MS, last_word_ms)
    base.step(cut_off=[OTHER])
    base.restart()
    base.windows.completeness.find_needs = judged = Mock(wraps=base.windows.completeness.find_needs)
    assert OTHER in base.step(cut_off=[OTHER]) | base.step(cut_off=[OTHER])
    return base, judged


def test_a_start_does_not_judge_again_the_windows_that_wait_only_for_the_dead(tmp_path, monkeypatch):
    base, judged = restarted_without(tmp_path, monkeypatch)
    assert not judged.call_count and base.windows.incomplete_windows == 2
    fetch(base, only=[OTHER])
    assert [(r.status, base.rows(r)) for r in first_windows(base)] == [
        ("complete", base.truth(r)) for r in first_windows(base)
    ]


def test_but_it_does_those_of_which_the_store_has_word_that_no_report_shows(tmp_path, monkeypatch):
    base, _ = restarted_without(tmp_path, monkeypatch)
    base.take_log(OTHER)
    base.save()
    base.restart()
    base.step(cut_off=[OTHER])
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


@known_issue("province-overloads-the-base")
def test_nor_should_it_judge_those_in_which_they_died(tmp_path, monkeypatch):
    _, judged = restarted_without(tmp_path, monkeypatch, START_MS + 10_000)
    promised(not judged.call_count, "the largest mesh has a thousand such windows")


def test_a_slice_that_cannot_be_read_is_taken_down_again(evicted, monkeypatch):
    base = evicted(FLASH_FLOOD, OTHER)
    with monkeypatch.context() as failing:
        failing.setattr(base.store, "evidence_since", Mock(side_effect=StoreError))
        fetch(base, only=[OTHER])
    fetch(base, only=[OTHER])
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_source_that_seems_within_reach_and_never_answers_pins_no_evidence(tmp_path, restarts):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.catalog.owing[0].record = base.catalog.owing[0].record._replace(dropped_ms=END_MS)
    base.store.put_query(base.catalog.owing[0].record)
    base.take_batch([GAUGE, PROBE])
    base.take_log(OTHER, 200_000, 210_000)  # its last words
    base.step()
    base.step(after_ms=60_000)
    if restarts:
        base.restart()
    for _ in range(8):
        base.step(after_ms=HORIZON_MS // 6)
    assert base.evidence.ledger.floor_ms > HORIZON_MS
    fetch(base, only=[OTHER])
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


def test_a_evicted_window_that_its_source_has_overwritten_gets_its_last_word(evicted):
    base = evicted(FLASH_FLOOD, OTHER)
    for _ in range(3):
        if need := base.step().get(OTHER):
            base.intake.take_fact(OTHER, Hole(OTHER, *need[:2], False))
    assert [(r.missing, r.causes, r.final) for r in first_windows(base)] == [([OTHER], ["hole"], True)] * 2


def test_an_old_window_that_is_being_fetched_is_not_lost_to_a_restart(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.step(cut_off=[OTHER])
    for node in base.sources:
        base.take_log(node, END_MS, END_MS + 30_000)
    base.step(after_ms=2 * log_ms(base), end_ms=END_MS + 30_000)
    base.restart()
    fetch(base, only=[OTHER])
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


def test_with_a_full_disk_nothing_is_published_and_nothing_is_lost(tmp_path, disk):
    base = Offline(tmp_path, PAIR, TOTAL)
    base.take_batch(base.sources)
    disk.fill()
    base.step()
    disk.make_room()
    assert not base.reports()
    base.step()
    assert [base.rows(report)[0][0] for report in base.reports()] == [18, 18]


@pytest.mark.parametrize(
    ("hole_ms", "rebooted"),
    [(40_000, False), (640_000, False), (40_000, True), (640_000, True)],
    ids=["pause", "long pause", "crash or short rollback", "long crash or rollback"],
)
def test_a_summary_names_any_hole_but_leaves_out_only_a_span_that_may_have_lost_readings(
    tmp_path, hole_ms, rebooted
):
    base = Offline(tmp_path, PAIR, TOTAL)
    base.logs[OTHER] = [reading for reading in base.logs[OTHER] if reading[0] < 260_000]
    base.take_batch([GAUGE, PROBE])
    base.take_log(OTHER, START_MS, 260_000)
    base.intake.take_fact(OTHER, Hole(OTHER, 260_000, 260_000 + hole_ms, rebooted))
    base.step()
    first = base.reports()[0]
    assert (first.missing, first.causes, first.excluded, first.final) == ([OTHER], ["hole"], (), True)
    assert first.gaps == ((OTHER, 260_000, MIDDLE_MS),) * rebooted
    assert base.rows(first) == base.truth(first) and first.provisional_rows == rebooted


def test_a_source_that_has_lost_part_of_a_window_is_not_asked_for_the_rest_for_ever(tmp_path):
    """It answers with a band wherever it is allowed to, and no band can settle the part that is lost."""
    base = Offline(tmp_path, PAIR, TOTAL)
    base.logs[OTHER] = [(ts, (100,)) for ts, _ in base.logs[OTHER] if ts >= 250_000]
    for node in (GAUGE, PROBE):
        base.take_log(node)
    base.intake.take_fact(OTHER, Hole(OTHER, 0, 250_000, True))
    for _ in range(3):
        if (need := base.step().get(OTHER)) and need.joins:
            failing = base.workload.failing_bands(need.joins)[OTHER]
            base.intake.take_fact(OTHER, Bounded(OTHER, *need[:2], failing))
        elif need:
            base.take_log(OTHER, *need[:2])
    assert not base.step()
    assert [(report.missing, report.final) for report in base.reports()] == [([OTHER], True), ([], True)]


def test_the_partner_of_a_long_dead_source_is_asked_only_until_what_it_holds_back_cannot_match(tmp_path):
    """The probe is wet for a while, and answers with a band for the rest, as a node does."""
    base = Offline(tmp_path, ("rain soil",), FLASH_FLOOD)
    base.take_log(PROBE, START_MS, 250_000)
    base.step(cut_off=[GAUGE])
    base.step(cut_off=[GAUGE], after_ms=log_ms(base) // 2)
    base.take_log(PROBE, *base.step(cut_off=[GAUGE])[PROBE][:2])  # which shows that it is there
    need = base.step(cut_off=[GAUGE])[PROBE]
    assert need[:2] == (250_000, END_MS), "before its log wraps"
    base.intake.take_fact(PROBE, Bounded(PROBE, *need[:2], base.workload.failing_bands(need.joins)[PROBE]))
    base.step(cut_off=[GAUGE])
    assert list(base.step(cut_off=[GAUGE])) == [GAUGE]
    base.take_log(GAUGE)
    base.step()
    assert [(r.status, r.total_rows) for r in first_windows(base)] == [("complete", 3), ("complete", 0)]


def test_a_sum_that_was_proved_is_judged_again_when_a_larger_copy_takes_the_place_of_its_batch(tmp_path):
    """The copy shares a source with the batch, so only one can count, and the first gauge is left out."""
    base = Offline(tmp_path, ("rain " * 5,), READINGS)
    base.take_batch([1, 2])
    for node, start_ms in ((3, START_MS), (4, START_MS), (5, MIDDLE_MS)):
        base.take_log(node, start_ms)
    base.step()
    base.take_batch([2, 3, 4])
    for _ in range(3):
        for index, need in base.step().items():
            base.take_log(index, *need[:2])
    assert [(r.status, base.rows(r)) for r in base.reports()] == [("complete", [(15,)])] * 2


FIELD = "rain soil rain", "soil rain", "soil rain"
JOINT = "r.mm > 8 AND s.saturation > r.mm + 85"
HOPPING = "HOPPING (SIZE 1 MINUTE, ADVANCE BY 30 SECONDS)"
QUERIES = {
    "listing": query(where=JOINT),
    "flags": FLAGS,
    "sum": TOTAL,
    "by gauge": query(select="r.node, count(*), max(s.saturation)", where=JOINT + " GROUP BY r.node"),
    "summary of matches": query(select="median(s.saturation), count(DISTINCT r.ts)", where=JOINT),
    "gauges that are flagged": query(select="count(DISTINCT r.node)", where=JOINT),
    "self-join": summary("q", "SELECT count(*) FROM rain a JOIN rain b ON a.mm <= b.mm AND b.x - a.x = 180"),
    "one table": READINGS,
    "flags in panes": summary("q", "SELECT DISTINCT node FROM rain WHERE mm > 8", HOPPING),
    "listing over a minute": query(where=JOINT, size_s=60),
    "flags over a minute": FLAGS.replace("30 SECONDS", "60 SECONDS"),
    "sum over a minute": TOTAL.replace("30 SECONDS", "60 SECONDS"),
    "flags that end in mid-round": FLAGS.replace("30 SECONDS", "40 SECONDS"),
    "sum that ends in mid-round": TOTAL.replace("30 SECONDS", "40 SECONDS"),
    "long window": summary("q", "SELECT sum(mm) FROM rain", "TUMBLING (SIZE 2 MINUTES)"),
}


def something_arrives(base, random, editions, bands):
    """All of it is true, and nothing else can be relied on."""
    node, edition = random.choice(base.sources), random.choice(editions)
    start_ms, end_ms = sorted(random.sample(range(START_MS, 360_001, 15_000), 2))
    if (luck := random.random()) < 0.7:
        nodes = [n for n in base.sources if edition.plan.periods_ms(edition.plan.number_of[n]) or luck < 0.6]
        round_ms = edition.plan.round_ms
        end_ms = random.randrange(START_MS + round_ms, 360_001, round_ms)
        held = bands if any(f.mode == Mode.BAND for f in edition.plan.running.values()) else None
        nodes = random.sample(nodes, random.randint(1, len(nodes)))
        before = base.joined(nodes, edition, end_ms - round_ms, held) if luck < 0.3 else None
        base.take_batch(nodes, edition, end_ms, held, before)
    elif luck < 0.9:
        base.take_log(node, start_ms, end_ms)
    elif readings := base.log(node, start_ms, end_ms):
        base.intake.take_fact(node, Bounded(node, start_ms, end_ms, band.around(v for _, v in readings)))


def check(base, report, is_summary):
    rows = base.rows(report)
    assert {*report.excluded, *(gap.node for gap in report.gaps)} <= set(report.missing)
    if is_summary:
        assert rows == base.truth(report, report.excluded, report.gaps), report
    else:
        assert Counter(base.truth(report, without=report.missing)) <= Counter(rows), report
        assert Counter(rows) <= Counter(base.truth(report)), report


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.parametrize("usual_ms", [30_000, 60_000])
def test_every_report_is_right_whatever_copies_plans_and_restarts_come_in_whatever_order(
    name, tmp_path, usual_ms
):
    statuses = Counter()
    for seed in range(12):
        random, folder = Random(f"{name} {seed}"), tmp_path / str(seed)
        folder.mkdir()
        base = Offline(folder, FIELD, QUERIES[name])
        base.now_ms, levels = 361_000, {"rain": [0, 0, 81, 90, 110], "soil": [400, 400, 945, 950, 990]}
        base.measure(lambda kind, node, ts, levels=levels, random=random: random.choice(levels[kind]))
        plans = ("at-base", usual_ms), *(("path", ms) for ms in (60_000, usual_ms, 30_000, 15_000))
        editions = [base.edition(*plan) for plan in plans]
        bands = {node: ((0, random.choice([80, 90, 945, 990])),) for node in base.sources}
        for node, given in bands.items():
            base.subscriptions.give(node, 0, given)
        for _ in range(40):
            something_arrives(base, random, editions, bands)
            if random.random() < 0.4:
                base.step(
                    random.sample(base.sources, random.randint(0, 3)), random.choice([200, 9_000]), 360_000
                )
            if random.random() < 0.05:
                base.restart()
        for _ in range(8):
            for index, need in base.step(after_ms=2_000, end_ms=360_000).items():
                base.take_log(index, *need[:2])
        reports, asked = base.reports(), base.catalog.owing[0].query
        for report in reports:
            check(base, report, asked.is_summary)
        owed = list(range(START_MS, 360_001 - asked.size_ms, asked.advance_ms))
        assert [r.window_start for r in reports if r.revision == 0] == owed
        assert sorted(r.window_start for r in reports if r.status == "complete") == owed
        statuses.update(report.status for report in reports)
    assert statuses["incomplete"], "no window was ever in doubt"


def failing_with(base, monkeypatch, error) -> list:
    """A list that grows with each try."""
    tries = []

    def answer(*_):
        tries.append(base.now_ms)
        raise error

    monkeypatch.setattr(base.catalog.running[0].answerer, "answer", answer)
    return tries


def test_a_window_that_was_passed_over_is_tried_later_and_one_that_overran_is_not(tmp_path, monkeypatch):
    base = Offline(tmp_path, PAIR, summary("middle", "SELECT median(mm) FROM rain"))
    base.take_log(GAUGE, START_MS, 600_000)
    with monkeypatch.context() as patch:
        patch.setattr(overruns.Overruns, "passes_over", lambda _, start_ms: start_ms > START_MS)
        failing_with(base, patch, QueryFailed("it needs more than 15 s of processor time"))
        base.step(after_ms=300_000, end_ms=600_000)
    assert [r.failure for r in base.reports()[1:]] == [overruns.PASSED_OVER] * 11
    base.step(after_ms=600_000)
    assert [(r.window_start, r.status) for r in base.reports()[12:]] == [
        (start_ms, "complete") for start_ms in range(MIDDLE_MS, 600_000, 30_000)
    ]
    assert not base.windows.has_backlog


def test_a_window_that_crashes_the_sandbox_is_tried_ever_more_rarely_and_never_given_up(
    tmp_path, monkeypatch
):
    base = Offline(tmp_path, PAIR, summary("middle", "SELECT median(mm) FROM rain"))
    base.take_log(GAUGE)
    with monkeypatch.context() as patch:
        tries = failing_with(base, patch, QueryFailed(CRASHED))
        for _ in range(100):
            base.step(after_ms=10_000)
        assert 4 <= len(tries) <= 16 and len(base.reports()) == 2
        for _ in range(5):
            base.step(after_ms=log_ms(base))
    for _ in range(3):
        base.step(after_ms=600_000)
    assert [r.status for r in first_windows(base)] == ["complete"] * 2


def test_few_failed_windows_of_a_query_wait_for_an_answer_at_once(tmp_path, monkeypatch):
    """Each holds its readings, and may take 15 s."""
    monkeypatch.setattr(windows, "FAILED_AT_ONCE", 3, raising=False)
    base = Offline(tmp_path, PAIR, summary("middle", "SELECT median(saturation) FROM soil"))
    base.take_log(PROBE, START_MS, 600_000)
    tries = failing_with(base, monkeypatch, QueryFailed("it needs more than 15 s of processor time"))
    base.step(cut_off=[OTHER], after_ms=300_000, end_ms=600_000)
    base.step(cut_off=[OTHER])
    base.windows._publisher._workers = workers = ByHand()
    tries.clear()
    base.take_log(OTHER, START_MS, 600_000)
    for _ in range(4):
        base.step()
        base.step()
        assert len(workers.queued) == 3
        workers.finish()
        base.windows.publish_answered(base.now_ms, base.standing())
    assert len(tries) == 12 and not base.windows.has_backlog


def test_a_window_that_always_crashes_the_sandbox_keeps_no_later_one_evicted(tmp_path, monkeypatch):
    monkeypatch.setattr(Eviction, "_longest_slice_ms", lambda _: 30_000)
    base = Offline(tmp_path, PAIR, summary("middle", "SELECT median(mm) FROM rain"))
    base.take_log(GAUGE)
    crashing, answer = {START_MS, MIDDLE_MS}, publisher._answer

    def crash(statement, *rest):
        if statement.start_ms in crashing:
            return failed(CRASHED, True, 0, None)
        return answer(statement, *rest)

    monkeypatch.setattr(publisher, "_answer", crash)
    for _ in range(5):
        base.step(after_ms=log_ms(base))
    crashing.remove(MIDDLE_MS)
    for _ in range(20):
        base.step(after_ms=600_000)
    assert [r.status for r in first_windows(base)] == ["incomplete", "complete"]


def test_at_the_deadline_a_source_that_is_long_unheard_is_named_before_a_partner_that_is_suspected(tmp_path):
    base = Offline(tmp_path, PAIR, FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.step()
    base.now_ms, standing = base.windows.next_deadline_ms, base.standing()
    standing.reachable[GAUGE] = False
    base.windows.settle(base.now_ms, standing._replace(failed_ms=np.where(standing.reachable, -1, END_MS)))
    assert said(base)[0] == (START_MS, {OTHER: "late"})
