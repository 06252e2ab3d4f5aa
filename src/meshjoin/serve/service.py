"""The service beside the base: it keeps the API's processes running, answers what they cannot, and publishes.

It holds no state that matters. The base's process may be killed at any moment, and the next one
serves the same reports on the same port to the same tokens.
"""

import logging
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Origin
from meshjoin.serve.access import Access, take_port
from meshjoin.serve.app import build_app
from meshjoin.serve.audit import Auditor
from meshjoin.serve.backend import FOLLOW_EVERY_S, STATUS_KEPT_S, Backend, Recent
from meshjoin.serve.bases import Bases, SharedCursor, once_active
from meshjoin.serve.board import Board
from meshjoin.serve.broker import Broker
from meshjoin.serve.callouts.dispatcher import dispatch
from meshjoin.serve.connections import Https, listen
from meshjoin.serve.host import Host, NoEmulator
from meshjoin.serve.logs import Audit, log, log_to, rotate_log
from meshjoin.serve.metrics import Metrics
from meshjoin.serve.mqtt import Publisher
from meshjoin.serve.parts import in_a_thread, run_together
from meshjoin.serve.processes.line import Handlers
from meshjoin.serve.processes.relay import Reception
from meshjoin.serve.processes.supervisor import Supervisor, in_a_process, in_this_process
from meshjoin.serve.processes.worker import Setup
from meshjoin.serve.unsaved import AwaitCopy
from meshjoin.serve.upkeep import keep_up
from meshjoin.store.borrowed import vouch
from meshjoin.store.errors import NotActive
from meshjoin.store.store import NUMBERS_PER_MS, Notice

NODES_FOR_A_PROCESS, MOST_PROCESSES = 300, 4


def serve(
    host: Host,
    access: Access,
    origin: Origin | None,
    broker: Broker | None,
    stop: threading.Event | None = None,
    https: Https | None = None,
    processes: int | None = None,
    keep_ms: int | None = None,
    bases: Bases | None = None,
    is_deployment: bool = False,
    await_copy: AwaitCopy | None = None,
) -> None:
    """Until `stop` is set. If any part fails, this raises. With 0 `processes`, a thread stands for one.

    With no `keep_ms`, nothing is ever removed from the store. A deployment commits its audit log and the
    broker's cursor, since its commit log may outlive its folder."""
    stop, path, run_folder = stop or threading.Event(), host.store_path, host.store_path.parent
    processes = processes_for(host.deployment) if processes is None else processes
    log_to(run_folder)
    backend = Backend(host, access, origin)
    backend.note_change()
    shared = SharedCursor(host, backend.archive, bases) if bases or is_deployment else None
    publisher = Publisher(broker, backend.results, run_folder, shared) if broker else None
    if publisher:
        backend.broker_warnings = publisher.warnings

    def share(line: str) -> None:
        host.call(lambda base, now_ms: base.store.add_audit(now_ms, line))

    app = build_app(backend, Metrics(backend, publisher), bool(bases))
    app.add_middleware(
        Auditor, access, audit := Audit(run_folder, share if shared else None), backend.has_ended, await_copy
    )
    recent = Recent(STATUS_KEPT_S)

    def first_number() -> int:
        with suppress(NotActive):
            return recent.get(None, lambda: host.call(lambda base, _: base.store.first_number))
        return host.now_ms * NUMBERS_PER_MS  # the active base started no later

    def is_real() -> bool:
        with suppress(NoEmulator):
            return not host.emulator
        return True

    with listen(take_port(access.host, access.port)) as listener:
        listeners = [listener, https.listener] if https else [listener]
        supervisor = Supervisor(backend, listeners, in_a_process if processes else in_this_process)
        reception = Reception(app, supervisor.announce_change, is_open=not bases)
        handlers: Handlers = {
            "setup": lambda: Setup(path, access, origin, https and https.make_tls, bases),
            "request": reception.take,
            "vouch": lambda *seen: in_a_thread(partial(vouch, path, *seen)),
            "first number": lambda: in_a_thread(first_number),
            "is real": lambda: in_a_thread(is_real),
            "time": lambda: host.now_ms,
        }
        parts: list[Callable[[threading.Event], None]] = [
            *[partial(supervisor.keep_one, handlers)] * max(processes, 1),
            reception.run,
            backend.follow,
            partial(_keep_records, backend, supervisor.announce_change),
        ]
        call_out = partial(
            dispatch, host, Board(backend.results), shared.is_active if shared else lambda: True
        )
        active: list[Callable[[threading.Event], None]] = [call_out]
        if publisher:
            active.append(publisher.run)
        if keep_ms:
            active.append(partial(keep_up, backend, publisher, audit, keep_ms))

        def take_over(stop: threading.Event) -> None:
            backend.note_change()
            reception.is_open = True
            run_together(stop, *(partial(part, stop) for part in active))

        parts += [partial(once_active, host, take_over)] if bases else active
        log("serving", url=access.url, now_ms=host.now_ms, last_report=backend.tally.last_report)
        run_together(stop, *(partial(part, stop) for part in parts))


def processes_for(deployment: Deployment) -> int:
    """A larger mesh has more rows to read, and more readers. Half of the cores are left alone."""
    most = min(MOST_PROCESSES, len(os.sched_getaffinity(0)) // 2)
    return max(min(len(deployment.stations) // NODES_FOR_A_PROCESS, most), 1)


def _keep_records(backend: Backend, announce_change: Callable[[], None], stop: threading.Event) -> None:
    """Logs the store's notices, and rotates the log."""
    logged: list[Notice] = []
    while not stop.wait(FOLLOW_EVERY_S):
        for notice in (notices := backend.archive.notices()):
            if notice not in logged:
                log("notice", logging.WARNING, **notice._asdict())
        if notices != logged:  # a change that no request has made, such as a user's removal, leaves one
            backend.note_change()
            announce_change()
        logged = notices
        rotate_log(backend.host.store_path.parent)
