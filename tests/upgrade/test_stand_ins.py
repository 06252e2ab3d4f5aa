"""A run of cdc81c1, whose wiped base made stand-ins for a reader and reported open windows afresh."""

import pyarrow.parquet as pq

from meshjoin.base.results.published import Published
from meshjoin.scenario.read import read_scenario
from meshjoin.store.migrations import upgrade_store
from tests.support.commands import meshjoin
from tests.support.releases import unpack_state


def test_all_its_reports_can_still_be_read_and_are_exported_as_they_were(tmp_path):
    unpack_state("cdc81c1-stand-ins", tmp_path)
    run, again = tmp_path / "run", tmp_path / "again"
    verified = meshjoin("verify", tmp_path / "scenario", run)
    assert verified.returncode == 0, verified.stdout + verified.stderr

    upgrade_store(run / "base.sqlite")
    archive = Published(run / "base.sqlite", read_scenario(tmp_path / "scenario").deployment)
    for old in pq.read_table(run / "stand-ins" / "reports.parquet").to_pylist():
        report = archive.report(old["report"])
        assert archive.revisions(report) == [report] and len(archive.rows(report)) == report.rows > 0
    again.mkdir()
    archive.export(again)
    names = [f"{part}/{name}" for part in (".", "stand-ins", "afresh") for name in ("reports", "rows/total")]
    for name in (*names, "stand-ins/rows/flash_flood"):
        then, now = (pq.read_table(folder / f"{name}.parquet") for folder in (run, again))
        assert len(then) and now.select(then.column_names) == then
