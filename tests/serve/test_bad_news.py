"""Whatever has gone wrong at the base shows in the API, on the command line and in the console alike."""

import json
import logging
import os
import threading
from contextlib import closing
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from meshjoin.scenario.model import Fault, Trace
from meshjoin.serve.errors import Refused
from meshjoin.serve.logs import AUDIT_NAME, LOG_NAME, Audit, log, log_to
from meshjoin.store.errors import UncertainCommit, UnreadableStore
from meshjoin.store.paths import log_of, remove_log
from meshjoin.store.store import Store
from tests.support.browser import browsing, press, tile
from tests.support.commands import meshjoin
from tests.support.disk import Disk, files_limited_to
from tests.support.known_issues import promised
from tests.support.served import WARMUP_S, VirtualMesh, eventually, flood
from tests.support.stores import damage


@pytest.fixture
def command(monkeypatch):
    def run(mesh, *arguments):
        monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
        return meshjoin(*arguments, "--run", mesh.access.url)

    return run


def lines_of(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def with_stopped_gauges(scenario):
    gauges = {station.node for station in scenario.deployment.stations if station.kind == "rain"}
    stopped = {
        node: Trace(scenario.readings[node].ts[:6], scenario.readings[node].values[:6]) for node in gauges
    }
    return replace(scenario, readings={**scenario.readings, **stopped})


def with_a_long_season(scenario, must_last=True):
    settings = replace(scenario.deployment.settings, season_days=5_000, must_last_season=must_last)
    return replace(scenario, deployment=replace(scenario.deployment, settings=settings))


def test_sensors_that_have_stopped_are_never_shown_as_dry_weather(tmp_path, command):
    with closing(VirtualMesh(tmp_path, change=with_stopped_gauges, strategy="ship-all")) as mesh:
        mesh.advance(WARMUP_S + 170)
        with mesh.client() as client:
            report, nodes = next(client.watch()), client.status().nodes
            assert (report.status, report.missing, report.total_rows) == ("complete", [], 0)
            assert report.no_reading == [node.node for node in nodes if node.sensor == "no readings"] != []
            features = json.loads(client.download(report.report, "geojson"))["features"]
            assert [feature["properties"]["no_reading_node"] for feature in features] == report.no_reading
        sheet = mesh.http("GET", f"/api/v1/reports/{report.report}/download")
        assert f"{len(report.no_reading)}-without-readings" in sheet.headers["content-disposition"]
        assert (
            f'no_reading_nodes{{query="flood"}} {len(report.no_reading)}' in mesh.http("GET", "/metrics").text
        )

        assert f"NO READING from {report.no_reading[0]}" in command(mesh, "query", "list").stdout
        status = command(mesh, "status")
        assert status.returncode == 1 and f"NO READINGS from {report.no_reading[0]}" in status.stdout

        with browsing(mesh) as page:
            page.goto(mesh.access.console_url)
            expect(tile(page, "Picture")).to_have_text("Blind spots")
            expect(tile(page, "Matches")).to_have_text("Unknown")
            page.locator("button.query").click()
            expect(page.get_by_role("region", name="Window")).to_contain_text("No reading from")
            expect(page.locator("#panel .clear")).to_have_count(0)
            expect(page.get_by_text("Every source is accounted for")).to_have_count(0)


def test_a_window_that_fails_is_never_shown_as_complete_and_says_why(mesh, client, command):
    sql = "CREATE QUERY flood AS SELECT 1 // (mm - mm) FROM rain WINDOW TUMBLING (SIZE 30 SECONDS)"
    client.replace("flood", sql, override_energy=True)
    mesh.advance(WARMUP_S + 120)
    mesh.strike_base("crash", for_s=1)
    report = eventually(lambda: client.query("flood").latest)
    assert (report.status, report.missing, report.rows) == ("incomplete", [], 0) and "zero" in report.failure
    assert f"INCOMPLETE, not answered: {report.failure}" in command(mesh, "query", "list").stdout
    assert 'window_failed{query="flood"} 1' in mesh.http("GET", "/metrics").text
    sheet = mesh.http("GET", f"/api/v1/reports/{report.report}/download")
    assert "incomplete.csv" in sheet.headers["content-disposition"]
    assert json.loads(client.download(report.report, "geojson"))["report"]["failure"] == report.failure
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        expect(page.locator("#banner")).to_contain_text(report.failure)
        expect(tile(page, "Picture")).to_have_text("Incomplete")
        expect(tile(page, "Matches")).to_have_text("Unknown")
        page.locator("button.query").click()
        expect(page.get_by_role("region", name="Window")).to_contain_text(report.failure)
        expect(page.locator("#panel .clear")).to_have_count(0)


def test_an_energy_refusal_can_be_overridden_for_one_query_and_on_the_record(tmp_path, command):
    with closing(VirtualMesh(tmp_path, change=with_a_long_season)) as mesh, mesh.client() as client:
        with pytest.raises(Refused, match=r"^energy: node .* can override"):
            client.submit(flood("by_api"))
        assert client.submit(flood("by_api"), override_energy=True).overridden.startswith("energy: node")
        client.pause("by_api")
        with pytest.raises(Refused):
            client.resume("by_api")
        assert client.resume("by_api", override_energy=True).overridden

        two = command(mesh, "query", "add", "--override-energy", f"{flood('one')}; {flood('two')}")
        assert two.returncode == 2
        assert "overridden" in command(mesh, "query", "add", "--override-energy", flood("by_command")).stdout
        assert command(mesh, "explain", "by_command").stdout.startswith("by_command: over its budget")

        with browsing(mesh) as page:
            page.goto(mesh.access.console_url)
            press(page, "New query")
            page.get_by_label("SQL").fill(flood("by_console"))
            expect(page.get_by_text("It would be refused")).to_be_visible()
            expect(page.get_by_role("button", name="Submit")).to_be_disabled()
            page.once("dialog", lambda dialog: dialog.accept())
            press(page, "Override the energy budget")
            expect(page.locator("#panel")).to_contain_text("An operator overrode its refusal")

    audited = [line["query"] for line in lines_of(tmp_path / AUDIT_NAME) if line.get("overridden")]
    assert audited == ["by_api", "by_api", "by_command", "by_console"]
    decisions = json.loads((tmp_path / "admission.json").read_text())
    assert {d["query"]: (d["admitted"], bool(d["overridden"])) for d in decisions} == {
        "flood": (False, False),
        **dict.fromkeys(audited, (True, True)),
    }


def test_explain_does_not_say_that_a_query_fits_beside_a_warning_that_it_does_not(tmp_path, command):
    with closing(VirtualMesh(tmp_path, change=lambda scenario: with_a_long_season(scenario, False))) as mesh:
        explained = command(mesh, "explain", "flood").stdout
    assert "Warning  energy: node" in explained and "fits its budgets" not in explained


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_after_the_store_is_lost_a_stream_resumes_and_the_operator_is_told(mesh, client, command, kind):
    mesh.advance(1_000)
    before = list(client.reports())
    mesh.strike_base(kind, for_s=20)
    mesh.advance(400)
    stored = client.latest(limit=1_000)
    kept = [report for report in stored if report in before]
    new = list(client.reports(after=before[-1].report))
    assert len(kept) < len(before) and new and kept + new == stored
    listed = mesh.http("GET", "/api/v1/reports?limit=1000").json()
    assert [each["report"] for each in listed] == [each.report for each in stored]
    assert next(client.watch(after=before[-1].report)) == new[0]
    assert new[0].follows == (kept[-1].report if kept else 0)
    assert new[0].query_id == before[0].query_id

    notice, *others = client.status().notices
    assert ["plan that this store does not know" in other.text for other in others] in ([], [True])
    last_write = f"after {kept[-1].reported_at:%Y-%m-%d %H:%M:%S} UTC" if kept else "no queries or reports"
    assert "started at 2026-03-01 22:17:01 UTC" in notice.text and last_write in notice.text
    eventually(lambda: notice.text in [line.get("text") for line in lines_of(mesh.folder / LOG_NAME)])
    assert notice.text in command(mesh, "status").stdout
    watched = command(mesh, "query", "watch", f"--after={before[-1].report}", "--count=1")
    assert f"lost its reports after #{new[0].follows}" in watched.stderr
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        expect(page.locator("#banner")).to_contain_text(notice.text)


def test_a_client_of_one_query_can_tell_which_of_its_reports_were_lost(mesh, client, command):
    client.submit(flood("second"), override_energy=True)
    mesh.advance(1_000)
    before = {name: list(client.reports(name)) for name in ("flood", "second")}
    mesh.strike_base("rollback", for_s=20)
    mesh.advance(400)
    [epoch] = client.epochs()
    for name, seen in before.items():
        kept = [report for report in client.reports(name) if report in seen]
        new = next(client.watch(name, after=seen[-1].report))
        assert kept != seen and [report for report in seen if report.report <= new.follows_in_query] == kept
        watched = command(mesh, "query", "watch", name, f"--after={seen[-1].report}", "--count=1")
        assert f"lost its reports after #{epoch.follows}" in watched.stderr
        assert [report for report in seen if report.report <= epoch.follows] == kept
    of_another = before["second"][0].report
    assert "lost" not in command(mesh, "query", "watch", "flood", f"--after={of_another}", "--count=1").stderr


def test_a_change_on_a_full_disk_is_answered_with_507_and_can_be_repeated(tmp_path):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh, mesh.client() as client:
        disk.fill()
        answer = mesh.http("POST", "/api/v1/queries", json={"sql": flood("second")})
        assert answer.status_code == 507 and "Nothing has changed" in answer.json()["reason"]
        assert "store cannot be written" in client.status().warnings[0]
        disk.make_room()
        assert client.submit(flood("second")).admitted
        mesh.strike_base("crash", for_s=1)
        assert [query.name for query in client.queries()] == ["flood", "second"]


def test_a_sync_that_keeps_failing_is_not_answered_with_500(mesh, monkeypatch):
    """`tests/store/test_file.py` shows that the store says this once, and then refuses for sure."""

    def put_query(*_):
        raise UncertainCommit("the base's store cannot be written: disk I/O error")

    monkeypatch.setattr(Store, "put_query", put_query)
    answer = mesh.http("POST", "/api/v1/queries", json={"sql": flood("second")})
    assert "may yet take effect" in answer.json()["reason"]
    assert answer.status_code == 503


def test_a_full_disk_is_a_refusal_to_a_command_and_no_mistake_of_its_user(tmp_path, command):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh:
        disk.fill()
        assert command(mesh, "query", "drop", "flood").returncode == 1


def test_a_file_of_statements_is_not_called_bad_input_once_it_has_changed_something(mesh, client, command):
    client.submit(flood("second"))
    texts = [flood(name, 9) for name in ("flood", "misspelt", "second")]
    replaced = command(mesh, "query", "replace", "\n".join(texts))
    verdicts = [line.split()[0] for line in replaced.stdout.splitlines()]
    assert (replaced.returncode, verdicts) == (1, ["Admitted", "Refused", "Admitted"])
    assert command(mesh, "query", "replace", texts[1]).returncode == 2


def test_no_change_is_made_that_the_audit_log_has_no_room_for(mesh, client):
    (mesh.folder / AUDIT_NAME).symlink_to("/dev/full")
    assert mesh.http("DELETE", "/api/v1/queries/flood").status_code == 507
    assert client.query("flood").state == "running"


def test_the_audit_log_keeps_no_half_of_a_line(tmp_path):
    audit = Audit(tmp_path)
    with files_limited_to(100):
        assert [audit.record(event) for event in ("first", "x" * 100)] == [True, False]
    assert audit.record("third")
    assert [line["event"] for line in lines_of(tmp_path / AUDIT_NAME)] == ["first", "third"]


def test_a_line_that_a_power_cut_has_torn_does_not_spoil_the_next(tmp_path):
    (tmp_path / AUDIT_NAME).write_text('{"time": "20')
    assert Audit(tmp_path).record("next")
    torn, whole = (tmp_path / AUDIT_NAME).read_text().splitlines()
    assert (torn, json.loads(whole)["event"]) == ('{"time": "20', "next")


def test_a_log_that_has_no_room_prints_no_tracebacks(tmp_path, capsys):
    (tmp_path / LOG_NAME).symlink_to("/dev/full")
    log_to(tmp_path)
    log("request")
    (tmp_path / LOG_NAME).unlink()
    log_to(tmp_path)
    assert capsys.readouterr().err == ""


def test_a_repeat_that_the_audit_log_has_no_room_for_does_not_deny_the_first_try(mesh, client):
    assert mesh.http("DELETE", "/api/v1/queries/flood").is_success
    (mesh.folder / AUDIT_NAME).unlink()
    (mesh.folder / AUDIT_NAME).symlink_to("/dev/full")
    answer = mesh.http("DELETE", "/api/v1/queries/flood")
    assert client.query("flood").state == "dropped"
    promised("Nothing has changed" not in answer.text, answer.text)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "queries", {"sql": flood("second")}),
        ("PUT", "queries/flood", {"sql": flood(mm=9)}),
        ("POST", "queries/flood/pause", None),
        ("PUT", "tables/limits", {"text": "most\n8\n"}),
        ("POST", "questions", {"sql": "SELECT node, ts FROM rain", "from_ms": 0, "to_ms": 500}),
    ],
)
def test_with_no_room_for_the_audit_log_only_a_repeat_is_answered(mesh, method, path, body):
    def send(has_room):
        (mesh.folder / AUDIT_NAME).unlink(missing_ok=True)
        if not has_room:
            (mesh.folder / AUDIT_NAME).symlink_to("/dev/full")
        answer = mesh.http(method, f"/api/v1/{path}", json=body)
        return answer.status_code, answer.json(), mesh.call(lambda base, _: base.catalog_version)

    version = mesh.call(lambda base, _: base.catalog_version)
    assert send(has_room=False)[::2] == (507, version)
    assert (first := send(has_room=True))[2] > version
    assert send(has_room=False) == first


