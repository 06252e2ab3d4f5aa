"""Users, passwords and tokens, as clients see them."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from meshjoin.serve.access import Role
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, Refused
from meshjoin.serve.users.passwords import FREE_TRIES
from tests.base.disk import Disk
from tests.serve.meshes import PATIENCE_S, VirtualMesh, eventually, flood
from tests.serve.test_guard import operations

PASSWORD = "the river is rising"


@pytest.fixture
def administrator(mesh):
    with Client(mesh.access.url, mesh.access.administrator_token) as client:
        client.put_user("asha", Role.OPERATOR, PASSWORD)
        yield client


def sign_in(mesh, name="asha", password=PASSWORD):
    return mesh.http("POST", "/api/v1/session", "", json={"name": name, "password": password})


def who(mesh, secret):
    answer = mesh.http("GET", "/api/v1/identity", secret)
    return tuple(answer.json().values()) if answer.is_success else None


def test_an_operator_can_do_nothing_about_users_and_cannot_read_the_audit_log(mesh):
    theirs = [
        each for each in operations(mesh) if each[1].split("/")[3:4] in (["users"], ["tokens"], ["audit"])
    ]
    assert len(theirs) == 6
    assert {mesh.http(*each, json={}).status_code for each in theirs} == {403}


def test_a_token_has_its_users_present_role_until_it_is_revoked_and_all_that_survives_a_crash(
    mesh, administrator
):
    kept, revoked = (administrator.issue_token("asha", label) for label in ("laptop", "lost phone"))
    assert who(mesh, kept.secret) == who(mesh, revoked.secret) == ("asha", "operator")
    administrator.revoke_token(revoked.id)
    administrator.put_user("asha", Role.VIEWER)
    for _ in range(2):
        assert (who(mesh, kept.secret), who(mesh, revoked.secret)) == (("asha", "viewer"), None)
        assert mesh.http("DELETE", "/api/v1/queries/flood", kept.secret).status_code == 403
        assert sign_in(mesh).status_code == 201
        mesh.strike_base("crash", for_s=1)


def test_a_token_expires(mesh, administrator):
    brief, lasting = (administrator.issue_token("asha", days=days) for days in (1e-9, 1))
    eventually(lambda: not who(mesh, brief.secret))
    assert who(mesh, lasting.secret)


def test_whoever_is_removed_is_shut_out_and_the_name_is_not_used_again(mesh, administrator):
    secrets = administrator.issue_token("asha").secret, sign_in(mesh).json()["secret"]
    administrator.remove_user("asha")
    assert ([who(mesh, secret) for secret in secrets], sign_in(mesh).status_code) == ([None, None], 401)
    for attempt in (administrator.put_user, administrator.issue_token):
        with pytest.raises(Refused, match="was removed"):
            attempt("asha")


def test_the_first_tokens_can_be_revoked_but_their_users_stay(mesh, administrator):
    [token] = next(user.tokens for user in administrator.users() if user.name == "viewer")
    administrator.revoke_token(token.id)
    mesh.strike_base("crash", for_s=1)
    assert not who(mesh, mesh.access.viewer_token)
    for attempt in (administrator.remove_user, lambda name: administrator.put_user(name, Role.VIEWER)):
        with pytest.raises(Refused, match=r"api\.json"):
            attempt("administrator")


@pytest.mark.slow
def test_nothing_more_is_sent_on_the_stream_of_a_revoked_token(mesh, administrator, flooded):
    token, heard = administrator.issue_token("asha"), []
    with Client(mesh.access.url, token.secret) as asha, ThreadPoolExecutor(1) as pool:
        watching = pool.submit(lambda: [heard.append(report) for report in asha.watch()])
        before = list(administrator.reports())
        eventually(lambda: heard == before)
        administrator.revoke_token(token.id)
        mesh.advance(60)
        with pytest.raises(ApiError, match="valid token"):
            watching.result(PATIENCE_S)
    assert heard == before != list(administrator.reports())


def test_a_slow_body_does_not_carry_a_request_past_its_revocation(mesh, administrator):
    token, body = administrator.issue_token("asha"), json.dumps({"sql": flood("late")})
    head = f"Host: base\r\nAuthorization: Bearer {token.secret}\r\nContent-Type: application/json\r\n"
    with socket.create_connection((mesh.access.host, mesh.access.port)) as slow:
        slow.sendall(f"POST /api/v1/queries HTTP/1.1\r\n{head}Content-Length: {len(body)}\r\n\r\n".encode())
        administrator.revoke_token(token.id)
        slow.sendall(body.encode())
        assert slow.recv(100).startswith(b"HTTP/1.1 401")


@pytest.mark.slow
def test_signing_out_ends_that_session_and_a_new_password_ends_them_all(mesh, administrator):
    first, second = (sign_in(mesh, name).json()["secret"] for name in ("asha", "Asha"))
    token = administrator.issue_token("asha").secret
    assert {mesh.http("DELETE", "/api/v1/session", each).status_code for each in (first, token)} == {204}
    assert [bool(who(mesh, each)) for each in (first, second, token)] == [False, True, True]
    for current, status in (("a guess", 409), (PASSWORD, 204)):
        change = {"current_password": current, "password": PASSWORD.upper()}
        assert mesh.http("PUT", "/api/v1/session/password", second, json=change).status_code == status
    assert [bool(who(mesh, each)) for each in (second, token)] == [False, True]
    assert [sign_in(mesh, password=each).status_code for each in (PASSWORD, PASSWORD.upper())] == [401, 201]


@pytest.mark.slow
def test_guessing_is_slowed_and_does_not_show_which_names_exist(mesh, administrator):
    administrator.put_user("ben", Role.VIEWER, PASSWORD)
    known, unknown = (
        [(answer := sign_in(mesh, name, "a guess")).status_code for _ in range(FREE_TRIES + 1)]
        + [answer.text]
        for name in ("asha", "nobody")
    )
    assert known == unknown and known[:-1] == [401] * FREE_TRIES + [429]
    assert [sign_in(mesh, name).status_code for name in ("asha", "ben")] == [429, 201]


def test_the_audit_log_names_who_did_what_and_nothing_on_disk_holds_a_secret(mesh, administrator):
    secrets = sign_in(mesh).json()["secret"], administrator.issue_token("asha").secret, PASSWORD
    with Client(mesh.access.url, secrets[0]) as asha:
        asha.drop("flood")
    mesh.strike_base("crash", for_s=1)
    assert [(entry.event, entry.path, entry.status) for entry in administrator.audit_log("asha")] == [
        ("signed in", None, None),
        ("asked", "/api/v1/queries/flood", None),
        ("answered", "/api/v1/queries/flood", 200),
    ]
    assert [each.given_role for each in administrator.audit_log("administrator") if each.status == 200] == [
        "operator"
    ]
    # In another process, since closing the store's file would drop this one's locks on it.
    patterns = [f"--regexp={secret}" for secret in secrets]
    assert subprocess.run(["grep", "-r", *patterns, mesh.folder], check=False).returncode == 1


def test_a_full_store_lets_people_sign_in_and_confirms_no_revocation(tmp_path):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh:
        with Client(mesh.access.url, mesh.access.administrator_token) as administrator:
            administrator.put_user("asha", Role.OPERATOR, PASSWORD)
            token = administrator.issue_token("asha")
            disk.fill(after_commits=1)  # the audit log's
            with pytest.raises(ApiError, match="Nothing has changed"):
                administrator.revoke_token(token.id)
        assert who(mesh, token.secret) == who(mesh, sign_in(mesh).json()["secret"]) == ("asha", "operator")
