"""What the radio's protocol does not withstand."""

from random import Random

from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, line_of


@known_issue("one-key")
def test_the_key_of_one_node_cannot_speak_for_another():
    mesh = line_of("base", "rain", "soil").running(FLASH_FLOOD)
    mesh.fault("crash", 1)
    simulation, heard = mesh.run_to(400).simulation, []
    mesh.base._inbox.take = lambda now_ms, station, arrival: heard.append(station)
    thief = Transport(1, mesh.deployment.settings, simulation.key, Outbox(), Memory(32_768), Random(1))
    packet = codec.encode(m.Upward(0, [m.Unplaced(1)]), simulation.now_ms)
    for frame in thief._frames(simulation.now_ms, 0, packet, wants_ack=True):
        simulation.inject_frame(0, frame)
    promised(not heard, "the key that every node holds has spoken for a dead one")
