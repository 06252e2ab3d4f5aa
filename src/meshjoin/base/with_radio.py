"""A base and its gateway as one `Program`, with no wire between them: events in, frames out, like a node."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from meshjoin.base.program import Base
from meshjoin.deployment import Deployment
from meshjoin.gateway.radio import Radio
from meshjoin.net.ports import Outbox
from meshjoin.wire.frame import Frame


class BaseWithRadio(Base):
    _radio: Radio

    def __init__(
        self,
        deployment: Deployment,
        key: bytes,
        store_path: Path,
        strategy: str,
        now_ms: int,
        seed: int,
        *args: Any,
        **options: Any,
    ) -> None:
        """`seed` is the radio's. All else is as for `Base`."""

        def connect(log: bytes, on_later_life: Callable[[], None]) -> Radio:
            self._radio = Radio(deployment.settings, key, self.outbox, now_ms, seed, log, on_later_life)
            return self._radio

        self.outbox, self.wake_at_ms = Outbox(), now_ms
        super().__init__(deployment, key, store_path, strategy, now_ms, connect, *args, **options)

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._radio.on_timer(now_ms)
        self.step(now_ms)
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        if arrival := self._radio.on_frame(now_ms, frame):
            self.on_arrival(now_ms, frame.src, arrival)
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        for broken in self._radio.on_sent(now_ms, dst, acked):
            self.on_unreached(now_ms, broken)
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(self.step_at_ms, self._radio.wake_at_ms)
