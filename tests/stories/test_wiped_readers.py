"""After a wipe of the base, each reader gets just the windows whose last word it lacks, whenever it comes."""

import json
import shutil
from random import Random

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.base.results import retelling
from meshjoin.base.results.archive import Archive
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.arrears import Arrears, Lost
from meshjoin.store.errors import Removed
from meshjoin.verify.verdict import verify
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, TOTAL, complete, line_of, query, summary
from tests.support.wiped_readers import Reader, firsts_s, in_a_storm, reader_at

SLIDING = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"


def rows_of_lost(mesh, report, whole_window=True):
    """The report whose rows a reader is given, or why there is none."""
    archive = Archive(mesh.folder / STORE_NAME, mesh.deployment)
    arrears = Arrears(archive, lambda lack: lack(mesh.base, mesh.simulation.now_ms), bool)
    try:
        return arrears.with_rows_of(report.report, whole_window)
    except Lost as error:
        return str(error)


def wiped(mesh, at_s, for_s=10):
    mesh.run_to(at_s).fault("wipe", 0, for_s=for_s)
    return mesh.run_to(at_s + for_s + 1)


@pytest.mark.parametrize("limit", [1, 1_000])
def test_readers_at_any_places_each_get_every_window_once_and_in_order(limit):
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_500)
    readers = [Reader(mesh), reader_at(mesh, 290), reader_at(mesh, 560), reader_at(mesh, 590)]
    had = {(r.query, r.window_start): readers[-1].rows[r.report] for r in readers[-1].got}
    wiped(mesh, 590)
    for reader in readers[2], readers[0], readers[3], readers[1]:
        assert reader.catch_up(limit).has_each_window_once() and reader.has_each_window_once("total")
        assert all(report.status == "complete" for report in reader.got)
        assert had.items() <= {(r.query, r.window_start): reader.rows[r.report] for r in reader.got}.items()
    mesh.keeps_every_promise()
    assert firsts_s(mesh.reports())[0] == 570


def test_a_report_of_the_last_moment_comes_again_only_for_those_that_lack_it():
    mesh = in_a_storm(FLASH_FLOOD)
    slow = reader_at(mesh, 329)
    mesh.run_until(lambda: mesh.reports(300), within_s=60)
    quick = reader_at(mesh, mesh.now_s)
    wiped(mesh, mesh.now_s)
    rows_of_lost(mesh, quick.got[-1])
    assert slow.catch_up().has_each_window_once()
    is_spared = quick.catch_up().has_each_window_once()
    mesh.keeps_every_promise()
    promised(is_spared, quick.firsts_s())


def test_nothing_is_fetched_for_a_reader_that_does_not_return_and_all_for_one_that_does(monkeypatch):
    monkeypatch.setattr(retelling, "AT_ONCE", 20)
    mesh = in_a_storm(FLASH_FLOOD, seconds=5_400)
    gone = reader_at(mesh, 290)
    steady = reader_at(mesh, 4_190)
    wiped(mesh, 4_190)
    assert steady.catch_up().has_each_window_once()
    assert not list(mesh.base.store.readings_since(0, 1, 3_500_000))
    assert not gone.read()
    for _ in range(100):
        assert len(mesh.run_to(mesh.now_s + 1).base.windows.retelling.untold) <= 20
    assert gone.catch_up().has_each_window_once() and steady.catch_up().has_each_window_once()
    mesh.keeps_every_promise()


def test_a_reader_that_lacks_little_does_not_wait_for_one_that_lacks_much(monkeypatch):
    monkeypatch.setattr(retelling, "AT_ONCE", 20)
    mesh = in_a_storm(FLASH_FLOOD, seconds=5_400)
    far, near = Reader(mesh), reader_at(mesh, 4_130)
    wiped(mesh, 4_190).run_to(4_400)
    assert not far.read()
    mesh.run_until(lambda: mesh.base.windows.retelling.untold, within_s=60)
    mesh.run_until(near.read, within_s=60)
    far.read()
    assert len(far.got) <= 40


