"""`meshjoin simulate` and `meshjoin run`: play a scenario in virtual time, or with real processes."""

from __future__ import annotations

import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.text import clock
from meshjoin.lifeline import STOP_SIGNALS
from meshjoin.planner.strategy import Strategy
from meshjoin.serve.access import ACCESS_NAME, LOOPBACK, Access, reserve_port
from meshjoin.serve.broker import Broker

if TYPE_CHECKING:
    from meshjoin.emulator.processes.driver import LiveRun
    from meshjoin.emulator.processes.host import Machines
    from meshjoin.emulator.run_folder import Summary
    from meshjoin.scenario.model import Scenario

INTERRUPTED = 130
NOTICEABLE_LAG_S = 2
BOTTLENECKS = {
    "medium": "the medium's own work, on one core",
    "base": "waiting for the base",
    "nodes": "waiting for nodes: their cores, disks or network",
}

ScenarioFolder = Annotated[Path, Argument(help="The scenario folder.")]
Out = Annotated[Path, Option(help="The run folder to write.")]
# Gains a baseline or a fixed shape to compare with; the README has the days of `filter-only`. Off, since
# `auto` chooses for each join by its price. Force one only to measure it. See journal/decisions/path-join.md.
StrategyOption = Annotated[Strategy, Option(help="Force a join shape or a baseline.")]
Seed = Annotated[int | None, Option(min=0, help="Seeds the radio's losses.", show_default="the scenario's")]
# Gains the reuse of a folder, which is nothing to measure. Off, since it deletes the only copy of a run. Turn
# it on when that run is no longer wanted. See journal/bugs/emulator/force-deletes-foreign-folder.md.
Force = Annotated[bool, Option("--force", help="Replace an earlier run in that folder.")]
# Gains all that a stopped run had stored and logged. The gain was not measured. Off, so that a new run never
# carries on from an old one by mistake. Turn it on after a stop, a kill or a power cut. See
# journal/decisions/resume.md.
Resume = Annotated[
    bool, Option("--resume", help="Carry on with the run in that folder, which was stopped or killed.")
]
Speed = Annotated[
    float | None,
    Option(min=0.01, max=1e6, help="Times real time.", show_default="what suits this machine"),
]
# Gains a store that outlives its disk. Off, since only the operator knows of a second disk: the log then lies
# beside the store. Turn it on wherever there is one. See journal/decisions/commit-log.md.
CommitLog = Annotated[
    Path | None,
    Option(
        metavar="FILE", help="Keep the store's second copy there: on another disk.", show_default="beside it"
    ),
]
# Gains reports for those who follow a broker. The gain was not measured. Off, since it needs a broker's
# address. Turn it on to feed another system. See journal/decisions/serving.md.
Mqtt = Annotated[
    str | None,
    Option(
        envvar="MESHJOIN_MQTT",
        metavar="URL",
        help="Publish reports to mqtt://user:password@host:port/prefix.",
    ),
]
# Gains the faults of real machines, and cores for a swarm: 64 seeds took 11 s on 8 machines. One run is no
# faster: 37.9 times real time on 1, and 39.1 on 8. Off, since it needs Ray. Turn it on to test the loss of
# machines, or for many seeds. See journal/decisions/cluster.md.
Cluster = Annotated[
    str | None, Option(metavar="HOST:PORT", help="Use the machines of the Ray cluster with this head.")
]
MediumPort = Annotated[
    int, Option(min=0, max=65_535, help="With --cluster: the medium's UDP port.", show_default="any free one")
]


def simulate(
    scenario: ScenarioFolder,
    out: Out,
    strategy: StrategyOption = Strategy.AUTO,
    seed: Seed = None,
    force: Force = False,
    # They take over about half the work. Under 2,000 nodes there are none, as at 900 a run took 14 to 43%
    # longer. Set it to leave cores for other work. See journal/decisions/sliced-simulation.md.
    workers: Annotated[
        int | None,
        typer.Option(
            min=0, max=64, help="Further processes, to run the nodes.", show_default="by the mesh's size"
        ),
    ] = None,
) -> None:
    """Run a scenario in virtual time, as fast as it can. The same seed gives the same run."""
    from meshjoin.cli.run_display import RunDisplay
    from meshjoin.emulator.parallel.simulation import new_simulation
    from meshjoin.scenario.fingerprint import fingerprint
    from meshjoin.scenario.kept import keep_tables

    loaded = _prepare(scenario, out, force)
    stops: list[bool] = []
    started_s = time.monotonic()
    with stopped_by_signals(lambda: stops.append(True)), RunDisplay(loaded.deployment, out) as display:

        def progress(now_ms: int) -> None:
            display.show_time(now_ms)
            if stops:
                raise typer.Exit(INTERRUPTED)

        seed = loaded.seed if seed is None else seed
        simulation = new_simulation(loaded, out, strategy, seed, workers)
        summary = simulation.run_to_end(progress, fingerprint=fingerprint(loaded))
    keep_tables(out, loaded)
    display.show_summary(summary, summary.ended_ms / 1000 / (time.monotonic() - started_s))


