import numpy as np
import pytest

from meshjoin.base.backfill.downlink import Downlink
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.topology import Topology
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import Alive, Bounded, Order, Request
from tests.base.health.road import DEPLOYMENT, GAUGE, PROBE, SIZE, monitor
from tests.stories.mesh import deployment_of

ASK = Order(request=Request(0, 3_600_000, NOTHING))
ANSWER = Bounded(GAUGE, 0, 3_600_000, ((0, 80),))
CROWD = deployment_of("base", "relay", "rain " * 20, "rain " * 20)


def send(downlink, now_ms, orders, **trouble):
    return downlink.send(now_ms, orders, monitor(**trouble).reach, np.ones(SIZE), 0)


def hops_of(outgoing):
    """Of a dispatch to one node."""
    hops, branch = [outgoing.first_hop], outgoing.dispatch.branch
    while branch.onward:
        [(node, branch)] = branch.onward.items()
        hops.append(node)
    return hops


def test_an_order_is_awaited_until_it_is_answered_or_its_time_is_up():
    downlink = Downlink(DEPLOYMENT)
    send(downlink, 0, {GAUGE: ASK, PROBE: ASK})
    downlink.answered(500, GAUGE, ANSWER)
    assert downlink.expire(1_000) == {} and downlink.awaited().keys() == {PROBE}
    assert downlink.expire(20_000) == {PROBE: ASK} and not downlink.awaited()


def test_a_broken_link_frees_at_once_what_was_routed_over_it_and_nothing_else():
    downlink = Downlink(DEPLOYMENT)
    [outgoing] = send(downlink, 0, {GAUGE: ASK})
    first, second, _ = hops_of(outgoing)
    assert downlink.broken(100, 3 - first, second) == {}
    assert downlink.broken(100, first, second) == {GAUGE: ASK} and not downlink.awaited()


def test_a_reply_shows_its_whole_route_to_be_alive():
    downlink = Downlink(DEPLOYMENT)
    [outgoing] = send(downlink, 0, {GAUGE: ASK})
    assert downlink.hops_of(outgoing.dispatch.issued_ms, [GAUGE]) == set(hops_of(outgoing))
    assert downlink.hops_of(outgoing.dispatch.issued_ms, []) == set()


def test_probes_go_apart_from_other_orders_and_no_two_dispatches_share_a_name():
    sent = send(Downlink(DEPLOYMENT), 0, {3: Order(ping=True), GAUGE: ASK}, suspect=[3])
    assert {(*each.orders, each.dispatch.probe) for each in sent} == {(3, True), (GAUGE, False)}
    assert len({each.dispatch.issued_ms for each in sent}) == 2


def asked_in_each_wave(is_answered):
    size = len(CROWD.stations)
    downlink, reach, counts = Downlink(CROWD), Monitor(Topology(CROWD), size).reach, []
    for now_ms in range(0, 300_000, 60_000):
        downlink.expire(now_ms)
        sent = downlink.send(now_ms, dict.fromkeys(range(2, size), ASK), reach, np.ones(size), 0)
        assert not downlink.send(now_ms, dict.fromkeys(range(2, size), ASK), reach, np.ones(size), 0)
        counts.append(sum(len(each.orders) for each in sent))
        for station in downlink.awaited() if is_answered else ():
            downlink.answered(now_ms + 1_000, station, ANSWER)
    return counts


def test_the_window_grows_with_what_the_air_delivers_and_shrinks_but_never_shuts_when_it_does_not():
    first, *_, last = asked_in_each_wave(is_answered=True)
    assert first < last < 40
    first, *_, last = asked_in_each_wave(is_answered=False)
    assert 0 < last < first


def timeout_ms_after(round_trip_ms):
    downlink = Downlink(DEPLOYMENT)
    for now_ms in range(0, 600_000, 20_000):
        [outgoing] = send(downlink, now_ms, {GAUGE: ASK})
        downlink.expire(now_ms + round_trip_ms)
        downlink.answered(now_ms + round_trip_ms, GAUGE, ANSWER)
        downlink.finished(now_ms + round_trip_ms, outgoing.dispatch.issued_ms)
        downlink.expire(now_ms + 19_000)
    send(downlink, 600_000, {GAUGE: ASK})
    return next(ms for ms in range(0, 60_000, 100) if downlink.expire(600_000 + ms))


def test_the_timeout_follows_the_measured_round_trip():
    assert 500 < timeout_ms_after(500) < timeout_ms_after(3_000)


def test_even_where_every_reply_has_come_too_late():
    assert timeout_ms_after(12_000) > 12_000


def test_a_request_is_answered_only_by_evidence_within_its_span():
    downlink = Downlink(DEPLOYMENT)
    send(downlink, 0, {GAUGE: ASK, PROBE: Order(ping=True)})
    for fact in (Alive(GAUGE), ANSWER._replace(start_ms=3_600_000, end_ms=3_630_000)):
        downlink.answered(500, GAUGE, fact)
    downlink.answered(500, PROBE, Alive(PROBE))
    assert downlink.awaited().keys() == {GAUGE}


def test_the_backlogs_window_has_room_for_the_share_that_is_due():
    def spare_bytes(share):
        downlink = Downlink(CROWD)
        downlink.keep_up(dict.fromkeys(range(2, len(CROWD.stations)), ASK), share)
        return downlink.spare_bytes(25_000, is_starved=True)

    assert spare_bytes(0) < spare_bytes(0.5)


def test_the_backlog_waits_far_longer_for_a_large_answer_than_an_urgent_request_does():
    def timeout_ms(order, spare_bytes):
        downlink = Downlink(DEPLOYMENT)
        assert downlink.send(0, {GAUGE: order}, monitor().reach, np.ones(SIZE), 0, spare_bytes)
        return next(ms for ms in range(0, 60_000, 10) if downlink.expire(ms))

    urgent_ms, patient_ms = (timeout_ms(ASK, s) - timeout_ms(Order(ping=True), s) for s in (None, 1_000))
    assert 0 < 2 * urgent_ms < patient_ms


def given_up_after_ms(is_busy, **trouble):
    """A request that is never answered, while its first hop may go on handing the base other packets."""
    downlink = Downlink(DEPLOYMENT)
    [outgoing] = send(downlink, 100_000, {GAUGE: ASK}, **trouble)
    for now_ms in range(100_000, 200_000, 100):
        downlink.delivered_ms[outgoing.first_hop if is_busy else 3 - outgoing.first_hop] = now_ms
        if downlink.expire(now_ms):
            return now_ms - 100_000


def test_a_request_is_not_taken_for_lost_while_its_own_branch_is_busy_but_a_probe_is():
    assert (
        given_up_after_ms(is_busy=False) < 10_000 < PACKET_LIFE_MS < given_up_after_ms(is_busy=True) < 31_000
    )
    assert given_up_after_ms(True, suspect=[GAUGE]) == given_up_after_ms(False, suspect=[GAUGE])


@pytest.mark.parametrize(("later", "is_lost"), [(PROBE, True), (3, False)], ids=["as far", "nearer"])
def test_so_is_one_that_a_later_request_has_overtaken_from_as_far_along_that_branch(later, is_lost):
    downlink = Downlink(DEPLOYMENT)
    send(downlink, 0, {GAUGE: ASK}, down=[2])
    send(downlink, 1_000, {later: Order(ping=True)}, down=[2])
    downlink.answered(2_000, later, Alive(later))
    downlink.delivered_ms[1] = 20_000
    assert bool(downlink.expire(20_000)) == is_lost
