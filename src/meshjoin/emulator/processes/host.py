"""A host keeps the node processes of one machine, and their flash files.

The medium only posts commands and collects notices. It never waits for a host, which may be far
away or frozen. A host carries out its commands in order, so a node's flash is audited or spoilt only
after its process is dead, and before the next one starts.
"""

import signal
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple, Protocol

from meshjoin import compiled
from meshjoin.deployment import Station
from meshjoin.emulator.board import Firmware
from meshjoin.emulator.processes.children import Child
from meshjoin.emulator.processes.datagrams import Address
from meshjoin.emulator.processes.worker import Rendezvous
from meshjoin.emulator.ticking import Dated
from meshjoin.scenario.model import Fault

LOOPBACK = "127.0.0.1"
CLOSING_PATIENCE_S = 30  # a host that has been silent for so long is stuck, as on a full disk


class Start(NamedTuple):
    node: int
    life: int


class Kill(NamedTuple):
    node: int


class Freeze(NamedTuple):
    node: int
    frozen: bool


class Spoil(NamedTuple):
    node: int
    fault: Fault


class Audit(NamedTuple):
    """Which of these readings, whose samples were never answered, reached the flash?"""

    node: int
    times: list[int]


class Weigh(NamedTuple):
    """How much memory do this host's processes take?"""


class Weight(NamedTuple):
    memory_bytes: int


class Saved(NamedTuple):
    node: int
    times: list[int | Dated]


class Spoilt(NamedTuple):
    """A `Spoil` is done."""

    node: int
    start_ms: int
    kind: str
    back_ms: int

    @classmethod
    def by(cls, node: int, fault: Fault) -> "Spoilt":
        return cls(node, fault.start_ms, fault.kind, fault.back_ms)


class Died(NamedTuple):
    """A process ended unasked. A negative `exit_code` is the signal that killed it."""

    node: int
    life: int
    exit_code: int


class Trouble(Enum):
    SILENT = auto()
    LOST = auto()  # every process has ended
    EMPTY_DISK = auto()  # and the flash files are gone too


class Health(NamedTuple):
    """Of the whole machine. With no trouble, it is ready for its nodes again."""

    machine: str
    trouble: Trouble | None


Command = Start | Kill | Freeze | Spoil | Audit | Weigh
Notice = Saved | Spoilt | Died | Weight | Health


@dataclass(frozen=True)
class Share:
    """One host's part of a run."""

    stations: Mapping[int, Station]
    firmware: Firmware
    node_folder: Path
    medium: Rendezvous


class Host(Protocol):
    nodes: list[int]

    def post(self, *commands: Command) -> None: ...

    def notices(self) -> list[Notice]:
        """What has happened since the last call. Does not block."""

    def close(self) -> list[Notice]:
        """Finish the commands posted, end every process, and return the last notices."""


class Machines(Protocol):
    """Where a run's nodes go."""

    medium_address: Address
    """Where they can reach the medium. Port 0 stands for any."""

    def start(self, share: Share, patience_s: float) -> Sequence[Host]:
        """Divide all the nodes among hosts. `patience_s` is what the medium has with one process."""


class ThisMachine:
    medium_address = LOOPBACK, 0

    def start(self, share: Share, patience_s: float) -> Sequence[Host]:
        return [LocalHost(share)]


class LocalHost:
    """The host of this machine: a lean process that forks the nodes. If it is killed, they die too."""

    def __init__(self, share: Share) -> None:
        self.nodes = list(share.stations)
        self._share = share
        self._lives: dict[int, int] = {}
        self._spawn()

    def post(self, *commands: Command) -> None:
        self._lives.update(command for command in commands if isinstance(command, Start))
        self._forker.tell(commands)

    def notices(self) -> list[Notice]:
        notices = self._hear(patience_s=0)
        if self._forker.has_hung_up:
            if (exit_code := self._forker.reap()) >= 0:
                raise ChildProcessError(f"the process that forks the nodes failed with code {exit_code}")
            notices += [Died(node, life, -signal.SIGKILL) for node, life in self._lives.items()]
            self._spawn()
        return notices

    def close(self) -> list[Notice]:
        self._forker.process.send_signal(signal.SIGCONT)
        self._forker.tell([None])
        notices = self._hear(CLOSING_PATIENCE_S)
        self._forker.process.kill()
        self._forker.reap()
        return notices

    def _spawn(self) -> None:
        self._forker = Child("meshjoin.emulator.processes.forker", compiled.is_in_use())
        self._forker.tell(self._share)

    def _hear(self, patience_s: float) -> list[Notice]:
        return [notice for notices in self._forker.hear(patience_s) for notice in notices]
