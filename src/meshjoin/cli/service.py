"""`meshjoin init`, `serve` and `emulate`: make a deployment, run its base, and stand in for its mesh."""

from __future__ import annotations

import logging
import os
import re
import sys
from contextlib import closing
from datetime import UTC, datetime
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Argument, Option

from meshjoin.cli.run import INTERRUPTED, CommitLog, Mqtt, ScenarioFolder, broker_at, stopped_by_signals
from meshjoin.cli.text import clock, listed
from meshjoin.deployment import NARROW_BITS, USUAL_DRIFT_PPM, WIDE_BITS, Column, Radio, Table
from meshjoin.scenario.importer.sources import DecimalMark, Sources
from meshjoin.serve.access import ACCESS_NAME, LOOPBACK, Access

if TYPE_CHECKING:
    from meshjoin.scenario.model import Scenario

USUAL_PERIOD_S = 10
NOTICEABLE_LAG_MS = 2_000
_COLUMN = re.compile(r"(\w+)\.(\w+):([0-9])(:wide)?", re.ASCII)
_PERIOD = re.compile(r"(\w+):([1-9][0-9]{0,5})", re.ASCII)

Deployed = Annotated[Path, Argument(metavar="DIR", help="The deployment's folder.")]
Port = Annotated[
    int | None, Option(min=1, max=65_535, help="For the console and the API.", show_default="8470")
]


class ClockKind(StrEnum):
    WALL = "wall"
    EMULATED = "emulated"


def _of_file(text: str, *names: str) -> Any:
    return Option(*names, help=text, rich_help_panel="How the file of --stations is written")


def init(
    folder: Deployed,
    scenario: Annotated[
        Path | None, Option(help="Take the nodes, tables and queries of this scenario.")
    ] = None,
    stations: Annotated[
        Path | None, Option(help="Or a CSV file with station, kind, latitude and longitude.")
    ] = None,
    column: Annotated[
        list[str] | None,
        Option(
            metavar="KIND.NAME:PLACES",
            help="What stations of a kind measure, such as rain.mm:1. Add :wide for values past 16 bits.",
        ),
    ] = None,
    period: Annotated[
        list[str] | None,
        Option(metavar="KIND:SECONDS", help="How often they do.", show_default=f"{USUAL_PERIOD_S} s"),
    ] = None,
    range_m: Annotated[
        float, Option("--range", "--range-m", min=1, help="The radios', in metres.")
    ] = Radio.range_m,
    warmup_s: Annotated[
        int, Option(min=0, max=86_400, help="For the mesh to form before its first window.")
    ] = Sources.warmup_s,
    encoding: Annotated[str, _of_file("If it is not UTF-8, such as cp1252.")] = Sources.encoding,
    decimal: Annotated[
        DecimalMark | None, _of_file("The decimal mark, if the numbers do not show it.")
    ] = None,
    # Each of these gains a file that is otherwise refused. All are off, since each changes answers, so the
    # choice is the user's. Make it when an error names it. See journal/decisions/import.md.
    missing: Annotated[list[str] | None, _of_file("This text stands for no value.")] = None,
    measured: Annotated[list[str] | None, _of_file("This column has no codes such as -999.")] = None,
    may_round: Annotated[
        list[str] | None, _of_file("This column may lose decimal places.", "--round")
    ] = None,
    skip_column: Annotated[list[str] | None, _of_file("Leave this column out.")] = None,
    text: Annotated[list[str] | None, _of_file("This column is text.")] = None,
    # Gains hours of mesh time in minutes. Off, since a gateway then sets the base's clock, and reports have
    # dates that have yet to come. Turn it on for tests and drills. See journal/decisions/service.md.
    kind: Annotated[
        ClockKind, Option("--clock", help="An emulated one lets `emulate` run at any speed.")
    ] = ClockKind.WALL,
    port: Port = None,
    gateway_port: Annotated[
        int | None, Option(min=1, max=65_535, help="For gateways.", show_default="8471")
    ] = None,
) -> None:
    """Make a deployment: its key, tokens, store and systemd unit."""
    from meshjoin.scenario.topology import out_of_reach
    from meshjoin.service.config import API_PORT, GATEWAY_PORT, Api, Config, Gateways
    from meshjoin.service.folder import Folder

    now = datetime.now(UTC).replace(microsecond=0)
    start = now.replace(hour=0, minute=0, second=0)
    sources = Sources(
        stations or Path(), {}, None, range_m, warmup_s, encoding=encoding, decimal=decimal, text=text or (),
        missing=missing or (), measured=measured or (), may_round=may_round or (), skipped=skip_column or (),
    )  # fmt: skip
    if scenario and not (column or period) and sources == Sources(Path(), {}):
        from meshjoin.scenario.read import read_scenario

        source = read_scenario(scenario)
    elif stations and column and not scenario:
        source = _of_stations(sources, folder, tables_of(column, period or []), start)
    else:
        raise typer.BadParameter("give either --scenario alone, or --stations with at least one --column")
    if kind == ClockKind.EMULATED:
        now = start = source.origin.start if source.origin else start
    listening = {"api": Api(port=port or API_PORT), "gateways": Gateways(port=gateway_port or GATEWAY_PORT)}
    config = Config.model_validate({"start": start, "commissioned": now, "clock": kind.value, **listening})
    made = Folder.create(folder, source.with_drift(source.air.drift_ppm or USUAL_DRIFT_PPM), config)
    print(f"Made {folder}, with {len(source.deployment.stations) - 1} nodes and {len(made.queries)} queries.")
    print("It keeps all its results, unless you set `keep_days` in its service.toml.")
    if far := [" ".join([str(each.node), *each.names[:1]]) for each in out_of_reach(source)]:
        print(f"Warning: by their range, these cannot reach a gateway, and need relays: {listed(far)}.")
    taken = {query.name for query in made.queries}
    if scheduled := [query.name for query in source.queries if query.name not in taken]:
        print(f"Left out, since they have a schedule: {', '.join(scheduled)}.")
    print(f"Run its base  meshjoin serve {folder}")
    print(f"Or for good   systemctl enable --now {folder.resolve()}/meshjoin*.service")
    if scenario:
        print(f"Emulate nodes meshjoin emulate {scenario} --base {folder}")


