"""`serve --hold-port`: the API's port stays the deployment's while its base is down."""

import shutil
import socket
from contextlib import suppress
from pathlib import Path

import pytest

from meshjoin.serve.access import LOOPBACK, Access
from meshjoin.serve.client import Client
from meshjoin.service.port import reserve
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers


def can_be_taken(port):
    """As by another user, for whom SO_REUSEPORT does nothing."""
    with suppress(OSError), socket.create_server((LOOPBACK, port)):
        return True
    return False


@pytest.mark.slow
def test_nobody_gets_the_port_between_a_kill_a_restore_and_the_next_start(tmp_path):
    site, backup = tmp_path / "site", tmp_path / "backup"
    scenario = showers(tmp_path / "scenario", hours=1).folder
    assert not meshjoin("init", site, "--scenario", scenario, *ports()).returncode
    unit, port = (site / "meshjoin-port.service").read_text(), Access.load(site).port
    assert f'"serve" "--hold-port" "{site}"' in unit and "Before=systemd-user-sessions.service" in unit
    assert can_be_taken(port) and not meshjoin("backup", site, backup).returncode
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        base = start("serve", site)
        once(client.queries)
        start("serve", "--hold-port", site)  # as after an upgrade
        once(lambda: f"@meshjoin port {port} " in Path("/proc/net/unix").read_text())
        base.kill()
        base.wait()
        shutil.rmtree(site)
        once(lambda: is_refused(port))
        assert not can_be_taken(port)
        with pytest.raises(OSError, match="cannot serve on"):
            reserve(tmp_path / "another", port)
        assert not meshjoin("restore", backup, site).returncode
        start("serve", site)
        once(client.status)


def is_refused(port):
    with socket.socket() as asking:
        return bool(asking.connect_ex((LOOPBACK, port)))
