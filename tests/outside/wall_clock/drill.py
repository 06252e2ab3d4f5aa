"""Plays a scenario to a served base on the wall clock, which waits for nobody, while clients record it."""

import os
import signal
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta

from meshjoin.scenario.read import read_scenario
from meshjoin.serve.access import Access
from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from tests.outside.wall_clock.clients import Clients, connect
from tests.support.deployments import commands, free_port, once

SHIFT_S = 3600  # of the scenario on the deployment's calendar. Usual windows keep their places in it


def record(scenario, out, lead_s):
    """The scenario's time 0 comes after `lead_s`, in which the base and the nodes start."""
    planned = read_scenario(scenario)
    faults = [fault for fault in planned.faults if 0 in fault.nodes]
    assert all(fault.kind in ("crash", "sleep", "partition") for fault in faults), "it can only kill a base"
    site, zero = out / "site", datetime.fromtimestamp(int(time.time()) + lead_s, UTC)
    ports = {"api": Api(port=free_port()), "gateways": Gateways(port=free_port())}
    config = Config(start=zero - timedelta(seconds=SHIFT_S), commissioned=zero, **ports)
    Folder.create(site, planned, config)

    def sleep_until(time_ms):
        time.sleep(max(zero.timestamp() + time_ms / 1000 - time.time(), 0))

    with commands(out / "base.log") as start, commands(out / "mesh.log") as start_mesh:
        base, mesh = (
            start("serve", site),
            start_mesh("emulate", scenario, "--base", site, "--out", out / "mesh"),
        )
        once((site / "api.json").exists)
        url, token = f"http://127.0.0.1:{config.api.port}", Access.load(site).viewer_token
        with closing(Clients(out, connect([url], token))) as clients:
            for fault in (fault for fault in faults if fault.kind == "crash"):
                sleep_until(fault.start_ms)
                os.killpg(base.pid, signal.SIGKILL)
                sleep_until(fault.end_ms)
                base = start("serve", site)
            assert mesh.wait() == 0 and base.poll() is None
            clients.finish()