def serve(
    folder: Deployed,
    commit_log: CommitLog = None,
    mqtt: Mqtt = None,
    start_empty: Annotated[
        bool, Option("--start-empty", help="Make a new store, if both its copies are lost.")
    ] = False,
    # Gains changes and reports at a restored base that no gateway can reach. Off, since its windows then go
    # by old tables and an old fleet. Turn it on if the gateways are gone for good, or a change cannot
    # wait. See journal/decisions/journal-at-the-gateways.md.
    no_wait: Annotated[
        bool, Option("--no-wait", help="After a restore, go on without the changes that the gateways keep.")
    ] = False,
    hold_port: Annotated[
        bool, Option("--hold-port", help="Run no base, but keep other users off its port while none runs.")
    ] = False,
) -> None:
    """Run a deployment's base, with its console and API, until it is stopped."""
    if hold_port:
        from meshjoin.service.config import CONFIG_NAME, Config
        from meshjoin.service.port import hold
        from meshjoin.standby.roster import Roster

        roster = Roster.of(folder)
        return hold(folder, roster.own.api_port if roster else Config.load(folder / CONFIG_NAME).api.port)

    def announce(renewed: Access) -> None:
        if sys.stdout.isatty():
            print(f"Console  {renewed.console_url}, from now on", flush=True)

    with stopped_by_signals(lambda: os._exit(0)):  # there is no loop to ask yet, and a start survives a kill
        from meshjoin.service.folder import Folder
        from meshjoin.service.main import Service

        broker, deployed = broker_at(mqtt), Folder.open(folder)
        log_to_terminal(deployed.roster.name if deployed.roster else "")
        service = Service(deployed, broker, commit_log, start_empty, no_wait)
    with closing(service), stopped_by_signals(service.stop):
        access, gateways = service.access, deployed.config.gateways
        without_token = f"{access.url}, with the operator_token or viewer_token from {folder / ACCESS_NAME}"
        console = access.console_url if sys.stdout.isatty() else without_token
        print(f"Console  {console}\nCommands meshjoin status --run {folder}")
        if https := deployed.config.https:
            print(f"HTTPS    {https.host}:{https.port}")
        print("Gateways", ", ".join([f"{gateways.host}:{gateways.port}", *gateways.serial]), flush=True)
        if deployed.config.clock == ClockKind.EMULATED:
            print(
                "The clock is emulated, so the base starts once `meshjoin emulate` has dialled.", flush=True
            )
        service.run(announce)
    if service.must_begin_again:  # none of its threads may live on
        os.execv(sys.executable, sys.orig_argv)


