"""`meshjoin receiver`: where alarms are sent."""

import sys
from typing import Annotated, Literal

import typer
from typer import Argument, Option

from meshjoin.cli.alarm import SEVERITIES
from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import print_json, print_rows

app = typer.Typer(no_args_is_help=True, help="Say where alarms are sent, and see who has been told.")

Name = Annotated[str, Argument(help="One of your choice, such as duty-officer.")]


@app.command("set")
def set_(
    name: Name,
    kind: Annotated[
        Literal["apprise", "webhook", "alertmanager", "mqtt"], Argument(help="E-mail is apprise.")
    ],
    least_severity: Annotated[str, Option(metavar=SEVERITIES)] = "advisory",
    rule: Annotated[list[str] | None, Option(help="Only this one's alarms. Repeatable.")] = None,
    digest: Annotated[int, Option(metavar="SECONDS", help="The usual wait between two messages.")] = 60,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add or change a receiver. Its address is a secret, so it is read from standard input."""
    url = typer.prompt("Address", hide_input=True) if sys.stdin.isatty() else sys.stdin.read()
    with connect(run) as mesh:
        if rule:
            _require_rules(rule, [each.query for each in mesh.alarm_rules()])
        receiver = mesh.set_receiver(
            name,
            kind,
            url.strip("\ufeff \t\r\n"),
            least_severity=least_severity,
            rules=rule or [],
            digest_s=digest,
        )
    said = f"Alarms now go to {name}. Try it with `meshjoin receiver test {name}`."
    return print_json(receiver) if as_json else print(said)


def _require_rules(wanted: list[str], queries: list[str]) -> None:
    from meshjoin.base.alarms.equipment import RULES  # which takes long to import

    known = [*queries, *RULES]
    if unknown := [each for each in wanted if each.lower() not in map(str.lower, known)]:
        raise typer.BadParameter(f"there is no rule {', '.join(unknown)}. The rules are {', '.join(known)}")


@app.command()
def test(name: Name, run: Run = None, as_json: Json = False) -> None:
    """Send a receiver a message that holds no alarm."""
    with connect(run) as mesh:
        receiver = mesh.test_receiver(name)
    return print_json(receiver) if as_json else print(f"{name} has taken the test.")


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the receivers, and what each has yet to take."""
    with connect(run) as mesh:
        found = mesh.receivers()
    header = "receiver", "kind", "scheme", "from", "rules", "waiting", "failure"
    rows = (
        (r.name, r.kind, r.scheme, r.least_severity, ", ".join(r.rules) or "all", r.waiting, r.failure or "")
        for r in found
    )
    return print_json(found) if as_json else print_rows(header, rows)


@app.command()
def remove(name: Name, run: Run = None, as_json: Json = False) -> None:
    """Remove a receiver, with whatever waits for it."""
    with connect(run) as mesh:
        receiver = mesh.remove_receiver(name)
    return print_json(receiver) if as_json else print(f"Removed {name}.")
