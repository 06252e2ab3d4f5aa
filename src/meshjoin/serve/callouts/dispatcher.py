"""Gives each receiver a courier, on a thread of its own. So one that is slow or down holds up only itself."""

import threading
from collections.abc import Callable
from concurrent.futures import Future

from meshjoin.alarms.receivers import FORMER_RECEIVERS, RECEIVERS, FormerReceiver, StoredReceiver
from meshjoin.serve.board import Board
from meshjoin.serve.callouts.alertmanager import AlertCourier, FormerAlertCourier
from meshjoin.serve.callouts.courier import Courier, Outbox
from meshjoin.serve.host import Host
from meshjoin.serve.parts import in_a_thread
from meshjoin.store.tables import state_of

POLL_S, BEHIND_POLL_S = 0.5, 0.1
LONGEST_RETRY_S = 30
REPEAT_ALERTS_S = 30.0  # an Alertmanager that restarts has forgotten them all


def dispatch(host: Host, board: Board, is_active: Callable[[], bool], stop: threading.Event) -> None:
    """Until `stop` is set. Raises if a courier has failed."""
    while not any(board.read(lambda db: [state_of(db, RECEIVERS), state_of(db, FORMER_RECEIVERS)])):
        if stop.wait(POLL_S):
            return
    while host.call(lambda base, _: base.catalog_api.may_lack_fleet):  # its open alarms may long be over
        if stop.wait(BEHIND_POLL_S):
            return
    receivers = host.call(lambda base, _: base.alarms.receivers)
    outbox = Outbox(host, board, receivers, is_active, stop, POLL_S, LONGEST_RETRY_S)
    running: dict[str, Future[None]] = {}
    while not stop.wait(POLL_S):
        for key in [key for key, each in running.items() if each.done()]:
            running.pop(key).result()
        wanted = receivers.current | {each.sealed_url: each for each in receivers.former}
        for key in wanted.keys() - running.keys():
            running[key] = in_a_thread(courier_for(outbox, wanted[key]).run)


def courier_for(outbox: Outbox, receiver: StoredReceiver) -> Courier:
    if isinstance(receiver, FormerReceiver):
        return FormerAlertCourier(outbox, receiver)
    if receiver.kind == "alertmanager":
        return AlertCourier(outbox, receiver, REPEAT_ALERTS_S)
    return Courier(outbox, receiver)