def run(
    scenario: ScenarioFolder,
    out: Out,
    speed: Speed = None,
    strategy: StrategyOption = Strategy.AUTO,
    seed: Seed = None,
    resume: Resume = False,
    force: Force = False,
    # Gains access from other machines. The gain was not measured. Off, since the service speaks plain HTTP
    # and tokens would cross the network. Turn it on behind a proxy with TLS. See
    # journal/decisions/serving.md.
    host: Annotated[
        str | None, Option(help="Serve the console and the API on this IPv4 address.", show_default=LOOPBACK)
    ] = None,
    port: Annotated[int, Option(min=0, max=65_535, help="On this port.", show_default="any free one")] = 0,
    # Gains a console that outlasts the run. The gain was not measured. Off, since the command then never ends
    # by itself. Turn it on to look at results by hand, as `make run` does. See
    # journal/decisions/first-minutes.md.
    keep_serving: Annotated[
        bool, Option("--keep-serving", help="Go on serving the console after the run, until Ctrl-C.")
    ] = False,
    commit_log: CommitLog = None,
    mqtt: Mqtt = None,
    cluster: Cluster = None,
    medium_port: MediumPort = 0,
) -> None:
    """Run a scenario with one process for each node. Serves the console, and shows results as they come."""
    from meshjoin.cli.run_display import RunDisplay
    from meshjoin.emulator.processes.driver import LiveRun, Options, default_speed
    from meshjoin.emulator.processes.overtime import finish_ms, with_overtime
    from meshjoin.emulator.processes.service import Service
    from meshjoin.emulator.run_folder import is_finished
    from meshjoin.scenario.kept import keep_tables

    broker, access = broker_at(mqtt), None
    if resume:
        if force or cluster:
            raise typer.BadParameter("it goes with neither --force nor --cluster", param_hint="--resume")
        if broker and is_finished(out):
            raise typer.Exit(0 if _send_backlog(broker, _prepare(scenario, out, False, resume), out) else 1)
        speed, strategy, seed = _as_before(out, speed, strategy, seed)
        if (out / ACCESS_NAME).exists():
            access = Access.load(out)
            host, port = host or access.host, port or access.port
    with reserve_port(host or LOOPBACK, port) as reserved, _machines(cluster, medium_port) as machines:
        loaded = _prepare(scenario, out, force, resume)
        host, port = reserved.getsockname()
        access = access.resumed(host, port) if access else Access.new(host, port)
        service = Service(
            "meshjoin.serve.service:serve", {"access": access, "origin": loaded.origin, "broker": broker}
        )
        nodes, seed = len(loaded.deployment.stations), loaded.seed if seed is None else seed
        options = Options(
            speed or default_speed(nodes),
            strategy,
            seed,
            service,
            machines=machines,
            resume=resume,
            commit_log=commit_log,
        )
        live = LiveRun(loaded, out, options)
        access.save(out)
        keep_tables(out, loaded)
        if resume:
            print(f"Resuming at {clock(live.world.agenda.now_ms)}. To the mesh, every node has lost power.")
            if (until_ms := finish_ms(live.world)) > loaded.deployment.settings.finish_ms:
                print(f"The store is behind. To catch up, the run goes on until {clock(until_ms)}.")
        print(f"Starting {nodes} processes, to run at {options.speed:g} times real time. Ctrl-C stops them.")
        print("The console answers in a few seconds, once they are up.")
        print(f"Console  {access.console_url}\nCommands meshjoin status --run {out}", flush=True)
        display, shown = RunDisplay(with_overtime(live.world), out), []

        def show(now_ms: int) -> None:
            display.prolong(with_overtime(live.world))
            display.show_time_and_results(now_ms)

        def sum_up(summary: Summary) -> None:
            shown.append(summary)
            display.show_summary(summary, live.pace.achieved_speed)
            _own_up(live)

        def linger(summary: Summary) -> None:
            sum_up(summary)
            print(f"The console stays at {access.console_url} until you press Ctrl-C.", flush=True)

        with stopped_by_signals(live.stop), display:
            summary = live.run(show, linger if keep_serving else None)
    if not shown:
        sum_up(summary)
    if not live.is_over:
        print(f"Carry on with: meshjoin run {scenario} --out {out} --resume{' --mqtt URL' * bool(broker)}")
        raise typer.Exit(INTERRUPTED)
    is_all_sent = broker is None or _send_backlog(broker, loaded, out)
    raise typer.Exit(0 if is_all_sent and not live.failures else 1)


