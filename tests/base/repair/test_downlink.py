import numpy as np

from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.topology import Topology
from meshjoin.base.repair.downlink import Downlink
from meshjoin.net.link import MAX_FRAMES
from meshjoin.wire import codec
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import Alive, Bounded, Order, Request
from tests.base.health.road import DEPLOYMENT, GAUGE, PROBE, SIZE, monitor
from tests.support.mesh import deployment_of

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


def test_pings_go_apart_from_other_orders_and_no_two_dispatches_share_a_name():
    sent = send(Downlink(DEPLOYMENT), 0, {3: Order(ping=True), GAUGE: ASK}, suspect=[3])
    assert {(*each.orders, each.dispatch.is_ping) for each in sent} == {(3, True), (GAUGE, False)}
    assert len({each.dispatch.issued_ms for each in sent}) == 2


def asked_in_each_wave(is_answered):
    size = len(CROWD.stations)
    downlink, reach, counts = Downlink(CROWD), Monitor(Topology(CROWD), size).reach, []
    for now_ms in range(0, 300_000, 60_000):
        downlink.expire(now_ms)
        sent = downlink.send(now_ms, dict.fromkeys(range(2, size), ASK), reach, np.ones(size), 0)
        assert not downlink.send(now_ms, dict.fromkeys(range(2, size), ASK), reach, np.ones(size), 0)
        counts.append(sum(len(each.orders) for each in sent))
        for index in downlink.awaited() if is_answered else ():
            downlink.answered(now_ms + 1_000, index, ANSWER)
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


def test_orders_with_bands_of_many_columns_are_spread_over_dispatches_that_fit_a_packet():
    size = len(CROWD.stations)
    orders = {index: Order(band=((-20_000, 20_000 + index),) * 32) for index in range(2, size)}
    outgoing = Downlink(CROWD).send(0, orders, Monitor(Topology(CROWD), size).reach, np.ones(size), 0)
    longest_bytes = max(len(codec.encode(each.dispatch, 0)) for each in outgoing)
    assert longest_bytes <= MAX_FRAMES * (CROWD.settings.radio.payload_bytes - 1)


def expired_s(indexes, frames_until_s, wave_until_s=0):
    """When the first of these requests is given up, while their branch delivers other frames until then."""
    size, downlink = len(CROWD.stations), Downlink(CROWD)
    short = Order(request=Request(0, 300_000, NOTHING))
    downlink.send(0, dict.fromkeys(indexes, short), Monitor(Topology(CROWD), size).reach, np.ones(size), 0)
    for now_s in range(120):
        downlink.is_narrow = now_s < wave_until_s
        if now_s < frames_until_s:
            downlink.note_frame(1000 * now_s, 1)
        if downlink.expire(1000 * now_s):
            return now_s
    return None


def test_a_crowd_is_not_asked_again_while_its_branch_still_delivers_but_is_not_awaited_for_ever():
    crowd = range(2, 42)
    assert expired_s(crowd, 0) < 15 and 30 < expired_s(crowd, 30) < 40 < expired_s(crowd, 120) < 50


def test_nor_while_a_wave_has_the_air():
    assert expired_s(range(2, 42), 0, wave_until_s=25) == 25


def test_a_few_are_asked_again_as_soon_as_ever():
    assert expired_s([2, 3], 120) == expired_s([2, 3], 0)
