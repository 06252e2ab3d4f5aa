"""The service that runs beside the base: the web server, and threads that follow the base's store.

It holds no state that matters. The base's process may be killed at any moment, and the next one
serves the same reports on the same port to the same tokens.
"""

import socket
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait

from meshjoin.scenario.model import Origin
from meshjoin.serve.access import Access, take_port
from meshjoin.serve.app import ANY_PROBLEM, build_app
from meshjoin.serve.backend import Backend
from meshjoin.serve.board import Board
from meshjoin.serve.broker import Broker
from meshjoin.serve.callouts.dispatcher import dispatch
from meshjoin.serve.connections import Https, Server
from meshjoin.serve.host import Host
from meshjoin.serve.logs import Audit, log, log_to
from meshjoin.serve.metrics import Metrics
from meshjoin.serve.mqtt import Publisher
from meshjoin.serve.routes import users
from meshjoin.serve.users import AccessWithUsers


def serve(
    host: Host,
    access: Access,
    origin: Origin | None,
    broker: Broker | None,
    stop: threading.Event | None = None,
    https: Https | None = None,
) -> None:
    """Until `stop` is set. If any part fails, this raises, so that no part is ever quietly missing."""
    stop, run_folder = stop or threading.Event(), host.store_path.parent
    log_to(run_folder)
    backend = Backend(host, access, origin)
    backend.tally.catch_up()
    publisher = Publisher(broker, backend.results, run_folder) if broker else None
    app = build_app(backend, Metrics(backend, publisher), Audit(run_folder))
    if isinstance(access, AccessWithUsers):
        host.call(lambda base, _: access.load_users(base.store, run_folder))
        app.include_router(users.router, prefix="/api/v1", responses=ANY_PROBLEM)
    server = Server(app, access, https)
    listener = take_port(access.host, access.port)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    log("serving", url=access.url, now_ms=host.now_ms, last_report=backend.tally.last_report)
    parts = [_start(lambda: server.run([listener])), _start(lambda: backend.follow(stop))]
    parts.append(_start(lambda: dispatch(host, Board(backend.results), stop)))
    if publisher:
        parts.append(_start(lambda: publisher.run(stop)))
    wait(parts, return_when=FIRST_COMPLETED)
    stop.set()
    server.should_exit = True
    for part in parts:
        part.result()


def _start(work: Callable[[], None]) -> Future[None]:
    """In a daemon thread, which unlike a pool's does not keep the base's process from ending."""
    outcome: Future[None] = Future()

    def run() -> None:
        try:
            work()
        except BaseException as error:
            outcome.set_exception(error)
        else:
            outcome.set_result(None)

    threading.Thread(target=run, daemon=True).start()
    return outcome
