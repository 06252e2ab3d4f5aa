"""A base and its gateway as one `Program`, with no wire between them: events in, frames out, like a node.

Any other gateways are at the ends of wires, which the driver tends through `on_wire` and `remotes`.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from meshjoin.base.program import Base
from meshjoin.deployment import BASE, Deployment
from meshjoin.gateway import messages as g
from meshjoin.gateway.radio import Radio
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.gateway.several import Gateways
from meshjoin.net.ports import Outbox
from meshjoin.wire.bulletin import authority_of
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Keyring, Vault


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
        """`seed` is the radio's, which has no vault of its own that lasts. All else is as for `Base`."""

        def connect(log: Callable[[int], bytes], on_later_life: Callable[[], None]) -> Gateways:
            ring = Keyring(authority_of(key).identity(BASE), Vault())
            self._radio = Radio(
                deployment.settings, ring, self.outbox, now_ms, seed, log(BASE), on_later_life
            )
            for node in deployment.registry.nodes_at(deployment.gateways[1:]):
                self.remotes[node] = RemoteGateway(
                    deployment.settings, now_ms, log(node), on_later_life, node
                )
            return Gateways({BASE: self._radio, **self.remotes}, now_ms)

        self.remotes: dict[int, RemoteGateway] = {}
        self.generation = now_ms
        self.outbox, self.wake_at_ms = Outbox(), now_ms
        super().__init__(deployment, key, store_path, strategy, now_ms, connect, *args, **options)

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._radio.on_timer(now_ms)
        self._radio.confirm_plan(now_ms, now_ms)
        self.step(now_ms)
        for remote in self.remotes.values():
            remote.note_saved(now_ms, self.has_saved_all)
        self._rearm()

    def on_wire(self, now_ms: int, gateway: int, message: g.Message) -> None:
        remote = self.remotes[gateway]
        if isinstance(message, g.Hello):
            remote.on_hello(now_ms, message)
        elif isinstance(message, g.Goodbye):
            remote.on_goodbye()
        else:
            remote.on_message(now_ms, message, self)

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
