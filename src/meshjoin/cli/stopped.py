"""Reads the folder of a run or deployment that has no base now, through the API's own code.

The API is served to this process alone, with a token that nobody else is given. With no base, it can change
nothing.
"""

import logging
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NoReturn

from meshjoin.base.archiving.files import FOLDER_NAME
from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.results.published import Published
from meshjoin.cli.text import clock
from meshjoin.deployment import Deployment
from meshjoin.emulator.upgrade import scenario_of
from meshjoin.lab.review.played import scenario_folder
from meshjoin.scenario.model import Origin
from meshjoin.serve.access import ACCESS_NAME, LOOPBACK, Access, reserve_port
from meshjoin.serve.app import build_app
from meshjoin.serve.backend import Backend
from meshjoin.serve.client import Client
from meshjoin.serve.connections import Server, listen
from meshjoin.serve.guard import Guard
from meshjoin.serve.host import NoEmulator
from meshjoin.serve.metrics import Metrics
from meshjoin.service.folder import CONFIG_NAME, Folder
from meshjoin.store.errors import NotActive
from meshjoin.store.migrations import is_older, upgrade_store
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.snapshot import Snapshot

SIMULATED = "00000000"  # in the place of a run's id


@dataclass
class _NoBase:
    deployment: Deployment
    store_path: Path
    now_ms: int

    @property
    def emulator(self) -> NoReturn:
        raise NoEmulator("nothing runs in this folder")

    def call(self, function: object) -> NoReturn:
        raise NotActive("no base runs in this folder")

    def ask(self, name: str, *_: object) -> Future[Any]:
        (answer := Future[Any]()).set_result({"time": self.now_ms, "first number": 0, "is real": False}[name])
        return answer


@contextmanager
def from_its_store(folder: Path) -> Iterator[Client]:
    with _readable_store(folder) as store_path, _served(folder, *_host_of(folder, store_path)) as client:
        yield client


@contextmanager
def _readable_store(folder: Path) -> Iterator[Path]:
    """An earlier release's is upgraded in a copy, so that release can still run on it."""
    if not is_older(path := folder / STORE_NAME):
        yield path
        return
    with TemporaryDirectory(prefix="meshjoin-") as scratch:
        with closing(Snapshot(path, b"")) as snapshot:
            snapshot.copy_to(copy := Path(scratch) / STORE_NAME)
        upgrade_store(copy)
        if (folder / FOLDER_NAME).exists():
            (copy.parent / FOLDER_NAME).symlink_to((folder / FOLDER_NAME).absolute())
        yield copy


@contextmanager
def _served(folder: Path, host: _NoBase, origin: Origin | None) -> Iterator[Client]:
    as_of = clock(host.now_ms, origin.start if origin else None)
    print(f"No base runs in {folder}. This is its store as of {as_of}.", file=sys.stderr)
    logging.getLogger("meshjoin.serve").addHandler(logging.NullHandler())
    with listen(reserve_port(LOOPBACK, 0)) as listener:
        access, stop = Access.new(*listener.getsockname()), threading.Event()
        access = replace(access, run_id=_run_id(folder))
        backend = Backend(host, access, origin, ask=host.ask)
        backend.note_change()
        app = build_app(backend, Metrics(backend, None), has_peers=False)
        app.add_middleware(Guard, access, ())
        (serving := threading.Thread(target=Server(app, access, stop, None).run, args=[[listener]])).start()
        try:
            with Client(access.url, access.operator_token) as client:
                yield client
        finally:
            stop.set()
            serving.join()


def _run_id(folder: Path) -> str:
    """Every id of a report or an alarm begins with it. A simulation has served none, and has no such file."""
    return Access.load(folder).run_id if (folder / ACCESS_NAME).exists() else SIMULATED


def _host_of(folder: Path, store_path: Path) -> tuple[_NoBase, Origin | None]:
    """A run has ended when its store does, even if it was stopped early."""
    is_deployment = (folder / CONFIG_NAME).exists()
    described = Folder.open(folder) if is_deployment else scenario_of(folder, scenario_folder(folder, None))
    archive = Published(store_path, described.deployment)
    with archive.visit():
        deployment, now_ms = (
            with_changes(described.deployment, archive.table_versions()),
            archive.progress()[0],
        )
    ended = deployment if is_deployment else deployment.lasting_until(now_ms)
    return _NoBase(ended, store_path, now_ms), described.origin