def _send_backlog(broker: Broker, scenario: Scenario, out: Path) -> bool:
    """Of a run that has finished, so that its base no longer can. True if no report is left."""
    from meshjoin.base.results.published import Published
    from meshjoin.emulator.run_folder import key_of
    from meshjoin.folder_lock import FolderLock
    from meshjoin.serve.logs import log_to
    from meshjoin.serve.mqtt import Publisher
    from meshjoin.serve.results import Results
    from meshjoin.store.paths import STORE_NAME

    with closing(FolderLock(out)):
        deployment, stop = scenario.deployment, threading.Event()
        archive, run_id = Published(out / STORE_NAME, deployment), Access.load(out).run_id
        archive.recover(key_of(out))
        publisher = Publisher(broker, Results(archive, deployment, scenario.origin, run_id), out)
        if publisher.backlog:
            log_to(out)
            with stopped_by_signals(stop.set):
                print(f"Waiting for the MQTT broker to take {publisher.backlog:,} reports.", flush=True)
                publisher.finish(stop)
    if unsent := publisher.backlog:
        how = f"meshjoin run {scenario.folder} --out {out} --resume --mqtt URL"
        print(
            f"meshjoin: {unsent:,} reports have not reached the MQTT broker. Send them with: {how}",
            file=sys.stderr,
        )
    return not unsent


def _as_before(
    out: Path, speed: float | None, strategy: Strategy, seed: int | None
) -> tuple[float, Strategy, int]:
    """A resumed run may change its speed, but nothing else."""
    from meshjoin.emulator.run_folder import stopped_run

    before = stopped_run(out)
    if seed not in (None, before["seed"]) or strategy not in (Strategy.AUTO, before["strategy"]):
        problem = f"the run began with --seed {before['seed']} and --strategy {before['strategy']}"
        raise typer.BadParameter(problem, param_hint="--resume")
    return speed or before["speed"], Strategy(before["strategy"]), before["seed"]


@contextmanager
def _machines(cluster: str | None, medium_port: int) -> Iterator[Machines]:
    from meshjoin.emulator.cluster.session import joined
    from meshjoin.emulator.processes.host import ThisMachine

    if cluster is None:
        yield ThisMachine()
        return
    with joined(cluster):
        from meshjoin.emulator.cluster.fleet import Fleet

        fleet = Fleet(medium_port)
        print(f"Joined the cluster at {cluster}. Machines: {len(fleet)}.")
        yield fleet


def _own_up(live: LiveRun) -> None:
    from meshjoin.emulator.run_folder import FAILURES_NAME

    if not live.pace.kept_up:
        print(
            f"The run could not keep up with --speed {live.pace.speed:g}, so the mesh's clock was slowed. "
            f"Most of the time went on {BOTTLENECKS[live.pace.bottleneck]}. "
            "To the nodes, that looked like no more than a slow CPU."
        )
    elif live.pace.most_behind_s > NOTICEABLE_LAG_S:
        print(
            f"The mesh's clock fell up to {live.pace.most_behind_s:.0f} real seconds behind, and caught up."
        )
    if live.failures:
        print(f"Programs failed, which is a bug. Restarts: {live.failures}. See {FAILURES_NAME} in the run.")


def broker_at(url: str | None) -> Broker | None:
    try:
        return Broker.parse(url) if url else None
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--mqtt") from None


def _prepare(folder: Path, out: Path, force: bool, resume: bool = False) -> Scenario:
    """An earlier run is removed only once the scenario is known to be good."""
    from meshjoin.emulator.run_folder import clear
    from meshjoin.emulator.upgrade import scenario_to_resume
    from meshjoin.scenario.read import read_scenario

    scenario = scenario_to_resume(out, folder) if resume else read_scenario(folder)
    if force:
        clear(out)
    return scenario


@contextmanager
def stopped_by_signals(stop: Callable[[], None]) -> Iterator[None]:
    """Ask a run to stop between events, instead of breaking into one. Under nohup, SIGHUP stays ignored."""
    heeded = [n for n in STOP_SIGNALS if n != signal.SIGHUP or signal.getsignal(n) != signal.SIG_IGN]
    before = {number: signal.signal(number, lambda *_: stop()) for number in heeded}
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
