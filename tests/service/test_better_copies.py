"""No reader is left without windows when a deployment goes on from another copy of its store, or none."""

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.base.results.archive import Archive
from meshjoin.serve.tally import Tally
from meshjoin.service import disowned
from meshjoin.service.folder import Folder
from meshjoin.service.restored import start_empty_store
from meshjoin.store.errors import Removed
from tests.support.copies import lose_every_copy
from tests.support.deployments import once
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import TOTAL
from tests.support.site_changes import hear, run, submit
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


class Reader:
    """It keeps the rule on `follows`."""

    def __init__(self):
        self.held, self.cursor = [], 0

    def read(self, life):
        for report in Archive(life.store_path, life.deployment).reports(self.cursor):
            self.held = [*(each for each in self.held if each.report <= report.follows), report]
            self.cursor = report.report

    @property
    def ends_s(self):
        return [each.window_end // 1000 for each in self.held if not each.revision]


def live(folder, from_s, to_s, gateway, reader):
    with life_of(folder, from_s, gateway) as life:
        life.at(from_s + 6)._speak()
        run(life, from_s + 6, to_s)

        def has_reported():
            life.base.step(life.now_ms)
            reader.read(life)
            return max(reader.ends_s, default=0) >= to_s - 100

        once(has_reported)


def is_unbroken(ends_s, first_s):
    return ends_s == list(range(first_s, ends_s[-1] + 1, 30))


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


@pytest.mark.parametrize("better", ["a later backup", "the repaired disk"])
def test_a_better_copy_sends_again_what_readers_were_told_to_discard(site, tmp_path, better):
    gateway, reader = Gateway(), Reader()
    live(site, 20, 500, gateway, reader)
    first_s = reader.ends_s[0]
    back_up(site, tmp_path / "monday.zip")
    live(site, 510, 900, gateway, reader)
    back_up(site, tmp_path / "tuesday.zip")
    restore(tmp_path / "monday.zip", monday := tmp_path / "monday")
    live(monday, 1000, 1200, gateway, reader)
    live(monday, 1210, 1300, gateway, reader)
    if better == "a later backup":
        restore(tmp_path / "tuesday.zip", site := tmp_path / "tuesday")
    live(site, 1400, 1600, gateway, reader)
    assert is_unbroken(reader.ends_s, first_s), reader.ends_s
    before = list(reader.held)
    live(site, 1610, 1700, gateway, reader)
    assert reader.held[: len(before)] == before, "a plain restart sends nothing again"
    live(monday, 1800, 2000, gateway, reader)
    assert is_unbroken(reader.ends_s, first_s), reader.ends_s


def test_so_it_does_after_a_snapshot_that_no_receipt_shows(site):
    gateway, reader = Gateway(), Reader()
    live(site, 20, 500, gateway, reader)
    first_s, receipt, recent = reader.ends_s[0], gateway.deposit, snapshot_of(site)
    live(site, 510, 900, gateway, reader)
    gateway.deposit, repaired = receipt, snapshot_of(site)  # which is renewed only every ten minutes
    go_back(site, recent)
    live(site, 1000, 1200, gateway, reader)
    go_back(site, repaired)
    live(site, 1400, 1600, gateway, reader)
    assert is_unbroken(reader.ends_s, first_s), reader.ends_s


@pytest.fixture
def repaired(site):
    """The gateway and the reader, after an empty start has run, and the old disk is back."""
    gateway, reader = Gateway(), Reader()
    live(site, 20, 500, gateway, reader)
    old_disk = snapshot_of(site)
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    live(site, 600, 800, gateway, reader)
    go_back(site, old_disk)
    return gateway, reader


@pytest.fixture
def total(site):
    with life_of(site, 15, Gateway()) as life:
        submit(life, TOTAL)


def test_a_report_that_gets_a_new_number_while_it_is_read_is_not_taken_for_damage(site, total, repaired):
    with life_of(site, 900) as life:
        archive = Archive(life.store_path, life.deployment)
        summary = archive.reports(query="total")[-1]
        life.meet(repaired[0])
        with pytest.raises(Removed, match="new numbers"):
            archive.rows(summary)


def test_no_stream_is_given_a_report_from_memory_under_its_old_number(site, repaired):
    with life_of(site, 900) as life:
        tally = Tally(archive := Archive(life.store_path, life.deployment))
        tally.catch_up()
        first, *old = archive.reports()
        assert tally.following(first.report, 100) == old
        life.meet(repaired[0])
        tally.catch_up()
        assert not tally.following(first.report, 100)
        assert tally.following(0, 100) == archive.reports()


def test_no_more_are_sent_again_than_the_loop_has_time_for_and_a_notice_names_the_rest(
    site, repaired, monkeypatch
):
    monkeypatch.setattr(disowned, "MOST_AGAIN", 2)
    with life_of(site, 900) as life:
        archive = Archive(life.store_path, life.deployment)
        before = [each.report for each in archive.reports()]
        life.meet(repaired[0])
        after = [each.report for each in archive.reports()]
        assert after[:-2] == before[:-2] and after[-2] > before[-1]
        assert f"to {before[-3]}, which this store holds" in life.notices
    with life_of(site, 910, repaired[0]):
        assert [each.report for each in archive.reports()][: len(after)] == after


@known_issue("long-gap-is-not-sent-again")
def test_the_reader_gets_the_rest_too(site, repaired, monkeypatch):
    monkeypatch.setattr(disowned, "MOST_AGAIN", 2)
    first_s = repaired[1].ends_s[0]
    live(site, 900, 1100, *repaired)
    promised(is_unbroken(repaired[1].ends_s, first_s), repaired[1].ends_s)


def test_an_empty_start_reports_the_windows_that_the_logs_still_hold(site):
    gateway, reader = Gateway(), Reader()
    live(site, 20, 500, gateway, reader)
    first_s = reader.ends_s[0]
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    live(site, 900, 1300, gateway, reader)
    assert is_unbroken(reader.ends_s, first_s), reader.ends_s
