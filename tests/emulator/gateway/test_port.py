"""Who may hold the radio, over real sockets."""

import select
import socket
from contextlib import closing

import pytest

from meshjoin.emulator.gateway.port import MOST_STRANGERS, Port
from meshjoin.station.gateway import packets as p
from meshjoin.station.gateway.address import TcpAddress
from meshjoin.station.gateway.session import Session, greeting, greeting_in

KEY = bytes(range(32))
HELLO = p.Hello(p.VERSION, bytes(16))


class Gateway(Port):
    def __init__(self, folder):
        super().__init__(TcpAddress("127.0.0.1", 0), KEY, folder / "fence")
        self.events = []

    def claimed(self):
        self.events.append("claimed")
        self.send(p.Accept(0))

    def lost(self):
        self.events.append("lost")

    def received(self, message):
        self.events.append(message)

    def settle(self):
        while select.select(self.descriptors, [], [], 0.05)[0]:
            self.attend(self)


class Base:
    def __init__(self, gateway):
        self.gateway, self.socket = gateway, socket.create_connection(gateway.address, 60)

    def ask(self, data):
        self.socket.sendall(data)
        while not select.select([self.socket], [], [], 0)[0]:
            self.gateway.settle()
        return p.Deframer().feed(self.socket.recv(4096))[0]

    def greet(self):
        self.session = Session(KEY, HELLO, greeting_in(KEY, self.ask(greeting(KEY, HELLO))), False)

    def claim(self, fence):
        self.greet()
        self.claim_bytes = self.session.seal(p.Claim(fence))
        return self.session.open(self.ask(self.claim_bytes))

    def say(self, time_ms):
        self.socket.sendall(self.session.seal(p.Time(time_ms)))


@pytest.fixture
def gateway(tmp_path):
    with closing(Gateway(tmp_path)) as gateway:
        yield gateway


def test_a_later_base_takes_the_radio_and_what_the_former_one_has_sent_is_not_obeyed(gateway):
    former, later = Base(gateway), Base(gateway)
    assert former.claim(5) == p.Accept(0)
    later.greet()
    former.say(1)
    assert later.session.open(later.ask(later.session.seal(p.Claim(6)))) == p.Accept(0)
    assert Base(gateway).claim(5) == p.Refuse(6)
    later.say(2)
    gateway.settle()
    assert gateway.events == ["claimed", "lost", "claimed", p.Time(2)]


def test_the_fence_outlives_a_restart(tmp_path):
    with closing(Gateway(tmp_path)) as gateway:
        Base(gateway).claim(6)
    with closing(Gateway(tmp_path)) as gateway:
        assert [Base(gateway).claim(fence) for fence in (5, 6)] == [p.Refuse(6), p.Accept(0)]


def test_no_stranger_disturbs_the_base_with_noise_a_wrong_key_or_a_replay(gateway):
    base = Base(gateway)
    base.claim(5)
    attacks = [bytes(range(256)) * 50, greeting(bytes(32), HELLO), greeting(KEY, HELLO) + base.claim_bytes]
    strangers = [Base(gateway) for _ in range(MOST_STRANGERS + len(attacks))]
    for stranger, data in zip(strangers[::-1], attacks, strict=False):
        stranger.socket.sendall(data)
    gateway.settle()
    base.say(1)
    gateway.settle()
    assert gateway.events == ["claimed", p.Time(1)]
    assert len(gateway.descriptors) == MOST_STRANGERS + 2
