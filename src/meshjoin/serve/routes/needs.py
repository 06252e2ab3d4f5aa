"""What endpoints declare that they need: the backend, and a user with some role."""

from typing import Annotated, Any

from fastapi import Depends, HTTPException, Request
from fastapi.security import HTTPBearer

from meshjoin.serve.access import Role, User
from meshjoin.serve.backend import Backend
from meshjoin.serve.schemas import Problem

_bearer = HTTPBearer(auto_error=False, description="A user's token, or one from api.json.")


def problems(**meanings: str) -> dict[int | str, dict[str, Any]]:
    """For the OpenAPI description: `problems(http_404="No such query.")`."""
    return {
        int(name.removeprefix("http_")): {"model": Problem, "description": meaning}
        for name, meaning in meanings.items()
    }


async def _backend(request: Request) -> Backend:
    return request.app.state.backend


async def _any_user(request: Request, _: Annotated[object, Depends(_bearer)]) -> User:
    if request.state.user is None:
        raise HTTPException(401, "this needs a valid token", {"WWW-Authenticate": "Bearer"})
    return request.state.user


ANY_TOKEN = Depends(_any_user)
Caller = Annotated[User, ANY_TOKEN]
Served = Annotated[Backend, Depends(_backend)]


async def _operator(user: Caller) -> None:
    if not user.may(Role.OPERATOR):
        raise HTTPException(403, "this token is read-only")


async def _administrator(user: Caller) -> None:
    if not user.may(Role.ADMINISTRATOR):
        raise HTTPException(403, f"this needs an administrator, and the role of {user.name} is {user.role}")


def _caught_up(backend: Served, request: Request, user: Caller) -> None:
    backend.catch_up(for_change=request.method != "GET" and user.may(Role.OPERATOR))


CAUGHT_UP = Depends(_caught_up)
OPERATOR = Depends(_operator)
ADMINISTRATOR = Depends(_administrator)
