"""A whole installation on this machine: the emulator, a cable to its gateway, two bases and PostgreSQL."""

import os
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random
from selectors import EVENT_READ, DefaultSelector

import httpx

from meshjoin.serve.access import LOOPBACK, reserve_port
from tests import postgres
from tests.outside.drill.basin import meshjoin
from tests.outside.drill.failover import connect
from tests.outside.recorder import MESHJOIN

BASES = ("first", "second")
NOISY_SHARE = 0.02  # of what is read from either end


class Cable:
    """Between the bases and the gateway. It can be `cut`, or be `noisy`."""

    def __init__(self, gateway_port: int, random: Random) -> None:
        self.state, self._random, self._gateway = "sound", random, (LOOPBACK, gateway_port)
        self._server = socket.create_server((LOOPBACK, 0))
        self.url = f"tcp://{LOOPBACK}:{self._server.getsockname()[1]}"
        threading.Thread(target=self._admit, daemon=True).start()

    def _admit(self) -> None:
        while True:
            threading.Thread(target=self._carry, args=[self._server.accept()[0]], daemon=True).start()

    def _carry(self, base: socket.socket) -> None:
        with (
            suppress(OSError),
            base,
            socket.create_connection(self._gateway) as radio,
            DefaultSelector() as ends,
        ):
            for end, other in ((base, radio), (radio, base)):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                ends.register(end, EVENT_READ, (end, other))
            while self.state != "cut":
                for end, other in (key.data for key, _ in ends.select(0.05)):
                    if not (data := end.recv(1 << 16)):
                        return
                    other.sendall(self._spoilt(data))

    def _spoilt(self, data: bytes) -> bytes:
        """Some is repeated, and has rubbish put into it."""
        if self.state != "noisy" or self._random.random() > NOISY_SHARE:
            return data
        at = self._random.randrange(len(data))
        return data[:at] + self._random.randbytes(20) + data[at:] + data


class Stage:
    """The first base starts alone, on SQLite."""

    def __init__(self, folder: Path, stack: ExitStack, random: Random) -> None:
        self._folder, self._stack, self._store = folder, stack, ""
        gateway, *self._ports = (
            stack.enter_context(reserve_port(LOOPBACK, 0)).getsockname()[1] for _ in "123"
        )
        self.gateway, self.cable = f"tcp://{LOOPBACK}:{gateway}", Cable(gateway, random)
        self.urls = [f"https://{LOOPBACK}:{port}" for port in self._ports]
        self.database = postgres.Server()
        stack.callback(self.database.close)
        self.bases: dict[int, subprocess.Popen[bytes]] = {}

    def open(self, speed: float) -> None:
        folder = self._folder
        for name in BASES:
            shutil.copytree(folder / "deployment", folder / name)
        options = ["--deployment", folder / "deployment", "--out", folder / "run", f"--speed={speed}"]
        self.emulator = self._start("emulator", "emulate", folder / "scenario", *options)
        self.serve(0)

    def serve(self, number: int) -> None:
        folder, name = self._folder, BASES[number]
        options = [
            "--tls-cert",
            folder / "cert.pem",
            "--tls-key",
            folder / "key.pem",
            "--gateway",
            self.cable.url,
        ]
        options += [f"--port={self._ports[number]}", *[f"--store={self._store}"] * bool(self._store)]
        self.bases[number] = self._start(name, "serve", folder / name, *options)

    def active(self) -> int:
        with connect(self._folder, timeout=10) as http:
            for _ in range(1_000):
                for number, url in enumerate(self.urls):
                    with suppress(httpx.TransportError):
                        if http.get(f"{url}/healthz").is_success:
                            return number
                time.sleep(0.1)
        raise TimeoutError("no base answers")

    def end(self, number: int, by: signal.Signals) -> None:
        self.bases[number].send_signal(by)
        self.bases[number].wait()

    def move_to_postgresql(self) -> None:
        """As docs/store.md says. The standby then starts too."""
        first, backup = self._folder / BASES[0], self._folder / "backup.sqlite"
        self.end(0, signal.SIGTERM)
        self._store = self.database.new_database()
        meshjoin("backup", first, backup)
        meshjoin("restore", first, backup, "--store", self._store, "--yes")

    @contextmanager
    def full_disk(self) -> Iterator[None]:
        """The kernel refuses the first base every write to a file."""
        pid, endless = self.bases[0].pid, resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, endless))
        yield
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (endless, endless))

    @contextmanager
    def frozen(self, *pids: int) -> Iterator[None]:
        def send(number: signal.Signals) -> None:
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

        send(signal.SIGSTOP)
        try:
            yield
        finally:
            send(signal.SIGCONT)

    def database_pids(self) -> list[int]:
        return [
            self.database.pid,
            *(pid for (pid,) in self.database.execute("SELECT pid FROM pg_stat_activity")),
        ]

    def _start(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self._folder / f"{name}.log").open("a") as log:
            process = subprocess.Popen([*MESHJOIN, *map(str, arguments)], stdout=log, stderr=log)
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process
