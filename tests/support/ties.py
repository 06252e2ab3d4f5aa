"""Whether a SELECT is refused for a tie, and whether readings that it does not need change its answer."""

import numpy as np

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.pushdown.driver import plan_query
from tests.support.catchments import BASIN
from tests.support.mesh import summary

GAUGES, PROBES = (1, 3, 5), (2, 4)
WET = [(n, ts, 100 if n in GAUGES else 990) for n in GAUGES + PROBES for ts in (1_000, 2_000)]
JOIN = "FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95"
BOTH = "(SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil)"
TOTALS = "(SELECT node, sum(mm) AS total FROM rain GROUP BY node)"


def tie_in(rest):
    sql = f"CREATE QUERY q AS {rest} WINDOW TUMBLING (SIZE 1 MINUTE)"
    return Answerer(plan_query(sql, BASIN), BASIN).open_tie()


def answers(select, run=None):
    """With no dry readings, with many of a gauge, and with many of a probe."""
    found, answerer = set(), Answerer(plan_query(summary("q", select), BASIN), BASIN)
    for dry in (), (1,), (2,):
        rows = np.array(sorted(WET + [(node, ts, 0) for node in dry for ts in range(3_000, 5_000)]))
        answer = (run or answerer.answer)(Readings(rows[:, 0], rows[:, 1], rows[:, 2:]))
        found.add(tuple(value for row in answer.to_pylist() for value in row.values()))
    return found
