"""A base and its gateway, with a wire between them, have both lost the plan that the mesh is running."""

from unittest.mock import Mock

from meshjoin.gateway import messages as g
from meshjoin.gateway.interface import FETCHING_MS
from meshjoin.gateway.kept import Kept
from meshjoin.gateway.program import GatewayProgram
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.wire import messages as m
from tests.support.basin import SETTINGS, compiled
from tests.support.channel import KEY, Air


def wiped(edition):
    """Returns the air, the base's view of its gateway, and what runs both until the base would plan."""
    air = Air((0, 1, 2)).surveyed().publish(edition.log, edition.plan).run_for(60_000)
    air.programs[0] = gateway = GatewayProgram(SETTINGS, KEY, air.now_ms, 1, Kept(), lambda kept: None)
    remote = RemoteGateway(SETTINGS, air.now_ms, b"", lambda: None)
    remote.on_hello(air.now_ms, g.Hello(g.VERSION, 0, 0, gateway.boot, 0, air.now_ms, b""))
    gateway.on_welcome(air.now_ms, g.Welcome(0, 1))

    def is_ready():
        for message in gateway.take_messages(air.now_ms):
            remote.on_message(air.now_ms, g.decode(g.encode(message)), Mock())
        return not remote.is_catching_up(air.now_ms)

    return air, remote, lambda: air.run_to(air.now_ms + 30 * FETCHING_MS, is_ready)


def slowly(air, last_chunk=1_000):
    """One more chunk gets through in each half of the base's patience."""
    since_ms = air.now_ms
    air.lose = lambda sent: (
        isinstance(sent.message, m.Chunk)
        and sent.message.number > min((sent.at_ms - since_ms) // (FETCHING_MS // 2), last_chunk)
    )
    return since_ms


def test_the_base_waits_for_as_long_as_the_plan_is_coming():
    air, remote, wait = wiped(edition := compiled("totals"))
    since_ms = slowly(air)
    wait()
    assert remote.log == edition.log
    assert air.now_ms - since_ms > FETCHING_MS


def test_a_gateway_that_is_fetching_a_neighbours_plan_does_not_answer_its_every_beacon():
    air, remote, wait = wiped(edition := compiled("totals"))
    since_ms = slowly(air, last_chunk=0)
    air.programs[1]._compare_plans(air.now_ms, 0)
    wait()
    assert remote.log != edition.log and air.said(m.Fetch, since_ms=since_ms)
    assert len(air.said(m.Beacon, since_ms=since_ms)) < 20


def test_it_gives_up_once_the_chunks_have_stopped():
    air, remote, wait = wiped(compiled("totals"))
    since_ms = slowly(air, last_chunk=1)
    wait()
    assert remote.log == b"" and FETCHING_MS <= air.now_ms - since_ms < 2 * FETCHING_MS
