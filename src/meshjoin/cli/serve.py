"""`meshjoin init` and `meshjoin serve`: make a deployment, and run its base for ever."""

from __future__ import annotations

import threading
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.listening import AllowPlainHttp, TlsCert, TlsKey, secured
from meshjoin.cli.run import Mqtt, broker_of, stopped_by_signals
from meshjoin.cli.store import StoreUrl
from meshjoin.serve.access import Access, reserve_port
from meshjoin.station.gateway.address import DEFAULT_PORT, Address, parse_address

GATEWAY_FORMS = "tcp://HOST:PORT, or a serial port such as /dev/ttyUSB0?baud=115200."


def init(
    folder: Annotated[Path, Argument(help="The folder to make.")],
    stations: Annotated[
        Path | None, Option(help="CSV of station,kind,latitude,longitude, then any other columns.")
    ] = None,
    scenario: Annotated[
        Path | None, Option("--from", help="Or else a scenario, whose mesh `meshjoin emulate` will play.")
    ] = None,
    sensor: Annotated[
        list[str] | None,
        Option(
            metavar="KIND=COLUMN,...",
            help="What a kind of station measures.",
            show_default="rain=mm and soil=saturation",
        ),
    ] = None,
    zone: Annotated[str, Option(help="The time zone of all that is shown, such as Europe/London.")] = "UTC",
    gateway: Annotated[str, Option(help=GATEWAY_FORMS)] = f"tcp://127.0.0.1:{DEFAULT_PORT}",
) -> None:
    """Make a deployment from a list of stations: its settings, its keys and its first tokens."""
    from meshjoin.scenario.read import read_scenario
    from meshjoin.station.commission import commission
    from meshjoin.station.folder import MANIFEST_NAME, Folder, Site, copy_extras

    gateway, zone, remarks = str(address_of(gateway, "--gateway")), _zone(zone), list[str]()
    if stations and not scenario:
        name, now = folder.resolve().name, datetime.now(UTC)
        deployment, site, remarks = commission(name, stations, _sensors(sensor), zone, gateway, now)
    elif scenario and not (stations or sensor):
        loaded = read_scenario(scenario)
        latitude, longitude = (at.latitude, at.longitude) if (at := loaded.origin) else (None, None)
        site = Site(gateway=gateway, zone=zone, emulated=True, latitude=latitude, longitude=longitude)
        deployment = loaded.deployment
    else:
        raise typer.BadParameter("give either --stations or --from", param_hint="--stations")
    Folder.create(folder, deployment, site)
    print(
        f"{folder}: {len(deployment.stations) - 1} nodes, times in {zone}, gateway at {gateway}.",
        *remarks,
        sep="\n",
    )
    if scenario:
        copy_extras(scenario, folder)
        print(f"Start its mesh with: meshjoin emulate {scenario} --deployment {folder} --out RUN")
    else:
        print(f"Check the radio and the sensors in {folder / MANIFEST_NAME}. Node numbers are in nodes.csv.")
    print(f"Start its base with: meshjoin serve {folder}")
    queries = scenario / "queries.sql" if scenario else "FILE"
    print(f"Then submit queries with: meshjoin query add {queries} --run {folder}")


def serve(
    folder: Annotated[Path, Argument(help="A folder that `meshjoin init` has made.")],
    gateway: Annotated[
        str | None, Option(envvar="MESHJOIN_GATEWAY", help=GATEWAY_FORMS, show_default="the deployment's")
    ] = None,
    host: Annotated[
        str | None,
        Option(help="Serve the console and the API on this IPv4 address.", show_default="as last time"),
    ] = None,
    port: Annotated[
        int | None,
        Option(min=0, max=65_535, help="On this port.", show_default="as last time; at first 8400"),
    ] = None,
    tls_cert: TlsCert = None,
    tls_key: TlsKey = None,
    allow_plain_http: AllowPlainHttp = False,
    mqtt: Mqtt = None,
    store: StoreUrl = None,
) -> None:
    """Run a deployment's base on the wall clock, until it is stopped. It starts again where it was.

    While another base is active on the same store, this one waits as its standby.
    """
    from meshjoin.base.store import Database
    from meshjoin.serve.logs import log, log_to, logging_failure
    from meshjoin.station.folder import Folder, remember_store, store_of
    from meshjoin.station.loop import Service, Setup
    from meshjoin.station.standby import run_in_turn

    found, access, broker = Folder.read(folder), Access.load(folder), broker_of(mqtt)
    site, stop = found.site, threading.Event()
    address = address_of(gateway or site.gateway, "--gateway")
    database = Database(store or store_of(folder))
    if store:
        remember_store(folder, store)
    with reserve_port(host or access.host, access.port if port is None else port) as reserved:
        host, port = reserved.getsockname()
        access = secured(replace(access, host=host, port=port), tls_cert, tls_key, allow_plain_http)
        if access != Access.load(folder):
            access.save(folder)
        options = {"access": access, "origin": site.origin, "broker": broker, "finds_start": site.emulated}
        service = Service("meshjoin.station.service:serve", options)
        keys = found.mesh_key, address, found.gateway_key
        setup = Setup(found.deployment, folder, database, *keys, site.start, service=service)
        log_to(folder, echo=True)
        log("starting", deployment=found.deployment.settings.name, zone=site.zone, url=access.url)
        with stopped_by_signals(stop.set), logging_failure():
            run_in_turn(replace(setup, keep_ms=site.keep_ms), database, found.identity, stop)
        log("stopped")


def address_of(text: str, option: str) -> Address:
    try:
        return parse_address(text)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint=option) from None


def _zone(name: str) -> str:
    from meshjoin.station.folder import known_zone

    try:
        return known_zone(name)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--zone") from None


def _sensors(given: list[str] | None) -> dict[str, list[str]]:
    from meshjoin.scenario.manifest import NAME, RESERVED_COLUMNS, RESERVED_KINDS
    from meshjoin.station.commission import USUAL_SENSORS

    sensors = {kind: columns.split(",") for kind, _, columns in (each.partition("=") for each in given or ())}
    for name in (name for kind, columns in sensors.items() for name in (kind, *columns)):
        if not NAME.fullmatch(name) or name.lower() in RESERVED_COLUMNS | RESERVED_KINDS:
            raise typer.BadParameter(
                f"must look like rain=mm, and {name!r} cannot be a name", param_hint="--sensor"
            )
    return sensors or USUAL_SENSORS