def hide_report_2(mesh, *copies):
    """As a disk would, with no trace in the file's times."""
    mesh.call(lambda base, _: base.store._copies.checkpoint())
    mesh.stop_service()
    for copy in copies:
        status = copy.stat()
        damage(copy, "reports_by_query", b"flood\x02\x02", b"flood\x02\x03")
        os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    mesh.start_service()


def test_damage_that_only_a_request_finds_is_repaired_before_it_is_answered(flooded):
    right = flooded.http("GET", "/api/v1/reports?query=flood").json()
    hide_report_2(flooded, flooded.store_path)
    assert flooded.http("GET", "/api/v1/reports?query=flood").json() == right
    assert "rebuilt" in flooded.http("GET", "/api/v1/status").json()["notices"][-1]["text"]


def test_but_if_both_copies_have_it_that_ends_the_service(flooded, monkeypatch):
    failures = []
    monkeypatch.setattr(threading, "excepthook", lambda failure: failures.append(failure.exc_value))
    remove_log(flooded.store_path)  # so that it is made anew, with every report in its snapshot
    flooded.call(lambda base, _: base.store.scrub())
    hide_report_2(flooded, flooded.store_path, log_of(flooded.store_path))
    flooded.call(
        lambda base, _: [file.db.execute("PRAGMA shrink_memory") for file in base.store._copies._files]
    )
    assert "damaged" in flooded.http("GET", "/api/v1/reports?query=flood").json()["reason"]
    assert isinstance(eventually(lambda: failures)[0], UnreadableStore)