@pytest.mark.parametrize(
    "harm",
    [
        [("wipe", 915)],
        [("crash", 915)],
        [("wipe", 1_200)],
        [("rollback", 1_200)],
        [("rollback", 1_200), ("wipe", 1_300)],
    ],
    ids=str,
)
def test_a_reader_that_is_halfway_through_them_loses_none_to_further_harm(harm):
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_800)
    reader, other = reader_at(mesh, 290), Reader(mesh)
    wiped(mesh, 900)
    other.read()
    for kind, at_s in harm:
        mesh.run_to(at_s)
        reader.read(5), other.read()
        mesh.fault(kind, 0, for_s=10)
    mesh.run_to(mesh.now_s + 11)
    assert reader.catch_up().has_each_window_once() and reader.has_each_window_once("total")
    seen = {report.report: report for report in other.got}
    assert all(seen.get(report.report, report) == report for report in reader.got)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("wipes_s", [[600], [570], [570, 640], [600, 900]], ids=str)
def test_a_query_that_is_dropped_by_a_wipes_end_goes_on_to_its_last_window_for_a_reader(wipes_s):
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=600_000), seconds=1_200)
    readers = Reader(mesh), reader_at(mesh, wipes_s[0] - 10)
    for at_s in wipes_s:
        wiped(mesh, at_s, for_s=40)
    for reader in readers:
        assert reader.catch_up().firsts_s() == list(range(240, 600, 30))
        assert [(r.rows, r.status) for r in reader.got if r.window_start == 570_000] == [(9, "complete")]
    mesh.keeps_every_promise()
    assert mesh.story_of(570) == [complete(rows=9)] * (len(wipes_s) == 1)  # a second wipe leaves a stand-in


def test_a_query_that_was_dropped_long_before_still_owes_the_reports_that_nobody_had_read():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=390_000))
    reader = reader_at(mesh, 290)
    wiped(mesh, 600)
    assert reader.catch_up().firsts_s() == [240, 270, 300, 330, 360] and reader.got[-1].total_rows == 9
    mesh.keeps_every_promise()


def test_a_rollback_before_the_wipe_costs_a_reader_no_window():
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_500)
    reader = reader_at(mesh, 290)
    mesh.run_to(900).fault("rollback", 0, for_s=10)
    wiped(mesh, 1_200)
    assert reader.catch_up().has_each_window_once() and reader.has_each_window_once("total")
    mesh.keeps_every_promise()


def test_a_query_that_is_dropped_by_a_wipes_end_reports_its_last_window_unasked():
    mesh = wiped(in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=600_000)), 600, for_s=40)
    mesh.keeps_every_promise()
    assert firsts_s(mesh.reports()) == [570]


def test_the_windows_that_a_wipe_left_open_come_before_the_new_ones():
    mesh, reader = cut_off_at_a_wipe()
    mesh.run_to(900)
    reader.catch_up()
    assert (firsts := firsts_s(mesh.reports())) == sorted(firsts)


@pytest.mark.parametrize("harm", [None, "crash", "rollback", "wipe"])
def test_they_do_so_though_the_new_ones_are_ready_first(harm):
    """The gauge is back, so new windows need no repair."""
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_500)
    mesh.run_to(290).fault("sleep", 3, for_s=615)
    wiped(mesh, 900)
    if harm:
        mesh.fault(harm, 0, for_s=10)
    mesh.keeps_every_promise()
    for name in "flash_flood", "total":
        assert (firsts := firsts_s(mesh.reports(), name)) == list(range(270, firsts[-1] + 1, 30))


@known_issue("wipe-reports-out-of-turn")
def test_and_though_there_are_more_than_can_be_fetched_by_the_first_deadline(monkeypatch):
    monkeypatch.setattr(retelling, "AT_ONCE", 1)
    mesh = in_a_storm(FLASH_FLOOD, seconds=5_400)
    mesh.run_to(290).fault("sleep", 3, for_s=3_915)
    firsts = firsts_s(wiped(mesh, 4_200).run_to(5_400).reports())
    assert mesh.reports(4_170)[0].reported_at <= 4_390_000
    promised(firsts == sorted(firsts), firsts)


def test_the_verifier_demands_the_windows_of_a_query_that_outlived_the_wipe():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=450_000))
    [entry] = mesh.base.catalog.owing
    mesh.run_to(400).fault("wipe", 0, for_s=60)
    mesh.keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    path.write_text(json.dumps(facts | {"outlived_wipe": [entry.record.id]}))
    for complaint in "not owed", "never reported":  # they may not be kept apart either
        violations = verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations
        assert any(complaint in violation.detail for violation in violations)
        shutil.rmtree(mesh.folder / "afresh", ignore_errors=True)


