"""Marks through the API, the client, the command, exports and the console."""

import json
import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from meshjoin.serve.errors import ApiError, NotFound, Refused
from tests.support.browser import browsing, press
from tests.support.commands import meshjoin
from tests.support.mesh import summary
from tests.support.served import WARMUP_S, wipe

FALLEN = summary("fallen", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node")


@pytest.fixture
def gauges(client):
    return [each.node for each in client.deployment().stations if each.kind == "rain"]


@pytest.fixture
def wet(mesh, client):
    client.submit(FALLEN)
    mesh.rain()
    mesh.advance(WARMUP_S + 200)
    return mesh


def flags(file, node):
    [series] = [each for each in b"".join(file).decode().split("<series>") if f">node{node}<" in each]
    return re.findall(r'value="([^"]*)" flag="(\d)"', series)


def test_a_mark_is_on_the_record_and_outlives_a_crash_and_a_lost_disk(wet, client, gauges):
    made = client.mark_bad(gauges[0], 200_000, note="jug test")
    assert made.first_windows_ms == {"flood": 480_000, "fallen": 480_000}
    assert client.mark_bad(gauges[0], 200_000, note="jug test").mark == made.mark
    gain = client.calibrate(str(gauges[1]), "0:01:00", "2026-03-02", gain=1.08, note="reads low").mark
    assert (gain.column, gain.gain, gain.start_ms, gain.end_ms) == ("mm", 1.08, 60_000, 7_200_000)
    undone = client.undo_mark(gain.id).mark
    wet.strike_base("crash", for_s=5)
    wipe(wet)
    assert client.marks() == [made.mark, undone] and undone.undone_ms == 381_000
    assert [(each.node, each.cause) for each in client.latest("fallen")[-1].missing] == [
        (gauges[0], "marked")
    ]
    client.end_mark(made.mark.id)
    wet.advance(200)
    assert client.latest("fallen")[-1].status == "complete"
    assert not client.tables()


@pytest.mark.parametrize(
    ("asked", "error", "reason"),
    [
        ({"start": 50_000, "gain": 2}, Refused, "would overlap mark .*jug.*end or undo"),
        ({"start": 9_000, "end": 9_000, "gain": 2}, Refused, "begin before it ends"),
        ({"start": "soon", "gain": 2}, Refused, "soon is none of"),
        ({"gain": 0}, Refused, "above 0"),
        ({"gain": 1.0000001}, Refused, "6 decimal places"),
        ({"offset": 1e300}, Refused, "an offset may be at most"),
        ({}, Refused, "correct nothing"),
        ({"gain": 2, "column": "m"}, Refused, "did you mean mm"),
        ({"gain": 2, "note": "a\nb"}, Refused, "one line"),
        ({"gain": 2, "note": ""}, ApiError, "note"),
        ({"gain": 2, "station": 0}, NotFound, "no node 0 that measures"),
        ({"gain": 2, "station": "Nowhere"}, NotFound, "no station 'Nowhere'"),
    ],
)
def test_a_mistake_is_refused_and_changes_nothing(client, gauges, asked, error, reason):
    before = [client.mark_bad(gauges[0], 0, 60_000, note="jug").mark]
    with pytest.raises(error, match=reason):
        client.calibrate(**{"station": gauges[0], "start": 60_000, "note": "why"} | asked)
    assert client.marks() == before


def test_only_an_operator_may_mark(mesh, gauges):
    body = {"station": gauges[0], "start": 0, "bad": True, "note": "x"}
    assert mesh.http("POST", "/api/v1/marks", mesh.access.viewer_token, json=body).status_code == 403


def test_exports_honour_marks_at_once_and_published_reports_stay(wet, client, gauges):
    (bad, low, sound), span = gauges[:3], (240_000, 300_000)

    def rows(export, name):
        return json.loads(b"".join(export(name, *span, format="json")))

    def doubted():
        totals = rows(client.export_results, "fallen")
        return [(row["node"], row["window_end_ms"]) for row in totals if row["marked_since"]]

    before, reports = rows(client.export_readings, "rain"), list(client.reports())
    jug = client.mark_bad(bad, 240_000, 270_000, note="jug test").mark
    gain = client.calibrate(low, 270_000, gain=1.08, offset=0.5, note="reads low").mark
    changes = {
        (bad, False): {"mm": None, "status": "marked bad", "mark": jug.id},
        (low, True): {"mm": 27.5, "mark": gain.id},
    }
    assert rows(client.export_readings, "rain") == [
        row | {"mark": None, "mm_raw": row["mm"]} | changes.get((row["node"], row["ts"] >= 270_000), {})
        for row in before
    ]
    file = list(client.export_readings("rain", *span, format="pi-xml"))
    assert {*flags(file, bad)} == {("NaN", "9"), ("25.000", "0")}
    assert {*flags(file, low)} == {("25.000", "0"), ("27.500", "1")}
    assert doubted() == [(bad, 270_000), (low, 300_000)]
    file = list(client.export_results("fallen", *span, format="pi-xml"))
    assert ["".join(flag for _, flag in flags(file, node)) for node in (bad, low, sound)] == [
        "60",
        "06",
        "00",
    ]
    assert list(client.reports()) == reports
    client.undo_mark(jug.id)
    assert doubted() == [(low, 300_000)]


def test_a_corrected_total_is_exact_and_goes_to_fews_as_corrected(wet, client, gauges):
    low, sound = gauges[:2]
    client.calibrate(low, 0, gain=1.001, note="reads low", override_energy=True)
    wet.advance(240)
    span = wet.now_ms - 90_000, wet.now_ms - 30_000
    file = list(client.export_results("fallen", *span, format="pi-xml"))
    [(raw, flag)], [(corrected, its_flag)] = {*flags(file, sound)}, {*flags(file, low)}
    assert (Decimal(corrected) / Decimal(raw), flag, its_flag) == (Decimal("1.001"), "0", "1")


def test_the_commands_mark_end_undo_and_list(mesh, gauges, monkeypatch):
    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
    mesh.advance(100)
    node = gauges[0]
    said = meshjoin("mark", "bad", node, "--from", "-1m", "--note", "blocked").stdout
    assert said.startswith(
        f"Mark {node}-1: node {node}, bad, from 2026-03-01 22:00:41 UTC on.\nflood follows"
    )
    refused = meshjoin("mark", "calibrate", node, "--from", "now", "--gain", 1.08, "--note", "low")
    assert refused.returncode == 1 and "overlap" in refused.stderr
    assert "to 2026-03-01 22:01:41 UTC" in meshjoin("mark", "end", f"{node}-1").stdout
    assert "mm * 1.08 +0" in meshjoin(*refused.args[3:]).stdout
    assert "is undone" in meshjoin("mark", "undo", f"{node}-2").stdout
    assert [line.split()[-1] for line in meshjoin("mark", "list").stdout.splitlines()] == [
        "note",
        "blocked",
        "low",
    ]


def test_the_console_marks_the_span_on_a_stations_chart(wet, client, gauges):
    with browsing(wet) as page:
        page.goto(wet.access.console_url)
        page.locator("button.query").first.wait_for()
        page.goto(f"{wet.access.url}/#station={gauges[0]}")
        region, chart = (page.get_by_role("region", name=name) for name in ("Marks", "Readings"))
        press(page, "Mark readings…")
        page.get_by_label("Note").fill("<b>jug</b> test")
        press(page, "Save the mark")
        expect(region).to_contain_text(f"<b>jug</b> test ({gauges[0]}-1)")
        expect(chart).to_contain_text("marked bad, and not drawn")
        assert [(each.start_ms, each.end_ms) for each in client.marks()] == [(0, wet.now_ms)]
        press(page, "Mark readings…")
        press(page, "Calibrate")
        for label, text in {"To": "", "Gain": "1.08", "Note": "low"}.items():
            region.get_by_label(label, exact=True).fill(text)
        press(page, "Save the mark")
        expect(region).to_contain_text("it would overlap mark")
        press(page, "Undo")
        expect(region).to_contain_text("Undone at")
        press(page, "Save the mark")
        expect(chart).to_contain_text("27last known")
        press(page, "End it now")
        expect(region.get_by_role("button", name="End it now")).to_have_count(0)
    assert client.marks()[1].end_ms == wet.now_ms
