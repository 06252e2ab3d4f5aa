"""Plays a scenario to a served base on the wall clock, from its beginning or from a mesh that has formed."""

import shutil
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta

from meshjoin.cli.run import INTERRUPTED
from meshjoin.emulator.gateways.records import RECORDS_NAME, legs_in
from meshjoin.scenario.read import read_scenario
from meshjoin.serve.access import Access
from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import _MARKS, CONFIG_NAME, Folder
from tests.outside.pooled.crowd import Crowd, waits
from tests.outside.pooled.machines import TURNS_NAME, USAGE_NAME, Machines, busiest_rounds, long_turns
from tests.outside.wall_clock.clients import Clients, connect
from tests.outside.wall_clock.drill import SHIFT_S
from tests.support.deployments import commands, free_port

SURVEY_MS = 10_000  # that it may take to find out which base is active


class Drill:
    def __init__(self, scenario, out, workers):
        self._scenario, self._planned, self._workers = scenario, read_scenario(scenario), workers
        self._out, self._site = out, out / "site"

    def found(self, lead_s):
        """Makes a new deployment. The scenario's time 0 comes after `lead_s`."""
        Folder.create(self._site, self._planned, self._config(lead_s))

    def take_up(self, formed):
        """Copies a formed mesh, and moves its calendar so that it stopped just now.

        A real deployment refuses that, as its reports would be misdated. This one has made none."""
        for name in "site", "mesh":
            shutil.copytree(formed / name, self._out / name)
        with closing(Folder.open(self._site).open_store()) as store:
            assert not store.last_report, "it was stopped after its warm-up"
            store.put_state(_MARKS, None)
            stopped_ms = max(store.written_ms, legs_in(self._out / "mesh" / RECORDS_NAME)[-1].end_ms)
        (self._site / CONFIG_NAME).write_text(self._config(SHIFT_S - stopped_ms // 1000 - 2).as_toml())

    def form(self, until_ms):
        assert until_ms < self._planned.deployment.settings.warmup_ms, "that is after the warm-up"
        with commands(self._out / "base.log") as start, commands(self._out / "mesh.log") as start_mesh:
            base, mesh = start("serve", self._site), self._emulate(start_mesh)
            self._sleep_until(until_ms)
            for process, code in (mesh, INTERRUPTED), (base, 0):
                process.terminate()
                assert process.wait() == code

    def record(self, bases=1, clients=0, lost_ms=None):
        """A lone base is killed with node 0. Of several, the active one's machine is lost for good at
        `lost_ms`. Returns the folder of the base that is active in the end."""
        faults = [fault for fault in self._planned.faults if 0 in fault.nodes]
        assert all(each.kind in ("crash", "sleep", "partition") for each in faults), "it can only kill a base"
        with (
            commands(self._out / "base.log") as start,
            commands(self._out / "mesh.log") as start_mesh,
            closing(machines := Machines(self._site, start, bases)),
        ):
            mesh, token = self._emulate(start_mesh), Access.load(self._site).viewer_token
            machines.watch(self._out / USAGE_NAME, self._zero.timestamp())
            with (
                closing(Clients(self._out, connect(machines.urls, token))) as recorder,
                closing(Crowd(self._out, machines.urls, token, clients)),
            ):
                for fault in (fault for fault in faults if fault.kind == "crash" and bases == 1):
                    self._sleep_until(fault.start_ms)
                    machines.kill("a")
                    self._sleep_until(fault.end_ms)
                    machines.boot("a")
                if lost_ms:
                    self._sleep_until(lost_ms - SURVEY_MS)
                    active = machines.active
                    self._sleep_until(lost_ms)
                    machines.kill(active)
                assert mesh.wait() == 0 and machines.are_running
                recorder.finish()
                return machines.folders[machines.active]

    def costs(self):
        """After the warm-up: what the bases used, and how long their clients waited."""
        from_s = self._planned.deployment.settings.warmup_ms / 1000
        unix_s = self._zero.timestamp() + from_s
        return (
            busiest_rounds(self._out / USAGE_NAME, from_s),
            long_turns(self._out / TURNS_NAME, unix_s),
            waits(self._out, unix_s),
        )

    def _config(self, zero_in_s):
        self._zero = datetime.fromtimestamp(int(time.time()) + zero_in_s, UTC)
        ports = {"api": Api(port=free_port()), "gateways": Gateways(port=free_port())}
        return Config(start=self._zero - timedelta(seconds=SHIFT_S), commissioned=self._zero, **ports)

    def _emulate(self, start):
        out = self._out / "mesh"
        return start(
            "emulate", self._scenario, "--base", self._site, "--out", out, "--workers", self._workers
        )

    def _sleep_until(self, time_ms):
        time.sleep(max(self._zero.timestamp() + time_ms / 1000 - time.time(), 0))
