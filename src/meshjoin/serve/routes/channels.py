"""Where messages about alarms go. Only an administrator may see or change that, and no secret is shown."""

from typing import Annotated

from fastapi import APIRouter, Query, Request

from meshjoin.alarms.model import NAME_PATTERN, Channel, ChannelStatus, Delivery
from meshjoin.serve.routes.alarms import REFUSED, Limit, Name
from meshjoin.serve.routes.needs import ADMINISTRATOR, Caller, Served, problems

router = APIRouter(tags=["channels"])

NO_CHANNEL = problems(http_404="No channel has this name.")


@router.get("/channels", dependencies=[ADMINISTRATOR])
def list_channels(backend: Served) -> list[ChannelStatus]:
    return backend.alarms.outbox.channels()


@router.put("/channels/{name}", dependencies=[ADMINISTRATOR], responses=REFUSED)
def put_channel(backend: Served, request: Request, name: Name, body: Channel) -> ChannelStatus:
    """A new one is told at once of the alarms that nobody has acknowledged. An old one keeps its place."""
    status = backend.alarms.outbox.put_channel(backend.host.now_ms, name, body)
    request.state.audited = {"channel": status.model_dump(exclude={"waiting", "failure", "delivered_ms"})}
    return status


@router.delete("/channels/{name}", status_code=204, dependencies=[ADMINISTRATOR], responses=NO_CHANNEL)
def delete_channel(backend: Served, name: Name) -> None:
    """Messages that were waiting for it are dropped."""
    backend.alarms.outbox.delete_channel(name)


@router.post("/channels/{name}/test", status_code=202, dependencies=[ADMINISTRATOR], responses=NO_CHANNEL)
def try_channel(backend: Served, user: Caller, name: Name) -> Delivery:
    """Puts a test message in the outbox. `/messages` says what became of it."""
    return backend.alarms.outbox.try_channel(backend.host.now_ms, name, user.name)


@router.get("/messages")
def list_messages(
    backend: Served, channel: Annotated[str, Query(pattern=f"^$|{NAME_PATTERN}")] = "", limit: Limit = 100
) -> list[Delivery]:
    """The most recent, oldest first."""
    return backend.alarms.outbox.deliveries(channel, limit)
