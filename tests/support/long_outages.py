"""A base that returns after hours."""

from unittest.mock import patch

from meshjoin.planner.workload import Workload
from tests.support import offline
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, deployment_of, query, summary
from tests.support.offline import START_MS, Offline

HOUR_MS = 3_600_000
COUNT = summary("count", "SELECT count(*) AS n FROM rain")
TIMED = summary("timed", "SELECT node, sum(mm) AS mm FROM rain WHERE ts >= 600000 GROUP BY node")
CLOSE = query("close", "r.node, s.ts", "r.mm > 8 AND abs(r.ts - s.ts) < 9000")
ROLLING = TOTAL.replace("QUERY total", "QUERY rolling").replace(
    "TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"
)
TEXTS = FLASH_FLOOD, FLAGS, TOTAL, COUNT, TIMED, CLOSE, ROLLING


def back_after(folder, away_ms, *texts, columns=("rain soil",)):
    workload = Workload(deployment_of("base", *columns, seconds=10**6))
    folder.mkdir(exist_ok=True)
    with patch.object(offline, "workload_of", lambda *_: workload):
        base = Offline(folder, (), *texts)
    base.now_ms = START_MS + away_ms
    base.restart()
    return base
