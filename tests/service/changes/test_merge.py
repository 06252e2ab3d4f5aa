"""A lost change is set aside only if one that was made meanwhile contradicts it."""

import pytest

from meshjoin.alarms.findings import Match, Site
from meshjoin.alarms.model import Rule, Severity
from meshjoin.alarms.register import Cause, Register
from meshjoin.base.marks import edits
from meshjoin.query.marks import Mark, marks_of
from tests.support.mesh import summary
from tests.support.site_changes import change, hear, node_4, set_rule
from tests.support.site_losses import by_a_snapshot
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10, Gateway()) as life:
        hear(life)
    return site


def diverged(site, lost, own, found, shared=()):
    """What is `found` once the two have met, and whether they clashed. A second loss changes nothing."""
    with life_of(site, 20, gateway := Gateway()) as life:
        for step in shared:
            step(life)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        for step in lost:
            step(life)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        for step in own:
            step(life)
        life.meet(gateway)
        outcome = found(life), "Not put back" in life.notices
    lose()
    with life_of(site, 500, gateway) as life:
        assert found(life) == outcome[0]
    return outcome


def editing(how, *arguments):
    def step(life):
        edit = how(*arguments, life.base.catalog.deployment_with(None), life.now_ms)
        assert not life.base.catalog_api.load_table(life.now_ms, edit.name, edit.lookup).reason

    return step


def bad(start_ms, end_ms):
    return editing(edits.make, Mark(3, 0, "", start_ms, end_ms))


def doubled(start_ms, end_ms):
    return editing(edits.make, Mark(3, 0, "", start_ms, end_ms, "", "2"))


def ended(end_ms):
    return editing(edits.end, "3-1", end_ms)


def spans(life):
    catalog = life.base.catalog
    deployment = catalog.entry(catalog.latest("flash_flood").id).deployment
    return {each.number: (each.start_ms, each.end_ms) for each in marks_of(deployment)}


@pytest.mark.parametrize(
    ("lost", "own", "expected", "do_clash"),
    [
        ([bad(20, 30)], [bad(40, 50)], {1: (0, 10), 2: (40, 50), 3: (20, 30)}, False),
        ([bad(20, 30)], [bad(20, 30)], {1: (0, 10), 2: (20, 30)}, False),
        ([bad(20, 30)], [bad(25, 35)], {1: (0, 10), 2: (25, 35), 3: (20, 30)}, False),
        ([ended(15)], [bad(40, 50)], {1: (0, 15), 2: (40, 50)}, False),
        ([editing(edits.undo, "3-1", "ada"), doubled(0, 10)], [ended(5)], {2: (0, 10)}, False),
        ([ended(15), bad(20, 30)], [ended(5)], {1: (0, 5), 2: (20, 30)}, True),
        ([bad(20, 30), bad(40, 50)], [doubled(25, 35)], {1: (0, 10), 2: (25, 35), 3: (40, 50)}, True),
    ],
    ids=["apart", "repeated", "both bad", "an end", "undone", "two ends", "bad or good"],
)
def test_the_marks_of_one_node_come_together(site, lost, own, expected, do_clash):
    assert diverged(site, lost, own, spans, shared=[bad(0, 10)]) == (expected, do_clash)


def moved(x):
    return lambda life: change(life, lambda fleet: fleet.move(4, (x, 0)))


def refitted(life):
    change(life, lambda fleet: fleet.fit_battery(4))


def retired(life):
    change(life, lambda fleet: fleet.retire(4))


@pytest.mark.parametrize(
    ("lost", "own", "expected", "do_clash"),
    [
        ([moved(310)], [refitted], (310, 410_000, False), False),
        ([refitted], [moved(320)], (320, 100_000, False), False),
        ([retired], [moved(320)], (320, 0, True), False),
        ([moved(310), refitted], [moved(320)], (320, 100_000, False), True),
    ],
    ids=["a move", "a battery", "a retirement", "two moves"],
)
def test_so_do_changes_to_its_position_battery_and_service(site, lost, own, expected, do_clash):
    def state(life):
        return node_4(life).x, node_4(life).fitted_ms, node_4(life).is_absent

    assert diverged(site, lost, own, state) == (expected, do_clash)


def test_a_lost_rule_that_does_not_fit_withdraws_no_alarm(site):
    def raised(life):
        worst, site = (60_000, Match(Severity.WARNING)), Site("all", None, [3], 0, 0)
        with life.base.store.transaction(life.now_ms):
            Register(life.base.store).begin(
                Cause(life.now_ms), "flash_flood", Rule(), (), site, [worst], since_ms=60_000, late=False
            )

    def set_anew(life):
        life.base.alarms.remove_rule(Cause(life.now_ms), "flash_flood")
        set_rule(life, "flash_flood", place=("gauge",))

    def replaced(life):
        text = summary("flash_flood", "SELECT count(*) AS n FROM rain")
        assert life.base.catalog_api.replace(life.now_ms, text).admitted

    with life_of(site, 20, gateway := Gateway()) as life:
        set_rule(life, "flash_flood")
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        set_anew(life)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        replaced(life)
        raised(life)
        life.meet(gateway)
        assert (
            "here: alarm rule flash_flood" in life.notices and life.base.alarms.rule("flash_flood") == Rule()
        )
        assert len(Register(life.base.store).all()) == 1


def test_a_mark_that_came_back_once_comes_back_again_from_the_journal_that_it_was_merged_into(site):
    lose, first, last = by_a_snapshot(site), Gateway(), Gateway()
    with life_of(site, 100, first) as life:
        bad(0, 10)(life)
    lose()
    with life_of(site, 200, last) as life:
        bad(20, 30)(life.at(210))
        life._speak()
        stale = Gateway(kept=last.safe.kept)
        life.meet(first)
    lose()
    with life_of(site, 300, stale) as life:
        bad(40, 50)(life.at(310))
        life.meet(first)
        assert sorted(spans(life).values()) == [(0, 10), (20, 30), (40, 50)]
