"""Both ends of a wire, over TLS on the loopback address and over pseudo-terminals."""

import asyncio
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from queue import SimpleQueue
from random import Random
from types import SimpleNamespace

import pytest

from meshjoin.gateway import messages as g
from meshjoin.gateway import sessions
from meshjoin.gateway.framing import framed
from meshjoin.gateway.sessions import MOST_STRANGERS, Wires, over_serial, over_tls
from meshjoin.service.credentials import make_certificate, server_tls
from tests.support.cable import Cable
from tests.support.processes import eventually

TOKEN, PATIENCE_S = b"right", 60


def judge(hello):
    return g.Welcome(hello.session, 5) if hello.token == TOKEN else g.Goodbye(b"its token is wrong")


class End:
    def __init__(self):
        self.inbox = SimpleQueue()
        self.wires = Wires(self.inbox)

    def next(self, kind):
        while not isinstance((item := self.inbox.get(timeout=PATIENCE_S))[1], kind):
            pass
        return item

    def close(self):
        if self.wires:
            self.wires.close()
        self.wires = None


class Bench:
    def __init__(self, folder, is_serial, held):
        self._held, self._tls_path = held, folder / "tls.pem"
        self.certificate = make_certificate(self._tls_path)
        self.cable = Cable(folder) if is_serial else None
        if self.cable:
            held.callback(self.cable.unplug)
        self._listener = held.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.address = self._listener.getsockname()

    def base(self):
        end = self._held.enter_context(closing(End()))
        if self.cable:
            end.wires.attend(over_serial(self.cable.ends[0]), judge)
        else:
            end.wires.listen(self._listener.dup(), server_tls(self._tls_path), judge)
        return end

    def gateway(self, token=TOKEN):
        end = self._held.enter_context(closing(End()))
        wire = over_serial(self.cable.ends[1]) if self.cable else over_tls(*self.address, self.certificate)
        end.wires.dial(wire, lambda session: g.Hello(g.VERSION, session, 0, 1, 0, 0, token))
        return end


@pytest.fixture(params=["tls", "serial"])
def bench(request, tmp_path):
    with ExitStack() as held:
        yield Bench(tmp_path, request.param == "serial", held)


only_tls, only_serial = (
    pytest.mark.parametrize("bench", [kind], indirect=True) for kind in ("tls", "serial")
)


def meet(base, gateway):
    """Each one's end of their next session, once it has carried a message both ways."""
    up, welcome = gateway.next(g.Welcome)
    while (found := base.next(g.Hello))[1].session != welcome.session:
        pass
    down = found[0]
    up.send([g.Holds(b"up")])
    down.send([g.Publish(b"down")])
    assert (base.next(g.Holds), gateway.next(g.Publish)) == ((down, (b"up",)), (up, (b"down",)))
    return down, up


def test_messages_come_whole_and_in_order(bench):
    base, gateway = bench.base(), bench.gateway()
    _, up = meet(base, gateway)
    sent = [g.Heard(0, number, 1, Random(number).randbytes(number % 50)) for number in range(6_000)]
    up.send(sent)
    assert [base.next(g.Heard)[1] for _ in sent] == sent


@pytest.mark.parametrize("restarting", ["base", "gateway"])
def test_they_meet_again_when_either_restarts(bench, restarting):
    ends = {"gateway": bench.gateway(), "base": bench.base()}
    meet(**ends)
    ends[restarting].close()
    ends[restarting] = getattr(bench, restarting)()
    meet(**ends)


def test_a_wrong_token_gets_no_session_and_is_told_why(bench, caplog):
    base, gateway = bench.base(), bench.gateway(b"wrong")
    eventually(lambda: "the base says that its token is wrong" in caplog.text)
    assert base.inbox.empty() and gateway.inbox.empty()


def test_a_frame_that_is_lost_ends_the_session_and_nothing_after_it_is_taken(bench):
    base, gateway = bench.base(), bench.gateway()
    down, up = meet(base, gateway)
    up._sent += 1
    up.send([g.Holds(b"too early")])
    assert base.next(g.Holds | g.Goodbye) == (down, g.Goodbye(b"a frame was lost or damaged"))
    meet(base, gateway)


def test_an_end_that_falls_silent_is_given_up(bench, monkeypatch):
    base, gateway = bench.base(), bench.gateway()
    _, up = meet(base, gateway)
    monkeypatch.setattr(sessions, "SILENCE_S", 1.5)
    up._write = lambda messages: None
    assert b"nothing has come" in base.next(g.Goodbye)[1].reason


@only_serial
def test_a_cable_may_be_unplugged_and_pick_up_noise(bench):
    base, gateway = bench.base(), bench.gateway()
    meet(base, gateway)
    bench.cable.unplug()
    base.next(g.Goodbye), gateway.next(g.Goodbye)
    bench.cable.plug_in()
    bench.cable.add_noise(Random(1).randbytes(2_000))
    meet(base, gateway)


@only_tls
def test_a_gateway_tells_its_token_to_no_other_base(bench, tmp_path, caplog):
    base, bench.certificate = bench.base(), make_certificate(tmp_path / "other.pem")
    bench.gateway()
    eventually(lambda: "CERTIFICATE_VERIFY_FAILED" in caplog.text)
    assert base.inbox.empty()


@only_tls
def test_strangers_that_send_rubbish_or_nothing_neither_end_a_session_nor_prevent_one(bench):
    base, gateway = bench.base(), bench.gateway()
    down, up = meet(base, gateway)
    tls = ssl.create_default_context(cadata=bench.certificate)
    tls.check_hostname = False
    with ExitStack() as held:
        plain = [
            held.enter_context(socket.create_connection(bench.address)) for _ in range(3 * MOST_STRANGERS)
        ]
        plain[-1].sendall(Random(1).randbytes(5_000))
        secure = held.enter_context(tls.wrap_socket(socket.create_connection(bench.address)))
        secure.sendall(Random(2).randbytes(50_000) + framed(1, g.encode(g.Holds(b"no hello"))))
        up.send([g.Holds(b"still here")])
        assert base.inbox.get(timeout=PATIENCE_S) == (down, g.Holds(b"still here"))
        meet(base, bench.gateway())


def test_a_slow_wire_has_time_for_a_long_frame(monkeypatch):
    pieces = framed(1, g.encode(g.Publish(bytes(9_000))))
    monkeypatch.setattr(sessions, "SILENCE_S", 3.0)

    async def story():
        reader, taken, loop = asyncio.StreamReader(), [], asyncio.get_running_loop()
        for at in range(0, len(pieces), 600):  # over 4.5 s
            loop.call_later(at / 2_000, reader.feed_data, pieces[at : at + 600])
        writer = SimpleNamespace(is_closing=lambda: True)

        async def take(message):
            taken.append(message)

        await sessions.Session(sessions.Wire(reader, writer)).run(take)
        return bool(taken)

    with ThreadPoolExecutor(1) as thread:
        assert thread.submit(asyncio.run, story()).result()


def test_a_long_frame_is_written_in_pieces_that_the_slowest_wire_brings_in_time():
    written, frame = [], framed(1, bytes(16_384))
    writer = SimpleNamespace(is_closing=bool, get_write_buffer_size=int, write=written.append)
    sessions.Wire(None, writer).write(frame)
    assert b"".join(written) == frame
    assert max(map(len, written)) < sessions.SLOWEST_BYTES_S * sessions.SILENCE_S
