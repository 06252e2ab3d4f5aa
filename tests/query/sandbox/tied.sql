-- Queries that are full of ties, one to a line. @join pairs the wet gauges r with the wet probes s.

-- Stars, numbers and names in an order
SELECT COLUMNS(lambda c: c LIKE 'n%') FROM (SELECT r.node n1, s.node n2, r.mm @join) ORDER BY mm LIMIT 3
SELECT s.* EXCLUDE (node), r.node @join ORDER BY COLUMNS('^mm') LIMIT 3
SELECT * REPLACE (0 AS ts) FROM rain WHERE mm > 8 ORDER BY node, ts LIMIT 2
SELECT s.node AS mm, r.node AS node @join ORDER BY #1 LIMIT 50 PERCENT
SELECT r.node, s.node @join ORDER BY ALL DESC LIMIT 2
SELECT r, s.node @join OFFSET 4
SELECT unnest({'a': r.mm, 'b': s.node}), r.node @join ORDER BY r.ts LIMIT 3
SELECT r.node, unnest([s.node, 7]) @join ORDER BY r.ts FETCH FIRST 3 ROWS ONLY
SELECT DISTINCT ON (r.ts) * @join ORDER BY r.mm DESC LIMIT 2

-- Lookup tables
SELECT r.node, r.ts, crew FROM rain r JOIN crews c ON r.catchment = coalesce(c.catchment, 1) WHERE mm > 8 ORDER BY node, ts LIMIT 3
SELECT r.node, warning_mm FROM rain r JOIN thresholds t ON (t.catchment > 0) = (r.mm > 8) ORDER BY node, ts LIMIT 3
SELECT node, district, row_number() OVER (ORDER BY mm) FROM rain, districts WHERE mm > 8
SELECT node, count(*) FROM rain WHERE mm > 8 AND catchment = (SELECT catchment FROM crews ORDER BY crew LIMIT 1) GROUP BY 1
SELECT node, crew, lag(crew) OVER (ORDER BY ts) FROM crews FULL JOIN (FROM rain WHERE mm > 9) USING (catchment)

-- Set operations
SELECT node, ts, mm AS v FROM rain WHERE 2 * mm > 18 UNION ALL SELECT node, ts, -mm FROM rain WHERE mm <= 9 AND mm > 5 ORDER BY node, ts LIMIT 5
SELECT r.node, s.node AS p @join UNION SELECT node, 0 FROM rain WHERE mm > 8 ORDER BY 1 LIMIT 4
SELECT ts, mm FROM rain WHERE mm > 8 UNION ALL BY NAME SELECT node, ts FROM soil WHERE saturation > 95 ORDER BY ts LIMIT 4
(SELECT s.node @join LIMIT 3) EXCEPT ALL (SELECT node FROM soil WHERE saturation > 98 LIMIT 1)

-- Queries within queries
WITH w AS (SELECT r.node AS g, s.node AS p, r.mm @join ORDER BY r.mm DESC LIMIT 5) SELECT g, count(*), max(p) FROM w GROUP BY g
WITH unread AS (FROM rain LIMIT 1), w(a, b) AS (SELECT r.mm, s.node @join) SELECT * FROM w ORDER BY a LIMIT 2
WITH w AS (SELECT r.mm AS w, s.node @join) SELECT *, row_number() OVER (ORDER BY w) FROM w
SELECT r.node, (SELECT -node FROM soil s WHERE s.ts = r.ts AND saturation > 95 ORDER BY saturation LIMIT 1) FROM rain r WHERE mm > 8
SELECT r.node, l.* FROM rain r, LATERAL (FROM soil s WHERE s.ts = r.ts AND saturation > 95 LIMIT 1) l WHERE mm > 8
SELECT r.node, l.node, row_number() OVER (ORDER BY r.ts) FROM rain r, LATERAL (FROM soil s WHERE s.ts = r.ts) l WHERE mm > 8
SELECT node FROM rain r WHERE mm > 8 AND EXISTS (FROM soil s WHERE s.ts = r.ts LIMIT 1 OFFSET 1)
SELECT node, ts FROM rain WHERE mm > 8 AND ts IN (SELECT ts FROM soil WHERE saturation > 95 ORDER BY saturation LIMIT 2)
SELECT ARRAY(SELECT s.node @join), ARRAY(SELECT s.node @join ORDER BY r.mm DESC)
SELECT arg_max(-node, mm), list(ts) FROM rain WHERE mm > 8 AND ts IN (SELECT ts FROM soil WHERE saturation > 95)
SELECT v, row_number() OVER (ORDER BY mm) FROM rain r(n, t), (VALUES (2), (1)) x(v), range(2) WHERE mm > 8
SELECT r.node, r.ts, row_number() OVER (ORDER BY mm) FROM rain r SEMI JOIN soil s ON r.ts = s.ts WHERE mm > 8

