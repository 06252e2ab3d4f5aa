"""The run's disk fills up. A limit on the size of a process's files stands for it, so the kernel refuses."""

import errno
import json
import os
import resource
import threading
import time
from dataclasses import replace
from itertools import count

import pytest

from meshjoin import disk
from meshjoin.emulator import run_folder
from meshjoin.emulator.processes.driver import LiveRun
from meshjoin.emulator.processes.service import Service
from meshjoin.scenario.model import ScheduledQuery
from tests.support.processes import FAST, RESUME, kill, outages, pid_of, script
from tests.support.programs import noted
from tests.support.scenarios import fault, frames, line, saved_s, table

ROOM = resource.getrlimit(resource.RLIMIT_FSIZE)


def limit(pid, size_bytes):
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, ROOM[1]))


def janitor(handle):
    """A service. It makes room for the medium, but only once the base has answered it many times."""
    answered = 0
    while answered < 10:
        handle.call(lambda base, now_ms: None)
        answered += resource.prlimit(os.getppid(), resource.RLIMIT_FSIZE) != ROOM
    limit(os.getppid(), ROOM[0])


def fill_in_the_middle_of_an_entry(live):
    log = live.world.folder.path / "resume.log"
    live.world.agenda.at(20_500_000, lambda: limit(0, log.stat().st_size + 6))


def test_the_base_serves_while_the_disk_is_full_and_the_run_goes_on_and_can_be_resumed(tmp_path):
    service = Service("tests.emulator.processes.test_full_disk:janitor")
    kill(line(seconds=400), tmp_path, 345.5, fill_in_the_middle_of_an_entry, service=service)
    LiveRun(line(seconds=400), tmp_path, RESUME).run()
    assert outages(tmp_path) == [("345", "350", "crash", "0 1 2")]
    assert saved_s(tmp_path, 2) == list(range(2, 400, 10))
    assert sum(f["dst"] == 0 for f in frames(tmp_path)) == len(noted(tmp_path, "reading")) == 80


def test_a_node_waits_for_room_and_loses_no_reading(tmp_path):
    live = LiveRun(line(seconds=50), tmp_path, FAST)

    def fill():
        limit(pid := pid_of(tmp_path, 2), 0)
        threading.Timer(1, limit, [pid, ROOM[0]]).start()

    script(live, (21, fill))
    assert (live.failures, outages(tmp_path)) == (0, [])
    assert saved_s(tmp_path, 2) == [2, 12, 22, 32, 42]


@pytest.fixture
def flickering_disk(monkeypatch):
    """Once it is switched on, every other write of the medium gets half way."""
    turns, pwrite = count(), os.pwrite

    def write(descriptor, data, offset):
        if next(turns) % 2:
            return pwrite(descriptor, data, offset)
        pwrite(descriptor, data[: len(data) // 2], offset)
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(disk, "RETRY_EVERY_S", 0)
    yield lambda: monkeypatch.setattr(os, "pwrite", write)
    assert next(turns) > 100


def test_every_record_is_whole_though_every_write_fails_at_first(tmp_path, flickering_disk, monkeypatch):
    monkeypatch.setattr(run_folder, "ROW_GROUP_ROWS", 5)
    faults, queries = [fault("rollback", 75, 78, 0, back_s=30)], [ScheduledQuery("a", "A", 5_000)]
    script(LiveRun(line(faults=faults, queries=queries), tmp_path, FAST), (1, flickering_disk))
    assert json.loads((tmp_path / "run.json").read_text())["finished"]
    assert saved_s(tmp_path, 2) == list(range(2, 100, 10))
    assert sum(f["dst"] == 0 for f in frames(tmp_path)) == 20
    kept_s = [ts // 1000 for _, node, ts, _ in noted(tmp_path, "reading") if node == 2]
    assert kept_s == [2, 12, 22, 32, 42, 82, 92]
    assert table(tmp_path / "outages.csv") == []


def test_a_run_that_is_stopped_on_a_full_disk_says_so_and_can_be_resumed(tmp_path, monkeypatch):
    live = LiveRun(line(), tmp_path, replace(FAST, speed=1_000))

    def refuse(*_):
        live.stop()
        raise OSError(errno.ENOSPC, "No space left on device")

    with pytest.raises(OSError, match="--resume"):
        script(live, (35, lambda: monkeypatch.setattr(os, "pwrite", refuse)))
    monkeypatch.undo()
    LiveRun(line(), tmp_path, RESUME).run()
    assert saved_s(tmp_path, 2) == list(range(2, 100, 10))


def reader_behind_a_change(handle):
    """A service. Its store takes a change that the medium's log has no room for."""
    changed = threading.Event()

    def change(base, now_ms):
        base.catalog_version += 1
        changed.set()

    while resource.prlimit(os.getppid(), resource.RLIMIT_FSIZE) == ROOM:
        time.sleep(0.01)
    (changing := threading.Thread(target=handle.call, args=[change])).start()
    changed.wait()
    for _ in range(10):
        handle.call(lambda base, now_ms: None)
    was_held_back = changing.is_alive()
    limit(os.getppid(), ROOM[0])
    assert was_held_back


def fill_as_a_second_begins(live):
    live.world.agenda.at(20_999_999, limit, 0, 1)


def test_the_base_can_be_read_while_a_change_waits_for_the_log(tmp_path):
    service = Service("tests.emulator.processes.test_full_disk:reader_behind_a_change")
    kill(line(), tmp_path, 45.5, fill_as_a_second_begins, service=service)
    assert not (tmp_path / "failures.log").exists()


def test_no_base_is_started_beyond_a_quota_though_the_disk_has_room(tmp_path, monkeypatch):
    live, refusals, was_started = LiveRun(line(faults=[fault("crash", 20, 25, 0)]), tmp_path, FAST), [], []

    def allocate(*_):
        was_started.append((tmp_path / "nodes" / "0.pid").exists())
        if len(refusals) < 3:
            refusals.append(OSError(errno.EDQUOT, "Disk quota exceeded"))
            raise refusals[-1]

    script(live, (22, lambda: monkeypatch.setattr(os, "posix_fallocate", allocate)))
    assert (len(refusals), any(was_started), live.failures) == (3, False, 0)
