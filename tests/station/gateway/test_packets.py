import re
from pathlib import Path

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.station.gateway import packets as p
from meshjoin.station.gateway.session import Session, greeting, greeting_in
from meshjoin.wire.frame import BROADCAST, Frame
from tests.station import radio

PAGE = (Path(__file__).parents[3] / "docs" / "gateway.md").read_text()
VECTORS = {
    name: bytes.fromhex(digits) for name, digits in re.findall(r"^    (\w+) +([0-9a-f]{40,})$", PAGE, re.M)
}
KEY, HELLO, CHALLENGE = (
    VECTORS["key"],
    p.Hello(1, bytes(range(0xA0, 0xB0))),
    p.Challenge(1, bytes(range(0xB8, 0xC8))),
)
FROM_BASE = {
    "CLAIM": p.Claim(1_800_000_000_000),
    "TIME": p.Time(43_200_000),
    "TRANSMIT": p.Transmit(1, Frame(0, 7, 0x12345678, b"\xc0\xdb\0", b"\1\2\3\4", True)),
}
FROM_GATEWAY = {
    "ACCEPT": p.Accept(0),
    "TICK": p.Tick(43_200_250),
    "SENT": p.Sent(43_200_330, 1, True),
    "HEARD": p.Heard(43_200_400, Frame(7, BROADCAST, 0x9ABCDEF0, b"\x55", b"\5\6\7\x08", False)),
}


def ends(key=KEY, challenge=CHALLENGE):
    """The base's and the gateway's."""
    return Session(key, HELLO, challenge, False), Session(key, HELLO, challenge, True)


def packet(data):
    [only] = p.Deframer().feed(data)
    return only


def test_the_documented_vectors_are_what_is_sent_and_what_is_understood():
    base, gateway = ends()
    assert base.key == VECTORS["session"] == radio.session_key(KEY, HELLO.nonce, CHALLENGE.nonce)
    for name, message in (("HELLO", HELLO), ("CHALLENGE", CHALLENGE)):
        assert (greeting(KEY, message), greeting_in(KEY, packet(VECTORS[name]))) == (VECTORS[name], message)
    for sender, receiver, messages in ((base, gateway, FROM_BASE), (gateway, base, FROM_GATEWAY)):
        for name, message in messages.items():
            assert (sender.seal(message), receiver.open(packet(VECTORS[name]))) == (VECTORS[name], message)
    assert ends()[1].seal(p.Refuse(1_800_000_000_001)) == VECTORS["REFUSE"]
    assert radio.on_the_line(base.key, radio.TICK, 2, (43_200_250).to_bytes(8)) == VECTORS["TICK"]


@given(st.lists(st.binary(), min_size=4, max_size=4), st.integers(1, 50))
def test_noise_between_packets_costs_none_of_them_however_the_bytes_are_cut_up(noises, size):
    data = b"".join(noise + VECTORS[name] for noise, name in zip(noises, FROM_GATEWAY, strict=True))
    deframer, base = p.Deframer(), ends()[0]
    packets = [each for at in range(0, len(data), size) for each in deframer.feed(data[at : at + size])]
    assert [base.open(each) for each in packets] == list(FROM_GATEWAY.values())


def test_no_single_flipped_bit_gets_through():
    data = VECTORS["HEARD"]
    for bit in range(8, 8 * len(data) - 8):
        damaged = (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))
        assert p.Deframer().feed(damaged) == []


def test_a_packet_is_accepted_once_in_its_own_session_and_direction():
    base, tick = ends()[0], packet(VECTORS["TICK"])
    assert base.open(packet(VECTORS["TRANSMIT"])) is None
    assert ends(bytes(32))[0].open(tick) is ends(challenge=p.Challenge(1, bytes(16)))[0].open(tick) is None
    assert [base.open(tick), base.open(tick), base.open(packet(VECTORS["ACCEPT"]))] == [
        FROM_GATEWAY["TICK"],
        None,
        None,
    ]


@given(st.integers(0, 255), st.binary(max_size=40))
def test_a_genuine_packet_of_any_type_and_length_raises_nothing(kind, body):
    base = ends()[0]
    assert isinstance(base.open(packet(radio.on_the_line(base.key, kind, 1, body))), p.Message | None)


def test_bytes_without_an_end_do_not_pile_up():
    deframer = p.Deframer()
    assert deframer.feed(bytes(p.LONGEST_PACKET_BYTES + 1)) == []
    assert (deframer.damaged, len(deframer.feed(VECTORS["TICK"])), deframer.damaged) == (1, 1, 1)