def test_the_base_is_not_healthy_while_nothing_can_be_committed(tmp_path):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh:
        assert mesh.http("GET", "/healthz").status_code == 200
        disk.fill()
        mesh.advance(60)
        answer = mesh.http("GET", "/healthz")
        assert (answer.status_code, answer.json()["status"]) == (503, "unwritable")
        disk.make_room()
        mesh.advance(60)
        assert mesh.http("GET", "/healthz").status_code == 200


def test_a_token_that_is_sent_in_a_path_or_a_body_is_in_no_log(mesh, caplog):
    caplog.set_level("INFO", "meshjoin.serve")
    logging.getLogger("meshjoin.serve").addHandler(caplog.handler)
    tokens = [token for name, token in vars(mesh.access).items() if name.endswith("token")]
    try:
        for token in tokens:
            assert mesh.http("GET", f"/%23token={token}").status_code == 400
            assert not mesh.http("POST", f"/api/v1/queries/{token}", json={"token": token}).is_success
            assert mesh.http("GET", "/healthz", headers={"X-Forwarded-For": token}).is_success
    finally:
        logging.getLogger("meshjoin.serve").removeHandler(caplog.handler)
    logged = (mesh.folder / AUDIT_NAME).read_text() + str(
        [vars(record) for record in caplog.records if record.name == "meshjoin.serve"]
    )
    assert len(tokens) == 4 and "/#token=" in logged and not [token for token in tokens if token in logged]


