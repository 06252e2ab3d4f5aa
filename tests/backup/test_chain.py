"""`backup --since`: a backup of only what an earlier one lacks."""

import zipfile
from contextlib import closing
from random import Random

import numpy as np
import pyarrow.parquet as pq
import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.base.archiving.mirror import Mirror
from meshjoin.service.folder import Folder
from meshjoin.service.last_backup import NOTE_NAME
from meshjoin.store.file import connect, require_whole_pages
from tests.support.archives import DAY_FILE, archive_readings
from tests.support.commands import meshjoin
from tests.support.site_changes import all_that_is_set, load
from tests.support.sites import Gateway, life_of, new_site


def add_chunks(site, count, seed):
    with closing(Folder.open(site).open_store()) as store, store.transaction():
        for at in range(count):
            store.add_readings(np.array([[4, 5_000 + at, seed]], np.int64))
            store.add_batches(at, at + 1, Random(1_000_000 * seed + at).randbytes(400))


def rows_of(folder):
    with closing(connect(folder / "base.sqlite")) as db:
        require_whole_pages(db)
        return sorted(line for line in db.iterdump() if "'restored'" not in line and "checksums" not in line)


@pytest.fixture
def site(tmp_path):
    add_chunks(site := new_site(tmp_path), 8_000, 1)
    (tmp_path / "away").mkdir()
    return site


def test_a_chain_restores_what_a_whole_backup_does_and_is_far_smaller(site, tmp_path):
    monday, tuesday, friday, whole = (tmp_path / "away" / name for name in ("mon", "tue", "fri", "whole"))
    back_up(site, monday)
    add_chunks(site, 100, 2)
    with closing(Folder.open(site).open_store()) as store:
        store.write("DELETE FROM batches WHERE rowid <= 1100", [])
    back_up(site, tuesday, since=monday)
    with life_of(site, 100, Gateway()) as life:
        load(life, 9)
        assert not meshjoin("backup", site, friday, "--since", tuesday).returncode  # while its base runs
        back_up(site, whole)
        expected = all_that_is_set(life)
    assert max(tuesday.stat().st_size, friday.stat().st_size) < whole.stat().st_size / 5
    (tmp_path / "away").rename(tmp_path / "moved")
    for name in "fri", "whole":
        restore(tmp_path / "moved" / name, tmp_path / name)
    assert rows_of(tmp_path / "fri") == rows_of(tmp_path / "whole")
    with life_of(tmp_path / "fri", 200, Gateway()) as life:
        assert all_that_is_set(life) == expected


@pytest.mark.parametrize("is_replaced", [False, True])
def test_without_the_very_backup_that_it_follows_nothing_is_restored_or_added(site, tmp_path, is_replaced):
    back_up(site, monday := tmp_path / "mon")
    add_chunks(site, 1, 2)
    back_up(site, tuesday := tmp_path / "tue", since=monday)
    monday.unlink()
    if is_replaced:
        back_up(site, monday)
    for attempt in (
        lambda: restore(tuesday, tmp_path / "new"),
        lambda: back_up(site, tmp_path / "new", since=tuesday),
    ):
        with pytest.raises(OSError, match=f"put that back at {monday}"):
            attempt()
        assert not (tmp_path / "new").exists()


def test_after_a_backup_of_an_earlier_release_it_is_whole(site, tmp_path):
    back_up(site, tmp_path / "new")
    with zipfile.ZipFile(tmp_path / "new") as new, zipfile.ZipFile(old := tmp_path / "old", "w") as earlier:
        for name in set(new.namelist()) - {"meshjoin-digests"}:
            earlier.writestr(name, new.read(name))
    back_up(site, tmp_path / "later", since=old)
    old.unlink()
    restore(tmp_path / "later", tmp_path / "restored")
    assert rows_of(tmp_path / "restored") == rows_of(site)


@pytest.mark.parametrize(("damaged", "member"), [("mon", "base.sqlite"), ("tue", "base.changes")])
def test_no_backup_follows_one_that_can_no_longer_be_restored(site, tmp_path, damaged, member):
    back_up(site, tmp_path / "mon")
    add_chunks(site, 100, 2)
    back_up(site, tmp_path / "tue", since=tmp_path / "mon")
    with zipfile.ZipFile(path := tmp_path / damaged) as backup:
        stored = backup.getinfo(member)
    data = bytearray(path.read_bytes())
    data[stored.header_offset + 100 + stored.compress_size // 2] ^= 0x10
    path.write_bytes(data)
    with pytest.raises(OSError, match=f"{path} cannot be restored from.*without --since"):
        back_up(site, tmp_path / "wed", leaves_disk=True, since=tmp_path / "tue")
    assert not (tmp_path / "wed").exists() and not (site / NOTE_NAME).exists()


@pytest.mark.parametrize("has_the_first_left", [False, True])
def test_it_is_off_the_disk_only_if_all_that_it_follows_is(site, tmp_path, has_the_first_left):
    back_up(site, tmp_path / "mon", leaves_disk=has_the_first_left)
    back_up(site, tmp_path / "tue", leaves_disk=True, since=tmp_path / "mon")
    (site / NOTE_NAME).unlink(missing_ok=True)
    done = meshjoin("backup", site, tmp_path / "wed", "--since", tmp_path / "tue", "--leaves-disk")
    assert (site / NOTE_NAME).exists() == has_the_first_left
    assert (f"It needs {tmp_path / 'mon'}, which is on the base's" in done.stdout) != has_the_first_left


def test_a_later_backup_has_only_the_archives_new_readings_and_restores_all(site, tmp_path):
    rows, since = [], None
    for name, span in ("mon", (0, 100_000)), ("tue", (100_000, 100_100)):
        with closing(Folder.open(site).open_store()) as store:
            rows += archive_readings(store, *span)
        Mirror(site / "base.sqlite").refresh()
        back_up(site, tmp_path / name, since=since)
        since = tmp_path / name
    assert since.stat().st_size < (site / "archive" / DAY_FILE).stat().st_size / 5
    restore(since, tmp_path / "again")
    assert pq.read_table(tmp_path / "again/archive" / DAY_FILE).to_pylist() == rows