def test_each_window_comes_again_by_the_text_that_it_had():
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_500)
    assert mesh.run_to(320).base.desk.replace(320_000, query(size_s=60)).admitted
    first = reader_at(mesh, 800)
    late = Reader(wiped(mesh, 800)).catch_up()
    told = [[(r.query_id, r.window_end, each.rows[r.report]) for r in each.got] for each in (first, late)]
    assert len({query_id for query_id, *_ in told[0]}) == 2 and told[0] == told[1][: len(told[0])]


def test_so_does_one_that_overlaps_the_new_ones():
    text = summary("sums", "SELECT node, sum(mm) FROM rain GROUP BY node", SLIDING)
    mesh = in_a_storm(text, seconds=2_400)
    first = reader_at(mesh, 1_700)
    late = Reader(wiped(mesh, 1_700).run_to(2_000)).catch_up()
    assert len(first.got) > 5 and list(late.rows.values())[: len(first.got)] == list(first.rows.values())
    mesh.keeps_every_promise()


def cut_off_at_a_wipe(seconds=900):
    mesh = in_a_storm(FLASH_FLOOD, seconds=seconds)
    mesh.run_to(290).fault("sleep", 3, for_s=300)
    reader = reader_at(mesh, 500)
    assert mesh.story_of(300) == [(0, {3: "unreachable"})]
    return wiped(mesh, 500), reader


@pytest.mark.parametrize("back_s", [511, 900])
def test_a_window_that_was_incomplete_at_a_wipe_is_still_revised(back_s):
    mesh, reader = cut_off_at_a_wipe()
    mesh.run_to(back_s)
    reader.catch_up()
    mesh.keeps_every_promise()
    assert mesh.story_of(300)[-1:] == [complete(rows=9)]
    assert not mesh.reports(240) and reader.firsts_s().count(240) == 1


def floods(mesh):
    return [each for each in mesh.archive.read(records.events) if each.alarm.rule == "flash_flood"]


def watched_shower(is_cut_off):
    """It is over long before the base is wiped."""
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_200)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "flash_flood", Rule(place=["gauge"], value="mm"))
    if is_cut_off:
        mesh.fault("sleep", 3, for_s=600)
    mesh.run_to(330).measure(**DRY)
    first = mesh.run_to(600).reports()[0]
    assert bool(floods(mesh)) != is_cut_off
    return wiped(mesh, 600), first


def test_an_alarm_rule_is_a_reader_too():
    mesh, _ = watched_shower(is_cut_off=True)
    mesh.keeps_every_promise()
    assert floods(mesh)


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize(("raise_after", "is_told"), [(4, True), (6, False)])
def test_matches_from_before_the_wipe_still_count_towards_an_alarm(is_cut_off, raise_after, is_told):
    """Three windows match before it, and two more afterwards."""
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_200)
    rule = Rule(place=["gauge"], value="mm", raise_after=raise_after)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "flash_flood", rule)
    reader = reader_at(mesh, 345)
    if is_cut_off:
        mesh.fault("sleep", 3, for_s=400)
    else:
        wiped(mesh, 345)
    mesh.run_to(390).measure(**DRY)
    if is_cut_off:
        wiped(mesh, 600)
    assert bool(floods(mesh.run_to(1_000))) == is_told
    if not is_cut_off:  # else the rule's stand-ins lack a source, and come afresh like any reader's
        assert reader.catch_up().has_each_window_once()
    mesh.keeps_every_promise()


def test_a_flood_that_it_had_judged_is_not_raised_again_because_somebody_asks_for_lost_rows():
    mesh, lost = watched_shower(is_cut_off=False)
    rows_of_lost(mesh, lost)
    assert rows_of_lost(mesh.run_to(900), lost).total_rows and not floods(mesh)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_reader_that_comes_after_the_end_is_told_of_windows_that_were_to_come_afresh(is_dropped):
    if is_dropped:
        mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=600_000))
        reader = reader_at(mesh, 590)
        wiped(mesh, 590, for_s=40)
    else:
        mesh, reader = cut_off_at_a_wipe()
    assert not mesh.reports()
    ended = Arrears(mesh.archive, print, lambda: True)
    with pytest.raises(Removed) as told:
        ended.owed(last := reader.got[-1].report, "", 100)
    assert not any(ended.owed(int(str(told.value).split()[-1]), "", 100))
    reader.catch_up()
    assert not any(ended.owed(last, "", 100))


@known_issue("reader-returns-after-the-end")
def test_and_one_that_was_behind_finds_its_windows_waiting():
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD), 290)
    wiped(mesh, 500).keeps_every_promise()
    try:
        assert Arrears(mesh.archive, print, lambda: True).owed(reader.got[-1].report, "", 100).stand_ins
    except Removed as error:
        promised(False, error)


