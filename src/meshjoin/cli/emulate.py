"""`meshjoin emulate`: a scenario's mesh behind a gateway, for a base that runs by itself."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from meshjoin.cli import run
from meshjoin.cli.serve import address_of
from meshjoin.cli.text import clock
from meshjoin.deployment import BASE
from meshjoin.planner.strategy import Strategy
from meshjoin.scenario.model import ScenarioError


def emulate(
    scenario: run.ScenarioFolder,
    deployment: Annotated[
        Path, Option(help="The folder from `meshjoin init --from SCENARIO`, for its keys.")
    ],
    out: run.Out,
    listen: Annotated[
        str | None,
        Option(
            help="tcp://HOST:PORT, or a path that becomes a link to a pseudo-terminal.",
            show_default="the deployment's gateway",
        ),
    ] = None,
    speed: Annotated[float, Option(min=0.01, help="Times real time. At 1, nobody is waited for.")] = 1,
    store: Annotated[
        str | None,
        Option(
            metavar="URL|FILE", help="At the end, copy the reports from this store, for `meshjoin verify`."
        ),
    ] = None,
    seed: run.Seed = None,
    resume: run.Resume = False,
    force: run.Force = False,
    cluster: run.Cluster = None,
    medium_port: run.MediumPort = 0,
) -> None:
    """Run a scenario's nodes and their radio medium, and offer a gateway to `meshjoin serve`.

    It does not submit the scenario's queries: give them to the base with `meshjoin query add`.
    """
    from meshjoin.emulator.gateway.visiting_base import VisitingBase
    from meshjoin.emulator.processes.driver import Gateway, LiveRun, Options
    from meshjoin.emulator.run_folder import clear
    from meshjoin.scenario.read import read_scenario
    from meshjoin.station.folder import Folder

    found, loaded = Folder.read(deployment), read_scenario(scenario)
    if difference := found.differs_from(loaded.deployment) if found.site.emulated else "being real":
        raise ScenarioError.at(
            deployment, None, f"differs from {scenario} in {difference}: use `init --from`"
        )
    if any(BASE in fault.nodes and fault.kind in VisitingBase.spared_kinds for fault in loaded.faults):
        raise ScenarioError.at(scenario, None, "its faults strike the base's store, which only `run` can do")
    if resume:
        speed, _, seed = run.as_before(out, force or bool(cluster), None, Strategy.AUTO, seed)
    elif force:
        clear(out)
    gateway = Gateway(
        address_of(listen or found.site.gateway, "--listen"), found.gateway_key, found.mesh_key, store
    )
    with run.machines_of(cluster, medium_port) as machines:
        seed = loaded.seed if seed is None else seed
        live = LiveRun(
            loaded, out, Options(speed, seed=seed, machines=machines, resume=resume, gateway=gateway)
        )
        print(f"The gateway is at {live.port.address}. A new mesh starts when a base has connected.")
        print(
            "Like a real mesh, it runs only the queries that its base is given: "
            f"meshjoin query add {scenario / 'queries.sql'} --run {deployment}",
            flush=True,
        )
        with run.stopped_by_signals(live.stop):
            summary = live.run()
    print(
        f"Emulated {clock(summary.ended_ms)}: {summary.frames:,} frames, {summary.outages} outages. See {out}"
    )
    run.own_up(live)
    if summary.ended_ms < loaded.deployment.settings.finish_ms:
        print("Carry on with --resume.")
        raise typer.Exit(run.INTERRUPTED)
    raise typer.Exit(1 if live.failures else 0)
