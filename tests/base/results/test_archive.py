"""Rows are written out long after their report was published, from the readings that it was made from."""

from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, query

GAUGES_AT_RISK = query("at_risk", select="DISTINCT r.node AS gauge")
PAIRS_AT_RISK = query("pairs", select="DISTINCT r.node AS gauge, s.node AS probe")


def test_each_revision_adds_its_own_rows_and_distinct_ones_only_once():
    mesh = columns_of("base", "relay", "rain soil soil soil", seconds=900)
    mesh.running(FLASH_FLOOD, GAUGES_AT_RISK, PAIRS_AT_RISK).measure(**STORM)
    mesh.run_to(300).fault("sleep", 4, for_s=150)
    mesh.fault("sleep", 5, for_s=500)
    at_the_time = {report.report: mesh.archive.rows(report) for report in mesh.run_to(440).reports()}
    mesh.keeps_every_promise()

    def added(name, column):
        reports = [report for report in mesh.reports(330) if report.query == name]
        assert mesh.archive.revisions(reports[0]) == reports
        assert [report.missing for report in reports] == [[4, 5], [5], []]
        return [mesh.archive.rows(report)[column].to_pylist() for report in reports]

    assert added("flash_flood", "probe") == [[3] * 9, [4] * 9, [5] * 9]
    assert added("pairs", "probe") == [[3], [4], [5]]
    assert added("at_risk", "gauge") == [[2], [], []]
    assert all(report.rows == len(mesh.archive.rows(report)) for report in mesh.reports())
    assert all(mesh.archive.rows(mesh.archive.report(number)) == rows for number, rows in at_the_time.items())
