"""The record comes home: each reading that survived is in the archive once, whatever fails."""

import errno
import os
import shutil
from collections import Counter
from dataclasses import replace
from decimal import Decimal

import duckdb
import pyarrow.parquet as pq
import pytest

from meshjoin import disk
from meshjoin.base.archiving.files import COVERAGE
from meshjoin.base.archiving.piece import Piece
from meshjoin.base.past.questions import Asked
from meshjoin.base.retention import Keeping
from meshjoin.deployment import Hardware
from meshjoin.store.archived import listing
from tests.support.days import HOUR, slow_mesh
from tests.support.fleet import change
from tests.support.mesh import FLASH_FLOOD, STORM, Mesh, deployment_of
from tests.support.watched import story

FIVE_TO_MIDNIGHT_MS = 1_772_409_300_000  # of 1 March 2026


def valley(seconds=2_400):
    """Gauges 3 and 4, and probes 5 and 6."""
    deployment = deployment_of("base", "relay relay", "rain rain soil", "soil", seconds=seconds)
    settings = replace(deployment.settings, start_unix_ms=FIVE_TO_MIDNIGHT_MS)
    return Mesh(replace(deployment, settings=settings)).noisy(9).running(FLASH_FLOOD)


def archive(mesh, table, every_s=300, step_s=0, from_s=0):
    archiver, now_ms = mesh.base.archiver, mesh.simulation.now_ms
    judged = archiver.judge(now_ms, table, 1000 * every_s, 1000 * step_s, 1000 * from_s, False)
    assert judged.decision.admitted, judged.decision
    archiver.put(now_ms, table, judged.schedule)


def home(mesh, name, columns="node, ts, COLUMNS('mm|saturation')"):
    files = mesh.simulation.store_path.parent / "archive" / name / "*.parquet"
    return duckdb.sql(f"SELECT {columns} FROM '{files}' ORDER BY ALL").fetchall()


def measured(mesh, table, until_s):
    """What the sensors saved. The run must have ended."""
    saved = set(duckdb.sql(f"SELECT node, ts FROM '{mesh.folder}/saved.parquet'").fetchall())
    traces = {node: mesh.simulation.world.motes[node].sensor.trace for node in mesh.nodes_of(table)}
    return [
        (node, ts, Decimal(value) / 10)
        for node, trace in traces.items()
        for ts, [value] in zip(trace.ts.tolist(), trace.values.tolist(), strict=True)
        if ts < 1000 * until_s and (node, ts) in saved
    ]


def shares(mesh):
    [collector] = mesh.base.archiver.collectors
    return {
        s.node: (s.home_ms / s.due_ms, s.lost_ms / s.due_ms) for s in collector.shares(mesh.simulation.now_ms)
    }


def holds(mesh):
    assert [str(each) for each in mesh.verdict(operated=True).violations] == []


def test_every_reading_comes_home_once_through_faults_and_no_window_is_late():
    mesh = valley()
    archive(mesh, "soil")
    archive(mesh, "rain", every_s=600)
    mesh.run_to(500).measure(**STORM)
    mesh.run_to(590).fault("partition", 6, for_s=700)
    mesh.run_to(963).fault("crash", 0, for_s=30)
    mesh.run_to(1_100).fault("crash", 3, for_s=100)
    mesh.run_to(1_565).fault("wipe", 0, for_s=20)
    holds(mesh)
    assert home(mesh, "soil") == measured(mesh, "soil", 2_400)
    assert home(mesh, "rain") == measured(mesh, "rain", 2_100)
    names = sorted(each.name for each in (mesh.simulation.store_path.parent / "archive" / "soil").iterdir())
    assert names == ["2026-03-01.parquet", "2026-03-02.parquet"]
    assert home(mesh, "soil", "DISTINCT epoch_ms(time) - ts") == [(FIVE_TO_MIDNIGHT_MS,)]


