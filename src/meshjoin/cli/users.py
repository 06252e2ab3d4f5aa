"""`meshjoin user`, `token` and `audit`: who may use a running mesh, and what they have changed."""

import sys
from collections.abc import Callable
from datetime import datetime
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import print_json, print_rows, start_of
from meshjoin.serve.access import Role

if TYPE_CHECKING:
    from meshjoin.serve.client import Client

SHOWN_OF_A_BODY = 60  # characters

user_app = typer.Typer(no_args_is_help=True, help="Add, change and remove users. For administrators.")
token_app = typer.Typer(no_args_is_help=True, help="Issue and revoke users' tokens. For administrators.")

Name = Annotated[str, Argument(help="The user's name, in lower case.")]
AskPassword = Annotated[bool, Option("--password", help="Ask for a password, or read it from a pipe.")]


@user_app.command()
def add(
    name: Name,
    role: Annotated[Role, Option(help="What the user may do.")] = Role.VIEWER,
    password: AskPassword = False,
    run: Run = None,
) -> None:
    """Add a user. People sign in to the console with a password, and programs need a token."""
    _put(run, name, role, password, is_new=True)


@user_app.command()
def change(
    name: Name,
    role: Annotated[Role | None, Option(help="The new role.")] = None,
    password: AskPassword = False,
    run: Run = None,
) -> None:
    """Give a user another role, or a new password."""
    _put(run, name, role, password, is_new=False)


@user_app.command()
def remove(name: Name, run: Run = None) -> None:
    """Remove a user, and revoke all their tokens. The name cannot be used again."""
    with connect(run) as mesh:
        print(f"Removed {mesh.remove_user(name).name}.")


@user_app.command("list")
def list_users(run: Run = None, as_json: Json = False) -> None:
    """List the users."""
    with connect(run) as mesh:
        users, when = mesh.users(), _in_zone_of(mesh)
    rows = (
        (u.name, u.role, "yes" * u.has_password, sum(t.is_valid for t in u.tokens), when(u.removed_at))
        for u in users
    )
    return (
        print_json(users) if as_json else print_rows(("user", "role", "password", "tokens", "removed"), rows)
    )


@token_app.command()
def new(
    name: Name,
    label: Annotated[str, Option(help="What it is for.")] = "",
    days: Annotated[float | None, Option(help="For how long it lasts.", show_default="until revoked")] = None,
    run: Run = None,
) -> None:
    """Issue a token, and print its secret, which is never shown again."""
    with connect(run) as mesh:
        token = mesh.issue_token(name, label, days)
    print(f"Token {token.id} acts as {token.user}. Its secret:", file=sys.stderr)
    print(token.secret)


@token_app.command()
def revoke(token_id: Annotated[str, Argument(metavar="ID", help="From the list.")], run: Run = None) -> None:
    """Revoke a token, and end the streams that it opened."""
    with connect(run) as mesh:
        token = mesh.revoke_token(token_id)
    print(f"Revoked {token.user}'s token {token.id}.")


@token_app.command("list")
def list_tokens(run: Run = None, as_json: Json = False) -> None:
    """List every user's tokens."""
    with connect(run) as mesh:
        tokens = [token for user in mesh.users() for token in user.tokens]
        when = _in_zone_of(mesh)
    rows = ((t.id, t.user, t.label, *map(when, (t.created_at, t.expires_at, t.revoked_at))) for t in tokens)
    header = ("id", "user", "label", "issued", "expires", "revoked")
    return print_json(tokens) if as_json else print_rows(header, rows)


def audit(
    user: Annotated[str, Option(help="Only this user's.")] = "", run: Run = None, as_json: Json = False
) -> None:
    """Print who changed what, oldest first. For administrators."""
    with connect(run) as mesh:
        entries, when = list(mesh.audit_log(user)), _in_zone_of(mesh)
    if as_json:
        return print_json(entries)
    statuses = {entry.request: entry.status for entry in entries if entry.event == "answered"}
    rows = (
        (
            when(entry.time),
            entry.user,
            entry.client,
            f"{entry.method} {entry.path}" if entry.request else entry.event,
            statuses.get(entry.request, "unknown") if entry.request else "",
            " ".join((entry.body or "").split())[:SHOWN_OF_A_BODY],
        )
        for entry in entries
        if entry.event != "answered"
    )
    return print_rows(("time", "user", "from", "did", "status", "body"), rows)


def _put(run: str | None, name: str, role: Role | None, ask_password: bool, is_new: bool) -> None:
    with connect(run) as mesh:
        if is_new == any(user.name == name for user in mesh.users()):
            problem = f"there is {'already a' if is_new else 'no'} user named {name}"
            raise typer.BadParameter(problem, param_hint="NAME")
        user = mesh.put_user(name, role, _password() if ask_password else None)
    print(f"{user.name} has the role {user.role}, and {'a' if user.has_password else 'no'} password.")


def _password() -> str:
    """Never an option's value, because any user can read a command line."""
    if sys.stdin.isatty():
        return typer.prompt("Password", hide_input=True, confirmation_prompt=True)
    return sys.stdin.readline().rstrip("\r\n")


def _in_zone_of(mesh: "Client") -> Callable[[datetime | None], str]:
    """Writes a time in the deployment's zone, or in this machine's if it has none."""
    zone = start.tzinfo if (start := start_of(mesh.deployment())) else None
    return lambda time: time.astimezone(zone).isoformat(" ", "seconds") if time else ""
