"""The client and the commands while the base is away, or has lost what they were reading."""

import json
import time
from dataclasses import asdict
from itertools import islice
from types import SimpleNamespace

import httpx
import pytest
import typer

from meshjoin.cli import once, query
from meshjoin.cli.main import EXIT_CODES
from meshjoin.serve.access import Access
from meshjoin.serve.errors import Unreachable
from meshjoin.serve.questions import Asking
from tests.support.served import flood

BAD_GATEWAY = httpx.Response(502, text="<h1>Bad Gateway</h1>")


def meddle(client, monkeypatch, path, *answers):
    """The next requests for such a path get these answers, as from a proxy. None lets one through."""
    send, waiting = client._http.send, list(answers)

    def sent(request, **options):
        answer = waiting.pop(0) if waiting and request.url.path.endswith(path) else None
        if isinstance(answer, Exception):
            raise answer
        if callable(answer):
            answer = answer(request)
        if answer is None:
            return send(request, **options)
        answer.request = request
        return answer

    monkeypatch.setattr(client._http, "send", sent)
    for command in (query, once):
        monkeypatch.setattr(command, "connect", lambda *_: client)
        monkeypatch.setattr(command, "reading", lambda *_, **__: client, raising=False)


def test_fields_that_a_later_release_adds_are_ignored(client, mesh, monkeypatch, tmp_path):
    rule = {"query": "wet", "place": ["node"], "of_a_later_release": 1}
    meddle(client, monkeypatch, "/alarm-rules", httpx.Response(200, json=[rule]))
    assert [(each.query, each.place) for each in client.alarm_rules()] == [("wet", ("node",))]
    (tmp_path / "api.json").write_text(json.dumps(asdict(mesh.access) | {"of_a_later_release": 1}))
    assert Access.load(tmp_path) == mesh.access


@pytest.mark.parametrize(
    "answer", [BAD_GATEWAY, httpx.Response(200, text='id: 1\ndata: {"id": "6d')], ids=["502", "half a line"]
)
def test_a_watch_rides_out_what_a_proxy_says_for_a_base_that_is_away(flooded, client, monkeypatch, answer):
    meddle(client, monkeypatch, "/stream", answer)
    assert list(islice(client.watch(), 2)) == list(client.reports())[:2]


@pytest.mark.parametrize("answer", [BAD_GATEWAY, httpx.Response(500, json={"reason": "it failed"})])
def test_a_query_that_may_have_been_admitted_is_not_said_to_be_refused(client, monkeypatch, capsys, answer):
    meddle(client, monkeypatch, "/queries", None, answer)
    with pytest.raises((typer.Exit, *EXIT_CODES)) as ended:
        query.add(f"{flood('a')};{flood('b')}")
    assert (EXIT_CODES.get(ended.type), capsys.readouterr().out) == (3, "Admitted a.\n")


def test_a_watch_with_rows_rides_out_a_restart(flooded, client, monkeypatch, capsys):
    rows = [list(client.rows(number)) for number in (1, 2)]
    meddle(client, monkeypatch, "/rows", httpx.ConnectError("refused"), None, BAD_GATEWAY)
    query.watch(after=0, count=2, rows=True, as_json=True)
    assert [json.loads(line)["data"] for line in capsys.readouterr().out.splitlines()] == rows


def test_a_watch_tells_of_a_report_that_was_lost_before_its_rows_and_goes_on(
    flooded, client, monkeypatch, capsys
):
    def wipe(_):
        flooded.strike_base("wipe", 10)
        flooded.http("GET", f"/api/v1/reports?after={had - 1}")  # as the mesh will stand still for the watch
        flooded.advance(400)

    had = client.latest()[0].report
    meddle(client, monkeypatch, "/rows", wipe)
    query.watch(after=had - 1, count=1, rows=True, as_json=True)
    out, err = capsys.readouterr()
    assert f"lost #{had} before its rows" in err
    assert json.loads(out)["report"] > had and json.loads(out)["data"]


def test_a_question_rides_out_a_restart_and_never_mixes_two_answers(flooded, client, monkeypatch, capsys):
    sql = "SELECT node, ts FROM rain"
    question = client.ask(Asking(sql=sql, from_ms=240_000, to_ms=270_000))
    flooded.advance(300)
    rows = list(client.answer(question.id))
    page = flooded.http("GET", f"/api/v1/questions/{question.id}/rows").json()
    lost = page | {"question": page["question"] | {"ended_ms": 1}, "rows": [[-1, -1]], "next_offset": 1}
    monkeypatch.setattr(client, "ask", lambda _: client.question(question.id))
    meddle(client, monkeypatch, "/rows", httpx.Response(200, json=lost), httpx.ConnectError("refused"))
    with pytest.raises(typer.Exit):
        once.once(sql, "240", "270", as_json=True)
    assert json.loads(capsys.readouterr().out)["data"] == rows


@pytest.mark.parametrize(("patience_s", "more_failures"), [(5, 0), (120, 3)])
def test_a_watch_that_was_suspended_tries_again_on_waking(
    flooded, client, monkeypatch, patience_s, more_failures
):
    suspended_s = []
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + sum(suspended_s), sleep=time.sleep)
    monkeypatch.setattr("meshjoin.serve.client.time", clock)
    failures = lambda _: suspended_s.append(3_600) or BAD_GATEWAY, *[BAD_GATEWAY] * more_failures
    meddle(client, monkeypatch, "/stream", *failures)
    assert next(client.watch(patience_s=patience_s)).report == 1


def test_a_watch_that_lags_gets_all_that_it_was_sent_before_the_run_ended(flooded, client, monkeypatch):
    lags_s, published, got = [], list(client.reports()), []
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + sum(lags_s), sleep=lags_s.append)
    monkeypatch.setattr("meshjoin.serve.client.time", clock)
    sent = flooded.http("GET", "/api/v1/stream", params={"follow": False}).text
    meddle(client, monkeypatch, "/stream", httpx.Response(200, text=sent), *[BAD_GATEWAY] * 100)
    with pytest.raises(Unreachable):
        for report in client.watch(patience_s=1):
            got.append(report)
            lags_s.append(3_600)
    assert len(got) > 1 and got == published


def test_a_watch_still_gives_up_on_a_base_that_stays_away(client, monkeypatch):
    meddle(client, monkeypatch, "/stream", *[BAD_GATEWAY] * 10)
    with pytest.raises(Unreachable):
        next(client.watch(patience_s=0.5))


@pytest.mark.parametrize("is_first", [False, True])
def test_ctrl_c_does_not_cancel_the_same_question_of_another(flooded, client, monkeypatch, is_first):
    asking = Asking(sql="SELECT node, ts FROM rain", from_ms=240_000, to_ms=270_000)
    with flooded.client() as other:
        theirs = [] if is_first else [other.ask(asking)]

        def interrupt(_):
            theirs.append(other.ask(asking))
            raise KeyboardInterrupt

        meddle(client, monkeypatch, "")
        monkeypatch.setattr(once, "time", SimpleNamespace(sleep=interrupt))
        with pytest.raises(KeyboardInterrupt):
            once.once(asking.sql, "240", "270")
        flooded.advance(300)
        assert other.question(theirs[0].id).state == "complete"
        assert sorted(question.state for question in other.questions()) == ["cancelled", "complete"]
