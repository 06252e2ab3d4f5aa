"""Somebody who has taken one node of an emulated mesh apart."""

from random import Random

from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bulletin import Identity, authority_of
from meshjoin.wire.frame import CLEAR
from meshjoin.wire.keyring import key_id
from meshjoin.wire.seal import overhear


def revoke(mesh, *nodes):
    mesh.base.keys.revoke(mesh.simulation.now_ms, nodes)


class Thief:
    def __init__(self, mesh, node):
        self.mesh, self.random = mesh, Random(1)
        self.identity = Identity.of_bytes(authority_of(mesh.simulation.master).identity(node).to_bytes())
        self.keys, self.ids = [self.identity.factory_key], {0}

    def take_in(self, bulletin):
        """It is no secret."""
        self.ids.add(key_id(bulletin.serial))
        self.keys += filter(None, [self.identity.group_key(bulletin)])

    def can_read(self, frame):
        return frame.key != CLEAR and any(
            overhear(key, self.mesh.simulation.now_ms, frame) for key in self.keys
        )

    def frames(self, src, dst, message):
        """Under each key that he has, and each id that a key has had."""
        now_ms, settings = self.mesh.simulation.now_ms, self.mesh.deployment.settings
        for key, id_ in ((key, id_) for key in self.keys for id_ in self.ids):
            link = Transport(src, settings, key, Outbox(), Memory(32_768), self.random)
            for frame in link._frames(now_ms, dst, codec.encode(message, now_ms), wants_ack=False):
                yield frame._replace(key=id_)

    def is_heard_by(self, nodes, posing_as=60_000):
        """Those that open a harmless frame."""
        simulation, heard = self.mesh.simulation, set()
        for node in nodes:
            for frame in self.frames(posing_as, node, m.Nack(0)):
                before = simulation.nodes[node].rejected_frames
                simulation.inject_frame(node, frame)
                heard |= {node} if simulation.nodes[node].rejected_frames == before else set()
        return sorted(heard)