def test_a_share_tells_what_is_home_from_what_is_awaited_and_what_is_lost():
    mesh = valley()
    archive(mesh, "soil")
    mesh.run_to(650).fault("partition", 6, for_s=10_000)
    mesh.run_to(750).fault("wipe", 5, for_s=1)
    (home_5, lost_5), of_6 = shares(mesh.run_to(1_350)).values()
    assert of_6 == (0.25, 0) and home_5 + lost_5 == 1 and 0.12 < lost_5 < 0.14


def test_totals_have_each_step_once_and_say_which_lack_something():
    mesh = valley()
    archive(mesh, "rain", every_s=600, step_s=120)
    mesh.run_to(700).fault("partition", 4, for_s=500)
    mesh.run_to(1_000).fault("wipe", 3, for_s=1)
    holds(mesh)
    steps = {}
    for node, ts, mm in measured(mesh, "rain", 2_100):
        if node == 4 or not 900_000 <= ts < 1_000_000:
            steps.setdefault((node, ts - (ts - 60_000) % 120_000), []).append(mm)
    assert home(mesh, "rain-2m", "node, ts, mm, mm_min, mm_max, mm_count, complete") == [
        (*key, sum(own), min(own), max(own), len(own), key != (3, 900_000))
        for key, own in sorted(steps.items())
    ]


def test_a_long_step_is_read_in_pieces_and_totalled_only_once_it_is_whole(monkeypatch):
    def counted(piece, harvest=Piece.harvest):
        readings, coverage = harvest(piece)
        counts.append(len(readings.ts))
        return readings, coverage

    counts, steps, mesh = [], {}, valley()
    monkeypatch.setattr("meshjoin.base.archiving.collector.PIECE_READINGS", 36)
    monkeypatch.setattr(Piece, "harvest", counted)
    archive(mesh, "rain", every_s=600, step_s=600)
    mesh.run_to(965).fault("partition", 4, for_s=500)  # while a step is being fetched
    holds(mesh)
    for node, ts, mm in measured(mesh, "rain", 2_100):
        steps.setdefault((node, ts - (ts - 300_000) % 600_000), []).append(mm)
    totals = [(*key, sum(own), len(own), True) for key, own in sorted(steps.items())]
    assert home(mesh, "rain-10m", "node, ts, mm, mm_count, complete") == totals and max(counts) == 36


def test_another_step_begins_with_what_the_last_had_yet_to_fetch():
    mesh = valley()
    archive(mesh, "rain", every_s=1_200, step_s=60)
    archiver, now_ms = mesh.run_to(1_400).base.archiver, mesh.simulation.now_ms
    archiver.put(now_ms, "rain", archiver.judge(now_ms, "rain", 300_000, 0, None, False).schedule)
    holds(mesh)
    [(totalled,)] = home(mesh, "rain-1m", "sum(mm_count)")
    assert totalled + len(home(mesh, "rain")) == len(measured(mesh, "rain", 2_400))


def test_a_gauge_that_is_retired_is_read_out_at_once():
    mesh = valley()
    archive(mesh, "rain", every_s=3_600)
    change(mesh.run_to(1_000), lambda fleet: fleet.retire(3))
    mesh.run_to(1_100).fault("crash", 3)
    holds(mesh)
    assert [row for row in home(mesh, "rain") if row[0] == 3] == [
        row for row in measured(mesh, "rain", 1_000) if row[0] == 3
    ]


@pytest.mark.parametrize("harm", ["deleted", "cut short", "a flipped byte"])
def test_a_file_that_is_harmed_is_made_again(harm):
    mesh = valley()
    archive(mesh, "soil")
    path = mesh.run_to(1_100).simulation.store_path.parent / "archive" / "soil" / "2026-03-02.parquet"
    data = path.read_bytes()
    path.write_bytes(data[:100] if harm == "cut short" else data[:40] + bytes([data[40] ^ 1]) + data[41:])
    if harm == "deleted":
        shutil.rmtree(path.parent)
    holds(mesh)
    assert home(mesh, "soil") == measured(mesh, "soil", 2_400)


