"""Each probe saves three readings of 97.0 in a window, and the gauge three of 9.5."""

from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE, PROBE, Entry

FIRM, PROVISIONAL = False, True
TOTALS = "SELECT count(*), sum(saturation), avg(saturation) / 7 FROM soil"
BOTH, ONE = (6, Decimal(582), 97 / 7), (3, Decimal(291), 97 / 7)


@pytest.fixture
def totals(run):
    return run.asking(TOTALS, [(*BOTH, FIRM)], is_summary=True)


def without_the_far_probe(run, rows, until_ms=230_000, kind="sleep"):
    """The window from 150 s is first answered without it. Returns that report."""
    run.suffer(kind, FAR_PROBE, 180_000, 188_000)
    run.hold_back(150_000, [FAR_PROBE], until_ms)
    first = run.window(150_000)
    first.rows, first.overrides = rows, {"excluded": [FAR_PROBE]}
    return first


def test_an_honest_summary_holds(totals):
    assert totals.holds()


@pytest.mark.parametrize(
    ("select", "rows"),
    [
        ("SELECT max(epoch_ms(ts))::DATE FROM rain", [("1970-01-01",)]),
        ("SELECT geomean(mm) FROM rain", [(9.5,)]),
        ("SELECT node FROM soil ORDER BY saturation DESC, node DESC, ts LIMIT 1", [(FAR_PROBE,)]),
        ("SELECT DISTINCT ON (kind) node FROM soil ORDER BY kind, node", [(PROBE,)]),
        ("SELECT DISTINCT rank() OVER (ORDER BY node) FROM soil", [(1,), (4,)]),
        ("SELECT node FROM nodes WHERE node > 0 AND node NOT IN (SELECT node FROM soil)", [(GAUGE,)]),
        ("SELECT kind FROM rain UNION SELECT kind FROM soil", [("rain",), ("soil",)]),
        ("WITH rain AS (FROM soil) SELECT max(saturation) FROM rain", [(97,)]),
        ("SELECT node FROM rain GROUP BY node HAVING max(ts) - min(ts) = INTERVAL 20 SECONDS", [(GAUGE,)]),
        (
            "SELECT node FROM rain GROUP BY 1 "
            "HAVING epoch_ms(max(ts)) - epoch_ms(min(ts)) = INTERVAL 20 SECONDS",
            [(GAUGE,)],
        ),
        (
            "SELECT DISTINCT s.node, r.node FROM soil s LEFT JOIN rain r ON ST_DWithin(r.pos, s.pos, 200)",
            [(PROBE, GAUGE), (FAR_PROBE, None)],
        ),
        (
            "SELECT DISTINCT node FROM soil s WHERE NOT EXISTS (FROM rain r WHERE r.x + 200 = s.x)",
            [(FAR_PROBE,)],
        ),
    ],
)
def test_every_kind_of_summary_is_judged_as_one(run, select, rows):
    run.asking(select, [(*row, FIRM) for row in rows], is_summary=True)
    assert run.holds()
    run.window(150_000).rows.pop()
    assert run.breaks(Promise.NEVER_PARTIAL, "window to 180 s, revision 0: 1 rows lacking")


def test_a_summary_must_say_which_rows_are_provisional(run):
    assert run.asking(TOTALS, [BOTH]).breaks(Promise.EXACT, "do not end with the boolean")


@pytest.mark.parametrize(
    ("row", "is_true"),
    [
        ((6, Decimal(582), 97 / 7 * (1 + 1e-10)), True),
        ((6, Decimal(582), 97 / 7 * (1 + 1e-7)), False),
        ((6, Decimal("582.1"), 97 / 7), False),
        ((6, None, 97 / 7), False),
    ],
)
def test_doubles_must_agree_to_eight_digits_and_all_else_exactly(totals, row, is_true):
    totals.window(150_000).rows = [(*row, FIRM)]
    assert totals.holds() if is_true else totals.breaks(Promise.EXACT, "false or repeated")


def test_a_row_may_not_come_twice(totals):
    totals.window(150_000).rows *= 2
    assert totals.breaks(Promise.EXACT, "false or repeated")


def test_a_revision_replaces_the_report_before_it(totals):
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)])
    assert totals.holds()


def test_a_revision_restates_the_rows_that_have_not_changed(run):
    run.asking("SELECT node FROM soil GROUP BY node", [(PROBE, FIRM), (FAR_PROBE, FIRM)], is_summary=True)
    without_the_far_probe(run, [(PROBE, FIRM)])
    assert run.holds()
    run.entries[-1].rows = [(FAR_PROBE, FIRM)]
    assert run.breaks(Promise.NEVER_PARTIAL, "revision 1: 1 rows lacking")


def test_a_row_that_an_excluded_node_changes_is_provisional(totals):
    without_the_far_probe(totals, [(*ONE, FIRM)])
    assert totals.breaks(Promise.EXACT, "not provisional, and not true")


def test_an_excluded_node_is_left_out_altogether(totals):
    without_the_far_probe(totals, [(4, Decimal(388), 97 / 7, PROVISIONAL)])
    assert totals.breaks(Promise.EXACT, "false or repeated")


