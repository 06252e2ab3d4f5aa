"""Several gateways: a node's word goes to whichever works."""

import pytest

from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.gateway import messages as g
from meshjoin.gateway.program import GatewayProgram
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire import messages as m
from meshjoin.wire import seal
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, columns_of, complete, line_of

GATEWAY = 9


def valley(*queries, seconds=600):
    """The base is at one end, and the gateway at the other."""
    columns = "base", "rain soil", "soil soil", "rain rain", "rain soil", "gateway"
    mesh = columns_of(*columns, seconds=seconds).running(*queries or [FLASH_FLOOD])
    mesh.measure(**STORM)
    return mesh


def gateways(mesh):
    return {each["node"]: (each["state"], each["nodes"]) for each in mesh.status()["gateways"]}


def is_never_incomplete(mesh):
    mesh.keeps_every_promise()
    return not any(report.missing for report in mesh.reports())


def test_a_pair_whose_partners_drain_to_different_gateways_is_joined_once():
    mesh = line_of("base", "rain", "soil", "gateway").running(TOTAL)
    mesh.measure(**STORM)
    mesh.run_to(480)
    assert (mesh.parent_of(1), mesh.parent_of(2)) == (0, 3)
    assert mesh.answers(420) == [([(9, 9 * 106, False)], ())]
    assert is_never_incomplete(mesh)


@pytest.mark.parametrize("at_s", [419.9, 433])
@pytest.mark.parametrize(
    ("kind", "victim", "state"),
    [
        ("backhaul", GATEWAY, "relaying"),
        ("crash", GATEWAY, "disconnected"),
        ("pause", GATEWAY, "disconnected"),
        ("wipe", GATEWAY, "disconnected"),
        ("sleep", GATEWAY, "deaf"),
        ("sleep", 0, "deaf"),
    ],
)
def test_the_nodes_of_a_failed_gateway_miss_no_first_report_and_return_with_it(kind, victim, state, at_s):
    mesh = valley().run_to(at_s)
    mesh.fault(kind, victim, for_s=200)
    mesh.run_to(600)
    assert gateways(mesh) == {victim: (state, 0), GATEWAY - victim: ("working", 8)}
    assert any(f"gateway {victim} " in warning for warning in mesh.status()["warnings"])
    mesh.run_to(800)
    assert all(state == "working" and nodes >= 2 for state, nodes in gateways(mesh).values())
    assert is_never_incomplete(mesh)


def test_a_gateway_whose_wire_is_cut_relays_for_the_nodes_that_have_no_other_way():
    mesh = line_of("base", "relay", "gateway", "soil", "rain").running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(389).fault("backhaul", 2)
    mesh.run_to(600)
    assert mesh.story_of(360) == [complete(rows=9)]
    assert mesh.status()["gateways"][1] == {"node": 2, "state": "relaying", "parent": 1, "nodes": 0}
    assert is_never_incomplete(mesh)


def test_a_district_that_only_its_gateway_can_reach_is_named_while_the_wire_is_cut_and_then_made_good():
    mesh = line_of("base", "relay", "", "gateway", "soil", "rain").running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(385).fault("backhaul", 2, for_s=120)
    mesh.keeps_every_promise()
    (rows, named), *_, last = mesh.story_of(360)
    assert (rows, 4 in named, last) == (0, True, complete(rows=9))
    assert mesh.story_of(600) == [complete(rows=9)]


def test_nothing_crosses_a_cut_wire_and_each_end_learns_of_it_only_by_the_silence(monkeypatch):
    mesh, told = valley().run_to(400), []

    def tap(owner, name):
        original = getattr(owner, name)

        def tapped(self, now_ms, *args):
            told.append((now_ms / 1000, args[-1] if args else g.Goodbye(b"")))
            return original(self, now_ms, *args)

        monkeypatch.setattr(owner, name, tapped)

    for name in ("on_message", "on_welcome", "on_goodbye"):
        tap(GatewayProgram, name)
    tap(BaseWithRadio, "on_wire")
    said = mesh.transcript()
    mesh.run_to(420.3).fault("backhaul", GATEWAY, for_s=100)
    mesh.run_to(600)
    during = [(time_s, message) for time_s, message in told if 420.3 < time_s < 520.3]
    assert [type(message) for _, message in during] == [g.Goodbye, g.Goodbye]
    assert all(time_s >= 425 for time_s, _ in during)
    assert any(frame.dst == GATEWAY and isinstance(message, m.Wave) for frame, message in said)
    assert any(time_s > 520 and isinstance(message, g.Heard) for time_s, message in told)


def test_only_a_gateway_has_a_backhaul():
    mesh = line_of("base", "rain", "soil", "gateway").running(until_s=1)
    for node in (0, 1):
        with pytest.raises(ValueError, match=f"node {node} has no backhaul"):
            mesh.fault("backhaul", node)


@pytest.mark.parametrize("kind", ["backhaul", "pause", "crash"])
def test_a_gateway_that_has_missed_a_new_plan_does_not_spread_its_old_one(kind):
    mesh = valley(FLASH_FLOOD, ScheduledQuery("total", TOTAL, submit_ms=425_000)).run_to(424)
    old, said = mesh.base.controller.edition.plan.checksum, mesh.transcript()
    mesh.fault(kind, GATEWAY, for_s=100)
    assert is_never_incomplete(mesh)
    versions = {message.version for _, message in said if isinstance(message, m.Beacon)}
    [newer] = [version for version in versions if version.stamp_s > 424]
    assert newer.checksum != old


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe", "rollback"])
def test_a_base_that_returns_finds_that_a_gateway_has_gone_meanwhile(kind):
    mesh = valley(seconds=900).run_to(700)
    mesh.fault(kind, 0, for_s=40)
    mesh.run_to(710).fault("backhaul", GATEWAY)
    mesh.run_to(1_000)
    assert gateways(mesh) == {0: ("working", 8), GATEWAY: ("relaying", 0)}
    mesh.keeps_every_promise()


def test_no_nonce_is_used_twice_by_any_gateways_in_any_of_their_lives_and_roles(monkeypatch):
    nonces, close = [], seal.Seal.close

    def noting(self, now_ms, dst, *rest):
        frame = close(self, now_ms, dst, *rest)
        count = frame.counter % (1 << seal.COUNT_BITS)
        nonces.append(seal._nonce(frame.src, dst, now_ms // seal.SECOND_MS, count))
        return frame

    monkeypatch.setattr(seal.Seal, "close", noting)
    monkeypatch.setattr("meshjoin.emulator.board.Firmware.seed_for", lambda self, node, now_ms: now_ms)
    mesh = valley(seconds=360)  # in which every radio starts from the same count
    for at_s, kind in ((300, "backhaul"), (380, "wipe"), (460, "backhaul")):
        mesh.run_to(at_s).fault(kind, GATEWAY, for_s=40)
    mesh.run_to(600)
    assert len(set(nonces)) == len(nonces) > 500