def emulate(
    scenario: ScenarioFolder,
    base: Annotated[
        Path, Option(metavar="DIR", help="The deployment, whose key and token the mesh is given.")
    ],
    out: Annotated[Path | None, Option(help="For the nodes' flash.", show_default="DIR/emulator")] = None,
    speed: Annotated[float, Option(min=0.01, max=1e6, help="Times real time, on an emulated clock.")] = 1,
    host: Annotated[str, Option(help="The machine that the base runs on.")] = LOOPBACK,
    serial: Annotated[str | None, Option(metavar="DEVICE", help="Reach the base by a serial port.")] = None,
    workers: Annotated[
        int, Option(min=0, max=256, help="Pool the nodes in so many processes.", show_default="one for each")
    ] = 0,
) -> None:
    """Run a scenario's nodes as processes, behind a gateway that dials a deployment's base."""
    from meshjoin.base.garbage import keep_collections_short
    from meshjoin.emulator.gateways.driver import Emulation
    from meshjoin.emulator.gateways.pooled import PooledEmulation
    from meshjoin.gateway.sessions import over_serial, over_tls
    from meshjoin.scenario.read import read_scenario
    from meshjoin.service.credentials import Credentials
    from meshjoin.service.folder import Folder

    deployed = Folder.open(base)
    if speed != 1 and deployed.config.clock == ClockKind.WALL:
        problem = f"{base} is on the wall clock: make one with `meshjoin init --clock emulated`"
        raise typer.BadParameter(problem, param_hint="--speed")
    certificate, port = Credentials.load(deployed.credentials_path).certificate, deployed.config.gateways.port
    wire = over_serial(serial) if serial else over_tls(host, port, certificate)
    others = deployed.roster.others if deployed.roster else []
    standbys = [over_tls(each.host, each.gateway_port, certificate) for each in others if each.has_base]
    make = partial(PooledEmulation, workers) if workers else Emulation
    emulation = make(read_scenario(scenario), deployed, out or base / "emulator", wire, speed, *standbys)
    settings = emulation.field.settings
    first, last = (clock(ms, deployed.config.start) for ms in (settings.switched_on_ms, settings.finish_ms))
    if emulation.is_over:
        anew = "choose another --out" if deployed.config.clock == ClockKind.WALL else "make a new deployment"
        raise FileExistsError(f"{scenario} ended at {last}. To play it again, {anew}")
    print(f"Playing {scenario} from {first} until {last}. Ctrl-C stops its nodes.", flush=True)
    log_to_terminal()
    keep_collections_short()
    with stopped_by_signals(emulation.stop):
        emulation.run()
    if emulation.most_behind_ms > NOTICEABLE_LAG_MS:
        print(f"The medium fell up to {emulation.most_behind_ms / 1000:.0f} s behind the wall clock.")
    raise typer.Exit(INTERRUPTED if not emulation.is_over else 1 if emulation.failures else 0)


def _of_stations(sources: Sources, folder: Path, tables: dict[str, Table], start: datetime) -> Scenario:
    from meshjoin.service.stations import scenario_of

    scenario, changes = scenario_of(sources, folder.resolve().name, tables, start)
    for change in changes:
        print(change)
    return scenario


def tables_of(columns: list[str], periods: list[str]) -> dict[str, Table]:
    measured: dict[str, list[Column]] = {}
    for text in columns:
        if not (found := _COLUMN.fullmatch(text)):
            raise typer.BadParameter(f"{text!r} should look like rain.mm:1", param_hint="--column")
        if found[2].lower() in (each.name.lower() for each in measured.setdefault(found[1], [])):
            raise typer.BadParameter(f"{found[1]}.{found[2]} is given twice", param_hint="--column")
        bits = WIDE_BITS if found[4] or int(found[3]) > 4 else NARROW_BITS
        measured[found[1]].append(Column.filling(found[2], bits, int(found[3])))
    period_s = dict.fromkeys(measured, USUAL_PERIOD_S)
    for text in periods:
        if not (found := _PERIOD.fullmatch(text)) or found[1] not in measured:
            problem = f"{text!r} should look like rain:60, for a kind that has a --column"
            raise typer.BadParameter(problem, param_hint="--period")
        period_s[found[1]] = int(found[2])
    return {kind: Table(kind, 1000 * period_s[kind], 1, tuple(each)) for kind, each in measured.items()}


def log_to_terminal(machine: str = "") -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(
        logging.Formatter(f"%(asctime)s {machine and machine + ': '}%(message)s", "%H:%M:%S")
    )
    logger = logging.getLogger("meshjoin")
    logger.addHandler(handler)
    logger.setLevel(logging.INFO)
