"""What is proposed for a rule never covers a reading that is beyond its tables, however they are joined."""

import pytest

from meshjoin.query.answers.covers import Purpose, proposed, stated
from meshjoin.query.model import QueryError
from tests.support.catchments import readings
from tests.support.ratings import LIMITED, OFF_THE_TOP, RATED, answerer

HOUR_MS = 3_600_000


def proposal(select, sign=1):
    text = answerer(select)
    return text, proposed(text, Purpose("v" if "v" in text.schema.names else None, sign, False))


def is_covered(text, covers, *reading):
    return covers is not None and not any(each.uncovered(text, readings(reading)) for each in covers)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM rain WHERE mm BETWEEN 3 AND 9",
        f"SELECT node FROM {LIMITED} WHERE mm > lim",
        f"SELECT node FROM {LIMITED} WHERE mm > 0 AND mm < lim",
        f"SELECT node, mm AS v FROM {LIMITED} WHERE mm >= lim AND mm < 500 AND grade >= 2",
        f"SELECT node FROM {LIMITED} WHERE mm < low OR mm > lim",
        f"SELECT node FROM {LIMITED} WHERE mm NOT BETWEEN low AND lim",
        f"SELECT node FROM {LIMITED} WHERE abs(mm - lim) > low",
        f"SELECT node, sum(mm) AS v FROM {LIMITED} GROUP BY node, lim HAVING v > lim",
        f"SELECT node, sum(mm) / max(lim) AS v FROM {LIMITED} GROUP BY node HAVING v > 1",
        f"""SELECT node, max(mm - lim) AS v, min(lim) FROM {LIMITED} WHERE mm > lim
            GROUP BY 1 HAVING count(*) >= 3""",
        f"SELECT node FROM {LIMITED} GROUP BY node HAVING count(*) FILTER (mm < lim) >= 3",
        f"SELECT node FROM {LIMITED} GROUP BY node HAVING count(*) FILTER (mm > lim) >= 3",
        f"SELECT node FROM {LIMITED} GROUP BY node HAVING sum(CASE WHEN mm > lim THEN 1 ELSE 0 END) > 2",
        f"SELECT node, CASE WHEN mm > severe THEN 'severe' ELSE 'warning' END FROM {LIMITED} WHERE mm > lim",
        f"SELECT node, mm AS v FROM {LIMITED} WHERE mm > lim ORDER BY mm / lim DESC, node LIMIT 5",
        f"SELECT node FROM {LIMITED} GROUP BY ALL HAVING arg_max(mm, ts) - arg_min(mm, ts) > max(lim)",
        "SELECT node FROM rain LEFT JOIN limits USING (node) WHERE mm > coalesce(lim, 10)",
        "SELECT node FROM rain r WHERE mm > (SELECT max(lim) FROM limits l WHERE l.node = r.node)",
        "SELECT node FROM rain r WHERE EXISTS (FROM limits l WHERE l.node = r.node AND r.mm > l.lim)",
        "SELECT node FROM rain WHERE node IN (SELECT node FROM limits) AND mm BETWEEN 3 AND 9",
        "SELECT node FROM rain WHERE mm > (SELECT lim FROM limits ORDER BY lim LIMIT 1)",
        f"SELECT node FROM {LIMITED} WHERE mm > lim QUALIFY rank() OVER (ORDER BY mm DESC) = 1",
        "SELECT node FROM rain QUALIFY avg(mm) OVER (PARTITION BY catchment) > 5",
        "SELECT node FROM rain QUALIFY mm > 3 * median(mm) OVER (PARTITION BY catchment)",
        "SELECT node FROM rain WHERE mm > 5 QUALIFY rank() OVER (PARTITION BY catchment ORDER BY mm) = 1",
        "SELECT DISTINCT ON (catchment) node FROM rain WHERE mm > 5 ORDER BY catchment, mm DESC",
        "SELECT catchment FROM rain GROUP BY ROLLUP (catchment) HAVING sum(mm) BETWEEN 5 AND 50",
        "SELECT node FROM rain WHERE mm > CASE catchment WHEN 1 THEN 5 WHEN 2 THEN 8 END",
        "SELECT node FROM rain WHERE mm > [5, 8][catchment]",
        "SELECT node, CASE WHEN mm > 20 THEN 2 WHEN mm > 8 THEN 1 END AS v FROM rain WHERE v > 0",
        "SELECT node, CASE WHEN mm < 1 THEN 'severe' WHEN mm < 2 THEN 'warning' END FROM rain WHERE mm < 2",
        "SELECT node FROM rain GROUP BY node HAVING count(CASE WHEN mm BETWEEN 5 AND 9 THEN 1 END) > 2",
        "SELECT node, quantile_cont(mm, [0.5, 0.9])[2] AS v FROM rain GROUP BY node HAVING v > 8",
        "SELECT node FROM rain WHERE catchment = 1 AND mm BETWEEN 5 AND 9 OR catchment = 2 AND mm > 8",
        "SELECT node FROM rain WHERE mm > CASE catchment WHEN 1 THEN 5 ELSE 8 END AND mm < 500",
        "SELECT 1 FROM rain HAVING sum(mm) FILTER (catchment = 1) > 2 * sum(mm) FILTER (catchment = 2)",
        "SELECT catchment FROM rain WHERE mm > 5 INTERSECT SELECT catchment FROM soil WHERE saturation > 90",
        """SELECT node FROM rain WHERE mm > 5
            AND catchment IN (SELECT catchment FROM soil GROUP BY 1 HAVING avg(saturation) > 90)""",
        f"SELECT node FROM {LIMITED} WHERE mm > lim GROUP BY 1 HAVING max(ts) - min(ts) > 30000",
        f"SELECT node FROM {LIMITED} GROUP BY node, lim HAVING quantile_cont(mm, 0.9) >= 0.8 * lim",
        f"SELECT node FROM {LIMITED} GROUP BY node HAVING bool_and(mm > lim)",
        f"SELECT node, round(100 * max(mm) / any_value(lim)) AS v FROM {LIMITED} GROUP BY 1 HAVING v >= 100",
        f"""SELECT catchment FROM {LIMITED} WHERE mm > lim GROUP BY 1 HAVING count(DISTINCT node) >= 2""",
        f"SELECT node FROM {LIMITED} WHERE mm > low AND grade * pow(mm - low, 1.5) > 100",
        "SELECT node FROM rain ANTI JOIN limits USING (node) WHERE mm > 8",
        "SELECT node FROM rain JOIN (VALUES (1, 8)) t(node, lim) USING (node) WHERE mm > lim",
        f"SELECT * FROM {LIMITED} QUALIFY mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) > lim",
        """WITH r AS (SELECT node, catchment, sum(mm) AS v FROM rain GROUP BY ALL),
            s AS (SELECT catchment, avg(saturation) AS wet FROM soil GROUP BY 1)
            SELECT node, v FROM r JOIN s USING (catchment) JOIN limits USING (node)
            WHERE v > CASE WHEN wet > 80 THEN lim ELSE severe END""",
        """SELECT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)
            JOIN limits l ON l.node = r.node WHERE r.mm > l.lim AND s.saturation < l.severe""",
    ],
)  # fmt: skip
def test_thresholds_and_watch_lists_cover_every_reading(select):
    assert proposal(select)[1] == []


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT q AS v FROM {RATED} WHERE level BETWEEN lo AND hi",
        "SELECT q FROM river r JOIN rating t ON r.name = t.name AND level >= t.lo AND t.hi > level",
        """SELECT q FROM (SELECT name, max(level) AS m FROM river GROUP BY 1) JOIN rating USING (name)
            WHERE m BETWEEN lo AND hi""",
        f"SELECT q FROM {RATED} GROUP BY q, lo, hi HAVING max(level) BETWEEN lo AND hi",
        f"SELECT q FROM {RATED} WHERE floor(level) = lo",
        f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND room < 3",
        """SELECT (SELECT q FROM rating t WHERE t.name = r.name AND level BETWEEN lo AND hi) AS f FROM
            river r WHERE f > 0""",
        """WITH t AS (FROM rating) SELECT q FROM river LEFT JOIN t ON t.name = river.name AND level
            BETWEEN lo AND hi WHERE q > 0""",
    ],
)  # fmt: skip
def test_bands_cover_what_finds_a_row_and_what_is_below_them(select):
    text, covers = proposal(select)
    found = [is_covered(text, covers, 6, 0, level) for level in (50, 150, 350, 450, 650)]
    assert found == [True, True, False, True, False]


