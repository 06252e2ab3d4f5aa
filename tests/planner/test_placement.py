"""Where each block is joined, as a pure choice."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.deployment import History
from meshjoin.node import fragments
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.costs import Costs
from meshjoin.planner.placement import options_of, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.wire.digest import ENDS, Keep
from meshjoin.wire.plan import NO_LEAD, Mode, Window
from tests.planner.snapshots import WORKLOAD, queries_of
from tests.stories.mesh import FLAGS, FLASH_FLOOD, TOTAL, deployment_of, query, summary

HOURLY = "SELECT node, sum(mm) FROM rain GROUP BY node"


def placed(*statements, strategy="auto", round_ms=30_000, workload=WORKLOAD):
    queries = queries_of(*statements, deployment=workload.deployment)
    return list(place(workload, queries, Strategy(strategy), round_ms).values())


@pytest.mark.parametrize("strategy", Strategy)
def test_each_strategy_joins_where_it_says(strategy):
    blocks = placed(FLASH_FLOOD, FLAGS, TOTAL, strategy=strategy)
    in_mesh = [Mode.MATCHES, Mode.FLAGS, Mode.TOTALS]
    assert [each.mode for each in blocks] == (in_mesh if strategy.joins_in_mesh else [Mode.FILTER] * 3)
    assert not any(each.is_at_base for each in blocks)
    assert {each.is_unfiltered for each in blocks} == {strategy == Strategy.SHIP_ALL}


@pytest.mark.parametrize(
    "window",
    [
        "TUMBLING (SIZE 5 MINUTES)",
        "TUMBLING (SIZE 61 SECONDS)",
        "HOPPING (SIZE 1 MINUTE, ADVANCE BY 30 SECONDS)",
    ],
)
def test_a_forced_path_joins_a_long_or_a_hopping_window_too(window):
    sql = TOTAL.replace("TUMBLING (SIZE 30 SECONDS)", window)
    [block], asked = placed(sql, strategy="path"), queries_of(sql)[1]
    assert (block.mode, block.window) == (Mode.TOTALS, Window(asked.size_ms, asked.advance_ms))
    assert bool(block.keeps) == (asked.size_ms > 60_000)


@pytest.mark.parametrize("round_ms", [15_000, 20_000, 30_000])
@pytest.mark.parametrize("size_s", [25, 45, 60])
def test_a_window_of_up_to_a_minute_can_be_joined_in_the_mesh_however_short_the_round(size_s, round_ms):
    statements = (sql.replace("30 SECONDS", f"{size_s} SECONDS") for sql in (FLASH_FLOOD, FLAGS, TOTAL))
    blocks = placed(*statements, strategy="path", round_ms=round_ms)
    assert [(each.mode, each.window.size_ms) for each in blocks] == [
        (mode, 1000 * size_s) for mode in (Mode.MATCHES, Mode.FLAGS, Mode.TOTALS)
    ]


@pytest.mark.parametrize(
    ("select", "window", "expected"),
    [
        (HOURLY, "TUMBLING (SIZE 1 HOUR)", (Mode.TOTALS, 3_600_000, True)),
        ("SELECT sum(mm) FROM rain", "TUMBLING (SIZE 30 SECONDS)", (Mode.TOTALS, 30_000, False)),
        (
            "SELECT sum(mm) FROM rain",
            "HOPPING (SIZE 1 HOUR, ADVANCE BY 25 MINUTES)",
            (Mode.TOTALS, 300_000, True),
        ),
        (HOURLY, "TUMBLING (SIZE 30 SECONDS)", (Mode.FILTER, 0, False)),  # no smaller than its three readings
        (HOURLY, "TUMBLING (SIZE 615 SECONDS)", (Mode.FILTER, 0, False)),  # it would end in mid-round
    ],
)
def test_one_table_is_summed_up_at_the_source_in_panes(select, window, expected):
    [block] = placed(summary("q", select, window))
    assert (block.mode, block.window.size_ms, block.by_source) == expected


def test_nothing_is_joined_in_the_mesh_whose_readings_other_queries_bring_to_the_base():
    everything = [summary(table, f"SELECT * FROM {table}") for table in ("rain", "soil")]
    assert [placed(TOTAL, *others)[0].mode for others in (everything[:1], everything)] == [
        Mode.TOTALS,
        Mode.FILTER,
    ]


def test_the_smaller_table_leads_and_only_if_it_has_a_predicate_to_wake_the_other_by():
    for columns, lead in (("rain soil soil soil", 0), ("rain rain rain soil", 1)):
        assert placed(FLASH_FLOOD, workload=Workload(deployment_of("base", columns)))[0].lead == lead
    assert placed(query(where="r.mm > s.saturation"))[0].lead == NO_LEAD


def regions(road, selectivity, each=100):
    """Gauges and probes at the two ends of a road, and a past in which they seldom or often matched."""
    deployment, times = (
        deployment_of("base", "rain " * each, *["relay"] * road, "soil " * each),
        np.arange(100),
    )
    history = {}
    for table, values in (("rain", 0 * times), ("soil", np.where(times < 100 * selectivity, 0, 900))):
        nodes = [station.node for station in deployment.stations if station.kind == table]
        history[table] = History(np.repeat(nodes, 100), np.tile(times, each), (np.tile(values, each),))
    return Workload(replace(deployment, history=history))


@pytest.mark.parametrize(
    ("road", "each", "selectivity", "mode"),
    [(8, 100, 0.02, Mode.BAND), (8, 100, 0.9, Mode.FILTER), (0, 10, 0.02, Mode.MATCHES)],
)
def test_only_rare_matches_between_distant_regions_are_left_to_bands(road, each, selectivity, mode):
    sql = query(where="r.mm = s.saturation", within_m=9_000)
    assert placed(sql, workload=regions(road, selectivity, each))[0].mode == mode


FIELD = Workload(deployment_of("base", *["rain soil soil " * 4] * 16))
ALL_PROBES = summary("probes", "SELECT * FROM soil")


@pytest.mark.parametrize(
    ("size_s", "others", "mode"),
    [(45, [], Mode.TOTALS), (30, [ALL_PROBES], Mode.TOTALS), (45, [ALL_PROBES], Mode.FILTER)],
)
def test_a_join_that_skips_rounds_does_not_hold_readings_that_go_home_anyway(size_s, others, mode):
    sql = query(select="sum(r.mm * s.saturation)", where="TRUE", within_m=60, size_s=size_s)
    assert placed(sql, *others, workload=FIELD)[0].mode == mode


def price_of(*statements):
    """Of the first, behind a filter."""
    options = options_of(
        FIELD, tuple(queries_of(*statements, deployment=FIELD.deployment).items()), Strategy.AUTO, 30_000
    )
    return Costs(FIELD, [each for own in options.values() for each in own], 30_000).bits(options[1, 0][-1:])


def test_a_follower_that_one_query_keeps_awake_sends_its_readings_for_the_others_too():
    neighbours = summary(
        "wet", "SELECT DISTINCT a.node FROM soil a JOIN soil b ON ST_DWithin(a.pos, b.pos, 60)"
    )
    assert price_of(query(where="r.mm > 8"), neighbours) > price_of(ALL_PROBES)


def test_a_join_stays_in_the_mesh_if_to_leave_would_save_next_to_nothing():
    sql = query(where="r.mm = s.saturation", within_m=9_000)
    assert placed(sql, workload=regions(8, 0.02, each=2))[0].mode == Mode.MATCHES


def test_a_join_that_is_forced_to_the_base_still_has_bands_and_digests():
    sql = query(where="r.mm = s.saturation", within_m=9_000)
    assert placed(sql, strategy="at-base", workload=regions(8, 0.02))[0].mode == Mode.BAND
    [flags] = placed(FLAGS, strategy="at-base")
    assert flags.is_at_base and flags.keeps == (Keep.GREATEST, Keep.GREATEST)


def digests_of(*statements):
    """For each kind that the sources make: its table, the seconds that it stands for, and what it keeps."""
    log, _ = compile_plan(
        WORKLOAD, place(WORKLOAD, queries_of(*statements), Strategy.PATH, 30_000), 30_000, b""
    )
    plan = fragments.load(log, WORKLOAD.deployment.settings)
    return [(each.kind.table, each.window.size_ms // 1000, each.kind.keep) for each in plan.digests]


def test_queries_share_a_digest_only_if_it_is_enough_for_each():
    def flags(**options):
        return query("other", select="DISTINCT r.node", **options)

    def peaks(*sizes_s):
        return [(table, size_s, Keep.GREATEST) for table in (0, 1) for size_s in sizes_s]

    assert digests_of(FLAGS) == digests_of(FLAGS, flags(where="r.mm > 2 AND s.saturation > 10")) == peaks(30)
    assert digests_of(FLAGS, flags(where="r.mm > 2 AND s.saturation < 10")) == [peaks(30)[0], (1, 30, ENDS)]
    assert all(digests_of(FLAGS, flags(size_s=size_s)) == peaks(30, size_s) for size_s in (31, 45, 60, 300))
    assert digests_of(FLAGS, TOTAL) == digests_of(FLAGS, FLASH_FLOOD) == [], "the readings are held anyway"
    sums = (query(select="sum(r.mm)", where=f"r.mm > {mm}", size_s=3_600) for mm in (1, 2))
    assert [table for table, *_ in digests_of(*sums)] == [0, 0, 1]


@pytest.mark.parametrize(("pairs", "mode"), [(4, Mode.MATCHES), (290, Mode.FILTER)])
def test_a_forced_path_gives_up_a_long_listing_only_if_all_the_tuples_would_not_be_home_in_time(pairs, mode):
    deployment = deployment_of("base", *["rain soil " * 2] * (pairs // 2))
    listings = query(where="r.mm < 100"), query("long", where="r.mm < 99", size_s=120)
    short, long = placed(*listings, strategy="path", workload=Workload(deployment))
    assert (short.mode, long.mode) == (Mode.MATCHES, mode)
