"""A real Ray cluster on loopback, in which each machine has its own address and its own disk."""

import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

# Ray would take 127.0.0.1 to mean the machine's public address.
HEAD, OTHER, SPARE = "127.0.0.2", "127.0.0.3", "127.0.0.4"
SMALL = ["--num-cpus=1", "--object-store-memory=80000000", "--min-worker-port=0", "--max-worker-port=0"]
# Ray's own default takes up to a minute to give a dead machine up.
HEALTH_CHECKS = {"RAY_health_check_period_ms": "1000", "RAY_health_check_initial_delay_ms": "0"}


class Loopback:
    def __init__(self, folder: Path) -> None:
        with socket.create_server((HEAD, 0)) as probe:
            self._port = probe.getsockname()[1]
        self.address = f"{HEAD}:{self._port}"
        self.env = os.environ | {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": secrets.token_hex(32)}
        self._folder = folder
        # Without this file in its home, a head asks the clouds' metadata addresses, even with no usage stats.
        (folder / "ray_bootstrap_config.yaml").write_text("{}")
        self.running: dict[str, subprocess.Popen] = {}

    def disk(self, machine: str) -> Path:
        return self._folder / machine

    def start(self, machine: str, *options: str) -> None:
        head = ["--head", f"--port={self._port}", "--include-dashboard=false", "--disable-usage-stats"]
        role = [*head, f"--temp-dir={self._folder}"] if machine == HEAD else [f"--address={self.address}"]
        ray = [Path(sys.executable).with_name("ray"), "start", "--block", f"--node-ip-address={machine}"]
        self.running[machine] = process = subprocess.Popen(
            [*ray, *SMALL, *role, *options],
            env=self.env
            | HEALTH_CHECKS
            | {"MESHJOIN_STATE": str(self.disk(machine)), "PYTHONUNBUFFERED": "1", "HOME": str(self._folder)},
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        assert any("Ray runtime started" in line for line in process.stdout)

    def signal(self, machine: str, number: signal.Signals) -> None:
        """To every process of the machine, in whichever group or session."""
        for pid in _family(self.running[machine].pid):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, machine: str) -> None:
        self.signal(machine, signal.SIGSTOP)  # so that none sees another die
        self.signal(machine, signal.SIGKILL)
        with self.running.pop(machine):
            pass


def _family(pid: int) -> list[int]:
    children = []
    with suppress(OSError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                children += map(int, listing.read_text().split())
    return [pid, *(descendant for child in children for descendant in _family(child))]


@contextmanager
def two_machines() -> Iterator[Loopback]:
    with tempfile.TemporaryDirectory(prefix="ray-") as folder:  # short, for the paths of Ray's sockets
        cluster = Loopback(Path(folder))
        try:
            cluster.start(HEAD)
            cluster.start(OTHER)
            yield cluster
        finally:
            for machine in list(cluster.running):
                cluster.kill(machine)
