"""A query over reports, through the client, the command and the console."""

import io

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect

from tests.support.browser import browsing, press
from tests.support.commands import meshjoin
from tests.support.mesh import summary
from tests.support.served import WARMUP_S, eventually, live_mesh

FALLEN = summary("fallen", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node")
TOTAL = summary(
    "total",
    "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node",
    "HOPPING (SIZE 90 SECONDS, ADVANCE BY 30 SECONDS)",
)


def assert_adds_up(client, report):
    wanted = {}
    for each in client.reports(query="fallen"):
        if report.window_start_ms < each.window_end_ms <= report.window_end_ms:
            for row in client.rows(each.report):
                wanted[row["node"]] = wanted.get(row["node"], 0) + row["mm"]
    assert wanted and {row["node"]: row["mm"] for row in client.rows(report.report)} == pytest.approx(wanted)


def test_the_client_adds_reads_exports_and_watches_it(mesh, client):
    assert client.submit(FALLEN).admitted and client.preview(TOTAL).plan.place == "base"
    assert client.submit(TOTAL).admitted
    client.set_alarm("total", place=["node"], value="mm", thresholds={"severe": 30})
    mesh.rain()
    mesh.advance(WARMUP_S + 170)
    [report] = client.latest("total")
    assert_adds_up(client, report)
    exported = pq.read_table(io.BytesIO(b"".join(client.export_results("total", format="parquet"))))
    assert exported["report"].to_pylist().count(report.report) == len(client.alarms()) == report.rows
    for method, path in ("DELETE", "fallen"), ("POST", "fallen/pause"):
        refusal = mesh.http(method, f"/api/v1/queries/{path}")
        assert refusal.status_code == 409 and "fallen is read by total" in refusal.text
    refusal = mesh.http("PUT", "/api/v1/tables/Fallen", json={"text": "node,mm\n1,0\n"})
    assert refusal.status_code == 409 and "give the table another name" in refusal.text
    assert mesh.http("GET", "/metrics").is_success and client.matches() and client.status()


def test_the_console_previews_adds_and_shows_it(flooded, client):
    client.submit(FALLEN)
    with browsing(flooded) as page:
        page.goto(flooded.access.console_url)
        press(page, "New query")
        page.get_by_label("SQL").fill(TOTAL)
        expect(page.get_by_text("It would be admitted")).to_be_visible()
        expect(page.get_by_text("It reads the reports of fallen")).to_be_visible()
        press(page, "Submit")
        eventually(lambda: len(client.queries()) == 3)
        flooded.advance(300)
        expect(page.get_by_role("region", name="Window")).to_contain_text("complete")


def test_the_command_runs_it_on_real_processes_and_the_run_is_verified(tmp_path):
    with live_mesh(tmp_path) as live, live.client() as client:
        for sql in FALLEN, TOTAL:
            assert meshjoin("query", "add", sql, "--run", live.run).returncode == 0
        assert "at no cost in radio" in meshjoin("explain", "total", "--run", live.run).stdout
        refusal = meshjoin("query", "drop", "fallen", "--run", live.run)
        assert refusal.returncode and "fallen is read by total" in refusal.stderr
        [report] = eventually(lambda: [r for r in client.latest("total") if r.status == "complete"])
        assert_adds_up(client, report)
    verdict = meshjoin("verify", tmp_path / "scenario", live.run)
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr
