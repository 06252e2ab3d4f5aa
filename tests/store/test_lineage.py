"""Two folders go their own ways from one state, and a file of one turns up in the other."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from meshjoin.store import log, paths
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.recovery import place_log
from meshjoin.store.snapshot import Snapshot
from meshjoin.store.store import Store
from tests.support.copies import COPIES, keep_a_copy, lose_every_copy

KEY = b"key"
each_copy = pytest.mark.parametrize("copy", COPIES)


@pytest.fixture(autouse=True)
def short_tail(monkeypatch):
    monkeypatch.setattr(log, "MOST_ENTRIES", 8)


@pytest.fixture
def site(tmp_path):
    for name in "site", "drill":
        (tmp_path / name).mkdir()
    return tmp_path / "site" / "base.sqlite"


def opened(path):
    return closing(Store(path, False, 0, KEY))


def say(store, word, times, at_ms):
    for step in range(times):
        with store.transaction(at_ms + step):
            store.put_state("said", word)


def said(path):
    with opened(path) as store:
        return store.state("said")


def part_ways(site, commits=3, drills=3, drill_ms=9_000):
    """The drill is restored from a backup that was taken while the site ran."""
    with opened(site) as store:
        say(store, "both", 2, 1_000)
        drill = keep_a_copy(site, site.parent.parent / "drill" / site.name)
        say(store, "site", commits, 5_000)
    with opened(drill) as store:
        say(store, "drill", drills, drill_ms)
    return drill


def put_in(site, drill, copy):
    paths.remove(place := COPIES[copy](site))
    return keep_a_copy(COPIES[copy](drill), place).read_bytes()


@each_copy
@pytest.mark.parametrize("drill_ms", [2_000, 9_000])
@pytest.mark.parametrize(("commits", "drills"), [(1, 1), (1, 30), (30, 1), (30, 40), (40, 30)])
def test_the_folders_own_copy_wins_whichever_is_later_or_longer(site, copy, commits, drills, drill_ms):
    foreign = put_in(site, part_ways(site, commits, drills, drill_ms), copy)
    with closing(Snapshot(site, KEY)) as snapshot:
        snapshot.copy_to(backup := site.parent.parent / "backup.sqlite")
    with opened(site) as store:
        assert store.state("said") == said(backup) == "site"
        assert "not in this folder's history" in store.notices()[-1].text
    assert Path(f"{COPIES[copy](site)}.replaced").read_bytes() == foreign


@each_copy
@pytest.mark.parametrize("witness", ["lost", "the drill's"])
def test_without_its_witness_the_operator_must_choose(site, copy, witness):
    put_in(site, drill := part_ways(site), copy)
    site.with_name("writer.id").unlink()
    if witness != "lost":
        shutil.copy(drill.with_name("writer.id"), site.parent)
    before = [find(site).read_bytes() for find in COPIES.values()]
    with pytest.raises(UnreadableStore, match="have diverged"):
        opened(site)
    assert [find(site).read_bytes() for find in COPIES.values()] == before
    paths.remove(COPIES[copy](site))
    assert said(site) == "site"


@each_copy
@pytest.mark.parametrize("lives", [0, 1, 5])
def test_a_copy_that_is_only_old_needs_no_witness(site, copy, lives):
    with opened(site) as store:
        say(store, "old", 2, 1_000)
        old = keep_a_copy(COPIES[copy](site), site.with_name("old"))
        say(store, "site", 20, 2_000)
    for _ in range(lives):
        with opened(site) as store:
            say(store, "site", 3, 3_000)
    site.with_name("writer.id").unlink()
    old.replace(COPIES[copy](site))
    assert said(site) == "site"


def disk_of(site):
    """All but the log, which is on a second disk."""
    return {path: path.read_bytes() for path in site.parent.iterdir() if "commits" not in path.name}


def go_back(site, snapshot):
    paths.remove(site)
    for path, data in snapshot.items():
        path.write_bytes(data)


@pytest.mark.parametrize("is_witnessed", [True, False])
def test_an_old_store_is_placed_after_any_number_of_starts(site, is_witnessed):
    with opened(site) as store:
        say(store, "old", 2, 1_000)
    snapshot = disk_of(site)
    for _ in range(300):
        with opened(site) as store:
            say(store, "new", 1, 2_000)
    go_back(site, snapshot)
    if not is_witnessed:
        site.with_name("writer.id").unlink()
    with opened(site) as store:
        assert store.state("said") == "new" and "base.sqlite was an old copy" in store.notices()[-1].text


def test_so_is_one_whose_life_an_earlier_release_has_forgotten(site):
    for word in "old", "newer", "new":
        with opened(site) as store:
            say(store, word, 20, 1_000)
        if word == "old":
            snapshot = disk_of(site)
    with opened(site) as store:
        store.write("DELETE FROM lives WHERE after_number < 40", [])
        say(store, "new", 20, 2_000)
    go_back(site, snapshot)
    assert said(site) == "new"


def test_a_witness_that_has_gone_back_with_its_disk_does_not_displace_the_log(site):
    with opened(site) as store:
        say(store, "both", 2, 1_000)
        backup = keep_a_copy(site, site.parent.parent / "backup")
        say(store, "abandoned", 2, 2_000)
    snapshot = disk_of(site)
    lose_every_copy(site.parent)
    backup.replace(site)
    with opened(site) as store:
        say(store, "confirmed since", 20, 3_000)
    go_back(site, snapshot)
    with pytest.raises(UnreadableStore, match="have diverged"):
        opened(site)
    paths.remove(site)
    assert said(site) == "confirmed since"


def test_a_store_whose_lives_are_damaged_gives_way(site):
    with opened(site) as store:
        say(store, "old", 2, 1_000)
        old = keep_a_copy(site, site.with_name("old"))
        say(store, "new", 20, 2_000)
    with closing(sqlite3.connect(old)) as db, db:
        db.execute("UPDATE lives SET name = 'garbled'")
    old.replace(site)
    assert said(site) == "new"


def test_a_surviving_log_that_is_named_only_after_the_restored_folder_has_run_is_not_displaced(site):
    drill = part_ways(site)
    with pytest.raises(UnreadableStore, match="have diverged"):
        place_log(drill, paths.log_of(site), KEY)
    paths.remove(site)
    assert (said(site), said(drill)) == ("site", "drill")