-- Groups, and totals that the mesh adds up
SELECT node, max(mm) FROM rain WHERE mm > 8 GROUP BY node ORDER BY 2 DESC LIMIT 2
SELECT DISTINCT -node FROM rain WHERE mm > 8 LIMIT 2
SELECT DISTINCT catchment FROM rain WHERE mm > 8 ORDER BY kind LIMIT 1
SELECT -node AS n, row_number() OVER (ORDER BY max(mm)) FROM rain WHERE mm > 8 GROUP BY n
SELECT -node, lag(sum(mm)) OVER (ORDER BY max(mm)) FROM rain WHERE mm > 8 GROUP BY 1
SELECT x, row_number() OVER (ORDER BY max(mm)) FROM rain WHERE mm > 8 GROUP BY y, -node, x
SELECT name, catchment, row_number() OVER (ORDER BY max(mm)), grouping(name) FROM rain WHERE mm > 8 GROUP BY CUBE (name, catchment)
SELECT r.node, s.node, max(mm) @join GROUP BY ROLLUP (r.node, s.node) ORDER BY 3 LIMIT 4
SELECT count(*), row_number() OVER (), first_value(max(mm)) OVER () FROM rain WHERE mm > 8
SELECT r.node, first(s.node) @join GROUP BY 1 HAVING last(s.node) > 2 ORDER BY first(s.node) LIMIT 2
FROM (SELECT r.ts, r.mm, s.node @join) PIVOT (first(node), list(node) FOR ts IN (1000, 2000))
FROM (SELECT ts, x, y FROM rain WHERE mm > 8) UNPIVOT (v FOR k IN (x, y)) ORDER BY ts LIMIT 3

-- Calls
SELECT s.node.first(), r.node.list(ORDER BY r.mm), s.node.arg_max(r.mm), main.last(s.node), first(1), list('a') @join
SELECT first(COLUMNS('^(mm|saturation)$')), mode() WITHIN GROUP (ORDER BY s.node DESC) @join
SELECT arg_max(DISTINCT s.node, r.mm), arg_min(s.node, r.mm, 3 ORDER BY r.node DESC NULLS FIRST), first(s) @join
SELECT r.node, list(DISTINCT s.node) OVER (), arg_max(s.node, r.mm, 2) OVER (PARTITION BY r.ts), mode(s.node) OVER () @join
SELECT r.node, lag(COLUMNS('^(mm|saturation)$')) OVER (ORDER BY r.ts) @join
SELECT r.node, s.node, first_value(s.node ORDER BY r.mm) OVER (), row_number(ORDER BY r.mm) OVER (ORDER BY r.ts) @join
SELECT r.node, s.node, fill(nullif(10 * r.node + s.node, 32)) OVER (ORDER BY r.ts) @join
SELECT r.node, s.node @join ORDER BY row_number() OVER (ORDER BY r.mm) LIMIT 3
SELECT -ts, -node, mode() WITHIN GROUP (ORDER BY mm) FROM rain WHERE mm > 8 GROUP BY 1, 2 LIMIT 3
SELECT r.node, s.node, rank(ORDER BY saturation) OVER (ORDER BY r.ts ROWS 2 PRECEDING) @join

-- ASOF and NEAREST
SELECT r.node, s.node FROM rain r ASOF JOIN (SELECT -node AS node, ts FROM soil) s ON r.mm > 8 AND s.node < 0 AND r.ts >= s.ts
SELECT r.node, s.node FROM rain r ASOF JOIN (SELECT -node AS node, ts FROM soil) s ON (r.x > s.node OR r.y = 1) AND r.ts >= s.ts WHERE mm > 8
SELECT r.node, s.* FROM rain r ASOF JOIN (SELECT ts::SMALLINT AS at_ms, -node::TINYINT FROM soil) s ON r.ts >= at_ms WHERE mm > 8
SELECT r.node, s.node FROM (FROM rain WHERE mm > 8) r ASOF JOIN (FROM soil WHERE saturation > 95) s ON r.ts >= s.ts
SELECT r.node, s.node FROM rain r ASOF LEFT JOIN soil s ON abs(r.x - s.x) <> 900 AND s.ts < r.ts WHERE mm > 8
SELECT r.node, s.node, s.ts FROM rain r ASOF RIGHT JOIN soil s ON mm * 10 <= saturation
SELECT * FROM (FROM rain WHERE mm > 8) ASOF JOIN soil USING (y, ts)
SELECT crew, r.node, s.node FROM crews, rain r ASOF JOIN soil s ON r.ts >= s.ts WHERE mm > 8
SELECT crew, r.node, s.node, v.ts FROM crews JOIN rain r USING (catchment) ASOF JOIN soil s ON r.ts >= s.ts ASOF JOIN river v ON v.ts > s.ts WHERE mm > 8
SELECT r.node, s.node, row_number() OVER (ORDER BY mm) FROM rain r ASOF JOIN soil s USING (ts) WHERE mm > 8
SELECT r.node, s.node, s.ts FROM rain r JOIN soil s NEAREST 3 BY DISTANCE abs(r.ts - s.ts) WHERE mm > 8
