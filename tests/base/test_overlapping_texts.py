"""The judge of a twice shortened alarm, whichever order a cut-off gauge's windows are revised in."""

from contextlib import closing

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.findings import Match, Site
from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Rule, Severity
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import QUIET, Window
from meshjoin.store.store import Store

PLACE, SITE = (2,), Site("Weir", None, [2])
RULE = Rule(place=["node"])
LONG = {"first": (0, 1, 14), "second": (8, 9, 14)}  # each text's last window: start, where filed, end
WINDOWS = {**LONG, **{end: (end - 1, end, end) for end in range(2, 19) if end != 9}}


def pages(folder, wet, order, rule=RULE):
    """The windows in `order` are unknown at first, and are then revised in that order."""
    with closing(Store(folder / "base.sqlite", durable=False, now_ms=0)) as store:
        register = Register(store)

        def report(name, is_known):
            start, filed, end = WINDOWS[name]
            is_wet = is_known and any(start < each <= end for each in wet)
            matches = {PLACE: Match(Severity.WARNING)} if is_wet else {}
            doubts = {} if is_known else {(): "cut off"}
            window = Window(filed, 1, start, start, end * (filed < end), doubts=doubts, matches=matches)
            with store.transaction():
                timeline = Timeline(store, "wet", rule, window.key)
                judge = Judge(register, Cause(20), timeline, lambda *_: SITE, lambda _: 0)
                judge.take(window)
                if is_known and not is_wet:
                    judge.take_examination({PLACE: QUIET})

        for name in sorted(WINDOWS, key=lambda name: WINDOWS[name][2]):
            report(name, name not in order)
        for name in order:
            report(name, True)
        return sum(each.change in ("raised", "escalated") for each in store.read(records.events))


@pytest.mark.parametrize(
    "wet, order",
    [
        ([11, 12], [11, 12, 4, 6, "first", 7, "second", 10, 3, 5, 8]),
        ([12], [5, 6, 7, 8, "second", 10, 11, "first", 3, 4]),
        ([12, 13, 14], ["second", "first", 11, 13, 10, 12, 14]),
        ([14, 15], [8, "second", 10, 11, 12, "first", 2, 3, 4, 5, 6, 7]),
    ],
)
def test_one_flood_is_told_once(tmp_path, wet, order):
    assert pages(tmp_path, wet, order) == 1


@pytest.mark.parametrize(
    "wet, order",
    [
        ([2, 7, 8], [*range(10, 19), "first", *range(2, 9), "second"]),
        ([2, 11, 12], [*range(4, 9), *range(10, 15), "first", "second", 2, 3]),
        ([7, 8, 14], [11, "second", 8, 6, 5, 2, "first", 4, 12, 3, 7, 13, 14, 10]),
    ],
)
def test_a_long_windows_page_does_not_stand_for_two_floods(tmp_path, wet, order):
    assert pages(tmp_path, wet, order) == 2


def test_two_floods_are_told_once_each(tmp_path):
    assert pages(tmp_path, [3, 4, 13, 14], [10, "second", 6, 8, "first", 7, 5]) == 2