@pytest.mark.parametrize("select", OFF_THE_TOP)
def test_no_spelling_covers_a_river_that_has_risen_out_of_its_table(select):
    text, covers = proposal(select)
    assert len(text.answer(readings((6, 0, 400)))) and not len(text.answer(readings((6, 0, 800))))
    assert not is_covered(text, covers, 6, 0, 800)


@pytest.mark.parametrize(
    "join",
    [
        "JOIN forecast USING (catchment) WHERE hour * 3600000 >= ts",
        "JOIN forecast f ON f.catchment = r.catchment AND ts BETWEEN (hour - 2) * 3600000 AND hour * 3600000",
        "ASOF JOIN forecast f ON f.catchment = r.catchment AND ts >= hour * 3600000",
        "JOIN forecast USING (catchment) WHERE hour - ts // 3600000 IN (0, 1, 2)",
        "JOIN forecast f ON f.catchment = r.catchment AND f.hour = ts // 3600000 + 1",
        "JOIN forecast USING (catchment) WHERE epoch_ms(ts) < epoch_ms(hour * 3600000)",
    ],
)
def test_nor_a_time_whose_forecast_is_spent_in_part(join):
    text, covers = proposal(f"SELECT node FROM rain r {join} GROUP BY 1 HAVING max(mm) + sum(more) > 9")
    assert not is_covered(text, covers, 1, HOUR_MS + 1, 10)


