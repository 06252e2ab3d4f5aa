"""Signing in and out, and for administrators the users, their tokens and the audit log."""

from math import ceil
from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Query, Request

from meshjoin.serve.backend import Backend
from meshjoin.serve.routes.needs import ADMINISTRATOR, Caller, Served, problems
from meshjoin.serve.routes.reports import LARGEST_NUMBER, Limit
from meshjoin.serve.schemas import users as schemas
from meshjoin.serve.users import accounts
from meshjoin.serve.users.passwords import REST_S, TooManyTries

open_router = APIRouter(tags=["users"])
router = APIRouter(tags=["users"])
_administration = APIRouter(dependencies=[ADMINISTRATOR])

DAY_S = 86_400
THROTTLED = problems(http_429="Too many tries. Wait, and try again.")
UNKNOWN = problems(http_404="There is no such user or token.")
REFUSED = problems(http_409="Refused, and nothing has changed.")

Name = Annotated[str, Path(pattern=f"^{schemas.USER_NAME}$")]


@open_router.post("/session", status_code=201, responses=THROTTLED)
def sign_in(backend: Served, request: Request, body: schemas.Credentials) -> schemas.NewToken:
    """Gives a token for a name and a password. It lasts for 14 hours."""
    name = body.name.strip().lower()
    password_hash = _checked(backend, request, name, body.password)
    if not (session := password_hash and backend.accounts.begin_session(name, password_hash)):
        raise HTTPException(401, "the name or the password is wrong")
    backend.audit.record("signed in", user=name, client=_address(request), token=session[0].id)
    return schemas.NewToken(**dict(_describe_token(session[0])), secret=session[1])


@router.delete("/session", status_code=204)
def sign_out(backend: Served, request: Request) -> None:
    """Revokes this request's token, if it was given for a password."""
    backend.accounts.end_session(request.state.secret)


@router.put("/session/password", status_code=204, responses=THROTTLED | REFUSED)
def change_password(backend: Served, request: Request, user: Caller, body: schemas.PasswordChange) -> None:
    """One's own. Every session of the old password ends."""
    if not _checked(backend, request, user.name, body.current_password):
        raise HTTPException(409, "the current password is wrong")
    backend.accounts.put(user.name, None, backend.passwords.hash(body.password))
    backend.audit.record("changed password", user=user.name, client=_address(request))


@_administration.get("/users")
def list_users(backend: Served) -> list[schemas.User]:
    """With their tokens, but never a secret. Those who have been removed are listed too."""
    return [_describe(backend, account) for account in backend.accounts.accounts()]


@_administration.put("/users/{name}", responses=REFUSED)
def put_user(backend: Served, request: Request, name: Name, body: schemas.UserChange) -> schemas.User:
    """Adds a user, or changes one. A new role holds at once, for all the user's tokens."""
    account = backend.accounts.put(name, body.role, body.password and backend.passwords.hash(body.password))
    request.state.audited = {"given_role": account.role, "given_password": bool(body.password)}
    return _describe(backend, account)


@_administration.delete("/users/{name}", responses=UNKNOWN | REFUSED)
def remove_user(backend: Served, name: Name) -> schemas.User:
    """Revokes all the user's tokens. The name cannot be used again."""
    return _describe(backend, backend.accounts.remove(name))


@_administration.post("/users/{name}/tokens", status_code=201, responses=UNKNOWN | REFUSED)
def issue_token(
    backend: Served, request: Request, name: Name, body: schemas.TokenRequest
) -> schemas.NewToken:
    lasts_s = ceil(body.expires_in_days * DAY_S) if body.expires_in_days else None
    token, secret = backend.accounts.issue(name, body.label, lasts_s)
    request.state.audited = {"token": token.id, "label": token.label}
    return schemas.NewToken(**dict(_describe_token(token)), secret=secret)


@_administration.delete("/tokens/{token_id}", responses=UNKNOWN)
def revoke_token(backend: Served, token_id: Annotated[str, Path(pattern="^[0-9a-f]+$")]) -> schemas.Token:
    """It opens nothing from now on, and nothing more is sent on the streams that it opened."""
    return _describe_token(backend.accounts.revoke(token_id))


@_administration.get("/audit")
def read_audit_log(
    backend: Served,
    after: Annotated[int, Query(ge=0, le=LARGEST_NUMBER, description="The last `number` of a page.")] = 0,
    user: Annotated[str, Query(pattern=f"^({schemas.USER_NAME})?$")] = "",
    limit: Limit = 100,
) -> list[schemas.AuditEntry]:
    """Oldest first."""
    return [schemas.AuditEntry(**entry) for entry in backend.audit.entries(after, user or None, limit)]


router.include_router(_administration)


def _checked(backend: Backend, request: Request, name: str, password: str) -> str | None:
    """The hash that the password matches. Tries count by address too, so nobody can lock another out."""
    password_hash = backend.accounts.password_hash(name)
    try:
        is_right = backend.passwords.matches((name, _address(request)), password_hash, password)
    except TooManyTries as error:
        raise HTTPException(429, str(error), {"Retry-After": str(REST_S)}) from None
    return password_hash if is_right else None


def _address(request: Request) -> str | None:
    return request.client.host if request.client else None


def _describe(backend: Backend, account: accounts.Account) -> schemas.User:
    return schemas.User.model_validate(
        {
            "name": account.name,
            "role": account.role,
            "has_password": bool(account.password_hash),
            "created_at": account.created_unix_s,
            "removed_at": account.removed_unix_s,
            "tokens": [_describe_token(token) for token in backend.accounts.tokens_of(account.name)],
        }
    )


def _describe_token(token: accounts.Token) -> schemas.Token:
    return schemas.Token.model_validate(
        {
            "id": token.id,
            "user": token.user_name,
            "label": token.label,
            "is_valid": token.is_valid,
            "created_at": token.created_unix_s,
            "expires_at": token.expires_unix_s,
            "revoked_at": token.revoked_unix_s,
        }
    )
