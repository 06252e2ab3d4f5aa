"""What the radio's protocol does not withstand."""

from random import Random

from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.clear import KeyOffer, KeyPage, clear_frame
from meshjoin.wire.keyring import Edition
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, line_of
from tests.support.thief import Thief, revoke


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


@known_issue("one-key")
def test_a_node_that_is_late_for_a_change_cannot_be_told_that_it_has_only_begun():
    mesh = line_of("base", "relay", "rain", "soil").running(FLASH_FLOOD)
    mesh.fault("partition", 3, for_s=300)
    revoke(mesh, 9)
    bulletin = mesh.run_to(530).base.keys.bulletin
    edition, size = Edition.of(bulletin), mesh.node(3)._transport.rekeying._page_bytes
    pages = (bulletin.data[at : at + size] for at in range(0, edition.size_bytes, size))
    for message in (
        KeyOffer(edition, 0, False),
        *(KeyPage(number, edition.check & 0xFFFF, page) for number, page in enumerate(pages)),
    ):
        mesh.simulation.inject_frame(3, clear_frame(2, 0, message))
    assert mesh.run_to(670).base.keys.lacking == [3] and mesh.base.keys.over_ms < 400_000
    believing = Thief(mesh, 9).is_heard_by([1, 2, 3])
    assert not Thief(mesh.run_to(690), 9).is_heard_by([1, 2, 3])
    promised(not believing, believing)
