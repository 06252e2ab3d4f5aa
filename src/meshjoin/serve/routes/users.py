"""A deployment's users. Only its owner manages them, so that nobody can keep a way in for after a removal."""

from typing import Annotated, Any

from fastapi import APIRouter, Depends, HTTPException, Request

from meshjoin.base.program import Base
from meshjoin.serve.access import Role
from meshjoin.serve.removals import answer_to_removal
from meshjoin.serve.routes.needs import ANY_TOKEN, Served, problems
from meshjoin.serve.schemas import NewUser, User, UserWithToken
from meshjoin.serve.users import AccessWithUsers, stored_users


async def _as_owner(request: Request, role: Annotated[Role, ANY_TOKEN]) -> AccessWithUsers:
    if role != Role.OPERATOR or request.state.holder.user is not None:
        raise HTTPException(403, "users are managed only with the operator's token in api.json")
    return request.app.state.backend.access


Owned = Annotated[AccessWithUsers, Depends(_as_owner)]

router = APIRouter(prefix="/users", tags=["users"])


@router.get("")
def list_users(access: Owned) -> list[User]:
    return list(access.users)


@router.post("", status_code=201, responses=problems(http_409="The name is taken, or there are too many."))
def add_user(backend: Served, access: Owned, user: NewUser) -> UserWithToken:
    try:
        return backend.host.call(lambda base, _: access.add(base.store, user))
    except ValueError as error:
        raise HTTPException(409, str(error)) from None


@router.delete("/{name}", responses=problems(http_404="No such user."))
def remove_user(backend: Served, access: Owned, name: str) -> User:
    """Their token stops working at once, and their streams and downloads get nothing more."""

    def remove(base: Base, _: int) -> dict[str, Any] | None:
        named = (User(name=u.name, role=u.role, added=u.added) for u in base.store.read(stored_users))
        user = next((user for user in named if user.name.lower() == name.lower()), None)
        answer = answer_to_removal(base.store, "user", name.lower(), user)
        access.remove(base.store, name)
        return answer

    if answer := backend.host.call(remove):
        return User(**answer)
    raise HTTPException(404, f"there is no user {name!r}")
