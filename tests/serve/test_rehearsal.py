"""A rule is tried on the archive through the API, the client, the command and the console."""

import shutil
import time
from contextlib import closing
from datetime import timedelta
from http.client import HTTPConnection
from threading import Event
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from meshjoin.serve.errors import ApiError, Refused
from tests.support.browser import browsing, press
from tests.support.commands import meshjoin

WET = (
    "CREATE QUERY wet AS SELECT node, max(mm) AS peak FROM rain GROUP BY node WINDOW TUMBLING (SIZE 1 MINUTE)"
)
RULE = {"place": ["node"], "value": "peak", "thresholds": {"warning": 20}}


@pytest.fixture
def lived(mesh, client):
    """The alarms of a shower that is over, and whose readings are home."""
    mesh.advance(200)
    client.set_alarm("wet", sql=WET, override_energy=True, **RULE)
    client.set_archive("rain", timedelta(minutes=5), start=0, override_energy=True)
    mesh.advance(200)
    mesh.rain(for_s=120)
    mesh.advance(700)
    alarms = [each for each in client.ended_alarms() if each.rule == "wet"]
    assert alarms
    return alarms


def test_it_gives_the_alarms_that_were_raised_and_those_of_another_rule_beside_them(
    lived, client, mesh, monkeypatch
):
    rehearsal = client.try_alarm("WET")
    assert rehearsal.running is None and all(
        each.cleared_ms and each.peak == 25 for each in rehearsal.tried.alarms
    )
    assert sorted(
        (each.name, each.since_ms, each.last_match_ms) for each in rehearsal.tried.alarms
    ) == sorted((each.name, each.since_ms, each.last_match_ms) for each in lived)
    assert client.try_alarm("wet", start=lived[0].last_match_ms).tried.alarms == []

    node = lived[0].nodes[0]
    draft = WET.replace("wet", "draft").replace("GROUP", f"WHERE node = {node} GROUP")
    rehearsal = client.try_alarm(draft, against="wet")
    assert [(each.place, each.in_both) for each in rehearsal.tried.alarms] == [({"node": node}, True)]
    assert [each.place for each in rehearsal.running.alarms if each.in_both] == [{"node": node}]

    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
    said = meshjoin("alarm", "try", "wet", "--place", "node", "--value", "peak", "--threshold", "severe=26")
    assert said.stdout.count("running only") == len(lived) and "The tried rule has 0 alarms" in said.stderr
    assert "draft" not in [each.name for each in client.queries()]


def test_it_goes_by_the_store_whatever_files_this_base_has(lived, client, mesh):
    shutil.rmtree(mesh.store_path.parent / "archive")
    assert len(client.try_alarm("wet").tried.alarms) == len(lived)


def test_it_honours_marks_and_todays_tables(lived, client):
    bad, halved, doubted = (each.nodes[0] for each in lived[:3])
    client.mark_bad(bad, 0, "now", note="jug test", override_energy=True)
    client.calibrate(halved, 0, "now", gain=0.5, note="checked", override_energy=True)
    client.mark_bad(doubted, lived[0].last_match_ms, "now", note="blocked", override_energy=True)
    alarms = {each.place["node"]: each for each in client.try_alarm("wet").tried.alarms}
    assert alarms.keys() == {each.nodes[0] for each in lived} - {bad, halved}
    assert alarms[doubted].cleared_ms is None and "marked" in alarms[doubted].unknown_because


def test_a_mistake_is_refused_with_its_cause(lived, client, mesh):
    for asked, reason in [
        ({"query": "wett"}, "did you mean wet"),
        ({"query": WET.replace("max(mm)", "max(m)")}, "line 1, column .*no column m"),
        ({"query": "CREATE QUERY q AS FROM read_csv('x') WINDOW TUMBLING (SIZE 1 MINUTE)"}, "q: line 1"),
        ({"query": WET.replace("max(mm)", "max(saturation)").replace("rain", "soil")}, "no readings of soil"),
        ({"query": WET.replace("1 MINUTE", "1 DAY")}, "no whole window"),
        ({"against": "dry"}, "dry is no alarm"),
        ({"value": "top"}, "takes its value from top"),
        ({"thresholds": {"warning": 1}}, "thresholds need a `value`"),
        ({"raise_after": 0}, "raise_after"),
        ({"start": "soon"}, "soon is none of"),
    ]:
        with pytest.raises(Refused, match=reason):
            client.try_alarm(**{"query": "wet"} | asked)
    assert mesh.http("GET", "/api/v1/rehearsal?query=wet", mesh.access.viewer_token).status_code == 403
    next((mesh.store_path.parent / "archive/rain").glob("*.parquet")).write_text("rot")
    assert len(client.try_alarm("wet").tried.alarms) == len(lived)  # the file is made again
    shutil.rmtree(folder := mesh.store_path.parent / "archive/rain")
    folder.write_text("")
    with pytest.raises(ApiError, match="archive/rain cannot be written"):
        client.try_alarm("wet")


def test_the_console_tries_a_rule_before_it_is_saved(lived, mesh):
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        page.locator("button.query").filter(has_text="wet").click()
        press(page, "Alarm")
        region = page.get_by_role("region", name="Rehearsal")
        press(page, "Try it on the archive")
        expect(region).to_contain_text(f"It would have had {len(lived)} alarms")
        page.get_by_label("Warning at").fill("26")
        expect(region).not_to_contain_text("It would have had")
        press(page, "Try it on the archive")
        expect(region).to_contain_text("It would have had 0 alarms")
        expect(region.get_by_role("row").filter(has_text="only the running one")).to_have_count(len(lived))


def test_a_long_file_is_tried_or_refused_with_a_reason(lived, client):
    others = "".join(WET.replace("wet", f"other_{n}") + f" -- {'.' * 900}\n;" for n in range(90))
    assert len(client.try_alarm(others + WET, **RULE).tried.alarms) == len(lived)
    for text in "." * 17_000, "水" * 16_000:
        with pytest.raises(ApiError, match=r"over 16,384 characters|cannot be sent"):
            client.try_alarm(WET.replace("GROUP", f"WHERE '{text}' > '' GROUP"), **RULE)


def test_one_whose_client_has_gone_makes_way_for_the_next(lived, client, mesh, monkeypatch):
    has_begun, has_ended = Event(), Event()

    def endless(*given):
        has_begun.set()
        try:
            while True:
                given[-1]()
                time.sleep(0.01)
        finally:
            has_ended.set()

    monkeypatch.setattr("meshjoin.serve.routes.rehearsals.rehearse", endless)
    monkeypatch.setattr("meshjoin.serve.routes.rehearsals.LONGEST_S", 90)
    address = urlsplit(mesh.access.url)
    with closing(HTTPConnection(address.hostname, address.port)) as connection:
        token = {"Authorization": f"Bearer {mesh.access.operator_token}"}
        connection.request("GET", "/api/v1/rehearsal?query=wet", headers=token)
        assert has_begun.wait(60)
    assert has_ended.wait(60)
