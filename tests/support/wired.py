"""A base and a gateway in virtual time, with a wire of real bytes between them that a story can cut."""

from collections import deque
from dataclasses import replace

from meshjoin.base.beliefs import Beliefs
from meshjoin.base.program import Base
from meshjoin.emulator.board import MESHJOIN
from meshjoin.gateway import messages as g
from meshjoin.gateway.kept import Kept
from meshjoin.gateway.program import GatewayProgram
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.gateway.several import Gateways
from meshjoin.net.ports import NEVER, Outbox
from meshjoin.wire.bulletin import authority_of
from meshjoin.wire.keyring import Keyring, Vault

WIRED = replace(MESHJOIN, base=f"{__name__}:Wired")
WITH_A_STANDBY = replace(MESHJOIN, base=f"{__name__}:WithAStandby")


class Wired:
    """To the emulator, the two are node 0. It tends the wires of any other gateways itself."""

    delay_ms = 5  # each way
    is_stuck, rejected_frames, has_standby = False, 0, False

    def __init__(self, deployment, key, store_path, strategy, now_ms, seed, durable):
        self._arguments, self._seed = (deployment, key, store_path, strategy), seed
        self.outbox, self.kept, self.wake_at_ms = Outbox(), Kept(), now_ms
        self.base = self._wire = None
        self.vault = Vault()
        self.boot_gateway(now_ms)
        self.start_base(now_ms)

    def boot_gateway(self, now_ms):
        deployment, key, *_ = self._arguments
        self.cut()
        ring = Keyring(authority_of(key).identity(0), self.vault)
        self.gateway = GatewayProgram(
            deployment.settings, ring, now_ms, self._seed + now_ms, self.kept, self._keep
        )
        self.plug_in(now_ms)

    def start_base(self, now_ms, beliefs=b""):
        def connect(plan, on_later_life):
            deployment = self._arguments[0]
            members = {
                node: RemoteGateway(deployment.settings, now_ms, plan(node), on_later_life, node)
                for node in deployment.registry.nodes_at(deployment.gateways)
            }
            self.remotes = dict(members)
            self.remote = self.remotes.pop(0)
            return Gateways(members, now_ms) if self.remotes else self.remote

        self.base = Base(*self._arguments, now_ms, connect, durable=False, has_standby=self.has_standby)
        self.generation = now_ms
        self.beliefs = Beliefs(self.base, self._arguments[1])
        self.is_warm = self.beliefs.take_up(now_ms, beliefs)
        self.plug_in(now_ms)

    def kill_base(self):
        self.cut()
        self.close()
        self.base = None

    def plug_in(self, now_ms):
        if self.base and self.gateway.on_welcome(now_ms, g.Welcome(0, self.generation)):
            self.remote.on_hello(now_ms, g.Hello(g.VERSION, 0, 0, self.gateway.boot, 0, now_ms, b""))
            self._wire = deque()
            self._go_on(now_ms)

    def cut(self):
        """What is on the wire is lost."""
        if self._wire is not None:
            self._wire = None
            self.gateway.on_goodbye(0)  # the time matters only to one of several
            self.remote.on_goodbye()

    def submit(self, *arguments):
        return self.base.submit(*arguments)

    def drop(self, *arguments):
        self.base.drop(*arguments)

    def close(self):
        if self.base:
            self.base.close()

    def on_timer(self, now_ms, battery_mj):
        self.gateway.on_timer(now_ms, battery_mj)
        while self._wire and self._wire[0][0] <= now_ms:
            _, is_upward, data = self._wire.popleft()
            if is_upward:
                self.remote.on_message(now_ms, g.decode(data), self.base)
            else:
                self.gateway.on_message(now_ms, g.decode(data))
        if self.base:
            self.base.step(now_ms)
            self.remote.note_saved(now_ms, self.base.has_saved_all)
        self._go_on(now_ms)

    def on_wire(self, now_ms, gateway, message):
        remote = self.remotes[gateway]
        if isinstance(message, g.Hello):
            remote.on_hello(now_ms, message)
        elif isinstance(message, g.Goodbye):
            remote.on_goodbye()
        elif self.base:
            remote.on_message(now_ms, message, self.base)

    def on_frame(self, now_ms, frame):
        self.gateway.on_frame(now_ms, frame)
        self._go_on(now_ms)

    def on_sent(self, now_ms, dst, acked):
        self.gateway.on_sent(now_ms, dst, acked)
        self._go_on(now_ms)

    def _keep(self, kept):
        self.kept = kept

    def _go_on(self, now_ms):
        downward = self.remote.take_messages(now_ms) if self.base else []
        if self._wire is not None:
            for is_upward, messages in ((True, self.gateway.take_messages(now_ms)), (False, downward)):
                self._wire += [(now_ms + self.delay_ms, is_upward, g.encode(each)) for each in messages]
        self.outbox += self.gateway.outbox
        self.gateway.outbox.clear()
        self.wake_at_ms = min(
            self.gateway.wake_at_ms,
            self.base.step_at_ms if self.base else NEVER,
            self._wire[0][0] if self._wire else NEVER,
        )


class WithAStandby(Wired):
    has_standby = True