@pytest.mark.parametrize("harm", ["deleted", "cut short", "a flipped byte"])
def test_a_file_of_a_day_that_is_over_is_made_again_too(harm):
    mesh = valley()
    archive(mesh, "soil")
    path = mesh.run_to(1_100).simulation.store_path.parent / "archive" / "soil" / "2026-03-01.parquet"
    data = path.read_bytes()
    path.write_bytes(data[:100] if harm == "cut short" else data[:40] + bytes([data[40] ^ 1]) + data[41:])
    if harm == "deleted":
        path.unlink()
    holds(mesh)
    assert home(mesh, "soil") == measured(mesh, "soil", 2_400)


def flip_unseen(path):
    data, before = path.read_bytes(), path.stat()
    path.write_bytes(data[:40] + bytes([data[40] ^ 1]) + data[41:])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def edit(path):
    rows = pq.read_table(path)
    pq.write_table(rows.set_column(3, rows.field(3), rows[3].take([0] * len(rows))), path)


def as_the_last_release_wrote(path):
    rows = pq.read_table(path)
    covered = {COVERAGE: rows.schema.metadata[COVERAGE]}
    pq.write_table(rows.replace_schema_metadata(covered), path, compression="zstd", write_page_checksum=True)


def folder_of(mesh, table="soil"):
    return mesh.simulation.store_path.parent / "archive" / table


def remove_what_is_old(mesh):
    base, now_ms = mesh.base, mesh.simulation.now_ms
    base.retention.heard_ms = now_ms
    while base.retention.step(now_ms, Keeping(HOUR * 1000)):
        pass


@pytest.mark.parametrize("harm", [flip_unseen, edit])
def test_a_file_that_still_looks_sound_is_made_again_within_five_minutes(harm):
    mesh = valley()
    archive(mesh, "soil")
    true = (path := folder_of(mesh.run_to(1_100)) / "2026-03-01.parquet").read_bytes()
    harm(path)
    harmed = path.read_bytes()
    mesh.run_to(1_400)
    assert path.read_bytes() == true
    assert [each.read_bytes() for each in path.parent.glob(".*.damaged")] == [harmed]


def test_a_question_that_waits_for_a_dead_gauge_holds_up_neither_the_next_nor_the_archive():
    mesh = valley()
    archive(mesh, "soil")
    mesh.run_to(400).fault("partition", 4, for_s=10_000)
    past, now_ms = mesh.run_to(700).base.past, mesh.simulation.now_ms
    patient = past.ask(now_ms, Asked("SELECT sum(mm) FROM rain", 0, 700_000, patience_ms=86_400_000)).id
    other = past.ask(now_ms, Asked("SELECT sum(mm) FROM rain WHERE node = 3", 0, 700_000)).id
    mesh.run_to(1_700)
    assert (past.get(patient).state, past.get(other).state) == ("fetching", "complete")
    assert shares(mesh) == {5: (1, 0), 6: (1, 0)}


def cloudburst():
    """A log holds hours, but only a quarter of an hour of its gauge's burst."""
    deployment = deployment_of("base", "rain", seconds=3_900, burst=20, hardware=Hardware(flash_bytes=32_768))
    return Mesh(deployment).bursting(1_860, 3_540).running()


def test_a_log_that_may_burst_is_fetched_before_that_can_wrap_it():
    archive(mesh := cloudburst(), "rain", every_s=1_800)
    holds(mesh)
    assert [row for row in home(mesh, "rain") if row[1] < 3_600_000] == measured(mesh, "rain", 3_600)


def test_and_if_it_is_out_of_reach_the_alarm_comes_first():
    archive(mesh := cloudburst(), "rain", every_s=1_800)
    mesh.run_to(1_850).fault("partition", 1, for_s=700)
    assert story(mesh.run_to(2_550), "mesh.log_wrapping") == ["raised"]
    assert shares(mesh.run_to(4_100)) == {1: (1, 0)}


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_so_it_is_within_a_step_that_outlasts_the_log(is_cut_off):
    archive(mesh := cloudburst(), "rain", every_s=1_800, step_s=1_800)
    if is_cut_off:
        mesh.run_to(1_850).fault("partition", 1, for_s=700)
    mesh.run_to(3_300).fault("crash", 0, for_s=20)
    assert story(mesh.run_to(4_100), "mesh.log_wrapping") == ["raised", "cleared"] * is_cut_off
    holds(mesh)
    counts = Counter(ts - ts % 1_800_000 for _, ts, _ in measured(mesh, "rain", 3_600))
    assert home(mesh, "rain-30m", "ts, mm_count, complete") == [(*each, True) for each in counts.items()]


