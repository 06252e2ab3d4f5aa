"""What the base sends, and when, while no answer comes unless a test gives one. Times are in seconds."""

from types import SimpleNamespace

import numpy as np
import pytest

from meshjoin.base.repair.needs import CROWD, FEW_SOURCES, NOTHING_LACKING, Lacking
from meshjoin.base.round import HUSH_MS
from meshjoin.planner.mesh import route
from meshjoin.wire.messages import Bounded
from tests.base.crowd import GAUGES, RELAYS, SIZE, needs
from tests.support.scheduling import END_S, ROUND_S, WAVE_S, Station

FEW, OTHERS = GAUGES[:3], GAUGES[3:]
OLD = 0, 30_000


@pytest.fixture
def base(tmp_path):
    return Station(tmp_path)


def test_with_nothing_lacking_nothing_is_sent(base):
    base.run_to(END_S + 4 * ROUND_S)
    assert base.radio.orders == base.radio.called == []


def test_whatever_can_wait_leaves_the_air_to_the_wave_from_just_before_its_round_ends_until_it_is_in(base):
    base.backlog = needs(FEW, *OLD)
    base.run_to(END_S + 3 * ROUND_S, lambda: base.controller.reconciler.repeat_parent(1))
    into_round_s = [at_s % ROUND_S for at_s, *_ in base.radio.orders]
    assert min(into_round_s) == WAVE_S and max(into_round_s) < ROUND_S - HUSH_MS / 1000
    assert base.requests() and base.parents()


def test_so_do_most_requests_when_there_are_many(base):
    base.lack(GAUGES, END_S - ROUND_S, span_s=290)
    during = len(base.run_to(END_S + WAVE_S).requests())
    assert 2 * during < len(base.run_to(END_S + WAVE_S + 0.2).requests())


def test_a_roll_call_that_goes_on_and_on_does_not_keep_requests_to_a_trickle(tmp_path):
    def asked(called_s):
        (folder := tmp_path / str(called_s)).mkdir()
        base = Station(folder).run_to(END_S + 10)
        base.lack(GAUGES, span_s=290)
        base.scheduler.step(base.now_ms, base.lacking, dict, called_s and 1000 * called_s)
        return len(base.requests())

    assert 2 * asked(END_S + 5) < asked(END_S - 40) == asked(None)


def test_a_few_requests_do_not_wait_for_the_wave(base):
    base.lack(FEW, END_S - ROUND_S)
    assert sorted(base.run_to(END_S + 1).requests()) == [(END_S, gauge) for gauge in FEW]


def test_a_source_whose_batch_is_only_slow_is_not_asked_until_the_wave_is_in(base):
    base.due = FEW
    base.lack(FEW)
    assert sorted(base.run_to(END_S + WAVE_S + 1).requests()) == [(END_S + WAVE_S, gauge) for gauge in FEW]


def test_nor_are_many_while_batches_keep_coming_unless_it_is_their_last_chance(base):
    base.due = GAUGES
    base.lack(GAUGES, deadline_s=END_S + 40)
    base.run_to(END_S + 28, lambda: base.round.note_batch(base.now_ms, base.round.end_ms, [1]))
    assert END_S + 15 < base.radio.called[0][0] < END_S + 28 and not base.requests()


@pytest.mark.parametrize("end_s", [END_S, END_S - ROUND_S])
def test_nor_even_a_few_while_a_late_wave_trickles_in_and_nothing_has_failed(base, end_s):
    base.due = FEW
    base.controller.statistics.spoke_ms[:] = 1000 * (end_s - ROUND_S)
    base.lack(FEW, end_s)
    base.run_to(END_S + 14, lambda: base.round.note_batch(base.now_ms, 1000 * end_s, []))
    assert base.run_to(END_S + 17).requests() == [] and base.run_to(END_S + 22).requests()


@pytest.mark.parametrize(
    ("lacking", "hours", "wait_s"), [(OTHERS[:FEW_SOURCES], 4, 0), (OTHERS, 1, 20)], ids=["few", "crowd"]
)
def test_orders_that_repair_the_tree_go_although_requests_have_filled_their_window(
    base, lacking, hours, wait_s
):
    base.lacking = Lacking(needs(lacking, 0, 3_600_000 * hours), {}, 1000 * (END_S + 60), {})
    assert 0 < len(base.run_to(END_S + WAVE_S + 1).requests()) < len(lacking)
    for gauge in FEW:
        base.controller.reconciler.repeat_parent(gauge)
    on_the_way = {hop for gauge in FEW for hop in route(base.controller.parent, gauge)[:-1]}
    due_s = END_S + WAVE_S + 1 + wait_s
    assert set(base.run_to(due_s + 1).parents()) == {(due_s, hop) for hop in on_the_way}
    assert len([node for _, node in base.parents() if node in FEW]) == len(FEW)


