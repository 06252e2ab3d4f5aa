"""Two operators, and one query."""

import os
import pty
import subprocess
import sys

import pytest

from meshjoin.serve.errors import Refused
from tests.support.commands import meshjoin
from tests.support.served import PATIENCE_S, eventually, flood


@pytest.fixture
def remote(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)


def put(mesh, mm, **headers):
    return mesh.http("PUT", "/api/v1/queries/flood", headers=headers, json={"sql": flood(mm=mm)})


def test_a_stale_version_is_refused_and_a_repeat_is_not(mesh, client):
    read = {"If-Match": mesh.http("GET", "/api/v1/queries/flood").headers["ETag"]}
    assert [put(mesh, mm, **read).status_code for mm in (9, 9, 10)] == [200, 200, 412]
    assert client.query("flood").sql == flood(mm=9)
    assert put(mesh, 11).json()["replaced_sql"] == flood(mm=9)


def test_the_client_replaces_only_the_text_that_it_has_seen(mesh, client):
    client.query("flood")
    for mm in (9, 10):
        client.replace("flood", flood(mm=mm))
    put(mesh, 11)
    with pytest.raises(Refused, match="has been given another text since you read it"):
        client.replace("flood", flood(mm=12))
    assert client.query("flood").sql == flood(mm=11)
    assert client.replace("flood", flood(mm=12)).version == client.query("flood").version
    put(mesh, 13)
    assert client.replace("flood", flood(mm=14), version="*").replaced_sql == flood(mm=13)


@pytest.mark.parametrize("look", [lambda c: c.queries(), lambda c: c.query("flood")], ids=["all", "one"])
def test_a_look_at_the_queries_between_reading_and_replacing_overwrites_no_colleague(mesh, client, look):
    edited = client.query("flood").sql.replace("> 8", "> 9")
    put(mesh, 11)
    look(client)
    for _ in range(2):
        with pytest.raises(Refused, match="another text"):
            client.replace("flood", edited)
    look(client)
    assert client.replace("flood", flood(mm=12)).replaced_sql == flood(mm=11)


def test_a_new_table_is_no_new_text(client):
    client.load_table("limits", "kind,most\nrain,8\n")
    sql = "CREATE QUERY over AS FROM rain JOIN limits USING (kind) SELECT node WHERE mm > most {}"
    client.submit(sql.format("WINDOW TUMBLING (SIZE 1 MINUTE)"))
    before = client.query("over")
    client.load_table("limits", "kind,most\nrain,7\n")
    assert client.replace(
        "over", sql.format("WINDOW TUMBLING (SIZE 2 MINUTES)"), version=before.version
    ).admitted


def test_replacing_starts_nothing(flooded, client):
    version = client.pause("flood").version
    client.query("flood")
    with pytest.raises(Refused, match="flood is paused"):
        client.replace("flood", flood(mm=30))
    assert client.replace("flood", flood(mm=30), version=version).state == "paused"
    flooded.strike_base("crash", for_s=5)
    flooded.advance(240)
    query = client.query("flood")
    assert (query.state, query.sql) == ("paused", flood(mm=30))
    assert {report.version for report in client.reports()} == {version}
    client.resume("flood")
    flooded.advance(240)
    assert client.latest("flood")[0].version == query.version
    client.drop("flood")
    for known in (None, query.version):
        with pytest.raises(Refused, match="flood was dropped"):
            client.replace("flood", flood(mm=40), version=known)
    assert client.query("flood").state == "dropped"


def test_the_old_texts_windows_say_whose_they_are(flooded, client, remote):
    old = eventually(lambda: client.query("flood").latest).version
    new = client.replace("flood", flood(mm=30)).version
    for command in (("list",), ("watch", "--after", 0, "--count", 1)):
        assert "(of an earlier text)" in meshjoin("query", *command).stdout
    flooded.advance(240)
    first_end_ms = client.query("flood").first_window_end_ms
    seen = {(r.version, r.window_end_ms >= first_end_ms, r.rows > 0) for r in client.reports()}
    assert seen == {(old, False, True), (new, True, False)}
    eventually(lambda: "earlier" not in meshjoin("query", "list").stdout)


def test_a_text_that_was_shown_and_edited_does_not_overwrite_a_newer_one(mesh, client, remote, tmp_path):
    shown = meshjoin("query", "show", "flood").stdout
    for name, mm in (("mine", 9), ("theirs", 10)):
        (tmp_path / name).write_text(shown.replace("> 8", f"> {mm}"))
    theirs, mine = (meshjoin("query", "replace", tmp_path / name) for name in ("theirs", "mine"))
    assert theirs.returncode == 0 and "-WHERE r.mm > 8 " in theirs.stderr
    assert mine.returncode == 1 and "another text" in mine.stdout
    assert client.query("flood").sql == flood(mm=10)


@pytest.mark.parametrize(("answer", "mm"), [("n", 8), ("y", 9)])
def test_a_person_who_names_no_version_is_shown_what_would_be_lost(client, remote, answer, mm):
    ours, theirs = pty.openpty()
    os.write(ours, f"{answer}\n".encode())
    command = [sys.executable, "-m", "meshjoin.cli.main", "query", "replace", flood(mm=9)]
    subprocess.run(command, stdin=theirs, stdout=theirs, timeout=PATIENCE_S, check=False)
    assert b"-WHERE r.mm > 8 " in os.read(ours, 9_999)
    os.close(ours), os.close(theirs)
    assert client.query("flood").sql == flood(mm=mm)


def test_a_text_that_holds_an_old_version_line_can_be_shown_and_replaced(client, remote, tmp_path):
    client.replace("flood", meshjoin("query", "show", "flood").stdout.replace("> 8", "> 9"))
    (tmp_path / "mine").write_text(meshjoin("query", "show", "flood").stdout.replace("> 9 ", "> 10 "))
    assert meshjoin("query", "replace", tmp_path / "mine").returncode == 0
    assert client.query("flood").sql == flood(mm=10)
