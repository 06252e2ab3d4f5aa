"""Two catchments, each with a gauge and a probe, and queries over their totals."""

import re
from dataclasses import replace
from pathlib import Path

from meshjoin.deployment import Lookup
from meshjoin.query.statements import split_statements
from tests.support.mesh import Mesh, deployment_of, summary

PAGE = (Path(__file__).parents[2] / "docs" / "desk-rules.md").read_text()
EXAMPLES = {e.name: e.sql for e in split_statements("".join(re.findall("```sql(.*?)```", PAGE, re.S)))}
UPPER_GAUGE, UPPER_PROBE, LOWER_GAUGE, LOWER_PROBE = 1, 2, 3, 4
MINUTE = "TUMBLING (SIZE 1 MINUTES)"
LAST_THREE = "HOPPING (SIZE 3 MINUTES, ADVANCE BY 1 MINUTES)"
LIMITS = Lookup(("lo", "hi", "short", "long"), ((0, 80, 90, 200), (80, 101, 30, 70)))

FALLEN = summary("fallen", "SELECT node, catchment, sum(mm) AS mm FROM rain GROUP BY ALL", MINUTE)
WETNESS = summary("wetness", "SELECT catchment, avg(saturation) AS wet FROM soil GROUP BY ALL", MINUTE)
TOTAL = summary("total", "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node", LAST_THREE)
BY_SOIL = summary(
    "by_soil",
    """WITH spans AS (
        SELECT node, catchment, sum(mm) AS long_mm,
            sum(mm) FILTER (f.window_end > w.window_end - INTERVAL 1 MINUTE) AS short_mm
        FROM fallen f, this_window w GROUP BY ALL),
    latest AS (SELECT catchment, arg_max(wet, window_end) AS wet FROM wetness GROUP BY ALL)
    SELECT node, short_mm, long_mm FROM spans JOIN latest USING (catchment)
    JOIN limits ON wet >= lo AND wet < hi WHERE short_mm > short OR long_mm > long""",
    LAST_THREE,
)


def catchments(seconds=1_200, lookups=None, **limits):
    """`limits` are those of the gauges' column."""
    deployment = deployment_of("base", "rain soil rain soil", seconds=seconds)
    names = None, "upper", "upper", "lower", "lower"
    stations = tuple(replace(s, static={"catchment": names[s.node]}) for s in deployment.stations)
    rain = deployment.settings.tables["rain"]
    rain = replace(rain, columns=(replace(rain.columns[0], **limits),))
    settings = replace(deployment.settings, tables={**deployment.settings.tables, "rain": rain})
    return Mesh(
        replace(deployment, settings=settings, stations=stations, lookups=lookups or {"limits": LIMITS})
    )


def as_stations(deployment):
    """For the desk's rules. Each node is a station whose code is its id."""
    stations = (replace(each, static={"station": each.node, **each.static}) for each in deployment.stations)
    return replace(deployment, stations=tuple(stations))


def reports(mesh, name, end_s=None):
    own = (each for each in mesh.reports() if each.query == name)
    return [each for each in own if end_s is None or each.window_end == 1000 * end_s]


def rows(mesh, report):
    """Each ends with whether it is provisional."""
    return sorted(tuple(row.values()) for row in mesh.archive.rows(report).to_pylist())
