-- More queries to start from. The lines that begin --> are their rows, on the basin of docs/sql.md's cookbook.
-- That basin also has a table `districts`, with the polygons West (x from 0 to 500) and East (500 to 1100).

-- How far is each saturated probe from the heavy rain?
CREATE QUERY how_far AS
SELECT DISTINCT r.node AS gauge, s.node AS probe, ST_Distance(r.pos, s.pos) AS metres
FROM rain r JOIN soil s ON ST_Distance(r.pos, s.pos) < 250
WHERE r.mm > 8 AND s.saturation >= 95
WINDOW TUMBLING (SIZE 30 SECONDS);
--> 1 | 2 | 200.0

-- Which rivers are over their banks, and by how much?
CREATE QUERY over_bank AS
SELECT name, ts, level - bank_m AS over_m FROM river WHERE level > bank_m ORDER BY ts
WINDOW TUMBLING (SIZE 1 MINUTE);
--> Weir | 6000 | 0.250
--> Weir | 26000 | 0.400

-- How hard has it rained in each district, by the day? Gauge 5 stands on a boundary.
CREATE QUERY daily_rain AS
SELECT district, max(mm) AS peak_mm
FROM rain JOIN districts ON ST_Within(pos, geometry)
GROUP BY district ORDER BY district
WINDOW TUMBLING (SIZE 1 DAY);
--> East | 12.0
--> West | 9.0

-- Which are the two wettest gauges?
CREATE QUERY wettest AS
SELECT node, max(mm) AS mm FROM rain GROUP BY node ORDER BY mm DESC, node LIMIT 2
WINDOW TUMBLING (SIZE 5 MINUTES);
--> 3 | 12.0
--> 1 | 9.0

-- What share of each catchment's probes are saturated?
CREATE QUERY share_saturated AS
SELECT catchment, 100 * count(*) FILTER (wettest >= 95) / count(*) AS percent
FROM (SELECT node, catchment, max(saturation) AS wettest FROM soil GROUP BY node, catchment)
GROUP BY catchment ORDER BY catchment
WINDOW TUMBLING (SIZE 5 MINUTES);
--> 1 | 100.0
--> 2 | 0.0

-- How many saturated probes are near each gauge, counting those with none?
CREATE QUERY saturated_nearby AS
SELECT r.node, count(DISTINCT s.node) AS probes
FROM rain r LEFT JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) AND s.saturation >= 95
WHERE r.mm > 4 GROUP BY r.node ORDER BY r.node
WINDOW TUMBLING (SIZE 1 MINUTE);
--> 1 | 1
--> 3 | 0

-- How far has each river risen from one reading to the next?
CREATE QUERY steps AS
SELECT name, ts, level - lag(level) OVER (PARTITION BY name ORDER BY ts) AS step_m
FROM river QUALIFY step_m > 0.1
WINDOW HOPPING (SIZE 2 MINUTES, ADVANCE BY 1 MINUTE);
--> Weir | 26000 | 0.15

-- What is each gauge's latest reading?
CREATE QUERY latest AS
SELECT DISTINCT ON (node) node, mm FROM rain ORDER BY node, ts DESC
WINDOW TUMBLING (SIZE 1 MINUTE);
--> 1 | 7.0
--> 3 | 12.0
--> 5 | 1.0

-- Which gauges report rain that no neighbour confirms?
CREATE QUERY unconfirmed AS
SELECT DISTINCT a.node FROM rain a
WHERE a.mm > 5 AND NOT EXISTS (
    SELECT 1 FROM rain b WHERE b.node <> a.node AND ST_DWithin(a.pos, b.pos, 300) AND b.mm > 0.8 * a.mm)
ORDER BY a.node
WINDOW TUMBLING (SIZE 1 MINUTE);
--> 1
--> 3

-- Which gauges took fewer readings than they should have?
CREATE QUERY skipping AS
SELECT n.node, count(r.ts) AS readings
FROM nodes n LEFT JOIN rain r USING (node)
WHERE n.kind = 'rain' GROUP BY n.node HAVING count(r.ts) < 2 ORDER BY n.node
WINDOW TUMBLING (SIZE 30 SECONDS);
--> 3 | 1
--> 5 | 1
