"""A deployment's three machines and its mesh, as processes on this one.

Each machine is reached through a proxy that can cut it off. Only the making of the three folders imports
meshjoin, since `standby local` has no way to put a proxy between them.
"""

import asyncio
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path

from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, make_folder, on_one_machine
from meshjoin.standby.roster import Roster
from tests.support.deployments import free_ports

COMMAND, LOOPBACK, NAMES = Path(sys.executable).with_name("meshjoin"), "127.0.0.1", "abc"
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, ANY = 4, 20, 2**32 - 1


def meshjoin(*arguments, **options):
    return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True, **options)


def family(pid):
    yield pid
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                for child in (task / "children").read_text().split():
                    yield from family(int(child))


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def parts(name):
    return [f"etcd {name}", f"base {name}"]


class Machines:
    def __init__(self, home, *serve_options):
        self.home, self._serve_options, self.processes = home, serve_options, {}
        self.cut, self.dark, self.wires, self.to_garble = set(), set(), set(), 0
        """Pairs of machines that are apart; bases that hear no gateway; gateways' connections; writes."""
        self._owners, self._looking = {}, asyncio.Lock()
        api, gateway, *ports = free_ports(15)
        options = "--scenario", home / "scenario", "--port", api, "--gateway-port", gateway
        meshjoin("init", home / "a", *options, check=True)
        first = Folder.open(home / "a")
        found(
            first,
            [
                each.model_copy(
                    update={"host": f"127.0.1.{n}", "api_url": f"http://127.0.1.{n}:{each.api_port}"}
                )
                for n, each in enumerate(on_one_machine(first.config, 3, ports), 1)
            ],
        )
        roster = Roster.of(home / "a")
        for name, path in ("b", "b"), ("c", "c"), ("a", "spare"), ("c", "spare-c"):
            make_folder(first, roster, name, home / path)
        self.urls = {each.name: f"http://{LOOPBACK}:{each.api_port}" for each in roster.bases}
        self.token = json.loads((home / "a/api.json").read_text())["operator_token"]
        self._loop = asyncio.new_event_loop()
        for each in roster.machines:
            for port in each.etcd_port, each.peer_port, each.copy_port, each.gateway_port, each.api_port:
                relay = partial(self._relay, each, port)
                self._loop.run_until_complete(asyncio.start_server(relay, each.host, port))
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def start(self, *whats):
        """Each is like `base a`, `etcd c` or `mesh`."""
        for what in whats:
            (kind, _, name), home = what.partition(" "), self.home
            mesh = "--base", home / "spare", "--out", home / "mesh", "--host", "127.0.1.1"
            arguments = {
                "base": ["serve", home / name, *self._serve_options],
                "etcd": ["standby", "etcd", home / name],
                "mesh": ["emulate", home / "scenario", *mesh],
            }[kind]
            if kind == "base":  # so that faults of nodes can be ordered through any base
                with suppress(FileExistsError):
                    (home / name / "emulator.socket").symlink_to(home / "spare/emulator.socket")
            with (home / f"{what.replace(' ', '-')}.log").open("a") as log:
                self.processes[what] = subprocess.Popen(
                    [COMMAND, *arguments], stdout=log, stderr=log, start_new_session=True
                )

    def pids(self, *whats):
        running = (self.processes.get(what) for what in whats)
        return [pid for each in running if each and each.poll() is None for pid in family(each.pid)]

    def kill(self, *whats):
        send(self.pids(*whats), signal.SIGKILL)
        for what in whats:
            self.processes.pop(what).wait()

    def empty_disk(self, name):
        shutil.rmtree(self.home / name)
        source = self.home / ("spare-c" if name == "a" else "spare")
        meshjoin("standby", "folder", source, name, self.home / name, check=True)

    def snapshot(self, name):
        send(pids := self.pids(*parts(name)), signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.home / name, self.home / f"old-{name}"], check=False)
        send(pids, signal.SIGCONT)

    def old_disk(self, name):
        shutil.rmtree(self.home / name)
        subprocess.run(["cp", "-a", self.home / f"old-{name}", self.home / name], check=True)

    def status(self):
        """Whether any machine could be lost, the active one, and what was said."""
        said = meshjoin("standby", "status", self.home / "spare")
        active = (line[0] for line in said.stdout.splitlines() if line.endswith("base: active"))
        return said.returncode == 0, next(active, None), said.stdout

    def reset_wires(self):
        for wire in list(self.wires):
            self._loop.call_soon_threadsafe(wire.transport.abort)

    def close(self):
        self.kill(*self.processes)

    def _caller(self, near, far):
        """The machine that has made a connection, found as `ss` does. Etcd's clients wait only 0.5 s."""
        ends = struct.pack("!HH16s16s", near[1], far[1], socket.inet_aton(near[0]), socket.inet_aton(far[0]))
        request = struct.pack("BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ANY) + ends
        request += struct.pack("III", 0, ANY, ANY)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
            kernel.send(struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
            answer = kernel.recv(4096)
        if struct.unpack_from("H", answer, 4)[0] != SOCK_DIAG_BY_FAMILY:
            return None
        if (file := f"socket:[{struct.unpack_from('I', answer, 84)[0]}]") not in self._owners:
            for name in NAMES:
                self._owners |= {each: name for pid in self.pids(*parts(name)) for each in _files_of(pid)}
        return self._owners.get(file)

    async def _relay(self, machine, port, reader, writer):
        is_wire, caller = port == machine.gateway_port, []

        async def is_blocked():
            if is_wire or not self.cut:
                return is_wire and machine.name in self.dark
            if not caller:
                ends = writer.get_extra_info("peername"), (machine.host, port)
                async with self._looking:
                    caller.append(await asyncio.to_thread(self._caller, *ends))
            return frozenset((caller[0], machine.name)) in self.cut

        async def carry(reader, writer):
            """What is sent across a cut comes when that heals, as TCP would bring it."""
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    while await is_blocked():
                        await asyncio.sleep(0.05)
                    if is_wire and self.to_garble:
                        self.to_garble, data = self.to_garble - 1, data[:-1] + bytes([data[-1] ^ 1])
                    writer.write(data)
                    await writer.drain()
            writer.close()

        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
            self.wires |= {writer} if is_wire else set()
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        self.wires.discard(writer)
        writer.close()


def _files_of(pid):
    with suppress(OSError):
        for file in os.scandir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                yield os.readlink(file)