def test_many_such_orders_do_not_set_out_when_they_could_not_arrive_before_the_next_wave(base):
    base.run_to(END_S + 22).controller.reconciler.repairing_since_ms = base.now_ms
    for gauge in GAUGES:
        base.controller.reconciler.repeat_parent(gauge)
    assert base.run_to(END_S + ROUND_S + WAVE_S + 1).parents()[0][0] == END_S + ROUND_S + WAVE_S


def move(base, indexes):
    """Each is owed a parent, though the one that it has still works."""
    reconciler = base.controller.reconciler
    reconciler.note_placed(0, range(SIZE))
    for index in indexes:
        reconciler.repeat_parent(index)


def test_parents_that_can_wait_go_in_lots_and_yield_to_a_lacking_crowd(base):
    move(base, GAUGES[:40])
    base.lack(GAUGES[: 2 * FEW_SOURCES])
    assert not base.run_to(END_S + 19).parents()
    lot = base.run_to(END_S + 21).parents()
    assert {node for _, node in lot} >= set(FEW), "or they would starve"
    base.lacking = NOTHING_LACKING
    base.controller.reconciler.repeat_parent(GAUGES[-1])
    assert base.run_to(END_S + ROUND_S + 10).parents() == lot
    for issued_ms in list(base.downlink._recent):
        base.downlink.placed(issued_ms, GAUGES)
    assert GAUGES[-1] in {node for _, node in base.run_to(END_S + ROUND_S + 11).parents()}


@pytest.mark.parametrize("rebooted", [CROWD, CROWD + 1])
def test_a_crowd_with_no_parents_gets_them_first_even_in_a_last_chance(base, rebooted):
    move(base, GAUGES[-20:])
    for gauge in GAUGES[:rebooted]:
        base.controller.reconciler.on_unplaced(gauge)
    base.lack(GAUGES[: 2 * FEW_SOURCES], deadline_s=END_S + 17)
    served = {node for _, node in base.run_to(END_S + 21).parents()} - set(RELAYS)
    assert served == (set(GAUGES[:rebooted]) if rebooted > CROWD else set())


def test_an_orphan_is_served_once_the_wave_is_in_and_takes_no_others_along(base):
    move(base, GAUGES)
    reconciler, tree = base.controller.reconciler, base.controller.parent
    dead = next(relay for relay in RELAYS if relay != tree[FEW[0]])
    repaired = [tree[FEW[0]] if above == dead else above for above in tree]
    reconciler.parent = [*repaired[: FEW[0]], dead, *repaired[FEW[0] + 1 :]]
    reconciler.follow(base.now_ms, SimpleNamespace(parent=repaired, bands=None), 0, np.zeros(SIZE, bool))
    base.scheduler.monitor.broken(base.now_ms, 0, dead, False)
    assert not base.run_to(END_S + WAVE_S).parents()
    assert {node for _, node in base.run_to(END_S + WAVE_S + 0.2).parents()} == {FEW[0], tree[FEW[0]]}


def test_when_there_is_no_room_for_all_the_window_with_the_first_deadline_is_asked_for_first(base):
    first = needs(GAUGES[-5:], 0, 3_600_000)
    base.lacking = Lacking(needs(GAUGES, 0, 3_600_000), first, 1000 * (END_S + 60), {})
    base.run_to(END_S + WAVE_S + 0.2)
    assert first.keys() <= {node for _, node in base.requests()} < set(GAUGES)


def test_a_source_is_flooded_only_once_its_routed_request_has_stalled(base):
    base.lack(FEW[:1])
    base.run_to(END_S + 25)
    (asked_s, _), (called_s, called) = base.requests()[0], base.radio.called[0]
    assert called == FEW[0] and asked_s + 3 < called_s < asked_s + 15


def test_one_that_answers_is_never_flooded(base):
    base.lack(FEW[:1])
    base.run_to(END_S + 2).downlink.answered(base.now_ms, FEW[0], Bounded(FEW[0], 0, base.now_ms, ()))
    base.lacking = NOTHING_LACKING
    assert len(base.run_to(END_S + 60).requests()) == 1 and base.radio.called == []


def test_the_backlog_goes_as_soon_as_the_wave_is_in_if_no_live_window_needs_the_air(base):
    base.backlog = needs(FEW, *OLD)
    assert sorted(base.run_to(END_S + WAVE_S + 1).requests()) == [(END_S + WAVE_S, gauge) for gauge in FEW]


