"""Each probe saves three readings of 97.0 in a window, and the gauge three of 9.5."""

from dataclasses import replace
from decimal import Decimal

import pyarrow.parquet as pq
import pytest

from meshjoin.verify.verdict import verify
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


def with_a_gap(run, start_ms, end_ms, readings, kind="crash", is_named=True):
    """The far probe samples at 159, 169 and 179 s, and is down for a moment soon after the window starts."""
    run.suffer(kind, FAR_PROBE, 160_000, 161_000)
    for entry in (run.window(120_000), run.window(150_000)):
        entry.missing = [FAR_PROBE] * is_named
    entry.rows = [(readings, Decimal(97 * readings), 97 / 7, PROVISIONAL if is_named else FIRM)]
    entry.overrides = {"gaps": [{"node": FAR_PROBE, "start": start_ms, "end": end_ms}]}
    return run


@pytest.mark.parametrize(
    ("start_ms", "end_ms", "readings"),
    [
        (159_001, 161_000, 6),
        (159_000, 161_000, 5),
        (159_001, 169_000, 6),
        (159_001, 169_001, 5),
        (0, 165_000, 5),
    ],
)
def test_a_gap_takes_the_readings_from_its_start_until_just_before_its_end(
    totals, start_ms, end_ms, readings
):
    assert with_a_gap(totals, start_ms, end_ms, readings).holds()
    totals.window(150_000).rows = [(11 - readings, Decimal(97 * (11 - readings)), 97 / 7, PROVISIONAL)]
    assert totals.breaks(Promise.EXACT, "false or repeated")


def test_a_node_with_a_gap_is_named(totals):
    with_a_gap(totals, 159_001, 161_000, 6, is_named=False)
    assert totals.breaks(Promise.NEVER_PARTIAL, f"has gaps of {FAR_PROBE} without naming")


def test_a_row_that_a_gap_changes_is_provisional(totals):
    with_a_gap(totals, 159_000, 161_000, 5).window(150_000).rows = [(5, Decimal(485), 97 / 7, FIRM)]
    assert totals.breaks(Promise.EXACT, "not provisional, and not true")


def test_a_pause_puts_no_reading_in_doubt(totals):
    with_a_gap(totals, 159_000, 161_000, 5, kind="pause")
    assert totals.breaks(Promise.NOT_LOST, f"leaves out sound readings of {FAR_PROBE}")


def test_a_listing_has_no_gaps(run):
    run.window(150_000).overrides = {"gaps": [{"node": PROBE, "start": 150_000, "end": 151_000}]}
    assert run.breaks(Promise.NEVER_PARTIAL, "is of a listing, and has gaps")


@pytest.mark.parametrize(("boot_ms", "is_near"), [(107_000, True), (106_999, False)])
def test_only_readings_within_a_minute_and_a_period_of_a_reboot_may_stay_left_out(totals, boot_ms, is_near):
    """The last is at 179 s, and the slack is 2 s. The pause is only a reason to name the probe."""
    with_a_gap(totals, 150_000, 180_000, 3, kind="pause").schedule("crash", FAR_PROBE, 100_000, boot_ms)
    assert totals.holds() if is_near else totals.breaks(Promise.NOT_LOST, "leaves out sound readings")


@pytest.mark.parametrize("how", ["excluded", "gaps"])
def test_the_first_report_of_a_long_window_keeps_a_node_whose_reboot_is_long_past(run, how):
    """It is put right a second later, which is too late."""
    run.asking("SELECT count(*) FROM soil", [], is_summary=True)
    (query,) = run.scenario.queries
    sql = query.sql.replace(
        "TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 840 SECONDS, ADVANCE BY 120 SECONDS)"
    )
    run.scenario = replace(run.scenario, queries=(replace(query, sql=sql),))
    run.suffer("crash", FAR_PROBE, 160_000, 161_000)

    def report(at_ms, readings, **left_out):
        overrides = {"window_end": 960_000} | left_out
        return Entry(120_000, at_ms, [(readings, PROVISIONAL)], [FAR_PROBE], overrides)

    def gaps(start_ms, end_ms):
        return [{"node": FAR_PROBE, "start": start_ms, "end": end_ms}]

    run.entries = [report(971_000, 168, gaps=gaps(159_001, 161_000))]
    assert run.holds()
    run.entries += [report(970_000, 84, **{how: [FAR_PROBE] if how == "excluded" else gaps(0, 960_000)})]
    assert run.breaks(Promise.NOT_LOST, f"revision 0: still leaves out sound readings of {FAR_PROBE}")
    if how == "excluded":  # as a release with no gaps had to
        run.entries.pop(0)
        run.write()
        pq.write_table(pq.read_table(path := run.folder / "reports.parquet").drop_columns("gaps"), path)
        assert verify(run.scenario, run.folder).ok


@pytest.mark.parametrize(("start_ms", "readings"), [(150_000, 3), (160_000, 4)])
def test_no_word_is_needed_of_a_gap_at_the_end_but_it_is_of_what_comes_before(totals, start_ms, readings):
    """The last word of the far probe left it at 154 s."""
    first = without_the_far_probe(totals, [(readings, Decimal(97 * readings), 97 / 7, PROVISIONAL)])
    first.overrides = {"gaps": [{"node": FAR_PROBE, "start": start_ms, "end": 180_000}]}
    assert totals.holds() if readings == 3 else totals.breaks(Promise.OVER_THE_AIR, "vouches for an answer")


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
