"""A valley with thresholds, ratings and a forecast, and ways for a river to rise out of a table."""

from dataclasses import replace

from meshjoin.deployment import Lookup
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.pushdown.driver import plan_query
from tests.support.catchments import BASIN

BANDS = (("Weir", 1, 2, 10, 9), ("Weir", 2, 3, 20, 5), ("Weir", 4, 5, 30, 1), ("Ford", 0, 9, 1, 1))
VALLEY = replace(
    BASIN,
    lookups={
        **BASIN.lookups,
        "limits": Lookup(("node", "lim", "severe", "low", "grade"), ((1, 8, 20, 1, 2), (6, 4, 5, 1, 3))),
        "rating": Lookup(("name", "lo", "hi", "q", "room"), BANDS),
        "points": Lookup(("h", "q"), tuple((h, 10 * h) for h in range(1, 6))),
        "forecast": Lookup(("catchment", "hour", "more"), ((1, 0, 0), (1, 1, 30), (2, 0, 5))),
    },
)
RATED, LIMITED = "river JOIN rating USING (name)", "rain JOIN limits USING (node)"
LED = "(SELECT h, lead(h) OVER (ORDER BY h) AS up, q FROM points)"


def answerer(select):
    return Answerer(plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 MINUTE)", VALLEY), VALLEY)


