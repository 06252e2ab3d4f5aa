"""Assembles the `meshjoin` command, and turns a user's mistake into one line and an exit code.

Command modules import heavy libraries inside their functions, so that `--help` is quick.
Exit codes: 0 all is well, 1 a check failed or the base refused, 2 bad input, 3 no base answers,
130 interrupted.
"""

import io
import sys
from collections.abc import Callable
from typing import Annotated

import typer

from meshjoin import __version__, compiled
from meshjoin.cli import (
    alarm,
    archive,
    backup,
    bench,
    bottleneck,
    compile,
    explain,
    export,
    fault,
    fleet,
    map_layer,
    mark,
    query,
    receiver,
    rehearse,
    review,
    run,
    scenario,
    service,
    soak,
    standby,
    status,
    swarm,
    table,
    user,
    vectors,
    verify,
)
from meshjoin.lab.spread import keep_working_folder_off_import_path, use_one_thread_for_arrays
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.errors import ApiError, Failed, Refused, Unreachable
from meshjoin.store.errors import StoreError, UnreadableStore

EXIT_CODES: dict[type[Exception], int] = {
    Refused: 1,
    Unreachable: 3,
    Failed: 3,
    ApiError: 2,
    ScenarioError: 2,
    OSError: 2,
    StoreError: 2,
    UnreadableStore: 2,
}

COMMANDS: dict[str, list[Callable[..., None] | tuple[str, typer.Typer]]] = {
    "Run a base": [
        service.init,
        service.serve,
        backup.backup,
        backup.restore,
        ("standby", standby.app),
        ("fleet", fleet.app),
        ("user", user.app),
    ],
    "Work at the flood desk": [
        status.status,
        explain.explain,
        ("query", query.app),
        ("alarm", alarm.app),
        ("receiver", receiver.app),
        ("table", table.app),
        ("mark", mark.app),
        ("archive", archive.app),
        ("map", map_layer.app),
        ("export", export.app),
    ],
    "Try it on an emulated mesh": [
        run.run,
        run.simulate,
        service.emulate,
        fault.fault,
        verify.verify,
        review.report,
        ("scenario", scenario.app),
    ],
    "Develop meshjoin": [
        swarm.swarm,
        soak.soak,
        bench.bench,
        compile.compile,
        review.trace,
        vectors.vectors,
        bottleneck.bottleneck,
    ],
}
"""By their heading in the help. A pair is a name and its subcommands."""

alarm.app.command("try")(rehearse.try_)
app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
for heading, commands in COMMANDS.items():
    for each in commands:
        if isinstance(each, tuple):
            app.add_typer(each[1], name=each[0], rich_help_panel=heading)
        else:
            app.command(rich_help_panel=heading)(each)


def _print_version(is_asked: bool) -> None:
    if is_asked:
        print(f"meshjoin {__version__}")
        raise typer.Exit


@app.callback()
def meshjoin(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Continuous SQL joins inside a mesh of battery-powered sensor nodes."""


def _require_text(words: list[str]) -> None:
    for word in words:
        try:
            word.encode()
        except UnicodeEncodeError:
            raise ScenarioError(f"{word!a} is not UTF-8 text") from None


def main() -> None:
    use_one_thread_for_arrays()
    keep_working_folder_off_import_path()
    if sys.argv[1:2] in (["simulate"], ["swarm"], ["run"], ["emulate"]):
        compiled.use()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # as stderr does, for what the locale cannot show
    try:
        _require_text(sys.argv[1:])
        app()
    except tuple(EXIT_CODES) as error:
        print(f"meshjoin: {' '.join(str(error).splitlines())}", file=sys.stderr)
        sys.exit(next(code for kind, code in EXIT_CODES.items() if isinstance(error, kind)))


if __name__ == "__main__":
    main()