@pytest.fixture
def days(monkeypatch):
    """A log holds about 18 hours."""
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(60).running()
    archive(mesh, "soil", every_s=2 * HOUR)
    return mesh


def test_an_alarm_comes_before_a_log_wraps_and_clears_once_all_is_home(days):
    days.run_to(3 * HOUR).fault("partition", 4, for_s=9 * HOUR)
    assert story(days.run_to(6 * HOUR), "mesh.log_wrapping") == []
    assert story(days.run_to(11.9 * HOUR), "mesh.log_wrapping") == ["raised"]
    assert story(days.run_to(15 * HOUR), "mesh.log_wrapping") == ["raised", "cleared"]
    assert shares(days) == {4: (1, 0)}


def test_a_disk_that_is_full_for_longer_than_the_logs_and_the_store_last_loses_nothing(days, monkeypatch):
    def full(path, *arguments, put=disk.put, **options):
        if "archive" in path.parts:
            raise OSError(errno.ENOSPC, "No space left on device")
        put(path, *arguments, **options)

    with monkeypatch.context() as patch:
        days.run_to(3 * HOUR)
        patch.setattr(disk, "put", full)
        days.run_to(30 * HOUR).fault("crash", 0, for_s=60)
        for hours in 30.02, 50:
            base = days.run_to(hours * HOUR).base
            base.retention.heard_ms = days.simulation.now_ms
            while base.retention.step(days.simulation.now_ms, Keeping(HOUR * 1000)):
                pass
        assert base.archiver.collectors[0].failure.endswith("soil cannot be written: No space left on device")
    assert story(days.run_to(55 * HOUR), "mesh.archive_unwritable") == ["raised", "cleared"]
    assert story(days, "mesh.log_wrapping") == []
    days.verdict(operated=True)
    assert [row for row in home(days, "soil") if row[1] < 58 * HOUR * 1000] == measured(
        days, "soil", 58 * HOUR
    )


def test_what_the_logs_and_the_readings_no_longer_have_comes_back_from_the_store(days):
    days.run_to(45 * HOUR)
    remove_what_is_old(days)
    shutil.rmtree(folder_of(days).parent)
    days.verdict(operated=True)
    assert [row for row in home(days, "soil") if row[1] < 58 * HOUR * 1000] == measured(
        days, "soil", 58 * HOUR
    )


@pytest.mark.parametrize("is_stopped", [False, True])
def test_the_files_of_the_last_release_are_taken_into_the_store_whole(days, is_stopped):
    store = days.run_to(45 * HOUR).base.store
    remove_what_is_old(days)
    if is_stopped:
        days.base.archiver.put(days.simulation.now_ms, "soil", None)
    days.fault("crash", 0, for_s=60)
    store.write("DELETE FROM archived", [])
    for path in folder_of(days).iterdir():
        as_the_last_release_wrote(path)
    before = home(days, "soil")
    days.run_to(45.5 * HOUR)
    shutil.rmtree(folder_of(days).parent)
    assert home(days.run_to(45.9 * HOUR), "soil") == before and before[0][1] < HOUR * 1000


def test_a_file_may_be_moved_away_once_the_archive_begins_later(days):
    archive(days.run_to(30 * HOUR), "soil", every_s=2 * HOUR, from_s=25 * HOUR)
    first, second = sorted(folder_of(days).iterdir())
    for path in first, second:
        path.unlink()
    days.run_to(31 * HOUR)
    assert [*folder_of(days).iterdir()] == [second]
    assert [*days.base.store.read(listing)] == [f"soil/{second.name}"]