OFF_THE_TOP = [
    "SELECT node FROM river ASOF JOIN points ON level <= h WHERE q > 25",
    "SELECT node FROM points ASOF JOIN river ON h >= level WHERE q > 25",
    "SELECT node FROM river JOIN points ON level <= h GROUP BY node HAVING min(q) > 25",
    "SELECT node FROM river JOIN points ON level <= h GROUP BY node HAVING count(*) < 4",
    "SELECT node FROM river JOIN points ON level <= h GROUP BY node HAVING arg_min(q, h) > 25",
    "SELECT node FROM river, points GROUP BY node HAVING min(q) FILTER (level <= h) > 25",
    "SELECT node FROM river, points GROUP BY node HAVING min(CASE WHEN level <= h THEN q END) > 25",
    "SELECT node FROM river, points GROUP BY node HAVING min(if(level <= h, q, NULL)) > 25",
    "SELECT node FROM river, points WHERE level <= h QUALIFY rank() OVER (ORDER BY h) = 1 AND q > 25",
    "FROM (SELECT DISTINCT ON (node) q FROM river, points WHERE level <= h ORDER BY h) WHERE q > 25",
    "FROM (SELECT node, q FROM river, points WHERE level <= h ORDER BY h LIMIT 1) WHERE q > 25",
    "SELECT node FROM river, LATERAL (FROM points WHERE h >= level ORDER BY h LIMIT 1) p WHERE q > 25",
    "SELECT node FROM river WHERE (SELECT q FROM points WHERE h >= level ORDER BY h LIMIT 1) > 25",
    "SELECT node FROM river WHERE (SELECT list(q ORDER BY h) FROM points)[level::INT] > 25",
    "SELECT node FROM river WHERE level > 2 AND level <= (SELECT max(h) FROM points)",
    "SELECT node FROM river WHERE level > 2 AND level <= ANY (SELECT h FROM points)",
    """SELECT node FROM river
        WHERE level >= ANY (SELECT h + 2 FROM points) AND NOT level > ALL (SELECT h FROM points)""",
    "SELECT node FROM river WHERE level > 2 AND EXISTS (FROM points WHERE h >= level)",
    "SELECT node FROM river WHERE EXISTS (FROM points WHERE level - h BETWEEN 0 AND 0.9 AND q > 25)",
    "SELECT node FROM river SEMI JOIN (FROM points WHERE q > 25) p ON round(level) = h",
    "SELECT node FROM river ANTI JOIN (SELECT max(h) AS top FROM points) ON level > top WHERE level > 2",
    "SELECT node FROM river LEFT JOIN points ON level > h + 4 WHERE level > 2 AND h IS NULL",
    "SELECT node FROM river WHERE level > 2 EXCEPT SELECT node FROM river, points WHERE level > h + 4",
    """WITH over AS (SELECT node FROM river, points WHERE level > h + 4)
        SELECT node FROM river WHERE level > 2 AND node NOT IN (FROM over)""",
    "SELECT round(level) FROM river INTERSECT SELECT h FROM points WHERE q > 25",
    "SELECT node FROM (SELECT node, round(level) AS h FROM river) NATURAL JOIN points WHERE q > 25",
    f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND q > 25 OR level > 50",
    f"SELECT node FROM {RATED} WHERE NOT (level < lo OR level > hi) AND q > 25",
    f"SELECT node FROM {RATED} WHERE greatest(lo, least(hi, level)) = level AND q > 25",
    f"SELECT node FROM {RATED} WHERE (level - lo) * (hi - level) >= 0 AND q > 25",
    f"SELECT node FROM {RATED} WHERE (level >= lo) = (level <= hi) AND q > 25",
    f"SELECT node FROM {RATED} WHERE (level - lo) / (hi - lo) BETWEEN 0 AND 1 AND q > 25",
    f"SELECT node FROM {RATED} WHERE 100 * level BETWEEN 100 * lo AND 100 * hi AND q > 25",
    f"SELECT node FROM {RATED} WHERE -level BETWEEN -hi AND -lo AND q > 25",
    f"SELECT node FROM {RATED} WHERE lo <= level AND level <= hi AND level <= q / 2 AND q > 25",
    f"SELECT node FROM {RATED} GROUP BY node, lo, hi, q HAVING sum(level) BETWEEN lo AND hi AND q > 25",
    f"SELECT node FROM {RATED} GROUP BY node, lo, hi HAVING min(level) >= lo AND max(level) <= hi",
    f"SELECT node FROM {RATED} GROUP BY node HAVING sum(q * (level BETWEEN lo AND hi)::INT) > 25",
    f"SELECT node FROM {RATED} GROUP BY node HAVING max(level) BETWEEN max(lo) AND max(hi)",
    f"SELECT node, level <= hi AS fits FROM {RATED} WHERE fits AND level >= lo AND q > 25",
    f"SELECT node FROM {RATED} WHERE CASE WHEN level > hi THEN 0 ELSE q * level END > 100",
    f"SELECT node FROM river JOIN {LED} ON level >= h AND level < up WHERE q > 25",
    f"SELECT node FROM river JOIN {LED} ON level >= h AND level < coalesce(up, 6) WHERE q > 25",
    "SELECT node FROM river JOIN points p(a, b) ON round(level) = a WHERE b > 25",
    "SELECT node FROM river, points WHERE power(level - h, 2) < 0.25 AND q > 25",
    "SELECT node FROM river, points WHERE (level - h) ^ 2 < 0.25 AND q > 25",
    "SELECT node FROM river, points WHERE (level - h) * (level - h - 1) <= 0 AND q > 25",
    "SELECT node FROM river, points WHERE level <= h AND log10(1 / level) < -0.5",
    "SELECT node FROM river, range(3, 6) t(h) WHERE round(level) = h",
    "SELECT node FROM river, unnest([3, 4, 5]) t(h) WHERE round(level) = h",
    """WITH t AS (SELECT 0 AS lo, 3 AS hi, 1 AS q UNION ALL SELECT 3, 5, 30)
        SELECT node FROM river, t WHERE level BETWEEN lo AND hi AND q > 25""",
    """SELECT node FROM river, points JOIN rating t ON points.q BETWEEN 10 * lo AND 10 * hi
        WHERE round(level / 2) = h AND t.q > 15 AND t.q < 25""",
    """SELECT h FROM (SELECT round(level) AS h FROM river UNION ALL SELECT h FROM points WHERE q > 25)
        GROUP BY h HAVING count(*) > 1""",
]  # fmt: skip
