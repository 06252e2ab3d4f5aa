"""Plays a scenario on the wall clock to three bases, and records it while their machines fail."""

import json
import ssl
import time
from contextlib import closing

from meshjoin.emulator.gateways.driver import NOTES_NAME
from meshjoin.emulator.gateways.field import played_on
from meshjoin.scenario.read import read_scenario
from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from meshjoin.service.folder import Folder
from meshjoin.standby.roster import CERTIFICATE_NAME
from tests.outside.failover.checker import Checker
from tests.outside.failover.clients import Clients
from tests.outside.failover.faults import FAULTS
from tests.outside.failover.machines import Machines
from tests.support.commands import meshjoin
from tests.support.deployments import commands, ports

KEPT_COMMITS = 5  # so that the log is trimmed all the time


def on_this_machine(scenario, out, faults, rests_s=()):
    """Before each fault, all three machines are well again, and then comes any rest."""
    out.mkdir(parents=True, exist_ok=True)
    assert meshjoin("init", out / "a", "--scenario", scenario, *ports()).returncode == 0

    def strike(clients):
        rests = iter(rests_s)
        for fault in faults:
            time.sleep(next(rests, 0))
            name = machines.active_once_all_are_well()
            clients.note("fault", fault=fault, machine=name)
            FAULTS[fault](machines, name, clients)
        machines.active_once_all_are_well()

    with commands(out / "bases.log") as start:
        machines = Machines(out / "a", start, KEPT_COMMITS)
        for name in machines.folders:
            machines.boot(name)
        return record(scenario, machines.spare, out, strike)


def record(scenario, folder, out, meanwhile):
    """Against bases that are running, of which `folder` is a copy of any one's. `meanwhile` is called once
    the first window has come. Every window that has ended when it returns is owed."""
    deployed = Folder.open(folder)
    urls, https = [each.api_url for each in deployed.roster.bases], deployed.config.https
    shown = folder / https.certificate if https else deployed.roster.home / CERTIFICATE_NAME
    (tls := ssl.create_default_context()).load_verify_locations(shown)
    with (
        closing(Clients(out, urls, Access.load(folder).operator_token, tls)) as clients,
        commands(out / "mesh.log") as start,
    ):
        mesh = start(
            "emulate", scenario, "--base", folder, "--out", out / "mesh", "--host", deployed.roster.own.host
        )
        clients.wait((out / "mesh" / NOTES_NAME).exists)
        settings = as_played(scenario, folder, out).deployment.settings
        token, certificates = Access.load(folder).viewer_token, shown.read_text()
        clients.follow_with(Client(",".join(urls), token, certificates=certificates))
        time.sleep(max((settings.start_unix_ms + settings.warmup_ms) / 1000 - time.time(), 0))
        clients.wait(lambda: clients.streamed)
        meanwhile(clients)
        until_ms = int(1000 * time.time()) - settings.start_unix_ms
        assert until_ms < settings.duration_ms and mesh.poll() is None, "the scenario has ended too soon"
        clients.note("owed", until_ms=until_ms)
        clients.wait(lambda: _has_all(clients.streamed, until_ms))
        clients.finish()
    return Checker(out, as_played(scenario, folder, out))


def as_played(scenario, folder, out):
    switched_on_ms = json.loads((out / "mesh" / NOTES_NAME).read_text())["switched_on_ms"]
    return played_on(read_scenario(scenario), Folder.open(folder).switched_on_at(switched_on_ms))


def _has_all(reports, until_ms):
    last = {(r["query"], r["window_end_ms"]): r["status"] for r in reports}
    later = {end_ms for _, end_ms in last if end_ms > until_ms}
    return len(later) > 1 and all(
        word == "complete" for (_, end_ms), word in last.items() if end_ms <= until_ms
    )
