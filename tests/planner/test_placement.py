"""Where each block is joined, as a pure choice."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.deployment import History
from meshjoin.planner.compiler import compile_plan, rolling_in
from meshjoin.planner.placement import peaks, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.wire.plan import NO_LEAD, Mode, Peak
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, deployment_of, query, summary
from tests.support.snapshots import WORKLOAD, queries_of

HOURLY = "SELECT node, sum(mm) FROM rain GROUP BY node"


def placed(*statements, strategy="auto", round_ms=30_000, workload=WORKLOAD):
    queries = queries_of(*statements, deployment=workload.deployment)
    return list(place(workload, queries, Strategy(strategy), round_ms).values())


@pytest.mark.parametrize("strategy", Strategy)
def test_each_strategy_joins_where_it_says(strategy):
    at_base = {"at-base": [Mode.BAND, Mode.FILTER, Mode.FILTER]}.get(strategy, [Mode.FILTER] * 3)
    blocks = placed(FLASH_FLOOD, FLAGS, TOTAL, strategy=strategy)
    in_mesh = [Mode.MATCHES, Mode.FLAGS, Mode.TOTALS]
    assert [each.mode for each in blocks] == (in_mesh if strategy.joins_in_mesh else at_base)
    assert {each.is_unfiltered for each in blocks} == {strategy == Strategy.SHIP_ALL}


@pytest.mark.parametrize(
    "window",
    [
        "TUMBLING (SIZE 5 MINUTES)",
        "TUMBLING (SIZE 61 SECONDS)",
        "HOPPING (SIZE 1 MINUTE, ADVANCE BY 30 SECONDS)",
    ],
)
def test_a_long_or_a_hopping_window_is_joined_by_digests(window):
    [block] = placed(sql := TOTAL.replace("TUMBLING (SIZE 30 SECONDS)", window), strategy="path")
    [planned] = queries_of(sql).values()
    assert (block.mode, block.window_ms, block.advance_ms) == (
        Mode.TOTALS,
        planned.size_ms,
        planned.advance_ms,
    )


@pytest.mark.parametrize(
    ("select", "where", "size_s", "advance_s", "expected_s"),
    [
        ("DISTINCT s.node", "r.mm > 8", 120, 30, (30, 60)),
        ("DISTINCT s.node", "r.mm > s.saturation", 120, 30, (30, 0)),
        ("DISTINCT s.node", "r.mm > s.saturation", 600, 60, (60, 300)),
        ("count(*)", "r.mm > s.saturation", 600, 300, (300, 0)),
        ("count(*)", "r.mm > s.saturation", 900, 300, (300, 300)),
        ("count(*)", "r.mm > 8", 3_600, 3_600, (300, 300)),
        ("count(*)", "r.mm > 8", 86_400, 86_400, (3_600, 3_600)),
    ],
)
def test_its_steps_and_slices_bound_what_a_source_loses(select, where, size_s, advance_s, expected_s):
    window = f"HOPPING (SIZE {size_s} SECONDS, ADVANCE BY {advance_s} SECONDS)"
    [block] = placed(query("q", select, where).replace("TUMBLING (SIZE 30 SECONDS)", window), strategy="path")
    assert (block.advance_ms // 1000, block.slice_ms // 1000) == expected_s


def test_but_not_by_bags_that_no_node_could_hold():
    sums = (query("q", "count(*)", "r.mm > s.saturation", size_s=size_s) for size_s in (600, 86_400))
    assert [placed(sql, strategy="path")[0].mode for sql in sums] == [Mode.TOTALS, Mode.FILTER]


def test_so_many_bags_that_they_would_outweigh_the_readings_are_all_joined_at_the_base():
    bags = [query(f"q{n}", "count(*)", f"r.mm > s.saturation + {n}", size_s=90) for n in range(12)]
    workload = Workload(deployment_of("base", "relay", "relay", "rain soil soil", "rain soil soil"))
    assert [{each.mode for each in placed(*some, workload=workload)} for some in (bags[:1], bags)] == [
        {Mode.TOTALS},
        {Mode.FILTER},
    ]


def test_a_rolling_join_that_the_mesh_runs_stays_there_when_another_query_brings_all_the_readings():
    long = query("long", "count(*)", size_s=3_600)
    alone, queries = (
        queries_of(long),
        queries_of(long, *(summary(t, f"SELECT * FROM {t}") for t in ("rain", "soil"))),
    )
    log = compile_plan(WORKLOAD, place(WORKLOAD, alone, Strategy.AUTO, 30_000), 30_000, (), b"").log
    for running, mode in ((b"", Mode.FILTER), (log, Mode.TOTALS)):
        staying = rolling_in(WORKLOAD, queries, {0: running})
        assert (
            next(iter(place(WORKLOAD, queries, Strategy.AUTO, 30_000, staying=staying).values())).mode == mode
        )


@pytest.mark.parametrize("round_ms", [15_000, 20_000, 30_000])
@pytest.mark.parametrize("size_s", [25, 45, 60])
def test_a_window_of_up_to_a_minute_is_joined_in_the_mesh_however_short_the_round(size_s, round_ms):
    statements = (sql.replace("30 SECONDS", f"{size_s} SECONDS") for sql in (FLASH_FLOOD, FLAGS, TOTAL))
    assert [(each.mode, each.window_ms) for each in placed(*statements, round_ms=round_ms)] == [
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
        (HOURLY, "TUMBLING (SIZE 285 SECONDS)", (Mode.FILTER, 0, False)),  # it would end in mid-round
        (HOURLY, "TUMBLING (SIZE 615 SECONDS)", (Mode.TOTALS, 615_000, True)),  # too long to fetch
    ],
)
def test_one_table_is_summed_up_at_the_source_in_panes(select, window, expected):
    [block] = placed(summary("q", select, window))
    assert (block.mode, block.window_ms, block.by_source) == expected


def test_nothing_is_joined_in_the_mesh_whose_readings_other_queries_bring_to_the_base():
    everything = [summary(table, f"SELECT * FROM {table}") for table in ("rain", "soil")]
    assert [placed(TOTAL, *others)[0].mode for others in (everything[:1], everything)] == [
        Mode.TOTALS,
        Mode.FILTER,
    ]


def test_nor_if_a_join_at_the_base_brings_them_or_all_but_a_stray_one():
    deployment = deployment_of("base", "rain rain " + "soil " * 12, "relay", "soil")
    near, far = query("near", None, "TRUE", size_s=7_200), query("far", "count(*)", within_m=400)
    assert placed(far, near, workload=Workload(deployment))[0].mode == Mode.FILTER
    filtered = query("near", "count(*)", size_s=120)
    assert placed(far, filtered, workload=Workload(deployment))[0].mode == Mode.TOTALS


@pytest.mark.parametrize("strategy", ["auto", "at-base"])
def test_followers_sleep_through_a_long_window_only_if_their_readings_could_be_fetched_in_time(strategy):
    workload = Workload(deployment_of("base", "rain " + "soil " * 30))
    leads = [
        placed(query(size_s=60 * minutes), strategy=strategy, workload=workload)[0].lead
        for minutes in (5, 20, 60)
    ]
    assert leads == [0, 0, NO_LEAD]


@pytest.mark.parametrize(("wet", "lead"), [(None, NO_LEAD), (200, NO_LEAD), (100, 0)])
def test_nor_does_a_crowd_through_five_minutes_unless_history_shows_that_few_are_wet_before_rain(wet, lead):
    deployment = deployment_of("base", "rain " + "soil " * 200)
    soil = np.where(np.arange(200) < (wet or 0), 970, 400)
    history = {"rain": History([1], [0], ([0],)), "soil": History(np.arange(2, 202), [0] * 200, (soil,))}
    workload = Workload(replace(deployment, history=history if wet else {}))
    sql = query(size_s=300, within_m=9_000)
    [at_base], [auto] = (placed(sql, strategy=each, workload=workload) for each in ("at-base", "auto"))
    assert at_base.lead == lead
    assert auto.lead == lead or (auto.mode, auto.lead) == (Mode.MATCHES, NO_LEAD)  # by digests, all speak


def test_or_if_the_air_is_so_bursty_that_they_would_not_last_the_season_awake():
    workload = Workload(deployment_of("base", "rain " + "soil " * 30))
    queries = queries_of(query(size_s=3_600), deployment=workload.deployment)
    assert [
        each.lead for each in place(workload, queries, Strategy.AUTO, 30_000, is_bursty=True).values()
    ] == [0]


def test_the_smaller_table_leads_and_only_if_it_has_a_predicate_to_wake_the_other_by():
    for columns, lead in (("rain soil soil soil", 0), ("rain rain rain soil", 1)):
        assert placed(FLASH_FLOOD, workload=Workload(deployment_of("base", columns)))[0].lead == lead
    assert placed(query(where="r.mm > s.saturation"))[0].lead == NO_LEAD


def regions(road, selectivity):
    """Gauges and probes at the two ends of a road, and a past in which they seldom or often matched."""
    deployment, times = deployment_of("base", "rain rain", *["relay"] * road, "soil soil"), np.arange(100)
    history = {}
    for table, values in (("rain", 0 * times), ("soil", np.where(times < 100 * selectivity, 0, 900))):
        nodes = [station.node for station in deployment.stations if station.kind == table]
        history[table] = History(np.repeat(nodes, 100), np.tile(times, 2), (np.tile(values, 2),))
    return Workload(replace(deployment, history=history))


@pytest.mark.parametrize(
    ("road", "selectivity", "mode"), [(8, 0.02, Mode.BAND), (8, 0.9, Mode.MATCHES), (0, 0.02, Mode.MATCHES)]
)
def test_only_rare_matches_between_distant_regions_are_left_to_bands(road, selectivity, mode):
    sql = query(where="r.mm = s.saturation", within_m=9_000)
    assert placed(sql, workload=regions(road, selectivity))[0].mode == mode


def peaks_of(*statements):
    queries = queries_of(*statements)
    return peaks(WORKLOAD, queries, place(WORKLOAD, queries, Strategy.AUTO, 30_000), 30_000)


def test_a_table_is_thinned_to_its_peaks_only_if_that_is_enough_for_every_query():
    def flags(**options):
        return query("other", select="DISTINCT r.node", **options)

    assert peaks_of(FLAGS) == (Peak(0, 1, 30_000), Peak(1, 1, 30_000))
    assert peaks_of(FLAGS, flags(where="r.mm > 2 AND s.saturation < 10")) == (
        Peak(0, 1, 30_000),
        Peak(1, 0, 30_000),
    )
    assert peaks_of(FLAGS, flags(size_s=60)) == peaks_of(FLAGS) and peaks_of(flags(size_s=300)) == ()
    assert peaks_of(FLAGS, flags(size_s=45)) == (Peak(0, 1, 15_000), Peak(1, 1, 15_000))
    assert peaks_of(FLAGS, flags(size_s=31)) == peaks_of(FLAGS, FLASH_FLOOD) == ()
    assert peaks_of(FLAGS, TOTAL) == (Peak(0, 0, 30_000), Peak(1, 0, 30_000))