def test_a_complete_report_has_no_provisional_row(totals):
    totals.window(150_000).rows = [(*BOTH, PROVISIONAL)]
    assert totals.breaks(Promise.NEVER_PARTIAL, "has provisional rows")


def test_an_excluded_node_is_named(totals):
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)]).missing = [PROBE]
    totals.schedule("sleep", PROBE, 200_000, 201_000)
    assert totals.breaks(Promise.NEVER_PARTIAL, f"excludes {FAR_PROBE} without naming")


@pytest.mark.parametrize(
    ("kind", "excused"),
    [("crash", True), ("wipe", True), ("rollback", True), ("pause", False), ("sleep", False)],
)
def test_only_a_gap_that_ends_in_a_reboot_keeps_a_node_excluded_once_it_is_back(totals, kind, excused):
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)], until_ms=None, kind=kind)
    assert totals.holds() if excused else not is_excused(totals)


def is_excused(run):
    complaints = run.verdict().broken().get(Promise.NOT_LOST, [])
    return not any(f"still excludes {FAR_PROBE}" in each for each in complaints)


@pytest.mark.parametrize("cut", ["crash", "wipe", "rollback"])
@pytest.mark.parametrize(
    ("others", "excused"),
    [
        ([("crash", 50_000, 138_000)], True),
        ([("crash", 50_000, 137_999)], False),
        ([("crash", 30_000, 138_000)], True),
        ([("crash", 50_000, 100_000), ("pause", 100_000, 138_000)], True),
        ([("crash", 50_000, 100_000), ("pause", 100_001, 138_000)], False),
        ([("sleep", 50_000, 138_000)], False),
    ],
    ids=["held", "back too soon", "around", "held twice", "ran between", "only asleep"],
)
def test_a_gap_excuses_windows_until_the_node_first_runs_again(totals, cut, others, excused):
    """The window starts at 150 s. A period and the slack before that is 138 s."""
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)], until_ms=None, kind="pause")
    for kind, start_ms, end_ms in [(cut, 40_000, 60_000), *others]:
        totals.schedule(kind, FAR_PROBE, start_ms, end_ms)
    assert is_excused(totals) == excused


@pytest.mark.parametrize(
    ("kind", "start_ms", "back_ms", "excused"),
    [
        ("crash", 200_000, 0, True),
        ("crash", 200_001, 0, False),
        ("rollback", 400_000, 200_000, True),
        ("rollback", 400_000, 199_999, False),
        ("wipe", 400_000, 0, True),
        ("wipe", 900_000, 0, False),
    ],
    ids=["at once", "logged between", "back to it", "not back to it", "wiped", "wiped too late"],
)
def test_a_pause_excuses_a_window_if_the_log_holds_nothing_between_it_and_a_reboot(
    totals, kind, start_ms, back_ms, excused
):
    """The pause ends at 188 s. A period and the slack after that is 200 s."""
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)], until_ms=None, kind="pause")
    totals.schedule(kind, FAR_PROBE, start_ms, start_ms + 5_000, back_ms)
    assert is_excused(totals) == excused


def test_gaps_with_readings_between_them_are_not_one_however_slowly_another_table_is_sampled(totals):
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)], until_ms=None, kind="pause")
    totals.suffer("crash", FAR_PROBE, 300_000, 305_000)
    deployment = totals.scenario.deployment
    tables = deployment.settings.tables
    tables["rain"] = replace(tables["rain"], period_ms=110_000)
    assert not is_excused(totals)


def test_a_node_with_a_hole_stays_named_but_not_excluded(totals):
    without_the_far_probe(totals, [(*ONE, PROVISIONAL)], until_ms=None, kind="crash")
    totals.entries.append(Entry(150_000, 230_000, [(*BOTH, PROVISIONAL)], [FAR_PROBE]))
    assert totals.holds()


def deafen(run, node):
    run.frames = [frame for frame in run.frames if node not in (frame.src, frame.dst)]
    return run


def test_the_base_cannot_count_readings_that_it_never_heard_of(totals):
    assert deafen(totals, FAR_PROBE).breaks(Promise.OVER_THE_AIR, "vouches for an answer that changes")


@pytest.mark.parametrize(("aggregate", "saying"), [("max", "highest"), ("min", "lowest")])
def test_a_lucky_guess_is_no_proof(run, aggregate, saying):
    run.asking(f"SELECT {aggregate}(saturation) FROM soil", [(97, FIRM)], is_summary=True)
    assert deafen(run, FAR_PROBE).breaks(Promise.OVER_THE_AIR, f"measure the {saying} values")


def test_no_word_is_needed_from_a_node_that_cannot_matter(run):
    run.asking("SELECT max(saturation) FROM soil WHERE bank > 0", [(97, FIRM)], is_summary=True)
    assert deafen(run, FAR_PROBE).holds()


def test_a_query_that_fails_on_the_saved_readings_has_no_answer(totals):
    (query,) = totals.scenario.queries
    failing = replace(query, sql=query.sql.replace("count(*)", "max(kind::INTEGER)"))
    totals.scenario = replace(totals.scenario, queries=(failing,))
    assert totals.breaks(Promise.EXACT, "has no true answer")
