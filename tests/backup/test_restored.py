"""The first start on a restored deployment: its users, and the queries of its folder."""

import shutil
from unittest.mock import Mock

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.service.folder import Folder
from meshjoin.store.recovery import place_log
from tests.support.deployments import once
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    return new_site(tmp_path)


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup.zip"


def name_log(folder, log):
    place_log(folder / "base.sqlite", log, Folder.open(folder).key)


@pytest.mark.parametrize("commits", [None, 0, 200])
@pytest.mark.parametrize("has_moved", [False, True])
def test_a_log_that_has_survived_brings_back_exactly_its_users(site, backup, tmp_path, commits, has_moved):
    name_log(site, log := tmp_path / "second-disk")
    with life_of(site, 10) as life:
        ada, bea = life.add_user("ada"), life.add_user("bea")
    if commits is not None:
        back_up(site, backup)
    with life_of(site, 20) as life:
        life.access.remove(life.base.store, "ada")
        cal = life.add_user("cal")
        for number in range(commits or 0):
            life.base.store.put_state("said", number)
    if commits is None:
        back_up(site, backup)
    shutil.rmtree(site)
    if has_moved:
        for part in tmp_path.glob("second-disk*"):
            part.rename(str(part).replace("second-disk", "moved"))
    restore(backup, site)
    name_log(site, tmp_path / "moved" if has_moved else log)
    with life_of(site, 30) as life:
        assert [life.admits(token) for token in (ada, bea, cal)] == [False, True, True]


def test_without_one_or_a_journal_they_are_removed_and_named_once(site, backup, tmp_path):
    with life_of(site, 10) as life:
        ada = life.add_user("ada")
    back_up(site, backup)
    restore(backup, again := tmp_path / "again")
    Folder.open(again).open_store().close()  # a start that ends early, but has made a log
    with life_of(again, 20) as life:
        assert not life.admits(ada)
        bea = life.add_user("bea")
    for at_s in 30, 50:
        with life_of(again, at_s, Gateway()) as life:
            life.at(at_s + 6)._speak()
            assert [life.admits(ada), life.admits(bea)] == [False, True]
            assert life.notices.count("ada (operator)") == 1


def test_unless_their_owner_vouches_for_them(site, backup, tmp_path):
    with life_of(site, 10) as life:
        ada = life.add_user("ada")
    back_up(site, backup)
    restore(backup, tmp_path / "again", keeps_users=True)
    with life_of(tmp_path / "again", 20) as life:
        assert life.admits(ada)


def test_users_need_no_file_besides_the_store(site):
    with life_of(site, 10) as life:
        ada = life.add_user("ada")
    for path in site.glob("*.id"):
        path.unlink()
    with life_of(site, 20) as life:
        assert life.admits(ada)


@pytest.mark.parametrize(
    ("file", "keys", "is_admitted"),
    [
        ("a", ["users 61"], True),
        ("b", ["users 61"], False),
        (None, ["users", "users 61"], False),
        (None, ["users"], True),
    ],
)
def test_an_earlier_releases_users_are_those_that_it_let_in(site, file, keys, is_admitted):
    with life_of(site, 10) as life:
        ada, store = life.add_user("ada"), life.base.store
        for key in keys:
            store.put_state(key, store.state("users by name"))
        store.write("DELETE FROM state WHERE key = 'users by name'", [])
    if file:
        (site / "users.id").write_text(f"{file}\n")
    with life_of(site, 20) as life:
        assert life.admits(ada) == is_admitted


def as_an_earlier_release_stores_them(life):
    life.base.store.put_state("users 61", life.base.store.state("users by name"))
    life.base.store.write("DELETE FROM state WHERE key = 'users by name'", [])


def test_a_backups_mark_is_void_once_an_earlier_release_has_run_on_it(site):
    with life_of(site, 10) as life:
        life.base.store.put_state("restored", (life.base.store.position.number, False))
        ada = life.add_user("ada")
        as_an_earlier_release_stores_them(life)
    (site / "users.id").write_text("a")
    with life_of(site, 20) as life:
        assert life.admits(ada)


@pytest.mark.parametrize("keeps_users", [False, True])
@pytest.mark.parametrize("source", ["an earlier release", "one of several bases"])
def test_users_that_a_log_cannot_vouch_for_are_named_or_kept(
    site, backup, tmp_path, monkeypatch, source, keeps_users
):
    name_log(site, tmp_path / "second-disk")
    with life_of(site, 10) as life:
        ada = life.add_user("ada")
        if source == "an earlier release":
            as_an_earlier_release_stores_them(life)
        else:
            monkeypatch.setattr("meshjoin.backup.folder.Roster", Mock())
            monkeypatch.setattr("meshjoin.backup.folder.Confirmed", Mock())
    back_up(site, backup)
    shutil.rmtree(site)
    restore(backup, site, keeps_users)
    with life_of(site, 20) as life:
        assert life.admits(ada) == keeps_users
        life.meet(Gateway())
        life.at(26)._speak()
        assert life.admits(ada) == keeps_users != ("ada (operator)" in life.notices)
        bea = life.add_user("bea")
    with life_of(site, 30) as life:
        assert life.admits(bea)


@pytest.mark.parametrize("is_away_at_the_start", [False, True])
def test_a_log_that_the_base_went_on_without_lets_nobody_in(site, backup, tmp_path, is_away_at_the_start):
    (second := tmp_path / "second").mkdir()
    name_log(site, log := second / "log")
    with life_of(site, 10) as life:
        ada = life.add_user("ada")
    back_up(site, backup)
    (site / "base.commits").unlink()
    away = second.rename(tmp_path / "away" if is_away_at_the_start else second)
    with life_of(site, 20) as life:
        if is_away_at_the_start:
            away.rename(second)
            once(lambda: not log.exists())
        life.access.remove(life.base.store, "ada")
    shutil.rmtree(site)
    restore(backup, site)
    with life_of(site, 30) as life:
        assert not life.admits(ada) and (second / "log.replaced").exists()


def test_a_backup_from_before_the_first_start_owes_the_windows_since(site, backup, tmp_path):
    back_up(site, backup)
    with life_of(site, 1) as life:
        first_ms = life.base.catalog.owing[0].next_start_ms
    restore(backup, tmp_path / "again")
    with life_of(tmp_path / "again", 7_200) as life:
        assert (
            life.base.windows.evidence.ledger.floor_ms <= life.base.catalog.owing[0].next_start_ms <= first_ms
        )


def test_but_a_deployment_that_is_first_started_late_owes_none(site):
    with life_of(site, 7_200) as life:
        assert life.base.catalog.owing[0].next_start_ms == 7_320_000
