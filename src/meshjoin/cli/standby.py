"""`meshjoin standby`: run a deployment on several bases, so that it outlives the loss of a machine."""

from __future__ import annotations

import os
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.run import Mqtt, broker_at, stopped_by_signals
from meshjoin.cli.service import Deployed, log_to_terminal
from meshjoin.lifeline import die_with

if TYPE_CHECKING:
    from meshjoin.standby.roster import Roster

FIRST_PORT, LOCAL_PORTS = 8472, 13
RESTART_EVERY_S, WINDING_UP_S = 1.0, 20.0

app = typer.Typer(
    no_args_is_help=True, help="Run a deployment on several bases, of which any one may be lost."
)
Bases = Annotated[int, Option(min=2, max=3, help="With 2, the third machine only votes.")]
Name = Annotated[str, Argument(help="Of the machine: a, b or c.")]
FirstPort = Annotated[
    int, Option(min=1, max=65_000, help="Of the ports that the bases use among themselves.")
]


@app.command()
def init(
    folder: Deployed,
    hosts: Annotated[list[str], Argument(metavar="HOST HOST HOST", help="This machine, and two others.")],
    bases: Bases = 3,
    first_port: FirstPort = FIRST_PORT,
) -> None:
    """Make a stopped deployment the first of three machines, and make the folders of the other two."""
    from meshjoin.service.folder import Folder
    from meshjoin.service.founding import found, on_three_machines

    deployed = Folder.open(folder)
    try:
        machines = on_three_machines(deployed.config, hosts, bases, first_port)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    found(deployed, machines)
    for each in machines[1:]:
        print(
            f"Copy {_roster(folder).home / each.name} to {each.host}. It holds the keys, so keep it private."
        )
    print("On each machine, run `meshjoin standby etcd DIR`", end=", and ")
    print(f"on {', '.join(each.host for each in machines[:bases])} also `meshjoin serve DIR`.")
    print("Or for good: systemctl enable --now $(meshjoin standby units DIR)")


@app.command()
def etcd(folder: Deployed) -> None:
    """Run this machine's member of etcd, until it is stopped."""
    from meshjoin.standby.member import Member

    member = Member(roster := _roster(folder))
    log_to_terminal(roster.name)
    with stopped_by_signals(member.stop):
        member.run()


@app.command()
def local(folder: Deployed, bases: Bases = 3, first_port: FirstPort = FIRST_PORT, mqtt: Mqtt = None) -> None:
    """Run all the bases and members of etcd on this machine, for a drill. One that ends is started again."""
    from meshjoin.folder_lock import FolderLock
    from meshjoin.service.folder import Folder
    from meshjoin.service.founding import found, on_one_machine
    from meshjoin.standby.process import end

    broker_at(mqtt)
    if not (deployed := Folder.open(folder)).roster:
        found(deployed, on_one_machine(deployed.config, bases, range(first_port, first_port + LOCAL_PORTS)))
    roster, commands = _roster(folder), dict[str, list[object]]()
    if len({each.host for each in roster.machines}) > 1:
        raise typer.BadParameter(f"{folder} has its other bases on other machines")
    FolderLock(folder).close()
    for each in roster.machines:
        path = folder if each == roster.own else roster.home / each.name
        commands[f"etcd {each.name}"] = ["standby", "etcd", path]
        if each.has_base:
            commands[f"base {each.name}"] = ["serve", path, *(["--mqtt", mqtt] if mqtt else [])]
    stopping, running = threading.Event(), dict[str, subprocess.Popen[bytes]]()
    with stopped_by_signals(stopping.set):
        try:
            while not stopping.wait(RESTART_EVERY_S if running else 0):
                for name in (
                    name for name in commands if name not in running or running[name].poll() is not None
                ):
                    command = [sys.executable, "-P", "-m", "meshjoin.cli.main", *map(str, commands[name])]
                    running[name] = subprocess.Popen(
                        command, process_group=0, preexec_fn=partial(die_with, os.getpid())
                    )
                    print(f"Started {name}, as process {running[name].pid}.", flush=True)
        finally:
            for name in sorted(running):  # the bases first, which need a quorum to finish
                end(running[name], WINDING_UP_S)


@app.command()
def status(folder: Deployed) -> None:
    """Show which base is active, and how far each has come. Exits with 1 unless any machine could be lost."""
    from meshjoin.standby.survey import survey

    lines = survey(_roster(folder))
    for line in lines:
        print(f"{line.machine.name}  {line.machine.host}  etcd: {line.member:<12} base: {line.base}")
    raise typer.Exit(0 if all(line.is_well for line in lines) else 1)


@app.command("folder")
def folder_for(
    folder: Deployed,
    name: Name,
    out: Annotated[Path, Argument(help="A new folder, to be copied to it.")],
) -> None:
    """Make a new folder for a machine that has lost its disk."""
    from meshjoin.service.folder import Folder
    from meshjoin.service.founding import make_folder

    _require_another(folder, name)
    make_folder(Folder.open(folder), _roster(folder), name, out)
    print(f"Copy {out} to {_roster(folder).machine(name).host}, and start it there as before.")


@app.command()
def lost(folder: Deployed, name: Name) -> None:
    """Stop waiting for a machine that cannot be started. Neither of the others may be on an old disk."""
    from meshjoin.standby.lost import go_on_without

    _require_another(folder, name)
    go_on_without(_roster(folder), name)
    print(f"The other two go on without {name}. It joins them again when it is started.")


@app.command()
def units(folder: Deployed) -> None:
    """Write the systemd units for this machine, and print their paths. Your edits to them stay."""
    from meshjoin.service.folder import UNIT_NAME
    from meshjoin.service.systemd import (
        ETCD_UNIT_NAME,
        PORT_UNIT_NAME,
        etcd_unit_for,
        port_unit_for,
        renew,
        unit_for,
    )
    from meshjoin.store.paths import STORE_NAME, log_of

    made = {ETCD_UNIT_NAME: etcd_unit_for(folder)}
    if _roster(folder).own.has_base:
        made[UNIT_NAME] = unit_for(folder, folder.resolve().name, log_of(folder / STORE_NAME))
        made[PORT_UNIT_NAME] = port_unit_for(folder)
    for name, text in made.items():
        renew(folder / name, text)
        print(folder.resolve() / name)


def _require_another(folder: Path, name: str) -> None:
    if name not in (names := [each.name for each in _roster(folder).others]):
        raise typer.BadParameter(f"the other machines are {' and '.join(names)}")


def _roster(folder: Path) -> Roster:
    from meshjoin.standby.roster import Roster

    if not (roster := Roster.of(folder)):
        raise FileNotFoundError(f"{folder} is not one of several bases: begin with `meshjoin standby init`")
    return roster
