"""Runs a deployment with three bases on the wall clock, and sets the clients and the faults on it."""

import os
import time
import tomllib
from contextlib import ExitStack, closing

from tests.outside.deployment import faults, operators, readers
from tests.outside.deployment.machines import NAMES, Machines, parts
from tests.outside.deployment.receivers import Receivers
from tests.outside.deployment.recorder import Recorder
from tests.outside.deployment.workload import OPERATORS, generate


def record(folder, given):
    folder.mkdir(parents=True)
    recorder = Recorder(folder, given.seed)
    recorder.stations, tables, queries = generate(folder / "scenario", given, recorder.dice("scenario"))
    with ExitStack() as held:
        receivers = held.enter_context(closing(Receivers(recorder)))
        recorder.machines = machines = held.enter_context(
            closing(Machines(folder, "--mqtt", receivers.broker_url))
        )
        held.callback(recorder.calm.set)
        held.callback(recorder.over.set)
        dates = tomllib.loads((folder / "spare/service.toml").read_text())
        recorder.zero_ms = round(1000 * dates["start"].timestamp())
        recorder.warm_ms = (
            round(1000 * (dates["commissioned"].timestamp() + given.warmup_s)) - recorder.zero_ms
        )
        options = {name: str(value) for name, value in vars(given).items()}
        recorder.note(
            "began",
            zero=recorder.zero_ms,
            warm=recorder.warm_ms,
            tables=tables,
            queries=queries,
            options=options,
        )
        machines.start(*(what for name in NAMES for what in parts(name)), "mesh")
        faults.MachineFaults(recorder, None).active_once_all_are_well()
        for job in _jobs(receivers):
            recorder.spawn(*job)
        _wait_until(recorder, recorder.warm_ms + 1000 * given.faults_s)
        recorder.calm.set()
        recorder.note("calm")
        _wait_until(recorder, recorder.now() + 1000 * given.calm_s)
        until_s = time.time() + 40
        for thread in [recorder.spawn(readers.read_back, base) for base in NAMES]:
            thread.join(until_s - time.time())
        time.sleep(5)  # for the streams to pass what was read back


def _jobs(receivers):
    return [
        (faults.strike_machines,),
        (faults.strike_nodes,),
        (faults.strike_connections, receivers),
        (readers.watcher, "steady"),
        (readers.watcher, "restless"),
        (readers.watcher, "choosy", "standing_0"),
        *((readers.fetcher, n) for n in range(3)),
        *((readers.reader, base) for base in NAMES),
        (readers.poller, None),
        (readers.poller, "b"),
        (readers.questioner,),
        (readers.exporter,),
        *((operators.operator, n) for n in range(OPERATORS)),
        (operators.scribe, "table"),
        (operators.scribe, "layer"),
        (operators.clerk,),
        (operators.duty_officer, receivers),
        (operators.hydrologist,),
        (operators.fitter,),
        (receivers.watch_manager,),
    ]


def _wait_until(recorder, until_ms):
    while (left_ms := until_ms - recorder.now()) > 0:
        recorder.note("load", load=os.getloadavg()[0])
        time.sleep(min(left_ms / 1000, 10))
