"""`meshjoin query once`, run as a user runs it, against real processes."""

import json
import os
import signal
import subprocess
import sys

import pytest
import typer

from meshjoin.cli.once import time_ms
from tests.support.commands import meshjoin
from tests.support.processes import pid_of
from tests.support.served import ORIGIN, eventually, live_mesh

COUNTS = "SELECT node, count(*) AS readings FROM soil GROUP BY node ORDER BY node"


def test_the_past_is_priced_fetched_and_printed_though_the_base_is_killed(tmp_path):
    with live_mesh(tmp_path) as live, live.client() as client:
        eventually(client.latest)
        span = ["--from", "60", "--to", "0:03:00", "--run", str(live.run)]
        priced = meshjoin("query", "once", COUNTS, *span, "--dry-run")
        assert (priced.returncode, priced.stdout, client.questions()) == (0, "", [])
        assert "J at node" in priced.stderr

        command = [sys.executable, "-m", "meshjoin.cli.main", "query", "once", COUNTS, *span, "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as once:
            said = once.stderr.readline() + once.stderr.readline()
            os.kill(pid_of(live.run, 0), signal.SIGKILL)
            printed, more = once.communicate()
        assert once.returncode == 0 and "is admitted" in said and "Complete" in more, said + more
        probes = [station.node for station in client.deployment().stations if station.kind == "soil"]
        assert json.loads(printed)["data"] == [
            {"node": n, "readings": 12, "provisional": False} for n in probes
        ]

        table = meshjoin("query", "once", COUNTS, *span)
        assert "None has to be fetched" in table.stderr and len(table.stdout.splitlines()) == 1 + len(probes)
        wrong = meshjoin("query", "once", "SELECT mmm FROM rain", "--from", "-1m", "--run", live.run)
        assert (wrong.returncode, "line 1, column 8" in wrong.stderr) == (1, True)
    reported = meshjoin("report", live.run)
    assert "Every promise holds" in reported.stdout, reported.stdout + reported.stderr


def test_times_are_read_as_people_write_them():
    now_ms = 7_200_000
    written = ["now", "-30m", "-9d", "90", "1:00:05", "2026-03-01T23:00", "2026-03-01T23:30+01:00"]
    read_s = [time_ms(text, now_ms, ORIGIN.start) / 1000 for text in written]
    assert read_s == [7200, 5400, 0, 90, 3605, 3600, 1800]
    for text, began in (("noon", ORIGIN.start), ("2026-03-01T23:00", None), ("2025-01-01", ORIGIN.start)):
        with pytest.raises(typer.BadParameter):
            time_ms(text, now_ms, began)