def test_the_verifier_demands_that_in_time_and_allows_it_only_apart_and_where_it_was_owed():
    mesh, _ = cut_off_at_a_wipe(1_200)
    mesh.keeps_every_promise()
    facts = json.loads((mesh.folder / "run.json").read_text())
    new, afresh = (pq.read_table(mesh.folder / part / "reports.parquet") for part in (".", "afresh"))

    def complaints(new=new, afresh=afresh, **changes):
        (mesh.folder / "run.json").write_text(json.dumps(facts | changes))
        pq.write_table(new, mesh.folder / "reports.parquet")
        pq.write_table(afresh, mesh.folder / "afresh/reports.parquet")
        return str(verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations)

    [[query_id, starts_ms]] = facts["owed_again"]
    assert not any(each in complaints() for each in ("never reported", " late", "not owed"))
    assert "never reported" in complaints(afresh=afresh.slice(0, 0))
    later = pc.add(afresh["reported_at"], 180_000)
    assert " late" in complaints(afresh=afresh.set_column(4, "reported_at", later))
    assert "not owed" in complaints(owed_again=[[query_id, starts_ms[1:]]])
    assert "not owed" in complaints(owed_again=[])
    both = pa.concat_tables([afresh, new])
    assert "not owed" in complaints(both, afresh.slice(0, 0)) and "not owed" in complaints(
        new.slice(0, 0), both
    )


def made_again_while(kind):
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_500)
    behind, ahead = reader_at(mesh, 290), reader_at(mesh, 500)
    wiped(mesh, 500).run_to(700).fault(kind, 3, for_s=300 if kind == "sleep" else 5)
    mesh.run_to(760)
    return mesh, behind.catch_up(), ahead


def test_a_reader_is_told_of_a_window_that_no_log_holds_and_no_other_reader_has_it_taken_back():
    mesh, behind, ahead = made_again_while("wipe")
    assert behind.has_each_window_once() and ahead.catch_up().has_each_window_once()
    assert [(r.missing, r.causes, r.final) for r in behind.got[1:3]] == [([3], ["hole"], True)] * 2
    mesh.keeps_every_promise()


@pytest.mark.parametrize("harm", [None, "crash", "rollback", "wipe"])
def test_a_window_that_is_made_again_while_a_source_is_away_is_completed_on_its_return(harm):
    mesh, behind, _ = made_again_while("sleep")
    assert behind.has_each_window_once() and behind.got[1].causes == ["unreachable"]
    if harm:
        mesh.fault(harm, 0, for_s=10)
    mesh.run_to(1_200)
    last_words = {report.window_start: report for report in behind.catch_up().got}
    assert {(report.status, report.total_rows) for report in last_words.values()} == {("complete", 9)}
    mesh.keeps_every_promise()


@known_issue("wipe-repeats-a-window")
def test_a_reader_that_had_that_window_does_not_get_it_again():
    mesh, _, ahead = made_again_while("sleep")
    mesh.run_to(1_200)
    assert all(report.status == "complete" for report in ahead.catch_up().got if report.window_end < 500_000)
    promised(ahead.has_each_window_once(), ahead.firsts_s())


@pytest.mark.parametrize("harm", [None, "crash", "rollback", "wipe"])
def test_nor_has_it_taken_back_if_only_one_of_two_sources_returns(harm):
    mesh = line_of("base", "rain rain rain", seconds=1_800).running(summary("mm", "SELECT sum(mm) FROM rain"))
    mesh.measure(**STORM)
    behind, ahead = reader_at(mesh, 290), reader_at(mesh, 500)
    wiped(mesh, 500).run_to(700).fault("sleep", 2, for_s=300)
    mesh.fault("crash", 3)
    mesh.run_to(760)
    assert behind.catch_up().got[1].missing == [2, 3]
    if harm:
        mesh.fault(harm, 0, for_s=10)
    mesh.run_to(1_400)
    assert all(report.status == "complete" for report in ahead.catch_up().got if report.window_end < 500_000)
    mesh.keeps_every_promise()


