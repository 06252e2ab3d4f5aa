"""Where alarms are sent. Only the mesh's owner may say, since the base will call any address."""

import secrets
from typing import Annotated

from fastapi import APIRouter, Depends, HTTPException, Path, Request

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import stored_receivers
from meshjoin.serve.alarms import RECEIVER_NAME, Message, NewReceiver, Receiver
from meshjoin.serve.board import Board
from meshjoin.serve.callouts.senders import SENDERS, check_url, why_not
from meshjoin.serve.routes.needs import OPERATOR, Served, problems

router = APIRouter(prefix="/receivers", tags=["alarms"])

REFUSED = problems(http_409="Refused, and nothing has changed.")
UNKNOWN = REFUSED | problems(http_404="No receiver has this name.")

Name = Annotated[str, Path(pattern=RECEIVER_NAME)]


async def _owner(request: Request, _: Annotated[None, OPERATOR]) -> None:
    if request.state.holder.user is not None:
        raise HTTPException(403, "receivers are managed only with the operator's token in api.json")


OWNER = [Depends(_owner)]


@router.get("")
def list_receivers(backend: Served) -> list[Receiver]:
    """Who is told, and how far each has got. Never their addresses."""
    board = Board(backend.results)
    return [board.receiver(each) for each in board.read(stored_receivers)]


@router.put("/{name}", dependencies=OWNER, responses=REFUSED)
def set_receiver(request: Request, backend: Served, name: Name, body: NewReceiver) -> Receiver:
    """A new one is first told of the alarms that are open. One that is changed keeps its place."""
    check_url(body.kind, body.url)
    choice = Choice(**body.model_dump(exclude={"url"}))
    stored = backend.change(lambda base, _: base.alarms.receivers.put(name, body.url, choice))
    request.state.audited = choice.model_dump() | {"scheme": stored.scheme}
    return Board(backend.results).receiver(stored)


@router.delete("/{name}", dependencies=OWNER, responses=UNKNOWN)
def remove_receiver(backend: Served, name: Name) -> Receiver:
    if stored := backend.change(lambda base, _: base.alarms.receivers.remove(name)):
        return Board(backend.results).receiver(stored)
    raise HTTPException(404, f"there is no receiver {name}")


@router.post("/{name}/test", dependencies=OWNER, responses=UNKNOWN)
def try_receiver(backend: Served, name: Name) -> Receiver:
    """Sends it a message with no events, now. The answer is 409 if that is not taken."""
    board, receivers = Board(backend.results), backend.host.call(lambda base, _: base.alarms.receivers)
    if not (stored := receivers.current.get(name)):
        raise HTTPException(404, f"there is no receiver {name}")
    id_, mesh = f"{board.run_id}-{name}-test-{secrets.token_hex(4)}", backend.host.deployment.settings.name
    try:
        SENDERS[stored.kind](receivers.url_of(stored), Message(id=id_, mesh=mesh, events=[]))
    except Exception as error:
        raise HTTPException(409, f"{name} did not take the test: {why_not(error)}") from None
    return board.receiver(stored)
