"""After a loss of the store, each reader is told once from when windows come, and misses none since."""

from random import Random

import pytest

from meshjoin.base.results.epochs import Announcement
from meshjoin.lab.readers import Reader
from meshjoin.scenario.model import ScheduledQuery
from tests.support.epochs import catch_up, ends_s, in_a_storm, named_s, read, reader_at, struck
from tests.support.mesh import FLASH_FLOOD, TOTAL, query


@pytest.mark.parametrize("limit", [1, 1_000])
def test_after_a_wipe_readers_at_any_places_are_told_the_same_and_get_every_later_window(limit):
    mesh = in_a_storm(FLASH_FLOOD, TOTAL)
    readers = {240: Reader(), 270: reader_at(mesh, 290), 540: reader_at(mesh, 560), 570: reader_at(mesh, 590)}
    struck(mesh, "wipe", 590).keeps_every_promise()
    for had_s, reader in readers.items():
        [news] = catch_up(reader, mesh, limit).told
        assert news == readers[240].told[0] and (news.follows, news.resumes_ms) == (0, 570_000)
        for name in "flash_flood", "total":
            assert ends_s(reader, name) == [*range(270, had_s + 1, 30), *range(600, 1_141, 30)]


def test_after_a_rollback_every_reader_ends_with_every_window_and_knows_which_came_twice():
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_200)
    readers = Reader(), reader_at(mesh, 290), reader_at(mesh, 560), reader_at(mesh, 1_000)
    struck(mesh, "rollback", 1_000).keeps_every_promise()
    kept = [report for report in mesh.reports() if report.reported_at < 1_000_000]
    for reader in readers:
        [news] = catch_up(reader, mesh).told
        assert (news.follows, news.resumes_ms) == (kept[-1].report, 390_000)
        assert sorted(reader.held.values()) == mesh.reports()


@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_a_restart_that_loses_nothing_begins_no_epoch(kind):
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD), 400)
    assert not catch_up(reader, struck(mesh, kind, 500).run_to(700)).told


def test_a_reader_is_told_at_once_and_not_again_after_a_crash():
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD), 400)
    [news] = read(reader, struck(mesh, "wipe", 400))
    assert isinstance(news, Announcement) and not mesh.reports()
    assert catch_up(reader, struck(mesh, "crash", 412).run_to(700)).told == [news]


def test_a_report_of_the_last_moment_is_named_for_a_reader_that_lacks_it():
    mesh = in_a_storm(FLASH_FLOOD)
    slow = reader_at(mesh, 329)
    mesh.run_until(lambda: mesh.reports(300), within_s=60)
    struck(mesh, "wipe", mesh.now_s).keeps_every_promise()
    assert named_s(catch_up(slow, mesh)) == 330 and ends_s(slow) == [270, 300, *range(360, 1_141, 30)]


def test_so_is_a_window_whose_revision_a_wipe_has_taken():
    mesh = in_a_storm(FLASH_FLOOD)
    mesh.run_to(290).fault("sleep", 3, for_s=300)
    reader = reader_at(mesh, 500)
    struck(mesh, "wipe", 500).keeps_every_promise()
    incomplete = [each for each in catch_up(reader, mesh).held.values() if each.status == "incomplete"]
    assert incomplete and all(each.window_end <= 1000 * named_s(reader) for each in incomplete)


@pytest.mark.parametrize("wipes_s", [[600], [570], [570, 640], [600, 900]], ids=str)
def test_the_last_windows_of_a_query_that_is_dropped_by_a_wipes_end_are_named(wipes_s):
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=605_000), TOTAL, seconds=1_200)
    for at_s in wipes_s:
        struck(mesh, "wipe", at_s, for_s=40)
    mesh.keeps_every_promise()
    assert named_s(reader := catch_up(Reader(), mesh)) == 600 and not ends_s(reader)
    assert ends_s(reader, "total")[0] == named_s(reader, "total") + 30


def test_the_time_goes_by_the_text_that_had_each_window():
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_200)
    assert mesh.run_to(320).base.catalog_api.replace(320_000, query(size_s=120)).admitted
    reader = catch_up(Reader(), struck(mesh, "wipe", 800).run_to(1_200))
    assert (named_s(reader), ends_s(reader)) == (720, [840, 960, 1_080])


def test_nothing_that_a_wipe_took_is_fetched_unasked():
    mesh = struck(in_a_storm(FLASH_FLOOD, seconds=2_400), "wipe", 1_790)
    catch_up(Reader(), mesh.run_to(2_200))
    assert not list(mesh.base.store.readings_since(0, 1, 1_100_000))


@pytest.mark.parametrize("seed", range(8))
def test_whatever_befalls_the_base_and_its_sources_no_reader_misses_a_window_in_silence(seed):
    dice, mesh = Random(seed), in_a_storm(FLASH_FLOOD, TOTAL, seconds=3_300)
    readers = [Reader() for _ in range(4)]
    while mesh.run_to(mesh.now_s + dice.choice([1, 5, 40, 150])).now_s < 2_200:
        for reader in dice.sample(readers, dice.randrange(3)):
            read(reader, mesh, dice.choice([1, 7, 1_000]))
        if (kind := dice.choice(["wipe", "wipe", "rollback", "crash", "sleep", *[None] * 12])) == "sleep":
            mesh.fault(kind, dice.choice([1, 2, 3]), for_s=dice.choice([50, 300]))
        elif kind:
            struck(mesh, kind, mesh.now_s)
    mesh.keeps_every_promise()
    stored = {(report.query_id, report.window_end): report for report in mesh.reports()}
    for reader in readers:
        assert stored.items() <= catch_up(reader, mesh).held.items()
        for name in "flash_flood", "total":
            whole = {r.window_end // 1000 for r in reader.held.values() if r.query == name and not r.missing}
            lost_s = [news.resumes_ms_by_query[name] // 1000 for news in reader.told if not news.follows]
            assert whole >= set(range(max([240, *lost_s]) + 30, 3_541, 30))
