"""`query watch` beside a base that is away, on a clock that only counts what the client sleeps."""

from itertools import islice
from types import SimpleNamespace

from meshjoin.cli.query import _watched
from meshjoin.serve import client
from meshjoin.serve.errors import Unreachable


def test_the_command_waits_as_long_as_the_client_is_said_to(monkeypatch):
    slept, report = [], SimpleNamespace(report=1)

    def stream(query, after):
        if sum(slept) < 115:
            raise Unreachable("the base")
        yield from ("event: report", "data: its report")

    monkeypatch.setattr(client, "time", SimpleNamespace(sleep=slept.append, monotonic=lambda: sum(slept)))
    monkeypatch.setattr(client.schemas.Report, "model_validate_json", lambda text: report)
    monkeypatch.setattr(client.Holdings, "note", lambda *_: None)
    with client.Client("http://127.0.0.1:1", "token") as mesh:
        monkeypatch.setattr(mesh, "_stream", stream)
        assert list(islice(_watched(mesh, "", 0, rows=False), 1)) == [(report, [])]
