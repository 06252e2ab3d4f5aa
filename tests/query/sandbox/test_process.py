"""A worker that stands still is replaced."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
import pytest

from meshjoin.query.sandbox import process
from meshjoin.query.sandbox.process import QueryFailed, ask

PATIENCE_S = 60  # only a failing test waits this long


@pytest.mark.parametrize("rows", [1, 500_000], ids=["while it is awaited", "while the pipe to it is full"])
def test_a_stopped_worker_is_killed_and_another_answers(rows):
    ask("run", "SELECT 1", {})
    stopped = [worker._process for worker in process._idle]
    for worker in stopped:
        os.kill(worker.pid, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as thread:
        try:
            tables = {"t": pa.table({"i": range(rows)})}
            answer = thread.submit(ask, "run", "SELECT count(*) AS n FROM t", tables).result(PATIENCE_S)
            assert answer.to_pylist() == [{"n": rows}]
            assert [worker.poll() for worker in stopped] == [-signal.SIGKILL] * len(stopped)
        finally:
            for worker in stopped:
                with suppress(ProcessLookupError):
                    worker.kill()


def test_a_query_that_makes_every_worker_hang_fails(monkeypatch):
    workers = [process._Worker() for _ in range(2)]
    monkeypatch.setattr(process, "_idle", process.deque([workers.pop()]))
    monkeypatch.setattr(process, "_Worker", workers.pop)
    monkeypatch.setattr(process, "MOST_STILL_LOOKS", 3, raising=False)
    monkeypatch.setattr(process.pickle, "dump", lambda *_: None)  # so that they wait for ever
    with pytest.raises(QueryFailed, match="hang"):
        ask("run", "SELECT 1", {})
