"""Where alarms are sent. Only the mesh's owner may say, since the base will call any address."""

import secrets
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Depends, HTTPException, Path, Request

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import stored_receivers
from meshjoin.base.program import Base
from meshjoin.serve.alarms import RECEIVER_NAME, Message, NewReceiver, Receiver
from meshjoin.serve.board import Board
from meshjoin.serve.callouts.senders import SENDERS, check_url, why_not
from meshjoin.serve.parts import in_a_thread
from meshjoin.serve.removals import answer_to_removal
from meshjoin.serve.routes.needs import OPERATOR, Served, problems

router = APIRouter(prefix="/receivers", tags=["alarms"])

TEST_ANSWER_S = 60  # less than a client waits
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
    stored = backend.change(lambda base, now_ms: base.alarms.receivers.put(now_ms, name, body.url, choice))
    request.state.audited = choice.model_dump() | {"scheme": stored.scheme}
    return Board(backend.results).receiver(stored)


@router.delete("/{name}", dependencies=OWNER, responses=UNKNOWN)
def remove_receiver(backend: Served, name: Name) -> Receiver:
    def remove(base: Base, now_ms: int) -> Receiver | None:
        stored = base.alarms.receivers.current.get(name)
        present = Board(backend.results).receiver(stored) if stored else None
        answer = answer_to_removal(base.store, "receiver", name, present)
        base.alarms.receivers.remove(now_ms, name)
        return Receiver.model_validate(answer) if answer else None

    if answer := backend.change(remove):
        return answer
    raise HTTPException(404, f"there is no receiver {name}")


@router.post("/{name}/test", dependencies=OWNER, responses=UNKNOWN)
def try_receiver(backend: Served, name: Name) -> Receiver:
    """Sends it a message with no events, now. The answer is 409 if that is not taken."""
    board, receivers = Board(backend.results), backend.host.call(lambda base, _: base.alarms.receivers)
    if not (stored := receivers.current.get(name)):
        raise HTTPException(404, f"there is no receiver {name}")
    id_, mesh = f"{board.run_id}-{name}-test-{secrets.token_hex(4)}", backend.host.deployment.settings.name
    send = partial(SENDERS[stored.kind], receivers.url_of(stored), Message(id=id_, mesh=mesh, events=[]))
    try:
        in_a_thread(partial(send, TEST_ANSWER_S)).result(TEST_ANSWER_S)  # a sender limits only each silence
    except Exception as error:
        raise HTTPException(409, f"{name} did not take the test: {why_not(error)}") from None
    if not (stored.is_well or board.receiver(stored).waiting):  # else it is for what waits to prove it
        backend.change(lambda *_: receivers.note(stored, failure=None, has_taken=True))
    return board.receiver(receivers.current.get(name, stored))
