"""The program etcd, run by a machine's folder alone."""

import os
import secrets
import shutil
import socket
import subprocess
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from meshjoin.lifeline import die_with
from meshjoin.standby import wal
from meshjoin.standby.roster import CERTIFICATE_NAME, KEY_NAME, Roster

WINDING_UP_S, TRIAL_S, LOOK_EVERY_S = 5.0, 30.0, 0.05
NO_QUOTA = -1  # at a quota etcd refuses every put, and so also those by which the log would be trimmed
RAFT_ENTRIES = 5_000  # between etcd's snapshots. It keeps them all in memory


def require_ports(roster: Roster) -> None:
    """One that has just been killed may take a moment to let go of them. Raises OSError."""
    give_up_s = time.monotonic() + WINDING_UP_S
    while True:
        try:
            for port in roster.own.etcd_port, roster.own.peer_port:
                socket.create_server((roster.own.listen, port)).close()
            return
        except OSError:
            if time.monotonic() > give_up_s:
                raise
        time.sleep(LOOK_EVERY_S)


def start(roster: Roster, data: Path, peers: str = "") -> subprocess.Popen[bytes]:
    """With no data, it joins those peers."""
    own = roster.own
    require_ports(roster)
    joining = {
        "initial-cluster": peers or f"{own.name}={own.url(own.peer_port)}",
        "initial-cluster-state": "existing",
    }
    return _spawn(roster, data, joining)


def start_first(roster: Roster, data: Path) -> subprocess.Popen[bytes]:
    """The only member of a new cluster."""
    require_ports(roster)
    return _spawn(roster, data, {"initial-cluster-token": secrets.token_hex(8)})


def runs_on_new_data(roster: Roster) -> bool:
    """Whether etcd runs on an empty folder. If not, a failure says nothing of the member's data. This trial
    has ports that nobody else knows."""
    shutil.rmtree(data := roster.home / "etcd.trial", ignore_errors=True)
    process = _spawn(
        roster, data, dict.fromkeys(["listen-client-urls", "listen-peer-urls"], "https://127.0.0.1:0")
    )
    try:
        give_up_s = time.monotonic() + TRIAL_S
        while process.poll() is None and time.monotonic() < give_up_s:
            with suppress(OSError):
                if wal.last_position(data).term > 1:  # it has elected itself
                    return True
            time.sleep(LOOK_EVERY_S)
        return False
    finally:
        end(process, 0)
        shutil.rmtree(data, ignore_errors=True)


def end(process: subprocess.Popen[bytes], patience_s: float = WINDING_UP_S) -> None:
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(patience_s)
    process.kill()
    process.wait()


def _spawn(roster: Roster, data: Path, special: Mapping[str, str]) -> subprocess.Popen[bytes]:
    own, home = roster.own, roster.home
    tls = {
        "cert-file": home / CERTIFICATE_NAME,
        "key-file": home / KEY_NAME,
        "trusted-ca-file": home / CERTIFICATE_NAME,
        "client-cert-auth": "true",
    }
    options = {
        "name": own.name,
        "data-dir": data,
        "listen-client-urls": f"https://{own.listen}:{own.etcd_port}",
        "listen-peer-urls": f"https://{own.listen}:{own.peer_port}",
        "advertise-client-urls": own.url(own.etcd_port),
        "initial-advertise-peer-urls": own.url(own.peer_port),
        "initial-cluster": f"{own.name}={own.url(own.peer_port)}",
        "initial-cluster-state": "new",
        "pre-vote": "true",  # or one that was cut off would depose the leader as it came back
        "quota-backend-bytes": NO_QUOTA,
        "snapshot-count": RAFT_ENTRIES,
        "logger": "zap",
        "log-level": "error",
        **tls,
        **{f"peer-{name}": value for name, value in tls.items()},
        **special,
    }
    return subprocess.Popen(
        ["etcd", *(f"--{name}={value}" for name, value in options.items())],
        # Any other variable could be a setting of etcd's or of Go's, or name a proxy.
        env={name: os.environ[name] for name in ("PATH", "ETCD_UNSUPPORTED_ARCH") if name in os.environ},
        preexec_fn=partial(die_with, os.getpid()),
    )
