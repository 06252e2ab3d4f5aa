"""No reader misses a window in silence when a deployment goes on from another copy of its store, or none."""

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.base.results.published import Published
from meshjoin.lab.readers import Reader
from meshjoin.service.folder import Folder
from meshjoin.service.restored import start_empty_store
from tests.support.copies import lose_every_copy
from tests.support.deployments import once
from tests.support.site_changes import hear, run
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


def live(folder, from_s, to_s, gateway, *readers):
    """Returns the store's reports."""
    with life_of(folder, from_s, gateway) as life:
        life.at(from_s + 6)._speak()
        run(life, from_s + 6, to_s)
        archive = Published(life.store_path, life.deployment)

        def has_reported():
            life.base.step(life.now_ms)
            with archive.visit():
                return max((each.window_end for each in archive.reports()), default=0) >= 1000 * (to_s - 100)

        once(has_reported)
        for reader in readers:
            while reader.read(archive):
                pass
            assert not reader.problems
        with archive.visit():
            return archive.reports()


def ends_s(reader):
    return sorted({end_ms // 1000 for _, end_ms in reader.held})


def is_unbroken(reader, first_s):
    return ends_s(reader) == list(range(first_s, ends_s(reader)[-1] + 1, 30))


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


@pytest.mark.parametrize("better", ["a later backup", "the repaired disk"])
def test_each_change_of_copy_is_announced_and_no_report_is_renumbered(site, tmp_path, better):
    gateway, reader = Gateway(), Reader()
    first_s = live(site, 20, 500, gateway, reader)[0].window_end // 1000
    back_up(site, tmp_path / "monday.zip")
    stored = live(site, 510, 900, gateway, reader)
    back_up(site, tmp_path / "tuesday.zip")
    restore(tmp_path / "monday.zip", monday := tmp_path / "monday")
    live(monday, 1000, 1200, gateway, reader)
    live(monday, 1210, 1300, gateway, reader)
    assert len(reader.told) == 1, "a plain restart is no loss"
    if better == "a later backup":
        restore(tmp_path / "tuesday.zip", site := tmp_path / "tuesday")
    assert live(site, 1400, 1600, gateway, reader)[: len(stored)] == stored
    assert [(each.follows, each.resumes_ms) for each in reader.told[1:]] == [
        (stored[-1].report, stored[-1].window_end)
    ]
    live(monday, 1800, 2000, gateway, reader)
    assert len(reader.told) == 3 and is_unbroken(reader, first_s), ends_s(reader)


def test_so_is_a_snapshot_that_no_gateway_shows_to_be_old(site):
    gateway, reader = Gateway(), Reader()
    first_s = live(site, 20, 500, gateway, reader)[0].window_end // 1000
    recent = snapshot_of(site)
    live(site, 510, 900, gateway, reader)
    repaired = snapshot_of(site)
    for count, (snapshot, at_s) in enumerate([(recent, 1000), (repaired, 1400)], 1):
        go_back(site, snapshot)
        live(site, at_s, at_s + 200, Gateway(), reader)
        assert len(reader.told) == count and is_unbroken(reader, first_s), ends_s(reader)


def test_the_windows_that_only_a_superseded_copy_has_are_named_for_a_reader_of_the_other(site):
    """However many they are: nothing is sent again."""
    gateway, reader = Gateway(), Reader()
    live(site, 20, 400, gateway, reader)
    early = snapshot_of(site)
    stored = live(site, 410, 1200, gateway)
    late = snapshot_of(site)
    go_back(site, early)
    with life_of(site, 1300, gateway) as life:
        life.base.store.begin_epoch(life.now_ms)
        reader.read(Published(life.store_path, life.deployment))
    go_back(site, late)
    live(site, 1400, 1600, gateway, reader)
    lacked = [each.window_end for each in stored if each.window_end // 1000 not in ends_s(reader)]
    assert lacked and max(lacked) == reader.told[-1].resumes_ms


def test_an_empty_start_reports_the_windows_that_the_logs_still_hold(site):
    gateway, reader = Gateway(), Reader()
    first_s = live(site, 20, 500, gateway, reader)[0].window_end // 1000
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    live(site, 900, 1300, gateway, reader, newcomer := Reader())
    assert reader.told == newcomer.told and [news.follows for news in reader.told] == [0]
    assert is_unbroken(reader, first_s) and is_unbroken(newcomer, first_s)


@pytest.mark.parametrize("has_journal", [True, False])
def test_and_names_just_those_that_they_do_not(site, monkeypatch, has_journal):
    monkeypatch.setattr("meshjoin.service.restored.horizon_ms", lambda *_: 400_000)
    live(site, 20, 500, gateway := Gateway(), reader := Reader())
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    stored = live(site, 1300, 1600, gateway if has_journal else Gateway(), reader)
    [news] = reader.told
    assert 900_000 <= news.resumes_ms < stored[0].window_end <= news.resumes_ms + 30_000 < 1_100_000
