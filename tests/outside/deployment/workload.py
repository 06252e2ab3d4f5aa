"""The scenario, and the queries that clients draw. A fifth of the clusters have nearly all of the rain."""

import csv
import math

import duckdb
import pyarrow

from tests.outside.deployment.machines import meshjoin

OPERATORS, LEAST_STANDING = 2, 8
NEAR = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, {d})"
WET = " WHERE r.mm > {mm} AND s.saturation >= {sat}"
LIMITS = " JOIN {table} t ON r.catchment = t.catchment WHERE r.mm > t.limit_mm"
SHAPES = [
    "SELECT r.node AS g, r.ts AS gt, r.mm, s.node AS p, s.ts AS pt, s.saturation " + NEAR + WET,
    "SELECT DISTINCT s.node AS p " + NEAR + WET,
    "SELECT node, ts, mm FROM rain WHERE mm > {mm}",
    "SELECT r.catchment, count(*) AS n, max(s.saturation) AS w " + NEAR + WET + " GROUP BY 1",
    "SELECT catchment, count(*) AS n, avg(saturation) AS mean FROM soil WHERE saturation >= {sat} GROUP BY 1",
    "SELECT node, max(mm) AS peak FROM rain WHERE mm > {mm} GROUP BY node ORDER BY peak DESC, node LIMIT 3",
    "SELECT r.node, count(DISTINCT s.node) AS n "
    + NEAR.replace("JOIN", "LEFT JOIN")
    + " AND s.saturation >= {sat} WHERE r.mm > {mm} GROUP BY 1",
    "SELECT r.node, r.ts, r.mm, t.limit_mm FROM rain r" + LIMITS + " AND r.mm > {mm} - 3",
    "SELECT DISTINCT s.node AS p, t.limit_mm " + NEAR + LIMITS + " AND s.saturation >= {sat}",
    "SELECT r.catchment, count(*) AS n, sum(r.mm) AS total FROM rain r"
    + LIMITS
    + " AND r.mm > {mm} - 3 GROUP BY 1",
]
WINDOWS_S = [(30, 30)] * 4 + [(60, 60), (120, 120), (90, 30), (180, 60)]
NAMED = {
    "heavy": ("SELECT node, max(mm) AS mm FROM rain WHERE mm > 8 GROUP BY node", 30),
    "flood": ("SELECT DISTINCT r.node AS g " + (NEAR + WET).format(d=200, mm=6, sat=90), 30),
    "totals": ("SELECT node, catchment, sum(mm) AS mm FROM rain GROUP BY ALL", 30),
    "minute": ("SELECT node, sum(mm) AS mm FROM totals GROUP BY node", 60),
    "soaked": ("SELECT node, max(mm) AS mm FROM minute GROUP BY node HAVING max(mm) > 70", 60),
}
"""Each has a size, and advances by 30 s. The last two read the reports of the one before."""
RULES = {
    "heavy": {
        "place": ["node"],
        "value": "mm",
        "thresholds": {"warning": 8.05, "severe": 14},
        "clear_after": 1,
    },
    "flood": {"place": ["g"], "raise_after": 2, "clear_after": 2},
    "soaked": {"place": ["node"], "value": "mm", "clear_after": 1},
}
TENTHS = {  # the levels of each table's column, in a stormy cluster and elsewhere
    ("rain", "mm"): ((0, 0, 0, 30, 70, 100, 160), (0,) * 40 + (30, 100)),
    ("soil", "saturation"): ((750, 880, 930, 970), (500, 600, 600, 750)),
}


def version_of(name, select, size_s, advance_s):
    window = f"HOPPING (SIZE {size_s} SECONDS, ADVANCE BY {advance_s} SECONDS)"
    window = f"TUMBLING (SIZE {size_s} SECONDS)" if size_s == advance_s else window
    sql = f"CREATE QUERY {name} AS {select} WINDOW {window}"
    return {"sql": sql, "select": select, "size": size_s * 1000, "advance": advance_s * 1000}


def draw_query(random, name, table, shape=None):
    select = SHAPES[random.randrange(len(SHAPES)) if shape is None else shape % len(SHAPES)].format(
        d=random.choice((120, 150, 200)),
        mm=random.randint(50, 120) / 10,
        sat=random.randint(86, 96),
        table=table,
    )
    return version_of(name, select, *random.choice(WINDOWS_S))


def draw_limits(random):
    return "catchment,limit_mm\n" + "".join(
        f"{n},{random.randint(40, 120) / 10 + 0.05:.2f}\n" for n in range(12)
    )


def generate(folder, given, random):
    """Writes the scenario. Returns its stations, lookup tables and queries."""
    options = (
        f"--preset demo --seed {given.seed} --nodes {given.nodes} --gateways {given.gateways} --queries 1"
        f" --zone-nodes {given.zone_nodes} --drift-ppm 40 --no-must-last-season --warmup-s {given.warmup_s}"
        f" --duration-s {given.warmup_s + given.faults_s + given.calm_s + 600}"
    )
    meshjoin("scenario", "new", folder, *options.split(), check=True)
    (folder / "alarms.toml").unlink(missing_ok=True)
    stations = {
        int(row["node"]): row for row in csv.DictReader((folder / "nodes.csv").read_text().splitlines())
    }
    clusters = sorted({row["cluster"] for row in stations.values() if row["kind"] == "rain"})
    chosen = set(random.sample(clusters, 1 + len(clusters) // 5))
    places = {node: (int(row["x"]), int(row["y"])) for node, row in stations.items()}
    gauges = [places[n] for n, row in stations.items() if row["kind"] == "rain" and row["cluster"] in chosen]
    stormy = {node for node, place in places.items() if any(math.dist(place, each) < 200 for each in gauges)}
    for (table, column), (wet, dry) in TENTHS.items():
        levels = {node: wet if node in stormy else dry for node in stations}
        for kind in "readings", "history":
            _write_showers(folder / kind / f"{table}.parquet", column, levels, random)
    tables = {name: draw_limits(random) for name in ["fixed", *(f"limits_{n}" for n in range(OPERATORS))]}
    (folder / "tables").mkdir(exist_ok=True)
    for name, text in tables.items():
        (folder / "tables" / f"{name}.csv").write_text(text)
    standing = max(LEAST_STANDING, given.queries - len(NAMED) - 2 * OPERATORS)
    queries = {f"standing_{n}": draw_query(random, f"standing_{n}", "fixed", n) for n in range(standing)}
    queries |= {name: version_of(name, select, size_s, 30) for name, (select, size_s) in NAMED.items()}
    (folder / "queries.sql").write_text("".join(f"{each['sql']};\n" for each in queries.values()))
    return stations, tables, queries


def _write_showers(path, column, levels, random):
    """Each level lasts a minute or two, so that alarms come and go."""
    rows, showers = [], {}
    for node, ts in duckdb.sql(f"SELECT node, ts FROM '{path}' ORDER BY 1, 2").fetchall():
        if node not in showers or ts >= showers[node][0]:
            showers[node] = ts + random.randint(30, 180) * 1000, random.choice(levels[node])
        rows.append(
            {"node": node, "ts": ts, "v": showers[node][1] and showers[node][1] + random.randint(-5, 5)}
        )
    columns = f"node::INT AS node, ts, (v / 10)::DECIMAL(5,1) AS {column}"
    duckdb.from_arrow(pyarrow.Table.from_pylist(rows)).select(columns).write_parquet(str(path))