def test_the_backlog_gives_way_to_live_windows_but_has_its_turn_in_every_round(base):
    base.run_to(END_S + 10)
    base.backlog = needs(FEW, *OLD)
    base.run_to(END_S + 10 + 5 * ROUND_S, lambda: base.lack(OTHERS, base.now_ms // 1000, 1_000))
    turns_s = sorted({END_S + 10, *(at_s for at_s, _ in base.requests(start_ms=OLD[0])), base.now_ms / 1000})
    assert turns_s[1] > END_S + 20 and np.diff(turns_s).max() <= ROUND_S + WAVE_S + HUSH_MS / 1000


def test_while_a_wave_is_lacking_the_share_of_the_overdue_is_not_spent_on_a_district_that_returns(base):
    base.backlog = needs(FEW, *OLD)
    base.run_to(end_s := END_S + 5 * ROUND_S)
    for gauge in FEW:
        base.downlink.answered(base.now_ms, gauge, Bounded(0, *OLD, ()))
    base.radio.orders.clear()
    base.backlog = needs(GAUGES, *OLD)
    base.lack(OTHERS, end_s, end_s + 60)
    base.due = OTHERS
    assert {gauge for _, gauge in base.run_to(end_s + 15).requests(start_ms=OLD[0])} == set(FEW)


def test_a_source_that_a_report_may_rightly_name_is_asked_with_the_backlog(base):
    base.lacking = NOTHING_LACKING._replace(excused=needs(FEW, *OLD))
    assert {at_s for at_s, _ in base.run_to(END_S + WAVE_S + 1).requests()} == {END_S + WAVE_S}


@pytest.mark.parametrize(("spoke_s", "until_s"), [(30, END_S), (END_S - 2 * ROUND_S, END_S - ROUND_S)])
def test_a_few_sources_that_send_no_batches_are_asked_for_the_latest_round_too(base, spoke_s, until_s):
    base.controller.statistics.spoke_ms[FEW] = 1000 * spoke_s
    base.lack(FEW, end_s=END_S - ROUND_S, deadline_s=END_S + 30)
    base.run_to(END_S + 10)
    assert {order.request.end_ms for *_, order in base.radio.orders if order.request} == {1000 * until_s}


def test_a_few_sources_behind_suspects_are_asked_without_waiting_for_those_to_be_cleared(base):
    base.scheduler.monitor.end_roll_call(base.now_ms, np.array(GAUGES[:16]))
    base.lack(far := GAUGES[-3:])
    assert {node for _, node in base.run_to(END_S + 6).requests()} == set(far)


def test_those_that_answered_the_roll_call_are_asked_first_and_apart(base):
    base.run_to(END_S + 10).lack(GAUGES[:8])
    base.scheduler.monitor.heard(base.now_ms, [*RELAYS, *GAUGES[4:8]])
    base.scheduler.step(base.now_ms, base.lacking, dict, base.now_ms - 1_000)
    asked = [set(flight.orders) for flight in base.downlink._flights.values()]
    assert asked[0] <= set(GAUGES[4:8])
    assert all(each <= set(GAUGES[:4]) or each <= set(GAUGES[4:8]) for each in asked)


def test_the_backlog_gives_way_to_a_roll_call_for_half_a_minute_and_not_for_all_the_hellos(base):
    base.backlog, base.called_ms = needs(FEW, *OLD), 1000 * END_S
    answer = Bounded(0, *OLD, ())

    def answer_all():
        for gauge in FEW:
            base.downlink.answered(base.now_ms, gauge, answer)

    turns_s = {at_s for at_s, _ in base.run_to(END_S + 2 * ROUND_S, answer_all).requests()}
    first = {at_s for at_s in turns_s if at_s < END_S + ROUND_S}
    assert len(first) == 1 and len(turns_s - first) > 5


def test_nobody_is_asked_for_a_hello_while_a_roll_call_may_bring_it(base):
    del (topology := base.scheduler.monitor.topology).hellos[FEW[0]]
    topology.is_known[FEW[0]] = False
    base.called_ms = 1000 * END_S
    assert not base.run_to(END_S + 2 * ROUND_S).radio.orders
    base.called_ms = None
    assert any(order.introduce for *_, order in base.run_to(END_S + 3 * ROUND_S).radio.orders)


def test_on_bursty_links_the_last_chance_does_not_pile_repeats_onto_a_request_that_may_be_in_a_burst(base):
    base.scheduler.monitor.bursts.is_bursty = base.downlink.is_bursty = True
    base.run_to(END_S + 5).lack(FEW[:1], deadline_s=END_S + 22)
    times_s = [at_s for at_s, _ in base.run_to(END_S + 22).requests()]
    assert len(times_s) > 1 and min(np.diff(times_s)) > 7


def test_no_old_readings_are_asked_for_while_more_of_a_wave_is_lacking_than_the_air_carries(
    base, monkeypatch
):
    monkeypatch.setattr("meshjoin.base.repair.backlog.MOST_READ", len(OTHERS) - 1)
    base.backlog, base.due = needs(FEW, *OLD), OTHERS
    base.lack(OTHERS)
    assert not base.run_to(END_S + 25).requests(start_ms=OLD[0])
    base.lacking = NOTHING_LACKING
    assert base.run_to(END_S + 40).requests(start_ms=OLD[0])


def test_nor_while_a_window_that_has_had_half_of_its_time_lacks_more_than_a_few(base):
    base.lack(OTHERS[: FEW_SOURCES + 1], END_S - ROUND_S, END_S + 29)
    base.backlog = needs(FEW, *OLD)
    assert not base.run_to(END_S + 12).requests(start_ms=OLD[0])
