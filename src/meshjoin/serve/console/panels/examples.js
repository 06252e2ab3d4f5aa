// Queries to start from, for whatever tables this deployment has.

const FLOOD = {
  "Flash flood": `CREATE QUERY heavy_rain_on_wet_soil AS
SELECT r.node AS gauge, r.ts AS rain_ts, r.mm,
       s.node AS probe, s.ts AS soil_ts, s.saturation
FROM rain r
JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)
WHERE r.mm > 8 AND s.saturation >= 95
WINDOW TUMBLING (SIZE 30 SECONDS)`,
  Runoff: `CREATE QUERY more_than_soil_can_hold AS
SELECT DISTINCT r.node AS gauge, s.node AS probe
FROM rain r
JOIN soil s ON ST_DWithin(r.pos, s.pos, 150)
WHERE r.mm > 2 AND r.mm > 2 * (100 - s.saturation)
WINDOW HOPPING (SIZE 2 MINUTES, ADVANCE BY 1 MINUTES)`,
};

const crosscheck = (table, column) => `CREATE QUERY ${table}_sensors_disagree AS
SELECT DISTINCT a.node AS high, b.node AS low
FROM ${table} a
JOIN ${table} b ON ST_DWithin(a.pos, b.pos, 150)
WHERE a.${column} - b.${column} > 10
WINDOW TUMBLING (SIZE 60 SECONDS)`;

const extremes = (table, column) => `CREATE QUERY highest_${table} AS
SELECT node, max(${column}) AS highest, avg(${column}) AS mean
FROM ${table}
GROUP BY node
ORDER BY highest DESC, node
LIMIT 10
WINDOW TUMBLING (SIZE 5 MINUTES)`;

export function examplesFor(tables) {
  const isFloodMesh = tables.rain?.includes("mm") && tables.soil?.includes("saturation");
  const checks = Object.entries(tables).flatMap(([table, [column]]) => [
    [`Check ${table}`, crosscheck(table, column)],
    [`Highest ${table}`, extremes(table, column)],
  ]);
  return { ...(isFloodMesh ? FLOOD : {}), ...Object.fromEntries(checks) };
}
