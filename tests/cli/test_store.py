"""`serve --store`, `backup` and `restore` as real processes, on the wall clock. No gateway answers."""

import json
import re
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from meshjoin.base.store import Store
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from tests import postgres
from tests.serve.meshes import PATIENCE_S, eventually, flood

MESHJOIN = [sys.executable, "-m", "meshjoin.cli.main"]
DAY_MS = 86_400_000
STATIONS = """station,kind,latitude,longitude
Office,base,51.5,-2.5
Ford,rain,51.5003,-2.5
Meadow,soil,51.5006,-2.5
"""


def meshjoin(*arguments):
    return subprocess.run(
        [*MESHJOIN, *arguments], capture_output=True, text=True, input="", timeout=PATIENCE_S
    )


def init(folder):
    (stations := folder.with_suffix(".csv")).write_text(STATIONS)
    made = meshjoin("init", folder, "--stations", stations, "--gateway", folder / "no-such-port")
    assert made.returncode == 0, made.stderr
    return folder


@contextmanager
def serving(folder, *options):
    starts = events(folder).count("serving")
    with subprocess.Popen([*MESHJOIN, "serve", folder, "--port=0", *options]) as process:
        try:
            eventually(lambda: events(folder).count("serving") > starts)
            yield process
        finally:
            process.terminate()
    assert process.returncode == 0


def events(folder):
    log = folder / "service.jsonl"
    return [json.loads(line)["event"] for line in log.read_text().split("\n")[:-1]] if log.exists() else []


def submit(folder, name):
    with Client.for_run(folder) as client:
        assert client.submit(flood(name), override_energy=True).admitted


def query_names(folder):
    with suppress(ApiError), Client.for_run(folder) as client:
        return [query.name for query in client.queries()]


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["sqlite", "postgresql"])
def test_a_running_base_is_backed_up_and_then_goes_on_from_the_backup(tmp_path, kind):
    folder, backup = init(tmp_path / "basin"), tmp_path / "monday.backup"
    with serving(folder, *(["--store", postgres.new_database()] if kind == "postgresql" else [])):
        submit(folder, "before")
        assert meshjoin("backup", folder, backup).returncode == 0
        submit(folder, "after")
        assert "Aborted" in meshjoin("restore", folder, backup).stderr
        assert query_names(folder) == ["before", "after"]
        assert "Restored" in meshjoin("restore", folder, backup, "--yes").stdout
        eventually(lambda: events(folder).count("serving") == 2)
        assert query_names(folder) == ["before"] and "lease lost" in events(folder)
        submit(folder, "again")
    with serving(folder):  # on the same store, though none is named
        assert query_names(folder) == ["before", "again"]
    assert (folder / "base.sqlite").exists() == (kind == "sqlite")


@pytest.mark.slow
def test_a_base_outlives_a_crash_of_its_database_and_loses_nothing(tmp_path):
    folder = init(tmp_path / "basin")
    with closing(postgres.Server()) as server, serving(folder, "--store", server.new_database()):
        submit(folder, "before")
        server.crash()
        eventually(lambda: "standby" in events(folder))
        server.start()
        assert eventually(lambda: query_names(folder)) == ["before"]
        submit(folder, "after")


@pytest.mark.slow
def test_a_standby_that_was_made_by_its_own_init_is_refused_at_once(tmp_path):
    url = postgres.new_database()
    with serving(init(tmp_path / "north"), "--store", url):
        refused = meshjoin("serve", init(tmp_path / "south"), "--port=0", "--store", url)
    assert refused.returncode == 2 and "needs a copy of the active base's folder" in refused.stderr


@pytest.mark.slow
def test_a_base_removes_what_is_older_than_its_deployment_keeps(tmp_path):
    manifest = (folder := init(tmp_path / "basin")) / "deployment.toml"
    start = (datetime.now(UTC) - timedelta(days=10)).isoformat()
    manifest.write_text(re.sub(r"(?m)^start = .*", f'start = "{start}"\nkeep_days = 3', manifest.read_text()))
    with closing(Store(folder / "base.sqlite", durable=False, now_ms=0)) as store:
        for day in (1, 6, 8, 9):
            store.add_readings(np.array([[1, day * DAY_MS, 5]]))
        with serving(folder):
            eventually(lambda: store.kept_from_ms)
        assert [chunk[0, 1] // DAY_MS for chunk in store.readings_since(0, 1)] == [8, 9]
