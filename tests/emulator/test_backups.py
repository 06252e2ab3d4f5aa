import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from functools import partial
from random import Random

import pytest

from meshjoin.emulator.backups import Backups

STEP_MS = 10_000


def opened(path):
    store = sqlite3.connect(path, isolation_level=None)
    store.executescript("""
        PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 40;
        CREATE TABLE IF NOT EXISTS things (key INTEGER PRIMARY KEY, data)""")
    return store


def contents(store):
    assert store.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return store.execute("SELECT * FROM things").fetchall()


@pytest.mark.parametrize("seed", range(5))
def test_a_rollback_restores_exactly_what_was_held_and_has_not_been_lost_since(tmp_path, seed):
    """Checkpoints, restarts and failed transactions lose nothing. Wipes and rollbacks lose it for good."""
    path, random, held = tmp_path / "base.sqlite", Random(seed), {}
    store, backups = opened(path), Backups(path, 900_000)
    for now_ms in range(0, 3_000_000, STEP_MS):
        event = random.choices(["write", "restart", "wipe", "rollback"], [40, 2, 1, 4])[0]
        if event == "write":
            for _ in range(random.randrange(6)):
                store.execute("BEGIN")
                thing = random.randrange(30), random.randbytes(random.randrange(20_000))
                store.execute("INSERT OR REPLACE INTO things VALUES (?, ?)", thing)
                store.execute(random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        else:
            store.close()
            back_ms = random.choice([STEP_MS, 70_000, 600_000, 900_000])
            roll_back = partial(backups.roll_back, back_ms=back_ms)
            {"restart": backups.update, "wipe": backups.wipe, "rollback": roll_back}[event](now_ms)
            store = opened(path)
        held[now_ms] = contents(store)
        if event in ("wipe", "rollback"):
            assert held[now_ms] == (held.get(now_ms - back_ms, []) if event == "rollback" else [])
            lost_after_ms = now_ms - back_ms if event == "rollback" else -1
            held |= {ms: held[now_ms] for ms in held if ms > lost_after_ms}
        backups.update(now_ms)
    store.close()


def test_backups_that_no_rollback_can_reach_are_removed(tmp_path):
    backups = Backups(tmp_path / "base.sqlite", 600_000)
    for minute in range(60):
        with closing(opened(tmp_path / "base.sqlite")) as store:
            store.execute("INSERT INTO things VALUES (?, 0)", [minute])
            backups.update(minute * 60_000)
    assert len(list((tmp_path / "base.backups").glob("*.copy"))) == 11


LIFE = """
import os, sqlite3, sys
path, is_killed, *rows = sys.argv[1:]
store = sqlite3.connect(path, isolation_level=None)
index = open(path + "-shm", "r+b", buffering=0)
before = index.read(96)
for row in rows:
    store.execute("INSERT INTO things VALUES (NULL, zeroblob(?))", [int(row)])
if is_killed:  # as a kill leaves a commit: whole in the log, and unknown to the log's index
    os.pwrite(index.fileno(), before, 0)
os._exit(0)
"""


@pytest.mark.parametrize("cut_short_bytes", [1, 50_000])  # later commits cover it at once, or bit by bit
@pytest.mark.parametrize("back_to_ms", [3_000, 4_000, 5_000])
def test_a_commit_that_a_kill_cut_short_does_not_spoil_a_later_rollback(
    tmp_path, cut_short_bytes, back_to_ms
):
    path, held = tmp_path / "base.sqlite", {}
    backups, lives = Backups(path, 600_000), [[2], [cut_short_bytes], [3], [4, 5], [90_000]]
    with closing(opened(path)) as reader:  # any reader keeps the index alive
        for second, rows in enumerate(lives, 1):
            is_killed = "yes" if second == 2 else ""
            subprocess.run([sys.executable, "-c", LIFE, path, is_killed, *map(str, rows)], check=True)
            backups.update(second * 1000)
            held[second * 1000] = contents(reader)
    backups.roll_back(10_000, 10_000 - back_to_ms)
    with closing(opened(path)) as store:
        assert contents(store) == held[back_to_ms]


@pytest.mark.parametrize("is_resumed", [False, True], ids=["live", "resumed"])
@pytest.mark.parametrize("deleted", ["base.backups", "base.backups/*", "*/*.log", "*/*.copy"])
@pytest.mark.parametrize(("back_to_s", "kept_s"), [(2, 6), (8, 8)])
def test_backups_that_were_deleted_do_not_make_a_rollback_empty_the_store(
    tmp_path, deleted, is_resumed, back_to_s, kept_s
):
    path = tmp_path / "base.sqlite"
    backups = Backups(path, 600_000)
    with closing(opened(path)) as store:
        for second in range(1, 10):
            store.execute("INSERT INTO things VALUES (?, 0)", [second])
            if second == 6:
                for gone in [*tmp_path.glob(deleted)]:
                    shutil.rmtree(gone) if gone.is_dir() else gone.unlink()
                backups = Backups(path, 600_000) if is_resumed else backups
            backups.update(second * 1000)
    backups.roll_back(10_000, 10_000 - back_to_s * 1000)
    with closing(opened(path)) as store:
        assert len(contents(store)) == kept_s
