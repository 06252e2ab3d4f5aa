"""A base that reaches its mesh over a wire, in virtual time."""

from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.gateway import messages as g
from meshjoin.gateway import program
from meshjoin.gateway.program import ORDER_LIFE_MS, GatewayProgram, Kept
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from tests.support.basin import SETTINGS, compiled
from tests.support.channel import KEY
from tests.support.gateway_messages import MESSAGES
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, columns_of
from tests.support.wired import WIRED, Wired

NOW_MS = 1_000_000


def storm():
    mesh = columns_of("base", "relay relay", "rain soil soil").noisy(3).with_software(WIRED)
    mesh.running(FLASH_FLOOD, TOTAL).measure(**STORM)
    return mesh.run_to(340)


def requests(said):
    return [message for _, message in said if isinstance(message, m.Dispatch | m.FloodedRequest)]


def are_all_complete_at_once(mesh):
    return {(report.revision, report.status) for report in mesh.reports()} == {(0, "complete")}


@pytest.mark.parametrize("delay_ms", [0, 400])
def test_every_promise_holds_across_a_wire(monkeypatch, delay_ms):
    monkeypatch.setattr(Wired, "delay_ms", delay_ms)
    mesh = storm()
    mesh.fault("crash", mesh.base.base.controller.parent[3], for_s=100)
    assert mesh.verdict().violations == ()
    assert sum(report.rows for report in mesh.reports()) > 200


def test_the_rounds_that_came_while_the_base_was_down_are_published_though_their_sources_are_gone():
    mesh = storm()
    mesh.base.kill_base()
    said = mesh.transcript()
    mesh.run_to(440)
    assert {type(message) for _, message in said} <= {m.Wave, m.Nack, m.Poll}, "the mesh notices nothing"
    mesh.fault("crash", 3, 4, 5)
    mesh.base.start_base(440_000)
    mesh.run_to(470)
    for window_s in (330, 360, 390):
        assert [(r.status, r.rows > 0) for r in mesh.reports(window_s)] == [("complete", True)] * 2


def test_a_wire_that_is_cut_for_a_while_costs_only_time():
    mesh = storm()
    mesh.run_to(355).base.cut()
    mesh.run_to(375).base.plug_in(375_000)
    assert mesh.verdict().violations == () and are_all_complete_at_once(mesh)


@pytest.mark.parametrize("does_base_restart", [False, True])
def test_during_a_long_cut_every_window_is_on_time_and_says_what_it_lacks(does_base_restart):
    mesh = storm()
    if does_base_restart:
        mesh.base.kill_base()
        mesh.base.start_base(340_000)
    mesh.base.cut()
    mesh.run_to(560).base.plug_in(560_000)
    first = [report for report in mesh.run_to(700).reports() if report.revision == 0]
    assert max(report.reported_at - report.window_end for report in first) <= 60_000
    for window_s in range(360, 480, 30):
        story = [report for report in mesh.reports(window_s) if report.query == "flash_flood"]
        assert 3 in story[0].missing and story[-1].status == "complete"
        assert sum(report.rows for report in story) == 2 * 3 * 3


@pytest.mark.parametrize("kept", [None, Kept()], ids=["with its flash", "with none"])
def test_a_gateway_that_restarts_in_the_middle_of_a_round_costs_only_time(kept):
    mesh = storm()
    wired = mesh.run_to(360.3).base
    wired.kept = kept or wired.kept
    wired.boot_gateway(360_300)
    assert mesh.verdict().violations == () and are_all_complete_at_once(mesh)


def test_a_full_buffer_drops_its_oldest_and_the_logs_make_up_for_them(monkeypatch):
    monkeypatch.setattr(program, "BUFFER_BYTES", 100)
    mesh = storm()
    mesh.base.kill_base()
    said = mesh.run_to(440).transcript()
    assert len(mesh.base.gateway._buffer) <= 2
    mesh.base.start_base(440_000)
    assert are_all_complete_at_once(mesh.run_to(500)) and len(mesh.reports(330)) == 2 and requests(said)


def test_a_gateway_forgets_a_round_only_once_it_is_committed():
    mesh = storm()
    buffer = mesh.base.gateway._buffer
    mesh.run_until(lambda: buffer)
    assert mesh.reports(330) == []
    mesh.run_until(lambda: not buffer)
    assert mesh.reports(330)


