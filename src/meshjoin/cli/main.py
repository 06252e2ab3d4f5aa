"""Assembles the `meshjoin` command, and turns a user's mistake into one line and an exit code.

Command modules import heavy libraries inside their functions, so that `--help` is quick.
Exit codes: 0 all is well, 1 a check failed or the base refused, 2 bad input, 3 no base answers,
130 interrupted.
"""

import sys

import typer

from meshjoin.base.errors import LeaseLost, StoreError, UnreadableStore
from meshjoin.cli import (
    alarm,
    bench,
    channel,
    emulate,
    explain,
    export,
    fault,
    fleet,
    load,
    query,
    review,
    run,
    scenario,
    serve,
    soak,
    status,
    store,
    swarm,
    table,
    users,
    verify,
)
from meshjoin.lab.spread import use_one_thread_for_arrays
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.errors import ApiError, Refused, Unreachable

EXIT_CODES: dict[type[Exception], int] = {
    Refused: 1,
    Unreachable: 3,
    ApiError: 2,
    ScenarioError: 2,
    OSError: 2,
    LeaseLost: 2,
    StoreError: 2,
    UnreadableStore: 2,
}

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command()(serve.init)
app.command()(serve.serve)
app.command()(store.backup)
app.command()(store.restore)
app.add_typer(scenario.app, name="scenario")
app.command()(run.run)
app.command()(run.simulate)
app.command()(emulate.emulate)
app.add_typer(query.app, name="query")
app.add_typer(table.app, name="table")
app.add_typer(fleet.app, name="fleet")
app.add_typer(users.user_app, name="user")
app.add_typer(users.token_app, name="token")
app.command()(users.audit)
app.add_typer(alarm.app, name="alarm")
app.add_typer(channel.app, name="channel")
app.command()(explain.explain)
app.command()(export.export)
app.command()(export.mirror)
app.command()(status.status)
app.command()(fault.fault)
app.command()(verify.verify)
app.command()(review.report)
app.command()(review.trace)
app.command()(swarm.swarm)
app.command()(soak.soak)
app.command()(bench.bench)
app.command()(load.load)


@app.callback()
def meshjoin() -> None:
    """Continuous SQL joins inside a mesh of battery-powered sensor nodes."""


def main() -> None:
    use_one_thread_for_arrays()
    try:
        app()
    except tuple(EXIT_CODES) as error:
        print(f"meshjoin: {error}", file=sys.stderr)
        sys.exit(next(code for kind, code in EXIT_CODES.items() if isinstance(error, kind)))


if __name__ == "__main__":
    main()
