"""A flood's summary changes nothing that is told, and keeps a window's cost from growing with its flood."""

from collections import Counter
from contextlib import closing
from random import Random

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.findings import Match, Site
from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Rule, Severity
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.summaries import Summaries
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import QUIET, Verdict, Window
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.store.store import Store
from tests.support.known_issues import known_issue, promised
from tests.support.watched import gauge, rain, watching

HERE, WINDOW_MS = (1,), 30_000
LEVELS = dict(zip("awsx", Severity, strict=True))


class Desk:
    """Each window is a letter: a severity, `.` for no row, or `?` for a missing source."""

    judge = Judge

    def __init__(self, folder, **rule):
        folder.mkdir()
        self.store, self.rule = (
            Store(folder / "store", durable=False, now_ms=0),
            Rule(place=["node"], value="v", **rule),
        )
        self.register, self.count = Register(self.store), 0

    def close(self):
        self.store.close()

    def at(self, number):
        timeline = Timeline(self.store, "wet", self.rule, ((number + 1) * WINDOW_MS, 1))
        site = Site("Mill", None, [1])
        return timeline, self.judge(self.register, Cause(0), timeline, lambda *_: site, lambda _: TS_LIMIT_MS)

    def report(self, number, letter, value=10.0):
        start_ms, self.count = number * WINDOW_MS, max(self.count, number + 1)
        matches = {HERE: Match(LEVELS[letter], value)} if letter in LEVELS else {}
        doubts = {(): "it lacks node 1"} if letter == "?" else {}
        with self.store.transaction():
            self.at(number)[1].take(
                Window(start_ms + WINDOW_MS, 1, start_ms, start_ms, doubts=doubts, matches=matches)
            )

    def live(self, letters):
        for letter in letters:
            self.report(self.count, letter)

    def examine(self, number):
        """It is quiet, and clears the alarm if it ends the newest calm."""
        with self.store.transaction():
            timeline, judge = self.at(number)
            if timeline[0].verdict(HERE) is Verdict.UNEXAMINED:
                judge.take_examination({HERE: QUIET})
            timeline, judge = self.at(self.count - 1)
            calm = [timeline.get(-at) for at in range(self.rule.clear_after)]
            if self.register.of("wet") and all(each and each.verdict(HERE) is Verdict.QUIET for each in calm):
                judge.clear(HERE, 0)
                timeline.save()

    def told(self):
        return [(each.change, each.alarm) for each in self.store.read(records.events)], self.register.all()


def play(desk, seed):
    draw = Random(seed)
    letters = draw.choice(["www.?", "wwwwas..??", "awsx..?", "wwwwwwwws.", "w???.s"])
    for _ in range(150):
        earlier, kind = draw.randrange(desk.count or 1), draw.random()
        if kind < 0.5 or not desk.count:
            desk.report(desk.count, draw.choice(letters), draw.randrange(100))
        elif kind < 0.75:
            desk.report(earlier, draw.choice(letters), draw.randrange(100))
        else:
            desk.examine(draw.choice([earlier, desk.count - 1, max(desk.count - 2, 0)]))
    return desk.told()


def drawn_rule(seed):
    return {"raise_after": 1 + seed % 3, "clear_after": 1 + seed // 3 % 4}


@pytest.mark.parametrize("seed", range(24))
def test_the_same_is_told_as_if_each_flood_were_read_whole(tmp_path, monkeypatch, seed):
    with closing(Desk(tmp_path / "summed", **drawn_rule(seed))) as desk:
        summed = play(desk, seed)
    monkeypatch.setattr(Summaries, "touching", lambda *_: [])
    with closing(Desk(tmp_path / "whole", **drawn_rule(seed))) as desk:
        assert summed == play(desk, seed) and summed[0]


@pytest.fixture
def desk(tmp_path):
    with closing(Desk(tmp_path / "desk")) as desk:
        yield desk


def end_it(desk):
    desk.live("..")
    for number in desk.count - 2, desk.count - 1:
        desk.examine(number)


def revise_an_outage(desk):
    desk.live("?" * 20 + "ww")
    for number in range(desk.count - 22, desk.count - 2):
        desk.report(number, "ws.."[number % 4])


@pytest.mark.parametrize("step", [lambda desk: desk.live("w.wx"), end_it, revise_an_outage])
def test_no_step_reads_a_long_flood_back_to_its_start(desk, monkeypatch, step):
    desk.live("ww." * 200 + "w")
    read, unpacked = set(), Window.unpacked
    monkeypatch.setattr(
        Window, "unpacked", lambda *given: read.add((each := unpacked(*given)).end_ms) or each
    )
    step(desk)
    assert min(read) > 400 * WINDOW_MS


def test_an_alarm_has_its_floods_peak_even_if_that_is_learnt_after_its_end(desk):
    for number, value in enumerate([20, 95, 11]):
        desk.report(number, "w", value)
    [alarm] = desk.register.all()
    assert (alarm.value, alarm.peak, alarm.peak_ms) == (11, 95, 2 * WINDOW_MS)
    desk.live("?w")
    end_it(desk)
    desk.report(3, "w", 99)
    assert [change for change, _ in desk.told()[0]] == ["raised", "cleared"]
    assert desk.register.numbered(alarm.alarm).peak == 99


def test_an_outages_revisions_are_judged_over_many_turns(monkeypatch):
    mesh, turns, take = watching(gauge()), Counter(), Judge.take
    mesh.base.turn.clock = lambda: 0.06 * turns.total()  # as if each window took that long to judge

    def counted(judge, *given):
        turns[mesh.simulation.now_ms] += 1
        take(judge, *given)

    monkeypatch.setattr(Judge, "take", counted)
    mesh.fault("partition", 1, for_s=600)
    rain(mesh, 9, 1_000)
    assert sum(each.revision > 0 for each in mesh.reports()) > 15 and max(turns.values()) <= 4
    mesh.keeps_every_promise()


@known_issue("wide-flood-has-long-turns")
def test_a_revision_does_not_walk_through_the_rest_of_its_outage_for_each_place(desk, monkeypatch):
    desk.live("w" * 5 + "?" * 50 + "w")
    marks, mark = [], Judge._mark
    monkeypatch.setattr(Judge, "_mark", lambda *given: marks.append(given) or mark(*given))
    desk.report(5, "w")
    promised(len(marks) < 20, f"it looked at {len(marks)} windows")
