"""Two folders go their own ways from one state, and a file of one turns up in the other."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from meshjoin.store import lineage, log, paths
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.recovery import place_log
from meshjoin.store.snapshot import Snapshot
from meshjoin.store.store import Store
from tests.support.copies import COPIES, keep_a_copy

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
    with closing(Snapshot(site, KEY, is_stopped=True)) as snapshot:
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


def test_the_list_of_lives_is_bounded(site, monkeypatch):
    monkeypatch.setattr(lineage, "MOST_LIVES", 3)
    for _ in range(5):
        with opened(site) as store:
            say(store, "site", 1, 1_000)
            lives = store.state(lineage.LIVES)
    assert len(lives) == 3


def test_a_surviving_log_that_is_named_only_after_the_restored_folder_has_run_is_not_displaced(site):
    drill = part_ways(site)
    with pytest.raises(UnreadableStore, match="have diverged"):
        place_log(drill, paths.log_of(site), KEY)
    paths.remove(site)
    assert (said(site), said(drill)) == ("site", "drill")