@pytest.mark.parametrize("flow, is_safe", [(10, False), (30, True)])
def test_below_a_class_of_bands_is_safe_only_if_that_is_the_highest(flow, is_safe):
    text, covers = proposal(f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND q = {flow}")
    assert is_covered(text, covers, 6, 0, 50) == is_safe


def test_nor_what_is_below_a_rating_if_low_is_bad():
    text, covers = proposal(f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND q < 15")
    assert [is_covered(text, covers, 6, 0, level) for level in (50, 250)] == [False, True]


@pytest.mark.parametrize(
    "select",
    [
        """SELECT node FROM rain JOIN forecast USING (catchment) WHERE ts // 3600000 = hour AND more >
            9 AND mm > 5""",
        """SELECT node FROM rain r LEFT JOIN forecast f ON r.catchment = f.catchment
            AND ts BETWEEN hour * 3600000 AND hour * 3600000 + 3599999 GROUP BY 1 HAVING sum(mm) +
            max(more) > 9""",
        """SELECT node FROM (SELECT node, catchment, max(ts) // 3600000 AS hour, sum(mm) AS t FROM rain
            GROUP BY ALL)
            JOIN forecast USING (catchment, hour) WHERE t + more > 9""",
        """SELECT node FROM rain JOIN forecast USING (catchment) WHERE mm + more > 9 AND
            epoch_ms(ts) >= epoch_ms(hour * 3600000)
            AND epoch_ms(ts) < epoch_ms(hour * 3600000) + INTERVAL 1 HOUR""",
        """SELECT node FROM rain JOIN forecast USING (catchment) WHERE mm + more > 9 AND
            to_timestamp(ts / 1000) BETWEEN to_timestamp(hour * 3600) AND to_timestamp(hour * 3600 + 3599)""",
    ],
)  # fmt: skip
def test_a_forecast_covers_a_gauge_until_it_runs_out_however_dry_it_is(select):
    text, covers = proposal(select)
    covered = [[n for n in (1, 3, 5) if is_covered(text, covers, n, h * HOUR_MS, 0)] for h in range(3)]
    assert covered == [[1, 3, 5], [1], []]


def test_a_stated_condition_holds_for_the_tables_whose_columns_it_names():
    text = answerer(f"SELECT r.node FROM {RATED}, rain r WHERE level BETWEEN lo AND hi AND r.mm > 3")
    [cover] = stated(text, "level <= (SELECT max(hi) FROM rating)")
    assert [cover.uncovered(text, readings((6, 0, level))) for level in (900, 901)] == [set(), {6}]
    for wrong in "stage < 3", "level < (SELECT max(h) FROM points)", "level <", "max(level) < 3":
        with pytest.raises(QueryError):
            stated(text, wrong, is_admitted=False)
