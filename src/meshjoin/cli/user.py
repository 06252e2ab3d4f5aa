"""`meshjoin user`: who may use a deployment."""

from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import print_json, print_table
from meshjoin.serve.access import Role

app = typer.Typer(no_args_is_help=True, help="Add, list and remove the users of a deployment that is served.")

Name = Annotated[str, Argument(help="As the audit log will give it.")]


@app.command()
def add(
    name: Name,
    role: Annotated[Role, Option(help="A viewer may only read.")] = Role.VIEWER,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a user, and show their token, this once."""
    with connect(run) as mesh:
        user = mesh.add_user(name, role)
    return print_json(user) if as_json else print(f"{user.name} is now {user.role}. Token: {user.token}")


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the users."""
    with connect(run) as mesh:
        users = mesh.users()
    rows = ((user.name, user.role, f"{user.added:%Y-%m-%d %H:%M} UTC") for user in users)
    return print_json(users) if as_json else print_table(("user", "role", "added"), rows)


@app.command()
def remove(name: Name, run: Run = None, as_json: Json = False) -> None:
    """Remove a user. Their token stops working at once."""
    with connect(run) as mesh:
        user = mesh.remove_user(name)
    return print_json(user) if as_json else print(f"Removed {user.name}.")
