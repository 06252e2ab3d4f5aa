"""The base's end of the network, started afresh in a mesh that is already running a plan."""

from random import Random

from meshjoin.gateway.interface import FETCHING_MS
from meshjoin.gateway.radio import Radio
from meshjoin.net.ports import Outbox
from meshjoin.wire import messages as m
from tests.support.basin import SETTINGS, compiled
from tests.support.channel import KEY, Air
from tests.support.dissemination import MORE, PLAN, held_by_all


class Bare:
    """A program that is nothing but the radio."""

    def __init__(self, now_ms, log):
        self.outbox, self.is_old_store = Outbox(), False
        self.radio = Radio(SETTINGS, KEY, self.outbox, now_ms, 1, log, self._note_later_life)
        self.on_frame, self.broken = self.radio.on_frame, []

    @property
    def wake_at_ms(self):
        return self.radio.wake_at_ms

    def on_timer(self, now_ms, battery_mj):
        self.radio.on_timer(now_ms)

    def on_sent(self, now_ms, dst, acked):
        self.broken += self.radio.on_sent(now_ms, dst, acked)

    def _note_later_life(self):
        self.is_old_store = True


def restarted(stored, **flood):
    air = Air((0, 1, 2)).surveyed().publish(PLAN).run_for(30_000).flood(**flood).run_for(30_000)
    air.log.clear()
    air.programs[0] = base = Bare(air.now_ms, stored)
    return air, base


def test_with_the_plan_in_its_store_it_is_ready_as_soon_as_it_has_met_its_neighbours():
    air, base = restarted(PLAN)
    assert base.radio.is_catching_up(air.now_ms)
    assert not base.radio.is_catching_up(air.run_for(4_000).now_ms) and not base.is_old_store
    assert air.said(m.Fetch) == [] and [node for node, _ in base.radio.hello().heard] == [1]


def test_after_a_wipe_it_fetches_the_plan_so_that_the_next_costs_only_what_is_added():
    air, base = restarted(b"")
    air.run_to(air.now_ms + FETCHING_MS, lambda: not base.radio.is_catching_up(air.now_ms))
    assert base.radio.log == PLAN and base.is_old_store
    air.log.clear()
    base.radio.publish(air.now_ms, compiled("totals").plan, PLAN + MORE[:9])
    assert held_by_all(air.run_for(10_000)) == PLAN + MORE[:9] and air.said(m.Chunk) == []


def test_it_waits_for_as_long_as_the_plan_is_coming():
    air, base = restarted(b"")
    air.lose = lambda sent: isinstance(sent.message, m.Chunk) and sent.message.number > 0
    air.run_for(FETCHING_MS // 2).lose = lambda sent: (
        isinstance(sent.message, m.Chunk) and sent.message.number > 1
    )
    assert base.radio.is_catching_up(air.run_for(FETCHING_MS - 1).now_ms)


def test_it_does_not_wait_for_ever_for_a_plan_that_cannot_be_fetched_and_its_own_then_wins():
    air, base = restarted(b"")
    air.lose = lambda sent: isinstance(sent.message, m.Chunk)
    assert base.radio.is_catching_up(air.run_for(FETCHING_MS - 1).now_ms)
    assert not base.radio.is_catching_up(air.run_for(1).now_ms)
    air.lose, other = lambda sent: False, Random(9).randbytes(200)
    base.radio.publish(air.now_ms, compiled("totals").plan, other)
    assert held_by_all(air.run_for(60_000)) == other


def test_it_learns_from_its_neighbours_that_the_air_is_bursty():
    for is_bursty in (True, False):
        air, base = restarted(PLAN, is_bursty=is_bursty)
        air.run_for(4_000)
        assert base.radio.heard_flood == m.Flood(70, is_bursty, serial=2)


def test_two_floods_in_one_second_have_different_stamps():
    air, base = restarted(PLAN)
    base.radio.flood(air.now_ms, flood := base.radio.next_flood(air.now_ms, is_bursty=False))
    assert base.radio.next_flood(air.now_ms, is_bursty=False).stamp_s > flood.stamp_s


def test_a_neighbour_that_does_not_take_a_dispatch_is_reported():
    air, base = restarted(PLAN)
    air.run_for(4_000).crash(1)
    base.radio.send(air.now_ms, 1, m.Dispatch(air.now_ms, 0, True, m.Branch(m.Order(ping=True), {})))
    air.run_for(15_000)
    assert base.broken == [m.Broken(0, 1, pinged=True)]
