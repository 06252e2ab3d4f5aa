"""Values that are easily changed on their way out, as each kind of consumer gets them."""

import csv
import io
import json
from contextlib import closing
from dataclasses import replace
from decimal import Decimal

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.questions import Asking
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.served import WARMUP_S, VirtualMesh

LONG, HEIGHT = Decimal("12345678901234567.891"), Decimal("123456789012345.678")
ITEMS = {
    f"{LONG}::DECIMAL(30,3) AS long": ("long", LONG),
    f"[{{'v': -{LONG}::DECIMAL(30,3)}}] AS nested": ("nested", [{"v": -LONG}]),
    "1234567890.123 AS middling": ("middling", Decimal("1234567890.123")),
    f"{2**53 + 1} AS big": ("big", 2**53 + 1),
    f"{10**38 - 1}::HUGEINT AS huge": ("huge", 10**38 - 1),
    f"{2**128 - 1}::UHUGEINT AS unsigned": ("unsigned", str(2**128 - 1)),
    f"[{2**128 - 1}::UHUGEINT] AS several": ("several", f"[{2**128 - 1}]"),
    "'flooded' AS window_status": ("window_status_1", "flooded"),
}
SELECT = f"SELECT DISTINCT {', '.join(ITEMS)} FROM rain"
ROW = dict(ITEMS.values())


def exactly(text):
    return json.loads(text, parse_float=Decimal)


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    def change(scenario):
        stations = tuple(
            replace(each, static={**each.static, "height": HEIGHT}) for each in scenario.deployment.stations
        )
        query = ScheduledQuery("odd", f"CREATE QUERY odd AS {SELECT} WINDOW TUMBLING (SIZE 30 SECONDS)")
        return replace(scenario, queries=(query,), deployment=replace(scenario.deployment, stations=stations))

    with closing(VirtualMesh(tmp_path_factory.mktemp("values"), change=change)) as mesh:
        mesh.advance(WARMUP_S + 170)
        yield mesh


def test_pages_and_files_have_every_digit(mesh, client):
    number = client.latest()[0].report
    page = exactly(mesh.http("GET", f"/api/v1/reports/{number}/rows").text)
    assert (page["columns"], page["rows"]) == (list(ROW), [list(ROW.values())])
    [feature] = exactly(client.download(number, "geojson"))["features"]
    assert feature["properties"] == ROW | {"window_status": "complete"}
    assert pq.read_table(io.BytesIO(client.download(number, "parquet"))).to_pylist() == [ROW]
    [line] = csv.DictReader(io.StringIO(client.download(number, "csv").decode()))
    assert exactly(line.pop("nested")) == ROW["nested"]
    assert line == {name: str(ROW[name]) for name in ROW if name != "nested"} | {"window_status": "complete"}


def test_so_have_questions_tables_and_stations(mesh, client):
    question = client.ask(Asking(sql=SELECT, from_ms=240_000, to_ms=270_000))
    mesh.advance(300)
    assert list(client.answer(question.id)) == [ROW | {"middling": 1234567890.123}]
    client.load_table("heights", f"height\n{HEIGHT}\n")
    assert client.table("heights").rows == client.tables()[-1].rows == [[HEIGHT]]
    assert client.deployment().stations[1].static["height"] == HEIGHT


def test_so_has_the_command_line(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.viewer_token)
    watch = "query", "watch", "--after", "0", "--count", "1", "--rows", "--run", mesh.access.url
    assert exactly(meshjoin(*watch, "--json").stdout)["data"] == [ROW]
    assert meshjoin(*watch).stdout.splitlines()[-1].split()[:3] == [str(LONG), '[{"v":', f"-{LONG}}}]"]


OLDER_BROWSER = """delete JSON.rawJSON;
const parse = JSON.parse;
JSON.parse = (text, revive) => parse(text, revive && ((key, value) => revive(key, value)));"""


@pytest.mark.parametrize("browser", ["", OLDER_BROWSER], ids=["new", "older"])
def test_so_has_the_console(mesh, browser):
    with browsing(mesh) as page:
        page.add_init_script(browser)
        page.goto(mesh.access.console_url)
        page.locator("button.query").click()
        cells = page.locator(".rows tbody td")
        expect(cells).to_have_count(len(ROW))
        shown = ROW | {"nested": f'[{{"v":-{LONG}}}]'}
        assert cells.all_text_contents() == list(map(str, shown.values()))
