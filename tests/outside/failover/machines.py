"""Three machines as processes on this one, each with a base and a member of etcd."""

import asyncio
import os
import shutil
import signal
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, make_folder, on_one_machine
from meshjoin.standby.roster import ROSTER_NAME, Roster
from meshjoin.standby.survey import ACTIVE, survey
from tests.support.deployments import free_ports, once

LOOPBACK = "127.0.0.1"


class Machines:
    """Each is known to the others by an address of its own, where a proxy listens."""

    def __init__(self, first: Path, start, kept_commits: int) -> None:
        self._start, self._processes, self.cut_off = start, {}, set()
        plain = on_one_machine((folder := Folder.open(first)).config, 3, free_ports(13))
        found(folder, [each.model_copy(update={"host": f"127.0.1.{n}"}) for n, each in enumerate(plain, 1)])
        self.roster = Roster.of(first).model_copy(update={"kept_commits": kept_commits})
        (self.roster.home / ROSTER_NAME).write_text(self.roster.as_toml())
        self.folders = {"a": first, "b": first.with_name("b"), "c": first.with_name("c")}
        for name, path in ("a", spare := first.with_name("spare")), *list(self.folders.items())[1:]:
            make_folder(folder, self.roster, name, path)
        self.spare, self.roster = spare, Roster.of(spare)
        """A folder that no fault touches."""
        self._looking, self._callers = asyncio.Lock(), (0, {})
        self._loop = asyncio.new_event_loop()
        for each in self.roster.machines:
            for port in each.etcd_port, each.peer_port, each.copy_port, each.gateway_port:
                relay = partial(self._relay, each.name, port)
                self._loop.run_until_complete(asyncio.start_server(relay, each.host, port))
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def boot(self, name):
        folder = self.folders[name]
        self._processes[name] = [self._start("standby", "etcd", folder), self._start("serve", folder)]

    def signal(self, name, number):
        for process in self._processes[name]:
            assert process.poll() is None, f"{process.args[3:]} has ended by itself"
            os.killpg(process.pid, number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        for process in self._processes.pop(name):
            process.wait()

    def empty_disk(self, name):
        shutil.rmtree(self.folders[name])
        make_folder(Folder.open(self.spare), self.roster, name, self.folders[name])

    def active_once_all_are_well(self):
        def active():
            lines = survey(self.roster)
            return all(line.is_well for line in lines) and [x.machine.name for x in lines if x.base == ACTIVE]

        return once(active)[0]

    async def _relay(self, target, port, reader, writer):
        came_s = time.monotonic()
        async with self._looking:  # one look serves all who have waited for it
            if self._callers[0] < came_s:
                self._callers = time.monotonic(), await asyncio.to_thread(self._machines_by_ports)
        source = self._callers[1].get((writer.get_extra_info("peername")[1], port))

        async def carry(reader, writer):
            """What is sent across a cut comes when that heals, as TCP would bring it."""
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    while source not in (None, target) and {source, target} & self.cut_off:
                        await asyncio.sleep(0.05)
                    writer.write(data)
                    await writer.drain()
            writer.close()

        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        writer.close()

    def _machines_by_ports(self):
        """Of each connection. The gateway is on none, so it still reaches a base that is cut off."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        owners = {
            file: name
            for name, processes in list(self._processes.items())
            for process in processes
            for file in _files_of(process.pid)
        }
        return {(int(r[1][-4:], 16), int(r[2][-4:], 16)): owners.get(f"socket:[{r[9]}]") for r in rows}


def _files_of(pid):
    """And of its descendants."""
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                yield os.readlink(file)
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                for child in (task / "children").read_text().split():
                    yield from _files_of(child)
