"""Who may do what, what is turned away, and what is written down."""

import json

from meshjoin.serve.guard import LARGEST_BODY_BYTES
from meshjoin.serve.logs import AUDIT_NAME, LOG_NAME
from tests.support.served import flood

JSON = {"Content-Type": "application/json"}


def operations(mesh):
    for path, methods in mesh.http("GET", "/openapi.json").json()["paths"].items():
        path = path.format(name="flood", number=1, table="rain", mark="1-1")
        yield from ((method.upper(), path) for method in methods)


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_only_the_health_check_is_open_without_a_token(mesh):
    for token in ("", "wrong", mesh.access.operator_token[:-1]):
        opened = [
            path for method, path in operations(mesh) if mesh.http(method, path, token).status_code != 401
        ]
        assert opened == ["/healthz"]


def test_a_viewer_may_read_and_may_change_nothing(mesh, client):
    viewer = mesh.access.viewer_token
    changes = [(method, path) for method, path in operations(mesh) if method != "GET"]
    assert len(changes) >= 9
    assert {mesh.http(*change, viewer, json={"sql": flood("other")}).status_code for change in changes} == {
        403
    }
    assert mesh.http("GET", "/api/v1/status", viewer).is_success
    assert [(query.name, query.state) for query in client.queries()] == [("flood", "running")]


def test_a_bad_request_gets_a_4xx_and_a_reason(mesh):
    oversized = b" " * (LARGEST_BODY_BYTES + 1)
    for body, status, reason in [
        (oversized, 413, "at most"),
        (iter([oversized[:9], oversized[9:]]), 413, "at most"),  # chunked, so no header gives it away
        (b'{"sql": ', 422, "JSON"),
        (b"[" * 100_000, 400, "parsing"),
        (b'{"sql": 7}', 422, "body.sql"),
        (b'{"sql": "\\ud800"}', 422, "body.sql"),
        (b'{"sql": "SELECT \\u0000"}', 409, "line 1"),
    ]:
        answer = mesh.http("POST", "/api/v1/queries", content=body, headers=JSON)
        assert (answer.status_code, reason in answer.json()["reason"]) == (status, True), answer.text


def test_changes_are_audited_and_no_log_holds_a_token(mesh, client):
    client.preview(flood("other"))
    client.submit(flood("other"))
    client.drop("other")
    mesh.http("DELETE", "/api/v1/queries/flood", mesh.access.viewer_token)
    audit = lines(mesh.folder / AUDIT_NAME)
    assert [(line["event"], line["method"], line.get("status")) for line in audit] == [
        ("asked", "POST", None),
        ("answered", "POST", 201),
        ("asked", "DELETE", None),
        ("answered", "DELETE", 200),
    ]
    assert json.loads(audit[0]["body"]) == {"sql": flood("other")}
    log = lines(mesh.folder / LOG_NAME)
    assert (log[-1]["role"], log[-1]["status"]) == ("viewer", 403)
    assert not any(
        token in str(audit + log) for token in (mesh.access.operator_token, mesh.access.viewer_token)
    )


def test_a_client_cannot_choose_the_address_that_is_written_down(mesh):
    claims = {"X-Forwarded-For": "203.0.113.9", "Forwarded": "for=203.0.113.9"}
    assert mesh.http("POST", "/api/v1/queries/flood/pause", headers=claims).is_success
    assert {line["client"] for line in lines(mesh.folder / AUDIT_NAME)} == {"127.0.0.1"}


def test_no_page_of_the_framework_is_served_that_would_fetch_scripts_from_the_internet(mesh):
    assert [mesh.http("GET", path).status_code for path in ("/docs", "/redoc")] == [404, 404]
