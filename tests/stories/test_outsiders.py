"""Somebody with a radio and no key gets no healthy node named, short of jamming."""

from random import Random

import pyarrow.parquet as pq
import pytest

from meshjoin.deployment import MacKind, Radio
from meshjoin.net.rekeying import RATION_EVERY_MS, SPARE_RATION
from meshjoin.wire.bulletin import Authority
from meshjoin.wire.clear import KeyAsk, KeyOffer, KeyPage, clear_frame
from meshjoin.wire.frame import CLEAR, TAG_BYTES, Frame
from meshjoin.wire.keyring import Edition, Key
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, line_of
from tests.support.thief import revoke


@pytest.mark.parametrize("tag_bytes", [4, TAG_BYTES])
def test_wrong_tags_from_an_outsider_get_no_healthy_node_named(tag_bytes):
    mesh, random = line_of("base", "rain", "soil").running(FLASH_FLOOD), Random(1)
    mesh.measure(**STORM)
    mesh.run_to(300)
    for at_ms in range(300_000, 450_000, 50):
        mesh.run_to(at_ms / 1000)
        frame = Frame(1, 0, random.getrandbits(32), random.randbytes(40), random.randbytes(tag_bytes))
        mesh.simulation.inject_frame(0, frame)
    assert not any(report.missing for report in mesh.reports())


@pytest.mark.parametrize("mac", MacKind)
def test_an_impostor_that_acknowledges_for_a_dead_relay_is_not_believed(mac):
    mesh = columns_of("base", "relay relay", "rain soil", radio=Radio(mac=mac)).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    relay = mesh.run_to(305).parent_of(3)
    mesh.node(relay)._transport._seal.ring.keys.clear()  # so its program hears nothing
    mesh.node(relay)._transport._seal.ring.sending = Key(0, bytes(16))
    mesh.simulation.world.medium.transceivers[relay].keys = {0: bytes(16)}
    motes, believed = mesh.simulation.world.motes, []
    for node in (0, 3, 4):
        sent = motes[node].sent
        motes[node].sent = lambda dst, acked, sent=sent: (
            dst == relay and believed.append(acked),
            sent(dst, acked),
        )
    mesh.run_to(600).simulation.finish()
    log = pq.read_table(mesh.folder / "frames.parquet").to_pylist()
    assert any(f["ack"] and f["src"] == relay and f["heard"] and f["start_us"] > 305e6 for f in log)
    assert believed and not any(believed)
    assert not any(report.missing for report in mesh.reports())


def test_forged_bulletins_change_no_key_and_cost_a_node_only_its_ration():
    mesh, random = line_of("base", "relay", "rain", "soil").running(FLASH_FLOOD), Random(1)
    mesh.measure(**STORM)
    revoke(mesh, 9)
    own, forged, sent = mesh.base.keys.bulletin, Authority(bytes(16)).issue(2, {9, 10}), []
    mesh.run_to(420).simulation.eavesdrop(lambda frame: frame.key == CLEAR and sent.append(frame.src))
    check, pages = Edition.of(forged).check & 0xFFFF, range(0, len(forged.data), 36)
    for at_s in range(420, 720):
        for message in (
            KeyOffer(Edition.of(forged), 0, False),
            *(KeyPage(at // 36, check, forged.data[at : at + 36]) for at in pages),
            KeyOffer(Edition(), 0, True),
            KeyOffer(Edition(*(random.getrandbits(16) for _ in range(3))), 0, False),
            KeyAsk(2, Edition.of(own).check, random.choice((0, 65_535)), random.getrandbits(32)),
            KeyPage(random.getrandbits(15), check, random.randbytes(36)),
        ):
            mesh.run_to(at_s).simulation.inject_frame(2, clear_frame(1, 0, message))
    assert 0 < sent.count(2) <= SPARE_RATION + 12 + 300_000 // RATION_EVERY_MS
    assert mesh.node(2)._transport.rekeying.bulletins == (own.data,)
    mesh.keeps_every_promise()
    assert not any(report.missing for report in mesh.reports())
