"""The pages of a flooded request, and what is concluded when they are ignored."""

from functools import reduce
from operator import or_
from random import Random

import numpy as np

from meshjoin.base.repair.flooded import INSISTENT_FLOODS, MOST_BYSTANDERS, MOST_PAGES, FloodedRequests
from meshjoin.deployment import Radio
from meshjoin.planner.workload import Workload
from meshjoin.wire import codec
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import Flood
from meshjoin.wire.sets import members
from tests.base.crowd import COLUMNS, GAUGES, SIZE, WORKLOAD, monitor, needs
from tests.support.mesh import FLASH_FLOOD, deployment_of, join_of
from tests.support.offline import workload_of

END_MS, GAUGE = 300_000, GAUGES[0]
NEVER_HEARD, NOBODY = np.full(SIZE, -1), np.zeros(SIZE, bool)
REACH = monitor().reach
LARGE = workload_of(*["rain " * 30] * 30)


def call(flooded, now_ms, stations, reachable=NOBODY, start_ms=END_MS - 30_000):
    reach = REACH._replace(reachable=reachable)
    return flooded.pages(now_ms, Flood(now_ms // 1000), needs(stations, start_ms, END_MS), reach, END_MS)


def named(pages, workload=WORKLOAD):
    return set(workload.station_of[members(reduce(or_, (page.sources for page in pages)))].tolist())


def test_a_whole_district_is_named_in_one_frame_and_nobody_else():
    pages = call(FloodedRequests(WORKLOAD), END_MS, GAUGES[20:])
    assert len(pages) == 1 and named(pages) == set(GAUGES[20:])
    assert (pages[0].start_ms, pages[0].end_ms) == (END_MS - 30_000, END_MS)


def test_it_never_asks_for_a_long_span_because_its_answers_have_no_flow_control():
    [page] = call(FloodedRequests(WORKLOAD), END_MS, GAUGES, start_ms=0)
    assert page.end_ms == END_MS and page.end_ms - page.start_ms <= 120_000


def test_a_source_that_ignores_floods_does_not_make_a_crowd_send_its_longer_span():
    def span_ms(others):
        flooded, reach = FloodedRequests(WORKLOAD), REACH._replace(reachable=NOBODY)
        call(flooded, END_MS - 20_000, [GAUGE])
        call(flooded, END_MS - 10_000, [GAUGE])
        wanted = needs(others, END_MS - 30_000, END_MS) | needs([GAUGE], END_MS - 120_000, END_MS)
        [page] = flooded.pages(END_MS, Flood(END_MS // 1000), wanted, reach, END_MS)
        return page.end_ms - page.start_ms

    assert (span_ms(GAUGES[1:21]), span_ms(GAUGES[1:4])) == (30_000, 120_000)


def test_sources_that_are_too_scattered_for_one_flood_take_turns_and_few_others_are_made_to_answer():
    flooded, scattered, seen = FloodedRequests(LARGE), set(Random(1).sample(range(1, 901), 200)), set()
    reachable = ~np.isin(np.arange(901), list(scattered))
    assert not flooded.is_compact(sorted(scattered), reachable)
    for now_ms in range(END_MS, END_MS + 80_000, 10_000):
        pages = call(flooded, now_ms, scattered, reachable)
        assert len(pages) <= MOST_PAGES and len(named(pages, LARGE) - scattered) <= MOST_BYSTANDERS
        assert max(len(codec.encode(page, now_ms)) for page in pages) <= 40
        seen |= named(pages, LARGE)
    assert seen >= scattered


def test_floods_are_spaced_and_a_roll_call_counts_as_one():
    call(flooded := FloodedRequests(WORKLOAD), END_MS, [GAUGE])
    assert not flooded.is_ready(END_MS + 2_000) and flooded.is_ready(END_MS + 10_000)
    flooded.note_roll_call(END_MS + 10_000)
    assert not flooded.is_ready(END_MS + 12_000)


def verdicts(*answering):
    """After each of several floods for two gauges, of which these answer every one."""
    flooded, heard_ms = FloodedRequests(WORKLOAD), NEVER_HEARD.copy()
    for now_ms in range(END_MS, END_MS + 15_000 * INSISTENT_FLOODS, 15_000):
        call(flooded, now_ms, GAUGES[:2])
        heard_ms[list(answering)] = now_ms + 500
        assert not len(flooded.unanswered(now_ms + 1_000, heard_ms)), "it is too soon"
        yield flooded.unanswered(now_ms + 15_000, heard_ms).tolist()


def test_one_unanswered_flood_is_no_verdict_and_three_are_unless_others_are_answering():
    assert list(verdicts()) == [[], [], GAUGES[:2]]
    assert list(verdicts(GAUGES[1])) == [[], [], []]


def test_the_second_flood_for_a_source_is_thorough():
    call(flooded := FloodedRequests(WORKLOAD), END_MS, [GAUGE])
    assert flooded.needs_care([GAUGE], NEVER_HEARD) and not flooded.needs_care([GAUGE + 1], NEVER_HEARD)


def test_a_source_that_has_ignored_several_is_called_once_in_a_round_until_it_is_heard():
    flooded, heard_ms = FloodedRequests(WORKLOAD), NEVER_HEARD.copy()
    for number in range(INSISTENT_FLOODS):
        assert flooded.is_worth_calling(END_MS + 8_000 * number, heard_ms, END_MS)[GAUGE]
        call(flooded, END_MS + 8_000 * number, [GAUGE])
    assert not flooded.is_worth_calling(END_MS + 28_000, heard_ms, END_MS)[GAUGE]
    assert flooded.is_worth_calling(END_MS + 31_000, heard_ms, END_MS + 30_000)[GAUGE]
    heard_ms[GAUGE] = END_MS + 27_000
    assert flooded.is_worth_calling(END_MS + 28_000, heard_ms, END_MS)[GAUGE]


def test_bands_that_would_fill_most_of_a_packet_are_left_out_of_a_page(monkeypatch):
    workload = Workload(deployment_of("base", *COLUMNS, radio=Radio(payload_bytes=16)))
    monkeypatch.setattr(workload, "failing_bands", lambda joins: [((-20_000, 20_000),) * 32] * SIZE)
    joins = frozenset([join_of(FLASH_FLOOD, workload.deployment)])
    lacking = {s: need._replace(joins=joins) for s, need in needs([GAUGE, SIZE - 1], 0, END_MS).items()}
    pages = FloodedRequests(workload).pages(END_MS, Flood(END_MS // 1000), lacking, REACH, END_MS)
    assert {page.bands for page in pages} == {(NOTHING, NOTHING)}
