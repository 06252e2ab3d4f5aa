import select
import socket
import threading
import time
from random import Random

from meshjoin.emulator.processes.switchboard import Event, Line, Switchboard
from meshjoin.emulator.processes.worker import Rendezvous, serve
from meshjoin.net.ports import NEVER


def bad_network(wire, medium_address):
    """Drops datagrams, and slips in repeats of old ones, in both directions."""
    rng, past, process_address = Random(1), [], None
    while select.select([wire], [], [], 2)[0]:
        data, source = wire.recvfrom(2_000)
        if source != medium_address:
            process_address = source
        past.append((data, process_address if source == medium_address else medium_address))
        wire.sendto(*rng.choice(past))
        if rng.random() > 0.3:
            wire.sendto(*past[-1])


def test_every_event_is_acted_on_once_and_in_order_across_a_bad_network():
    switchboard, acted, answers = Switchboard(("127.0.0.1", 0), b"secret"), [], []

    class Subscriber:
        def answered(self, event, answer):
            answers.append((event.now_ms, *answer))

    def respond(method, now_ms, padding):
        acted.append(now_ms)
        return (now_ms,)

    wire = socket.socket(type=socket.SOCK_DGRAM)
    wire.bind(("127.0.0.1", 0))
    threading.Thread(target=bad_network, args=[wire, switchboard.rendezvous.address], daemon=True).start()
    threading.Thread(
        target=serve, args=[Rendezvous(wire.getsockname(), b"secret"), 5, 1, respond], daemon=True
    ).start()
    switchboard.connect(line := Line(5, 1, Subscriber(), patience_s=60))
    for now_ms in range(30):
        switchboard.send(line, Event(0, 1_000 + now_ms, "on_timer", now_ms, (bytes(500),)))
    give_up_s = time.monotonic() + 30
    while line.unanswered and time.monotonic() < give_up_s:
        assert switchboard.horizon_us == 1_000 + len(answers)
        switchboard.listen(0.01)
    assert acted == list(range(30))
    assert answers == [(now_ms, now_ms) for now_ms in range(30)]
    assert switchboard.horizon_us == NEVER