def test_a_base_that_has_lost_its_plan_learns_it_from_the_gateway():
    stored, later = compiled("totals").log, compiled("flags").log
    noted, remote = [], RemoteGateway(SETTINGS, NOW_MS, stored, lambda: noted.append(True))
    for held in (b"", stored[:-5], b"no plan at all"):
        remote.on_message(NOW_MS, g.Holds(held), None)
    assert (remote.log, noted) == (stored, [])
    remote.on_message(NOW_MS, g.Holds(later), None)
    assert (remote.log, noted) == (later, [True])


@pytest.mark.parametrize(("waited_ms", "is_news"), [(20_000, True), (40_000, False)])
def test_word_of_health_outlasts_a_busy_base_but_not_an_outage_and_evidence_outlasts_both(waited_ms, is_news):
    facts, taken = [m.Hole(3, 30_000, 60_000, False), m.Alive(4)], []
    base = SimpleNamespace(on_arrival=lambda now_ms, neighbour, arrival: taken.extend(arrival.facts))
    heard = g.Heard(NOW_MS, 1, 1, codec.encode(m.Detour(0, 0, facts), NOW_MS))
    RemoteGateway(SETTINGS, NOW_MS, b"", lambda: None).on_message(NOW_MS + waited_ms, heard, base)
    assert taken == facts[: 1 + is_news]


def connected(kept=Kept(), keep=lambda kept: None):  # noqa: B008
    gateway = GatewayProgram(SETTINGS, KEY, NOW_MS, 1, kept, keep)
    assert gateway.on_welcome(NOW_MS, g.Welcome(0, 7))
    return gateway


def test_a_gateway_never_obeys_a_base_that_has_been_superseded_even_after_a_power_cut():
    flash = []
    connected(keep=flash.append)
    again = GatewayProgram(SETTINGS, KEY, NOW_MS, 2, flash[-1], flash.append)
    assert not again.on_welcome(NOW_MS, g.Welcome(0, 6)) and again.take_messages(NOW_MS) == []
    assert again.on_welcome(NOW_MS, g.Welcome(0, 7))


def order(at_ms):
    remote = RemoteGateway(SETTINGS, at_ms, b"", lambda: None)
    remote.on_hello(at_ms, g.Hello(g.VERSION, 0, 0, 0, 0, at_ms, b""))
    remote.send(at_ms, 1, m.Dispatch(at_ms, 0, False, m.Branch(m.Order(ping=True), {})))
    return remote.take_messages(at_ms)[-1]


def test_an_order_is_sent_neither_when_it_is_stale_nor_before_its_time():
    def sent(at_ms, by_ms):
        (gateway := connected()).on_message(NOW_MS, order(at_ms))
        gateway.on_timer(by_ms, 0)
        return 1 in [frame.dst for frame in gateway.outbox]

    assert sent(NOW_MS - ORDER_LIFE_MS, NOW_MS) and not sent(NOW_MS - ORDER_LIFE_MS - 1, NOW_MS)
    assert sent(NOW_MS + 900, NOW_MS + 900) and not sent(NOW_MS + 900, NOW_MS + 899)


def near(message, now_ms):
    return message._replace(at_ms=now_ms) if "at_ms" in message._fields else message


@given(st.lists(MESSAGES, max_size=20))
@settings(deadline=None)
def test_no_message_makes_a_gateway_fail(messages):
    gateway = connected()
    for at_ms, message in enumerate(messages, NOW_MS):
        gateway.on_message(at_ms, message)
        gateway.on_message(at_ms, near(message, at_ms))
        gateway.on_timer(at_ms, 0)
        assert all(map(g.encode, gateway.take_messages(at_ms)))


def test_a_gateway_that_talks_nonsense_costs_only_time():
    mesh = storm()

    @given(MESSAGES)
    @settings(max_examples=300, deadline=None, database=None, derandomize=True)
    def babble(message):
        now_ms, wired = mesh.run_to(min(mesh.now_s + 0.1, 380)).simulation.now_ms, mesh.base
        for each in (message, near(message, now_ms)):
            wired.remote.on_message(now_ms, each, wired.base)

    babble()
    mesh.base.cut()
    mesh.base.plug_in(mesh.simulation.now_ms)
    assert mesh.verdict().violations == ()