def test_nor_if_it_has_read_on_to_the_same_number_as_the_reader_of_that_stand_in():
    mesh = line_of("base", "rain rain rain", seconds=1_800).running(summary("mm", "SELECT sum(mm) FROM rain"))
    mesh.measure(**STORM)
    behind, ahead = reader_at(mesh, 290), reader_at(mesh, 500)
    wiped(mesh, 500).run_to(700).fault("sleep", 2, for_s=300)
    mesh.fault("crash", 3)
    mesh.run_to(760)
    assert behind.catch_up().got[1].missing == [2, 3]
    assert ahead.read()[-1] == behind.got[-1]
    mesh.run_to(1_400)
    assert all(report.status == "complete" for report in ahead.catch_up().got if report.window_end < 500_000)


@known_issue("stand-in-waits-for-all-sources")
def test_but_the_reader_whose_stand_in_lacked_both_gets_the_rows_of_that_one():
    mesh = line_of("base", "rain rain rain", seconds=1_800).running(summary("mm", "SELECT sum(mm) FROM rain"))
    mesh.measure(**STORM)
    behind = reader_at(mesh, 290)
    wiped(mesh, 500).run_to(700).fault("sleep", 2, for_s=300)
    mesh.fault("crash", 3)
    mesh.run_to(760)
    stand_in = behind.catch_up().got[1]
    assert stand_in.missing == [2, 3]
    mesh.run_to(1_700)
    *_, last = (report for report in behind.catch_up().got if report.window_start == stand_in.window_start)
    promised(last.missing == [3], last)


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_lost_rows_go_only_to_whoever_asks_and_only_if_they_are_the_same(is_log_lost):
    mesh = in_a_storm(FLASH_FLOOD)
    other = reader_at(mesh, 500)
    if is_log_lost:
        mesh.fault("wipe", 3, for_s=5)
    lost = other.got[2]
    assert "ask again" in rows_of_lost(wiped(mesh, 500), lost)
    assert other.catch_up().has_each_window_once()
    given = rows_of_lost(mesh, lost, whole_window=False)
    if is_log_lost:
        assert "stands in" in given
    else:
        assert mesh.archive.rows(given).to_pylist() == other.rows[lost.report]
    mesh.keeps_every_promise()


def test_no_stand_in_passes_for_one_revision_of_its_window():
    mesh = in_a_storm(FLASH_FLOOD)
    mesh.run_to(290).fault("sleep", 3, for_s=150)
    first, last = mesh.run_to(700).reports(300)
    rows_of_lost(wiped(mesh, 700), first)
    assert rows_of_lost(mesh.run_to(900), last).total_rows == 9
    assert "stands in" in rows_of_lost(mesh, first) and "stands in" in rows_of_lost(mesh, last, False)


def test_a_reader_of_one_query_has_no_other_made_again():
    mesh = in_a_storm(FLASH_FLOOD, TOTAL)
    assert Reader(wiped(mesh, 590), "Total").catch_up().has_each_window_once("total")
    assert not Reader(mesh, "flash_flood").read()


def test_a_reader_is_not_kept_waiting_by_a_base_that_hears_nobody():
    mesh = in_a_storm(FLASH_FLOOD)
    reader = reader_at(mesh, 500)
    mesh.run_to(590).fault("sleep", 1, for_s=400)
    wiped(mesh, 590)
    assert reader.catch_up().firsts_s()[:12] == list(range(240, 600, 30))


@pytest.mark.parametrize("seed", range(6))
def test_whatever_befalls_the_base_and_its_sources_every_reader_ends_with_every_window_whole(seed):
    dice, mesh = Random(seed), in_a_storm(FLASH_FLOOD, TOTAL, seconds=3_300)
    readers = [Reader(mesh, name) for name in ("", "", "", "total")]
    while mesh.run_to(mesh.now_s + dice.choice([1, 5, 40, 150])).now_s < 2_200:
        for reader in dice.sample(readers, dice.randrange(3)):
            reader.read(dice.choice([1, 7, 1_000]))
        if (kind := dice.choice(["wipe", "wipe", "rollback", "crash", "sleep", *[None] * 12])) == "sleep":
            mesh.fault(kind, dice.choice([1, 2, 3]), for_s=dice.choice([50, 300]))
        elif kind:
            mesh.fault(kind, 0, for_s=10)
            mesh.run_to(mesh.now_s + 10)
    mesh.run_to(2_700)
    known = {}
    for reader in readers:
        last_words = {(r.query, r.window_start // 1000): r for r in reader.catch_up().got}
        for name in {name for name, _ in last_words}:
            assert all(last_words[name, start_s].status == "complete" for start_s in range(240, 2_700, 30))
        assert all(known.setdefault(report.report, report) == report for report in reader.got)
    mesh.keeps_every_promise()