def test_nor_is_it_kept_in_a_text_or_a_readers_name(mesh):
    token = mesh.access.operator_token
    refusals = (
        mesh.http("POST", "/api/v1/queries", json={"sql": flood(f"x{token}")}),
        mesh.http("GET", f"/api/v1/reports?reader={token}"),
        mesh.http("GET", f"/api/v1/reports?reader=%{ord(token[0]):x}{token[1:]}"),
        mesh.http("PUT", f"/api/v1/tables/t{token}", json={"text": "a\n1\n", "format": "csv"}),
    )
    assert [(each.status_code, "Authorization" in each.text) for each in refusals] == [(400, True)] * 4


def test_a_gateway_that_has_lost_its_wire_shows_everywhere(tmp_path, command):
    def with_a_cut_gateway(scenario):
        stations = scenario.deployment.stations
        gateway = replace(stations[-1], node=99, kind="gateway", x=stations[-1].x + 30)
        deployment = replace(scenario.deployment, stations=(*stations, gateway))
        return replace(
            scenario, deployment=deployment, faults=(Fault(1000 * WARMUP_S, None, "backhaul", (99,)),)
        )

    with closing(VirtualMesh(tmp_path, change=with_a_cut_gateway)) as mesh:
        mesh.advance(WARMUP_S + 180)
        with mesh.client() as client:
            status = eventually(lambda: (now := client.status()).now_ms == mesh.now_ms and now)
            assert [(g.node, g.state, g.nodes) for g in status.gateways] == [
                (0, "working", 20),
                (99, "relaying", 0),
            ]
            assert len(status.nodes) == 20
        assert "mesh.lost_gateway" in mesh.http("GET", "/api/v1/alarms").text
        assert 'meshjoin_gateways{state="relaying"} 1' in mesh.http("GET", "/metrics").text
        shown = command(mesh, "status")
        assert shown.returncode == 1 and "Gateways 0 working (20 nodes), 99 relaying" in shown.stdout
        with browsing(mesh) as page:
            page.goto(mesh.access.console_url)
            expect(page.get_by_text("gateway lost")).to_be_visible()
