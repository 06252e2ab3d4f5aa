"""What endpoints declare that they need: the backend, and a token of some role."""

from collections.abc import AsyncIterator, Sequence
from typing import Annotated, Any

from fastapi import Depends, HTTPException, Request, Response
from fastapi.security import HTTPBearer
from pydantic import BaseModel

from meshjoin.serve.access import Role
from meshjoin.serve.backend import Backend
from meshjoin.serve.schemas import Problem
from meshjoin.serve.values import to_json

_bearer = HTTPBearer(auto_error=False, description="A token from api.json in the run folder.")


def problems(**meanings: str) -> dict[int | str, dict[str, Any]]:
    """For the OpenAPI description: `problems(http_404="No such query.")`."""
    return {
        int(name.removeprefix("http_")): {"model": Problem, "description": meaning}
        for name, meaning in meanings.items()
    }


def exact(answer: BaseModel | Sequence[BaseModel]) -> Response:
    """For an answer that holds the values of rows, whose long decimals the framework would make text."""
    return Response(to_json(answer), media_type="application/json")


async def _backend(request: Request) -> Backend:
    return request.app.state.backend


async def _any_role(request: Request, _: Annotated[object, Depends(_bearer)]) -> Role:
    if request.state.role is None:
        challenge = f'Bearer nonce="{request.app.state.backend.access.nonce}"'
        raise HTTPException(401, "this needs a valid token", {"WWW-Authenticate": challenge})
    return request.state.role


async def _in_its_turn(request: Request, role: Annotated[Role, Depends(_any_role)]) -> AsyncIterator[Role]:
    """Viewers leave threads for operators, and one who has gone while waiting leaves no work behind."""
    if role == Role.OPERATOR:
        yield role
        return
    async with request.app.state.backend.viewers:
        await request.body()
        if await request.is_disconnected():
            raise HTTPException(408, "the client has gone")
        yield role


async def _operator(role: Annotated[Role, Depends(_any_role)]) -> None:
    if role != Role.OPERATOR:
        raise HTTPException(403, "this token is read-only")


Served = Annotated[Backend, Depends(_backend)]
ANY_TOKEN = Depends(_in_its_turn, scope="function")  # a stream or a download does not keep its turn
OPERATOR = Depends(_operator)
