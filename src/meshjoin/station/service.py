"""Starts the web service beside a station's loop."""

import gc
import time
from dataclasses import replace
from datetime import UTC, datetime

from meshjoin.base.program import Base
from meshjoin.scenario.model import Origin
from meshjoin.serve import service
from meshjoin.serve.access import Access
from meshjoin.serve.broker import Broker
from meshjoin.station.loop import BaseStation

START_KEY = "start"


def serve(
    station: BaseStation,
    access: Access,
    origin: Origin | None,
    broker: Broker | None,
    finds_start: bool = False,
) -> None:
    """With `finds_start`, the origin's start is replaced by the moment at which the emulated mesh began."""
    if origin and finds_start:
        origin = replace(origin, start=datetime.fromtimestamp(station.call(_start_s), UTC))
    # What is loaded by now stays, and a full collection that walks it would hold up every thread.
    gc.freeze()
    service.serve(station, access, origin, broker, station.stopping)


def _start_s(base: Base, now_ms: int) -> int:
    """Kept in the store, so that every base shows the same times."""
    if (start_s := base.store.state(START_KEY)) is None:
        base.store.put_state(START_KEY, start_s := round(time.time() - now_ms / 1000))
    return start_s
