"""Assembles the `meshjoin` command, and turns a user's mistake into one line and exit code 2.

Command modules import heavy libraries inside their functions, so that `--help` is quick.
Exit codes: 0 all is well, 1 a check failed, 2 bad input, 130 interrupted.
"""

import sys

import typer

from meshjoin.cli import run, scenario, swarm, verify
from meshjoin.scenario.model import ScenarioError

USER_ERRORS: tuple[type[Exception], ...] = (ScenarioError, OSError)
BAD_INPUT = 2

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.add_typer(scenario.app, name="scenario")
app.command()(run.run)
app.command()(run.simulate)
app.command()(verify.verify)
app.command()(swarm.swarm)


@app.callback()
def meshjoin() -> None:
    """Continuous SQL joins inside a mesh of battery-powered sensor nodes."""


def main() -> None:
    try:
        app()
    except USER_ERRORS as error:
        print(f"meshjoin: {error}", file=sys.stderr)
        sys.exit(BAD_INPUT)


if __name__ == "__main__":
    main()
