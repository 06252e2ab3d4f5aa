"""Measures `TwoPhase` against a real mosquitto that is 200 ms away: python -m tests.serve.two_phase_trials"""

import asyncio
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

from meshjoin.serve.access import LOOPBACK
from meshjoin.serve.broker import Broker
from meshjoin.serve.two_phase import TwoPhase
from tests.support.mosquitto import Consumer, Mosquitto

LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


def far(port, cut_after=1 << 30):
    async def carry(reader, writer):
        count = 0
        while (data := await reader.read(4096)) and (count := count + len(data)) < cut_after:
            LOOP.call_later(0.1, writer.write, data)
        LOOP.call_later(0.1, writer.close)

    async def serve(reader, writer):
        back, forth = await asyncio.open_connection(LOOPBACK, port)
        await asyncio.gather(carry(reader, forth), carry(back, writer), return_exceptions=True)

    server = asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, LOOPBACK, 0), LOOP).result()
    return server.sockets[0].getsockname()[1]


def trial(name, settings="", may_write=None, large=None, other=None, cut_after=1 << 30):
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Mosquitto(Path(folder), settings, bool(may_write))) as broker,
        closing(Consumer(broker.port)) as consumer,
    ):
        if may_write:
            broker.let_write(may_write)
        messages = [
            (
                f"basin/reports/{'other' if n == other else 'flood'}",
                (b"%d" % n).ljust(9000 if n == large else 400),
            )
            for n in range(378)
        ]
        address, sent = Broker.parse(f"mqtt://{LOOPBACK}:{far(broker.port, cut_after)}/basin"), 0
        began_s = time.monotonic()
        while batch := messages[sent : sent + 100]:
            lane = TwoPhase(address, "run")
            sent += (passed := lane.send(batch) if lane.open() else 0)
            lane.disconnect()
            if passed < len(batch):
                break
        took_s = time.monotonic() - began_s
        time.sleep(1)
        got = [int(message.payload) for message in consumer.messages]
        print(
            f"{name}: counted {sent}, got {len(got)}, in order {got == list(range(len(got)))}, {took_s:.1f} s"
        )


BOTH = "basin/reports/flood\ntopic readwrite meshjoin-cursors/#"
trial("plain")
trial("the 131st has a refused topic", may_write=BOTH, other=130)
trial("the 131st is too large", "message_size_limit 2000\n", large=130)
trial("it hangs up on the 131st", "max_packet_size 2000\n", large=130)
trial("the line is cut", cut_after=20_000)
trial("the cursors are refused", may_write="basin/#")
trial("no QoS 2", "max_qos 1\n")
trial("few bytes in flight", "max_inflight_bytes 2000\nmax_queued_bytes 2000\n")
trial("a short queue", "max_queued_messages 5\n")
trial("no limit in flight", "max_inflight_messages 0\n")
