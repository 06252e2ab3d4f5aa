"""`meshjoin channel`: say where messages about alarms go. It needs an administrator's token."""

import time
from typing import Annotated, Literal

import typer
from typer import Argument, Option

from meshjoin.cli.alarm import Severity, alarms_of, checked
from meshjoin.cli.remote import Json, Run
from meshjoin.cli.text import print_json, print_table
from meshjoin.serve.errors import Refused

POLL_S, TEST_PATIENCE_S = 0.2, 60.0

app = typer.Typer(no_args_is_help=True, help="Say where messages about alarms go.")

Name = Annotated[str, Argument(help="The channel's name.")]


@app.command("set")
def set_(
    name: Name,
    url: Annotated[
        str,
        Argument(
            envvar="MESHJOIN_CHANNEL_URL",
            help="A webhook, SMTP, MQTT or Apprise URL. Use the variable for one that holds a password.",
        ),
    ],
    secret: Annotated[str, Option(envvar="MESHJOIN_CHANNEL_SECRET", help="To sign a webhook with.")] = "",
    min_severity: Annotated[Severity, Option(help="Leave out alarms that are less severe.")] = "minor",
    only: Annotated[Literal["query", "health"] | None, Option(help="Leave out the other kind.")] = None,
    digest: Annotated[float, Option(help="Seconds for which news is gathered after a message.")] = 300,
    repeat: Annotated[float, Option(help="Seconds between reminders of what is unacknowledged, or 0.")] = 900,
    run: Run = None,
) -> None:
    """Add a channel, or replace its settings."""
    from meshjoin.alarms.model import Channel

    kinds = [only] if only else ["query", "health"]
    channel = checked(
        Channel,
        url=url,
        secret=secret,
        min_severity=min_severity,
        kinds=kinds,
        digest_s=digest,
        repeat_s=repeat,
    )
    with alarms_of(run) as (mesh, _):
        print(f"{name} goes to {mesh.put_channel(name, channel).url}. Try it: meshjoin channel test {name}")


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the channels, and say whether messages are getting through."""
    with alarms_of(run) as (mesh, when):
        channels = mesh.channels()
    if as_json:
        return print_json(channels)
    rows = (
        (
            *(each.name, each.url, each.min_severity, ", ".join(each.kinds)),
            "never" if each.delivered_ms is None else when(each.delivered_ms),
            f"FAILING: {each.failure}" if each.failure else "sending" if each.waiting else "ok",
        )
        for each in channels
    )
    return print_table(("channel", "to", "from severity", "kinds", "last delivery", "state"), rows)


@app.command()
def test(name: Name, run: Run = None) -> None:
    """Send a test message, and wait for the outcome. Exits 1 unless it is delivered."""
    with alarms_of(run) as (mesh, _):
        sent, deadline_s = mesh.try_channel(name), time.monotonic() + TEST_PATIENCE_S
        while not sent.attempts and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            sent = next((each for each in mesh.messages(name) if each.message == sent.message), sent)
    if sent.delivered_ms is None:
        raise Refused(
            f"it is not delivered yet, and will be tried again: {sent.failure or 'it waits its turn'}"
        )
    print(f"Delivered message {sent.message}." + f" But {sent.failure}." * bool(sent.failure))


@app.command()
def delete(name: Name, run: Run = None) -> None:
    """Delete a channel, with any messages that are waiting for it."""
    with alarms_of(run) as (mesh, _):
        mesh.delete_channel(name)
    print(f"Deleted {name}.")
