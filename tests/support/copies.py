"""Ways to lose one copy of the store, each done as an operator or a disk would do it: by another process."""

import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from meshjoin.store.paths import log_of

COPIES = {"store": lambda store_path: store_path, "log": log_of}
RESTORE = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).backup(sqlite3.connect(sys.argv[2]))"
GARBLE = """
import os, random, sys
seed, spots, length, is_silent = map(int, sys.argv[1:5])
for file in [open(path, "r+b") for path in sys.argv[5:]]:
    status, dice = os.stat(file.fileno()), random.Random(seed)
    for _ in range(spots if status.st_size else 0):
        file.seek(at := dice.randrange(status.st_size))
        before = file.read(length)
        file.seek(at)
        file.write(bytes(byte ^ dice.randrange(1, 256) for byte in before))
    file.flush()
    if is_silent:
        os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
"""


def run(*command):
    subprocess.run(list(map(str, command)), check=True)


def garble(path, seed, spots, length, is_silent=False, with_wal=False):
    """A silent one leaves no trace in the file's times, as when the disk does it.

    Both files are opened before either is struck, since the first blow can have them replaced."""
    wals = [wal for wal in whole(path)[1:2] if with_wal and Path(wal).exists()]
    run(sys.executable, "-S", "-c", GARBLE, seed, spots, length, int(is_silent), path, *wals)


def whole(path):
    return [f"{path}{ending}" for ending in ("", "-wal", "-shm")]


def keep_a_copy(path, copy):
    Path(copy).unlink(missing_ok=True)
    with (
        closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db,
        closing(sqlite3.connect(copy)) as kept,
    ):
        db.backup(kept)
    return copy


def move_over(path, old, _):
    run("cp", old, moved := f"{old}.moved")
    run("mv", moved, path)


DELETIONS = {
    "deleted": lambda path, old, seed: run("rm", "-f", *whole(path)),
    "deleted but for its wal": lambda path, old, seed: run("rm", "-f", path),
    "its wal deleted": lambda path, old, seed: run("rm", "-f", *whole(path)[1:]),
}
REPLACEMENTS = {
    "an old copy put in its place": lambda path, old, seed: (
        run("rm", "-f", *whole(path)),
        move_over(path, old, 0),
    ),
    "an old copy moved over it": move_over,
    "an old copy copied over it": lambda path, old, seed: run("cp", "-p", old, path),
    "an old copy restored into it": lambda path, old, seed: run(
        sys.executable, "-S", "-c", RESTORE, old, path
    ),
}
CORRUPTIONS = {
    "pages garbled": lambda path, old, seed: garble(path, seed, spots=20, length=4096),
    "bytes garbled": lambda path, old, seed: garble(path, seed, spots=200, length=1),
    "its wal garbled too": lambda path, old, seed: garble(path, seed, spots=20, length=512, with_wal=True),
    "cut short": lambda path, old, seed: run("truncate", "-s", "6000", path),
    "emptied": lambda path, old, seed: run("truncate", "-s", "0", path),
}
LOSSES = DELETIONS | REPLACEMENTS | CORRUPTIONS
"""Each is given the copy's path, an old copy of it, and a seed."""


def lose_every_copy(run_folder):
    for find in COPIES.values():
        for part in whole(find(run_folder / "base.sqlite")):
            Path(part).unlink(missing_ok=True)
