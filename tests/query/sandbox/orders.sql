-- Orders that nearly settle their ties, or just do, behind joins, subqueries, unions and totals. One to a line.

WITH wet AS (FROM soil) SELECT r.node, s.node FROM rain r JOIN (FROM soil WHERE saturation > 85) s ON ST_DWithin(r.pos, s.pos, 300) ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, s.node FROM rain r JOIN (FROM soil WHERE saturation > 85) s ON ST_DWithin(r.pos, s.pos, 300) ORDER BY r.node, r.ts, s.node LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, district FROM rain r, districts ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, district FROM rain r, districts ORDER BY r.node, r.ts, district LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, warning_mm FROM rain r JOIN thresholds t ON mm > warning_mm ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, warning_mm FROM rain r JOIN thresholds t ON mm > warning_mm ORDER BY r.node, r.ts, warning_mm LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, warning_mm FROM rain r JOIN thresholds t ON t.catchment = r.catchment OR mm > 9 ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, warning_mm FROM rain r JOIN thresholds t ON t.catchment = r.catchment OR mm > 9 ORDER BY r.node, r.ts, warning_mm LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, saturation FROM rain r JOIN wet s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, saturation FROM rain r JOIN wet s ON s.catchment = r.catchment ORDER BY r.node, r.ts, saturation LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, s.node FROM rain r JOIN (SELECT catchment, node FROM soil GROUP BY ALL) s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, s.node FROM rain r JOIN (SELECT catchment, node FROM soil GROUP BY ALL) s ON s.catchment = r.catchment ORDER BY r.node, r.ts, s.node LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, n FROM rain r, (VALUES (1), (2)) v(n) ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, n FROM rain r, (VALUES (1), (2)) v(n) ORDER BY r.node, r.ts, n LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, s.ts FROM rain r JOIN (SELECT catchment, ts FROM soil UNION SELECT 1, 2) s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
WITH wet AS (FROM soil) SELECT r.node, s.ts FROM rain r JOIN (SELECT catchment, ts FROM soil UNION SELECT 1, 2) s ON s.catchment = r.catchment ORDER BY r.node, r.ts, s.ts LIMIT 3
SELECT r.node, warning_mm FROM rain r JOIN thresholds USING (catchment) ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, t.* FROM rain r LEFT JOIN thresholds t ON t.catchment = r.catchment AND mm > warning_mm ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, warning_mm FROM rain r JOIN (FROM thresholds) USING (catchment) ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, district FROM rain r JOIN districts ON ST_Within(pos, geometry) ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, n.x FROM rain r JOIN nodes n USING (node) ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, mm FROM rain r, districts ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, mm - mean FROM rain r, (SELECT avg(mm) AS mean FROM rain) ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, n FROM rain r JOIN (SELECT catchment, max(saturation) AS n FROM soil GROUP BY 1) s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, s.node FROM rain r JOIN (SELECT DISTINCT ON (catchment) * FROM soil ORDER BY catchment, node, ts) s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, s.node FROM rain r JOIN (FROM soil QUALIFY row_number() OVER (PARTITION BY catchment ORDER BY node, ts) = 1) s ON s.catchment = r.catchment ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, s.node FROM rain r, (FROM soil ORDER BY node, ts LIMIT 1) s ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, b.mm FROM rain r JOIN (FROM rain WHERE mm > 1) b USING (node, ts) ORDER BY r.node, r.ts LIMIT 3
WITH j AS (SELECT node, ts, district FROM rain, districts), k AS (FROM j WHERE ts > 0) FROM k ORDER BY node, ts LIMIT 1
SELECT r.node, n.x FROM rain r RIGHT JOIN nodes n ON n.node = r.node AND mm > 5 ORDER BY r.node NULLS FIRST, r.ts LIMIT 1
SELECT r.node, n.x FROM rain r FULL JOIN nodes n USING (node) ORDER BY r.node NULLS FIRST, r.ts LIMIT 1
SELECT r.node, n.x FROM nodes n LEFT JOIN rain r USING (node) ORDER BY r.node NULLS FIRST, r.ts LIMIT 1
SELECT (SELECT district FROM (SELECT 1 AS node, district FROM districts) d WHERE d.node = r.node ORDER BY d.node LIMIT 1) FROM rain r
SELECT n.x, mm FROM nodes n LEFT JOIN rain r USING (node) ORDER BY n.node, r.ts LIMIT 1
SELECT n.x, mm FROM rain r FULL JOIN nodes n USING (node) ORDER BY node, ts LIMIT 1
WITH j AS (SELECT node, sum(mm) AS total, max(warning_mm) AS most FROM rain JOIN thresholds USING (catchment) GROUP BY node), k AS (FROM j) FROM k ORDER BY total, node LIMIT 1
SELECT (SELECT warning_mm FROM thresholds t WHERE t.catchment = r.catchment ORDER BY 1 LIMIT 1) FROM rain r
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT DISTINCT ON (node) node, mm FROM wet
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT node, mm FROM wet ORDER BY node LIMIT 1
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT node, last(mm) FROM wet GROUP BY node
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node) FROM (FROM rain)
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT DISTINCT ON (node) node, mm FROM wet ORDER BY node, ts DESC
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT node, last(mm ORDER BY ts), any_value(x) FROM wet GROUP BY node
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT node, sum(mm) AS total FROM wet GROUP BY node ORDER BY total, node LIMIT 2
WITH wet AS (SELECT * FROM rain WHERE mm > 2) SELECT DISTINCT node, x FROM wet ORDER BY node LIMIT 2
WITH wet AS (SELECT * FROM rain WHERE mm > 2) , steps AS (SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) AS d FROM wet) FROM steps ORDER BY d DESC, node, ts LIMIT 3
FROM (SELECT *, row_number() OVER (PARTITION BY node ORDER BY ts DESC) AS n FROM rain) WHERE n = 1 ORDER BY mm DESC, node LIMIT 3
FROM (SELECT DISTINCT ON (node) * FROM rain ORDER BY node, ts) ORDER BY mm, node LIMIT 3
FROM (SELECT node, sum(mm) AS total FROM rain GROUP BY node) ORDER BY total DESC, node LIMIT 2
SELECT *, row_number() OVER (ORDER BY total, node) FROM (SELECT node, sum(mm) AS total FROM rain GROUP BY node)
SELECT list(total ORDER BY node) FROM (SELECT node, sum(mm) AS total FROM rain GROUP BY node)
FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) ORDER BY v, node, ts LIMIT 2
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL SELECT node, max(saturation) FROM soil GROUP BY 1) ORDER BY node LIMIT 2
WITH t(node, total) AS (SELECT node, sum(mm) FROM rain GROUP BY 1) FROM t ORDER BY node LIMIT 2
FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) ORDER BY node LIMIT 2
SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil ORDER BY node LIMIT 2
WITH t AS (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) SELECT node, last(v) FROM t GROUP BY node
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL SELECT node, saturation FROM soil) ORDER BY node LIMIT 2
FROM (FROM rain WHERE mm > 9 UNION FROM rain WHERE mm < 1) ORDER BY node LIMIT 2
FROM (FROM rain WHERE mm > 9 UNION FROM rain WHERE mm < 1) ORDER BY node, ts LIMIT 2
SELECT r.node, r.ts, mm FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 300) UNION ALL FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) ORDER BY node, ts LIMIT 2
SELECT r.node, r.ts, mm FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 300) EXCEPT FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) ORDER BY node, ts LIMIT 2
SELECT s.node, s.ts, mm FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 300) UNION ALL FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) ORDER BY node, ts LIMIT 2
SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil ORDER BY 1, ts LIMIT 2
SELECT node, last(v ORDER BY ts) FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) GROUP BY node
SELECT node, max(v) AS most FROM (SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) GROUP BY node ORDER BY most, node LIMIT 2
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL SELECT node, saturation FROM soil) ORDER BY total, node LIMIT 2
(SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL SELECT node, saturation FROM soil ORDER BY total, node LIMIT 2
FROM (SELECT node, mm FROM rain INTERSECT (SELECT node, sum(mm) AS total FROM rain GROUP BY node)) ORDER BY node LIMIT 2
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION BY NAME SELECT max(mm) AS m, node FROM rain GROUP BY 2) ORDER BY m, node LIMIT 2
SELECT 'r' AS k, r.node, r.ts, mm FROM rain r UNION SELECT 's', s.node, s.ts, saturation FROM soil s ORDER BY node, ts LIMIT 2
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM (SELECT node, min(ts) AS ts, sum(mm) AS mm FROM rain GROUP BY node, ts // 10000)
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM (SELECT node, max(ts) AS ts, sum(mm) AS mm FROM rain GROUP BY node, ts // 10000)
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM (SELECT node, min(ts) AS ts, sum(mm) AS mm FROM rain GROUP BY node, ts // 10000 + mm)
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM (SELECT node, min(ts) FILTER (mm > 5) AS ts, sum(mm) AS mm FROM rain GROUP BY node, ts // 10000)
SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM (SELECT node, count(ts) AS ts, sum(mm) AS mm FROM rain GROUP BY node, ts // 10000)
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 EXCEPT SELECT 1, 2, 3 ORDER BY node, ts LIMIT 3
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 UNION ALL BY NAME SELECT 9 AS node ORDER BY node, ts LIMIT 3
SELECT r.node, r.ts, #11 FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY r.node, r.ts LIMIT 3
SELECT r.node, r.ts, max(s.node) FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 GROUP BY r.node, r.ts, #11 ORDER BY r.node, r.ts LIMIT 3
FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b)) ORDER BY node LIMIT 3
FROM (FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b))) ORDER BY node LIMIT 3
FROM (VALUES (1, 2, 3), (1, 2, 4)) v(a, b, c) UNION ALL SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY 1, 2 LIMIT 2
SELECT r.node, max(t.warning_mm) FROM thresholds t LEFT JOIN rain r USING (catchment) GROUP BY 1 UNION ALL SELECT NULL, 0 ORDER BY 1 LIMIT 2
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY COLUMNS('mm') LIMIT 2
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 UNION SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY COLUMNS('node') LIMIT 2
FROM (SELECT node, ts // 10000, max(mm) FROM rain GROUP BY ALL) ORDER BY 3, 1 LIMIT 3
FROM (SELECT node, max(mm) FROM rain GROUP BY node UNION ALL SELECT node, min(mm) FROM rain GROUP BY 1) ORDER BY 1 LIMIT 3
FROM (SELECT node, max(mm) FROM rain GROUP BY node UNION BY NAME SELECT node, min(mm) FROM rain GROUP BY 1) ORDER BY 1, 2 LIMIT 3
SELECT 1 AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT 1.0, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT -1 AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT -1.0, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT 'a'::TEXT AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT 'a', node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT node, ts, mm FROM rain WHERE mm > 8 UNION SELECT node, ts, -mm FROM rain ORDER BY node, ts LIMIT 3
FROM (SELECT node, ts, mm FROM rain WHERE mm > 8 UNION ALL SELECT node, ts + 1000, mm FROM rain) ORDER BY node, ts LIMIT 3
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL SELECT node, max(mm) FROM rain GROUP BY 1) ORDER BY node LIMIT 3
FROM ((SELECT node, sum(mm) AS total FROM rain GROUP BY node) UNION ALL FROM (SELECT node, saturation FROM soil)) ORDER BY node LIMIT 3
SELECT node, last(v ORDER BY ts) FROM ((SELECT node, ts, mm AS v FROM rain UNION ALL SELECT node, ts, saturation FROM soil) UNION SELECT 1, 1000, 0) GROUP BY node
SELECT node, ts, mm FROM rain WHERE mm > 8 UNION SELECT a.node, a.ts, b.mm FROM rain a JOIN rain b ON a.node = b.node AND b.ts = a.ts - 1000 ORDER BY node, ts LIMIT 3
SELECT node, ts, mm FROM rain WHERE mm > 8 UNION BY NAME SELECT node, ts, mm AS other FROM rain ORDER BY node, ts LIMIT 3
FROM (SELECT node, ts, mm FROM rain WHERE mm > 8 EXCEPT SELECT 1, 2, 3) ORDER BY node LIMIT 3
FROM (SELECT node, ts, mm FROM rain WHERE mm > 8 INTERSECT SELECT node, ts, mm FROM rain WHERE mm > 8 AND mm < 20) ORDER BY node LIMIT 3
FROM (SELECT node, ts, mm FROM rain WHERE mm > 8 UNION SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY node, ts) ORDER BY node LIMIT 3
SELECT node, max(mm) FROM (SELECT mm, node FROM rain) GROUP BY #1, node ORDER BY node LIMIT 3
SELECT max(mm) > 0, #1 FROM rain GROUP BY #1 ORDER BY #1 LIMIT 1
SELECT * FROM rain ORDER BY 1 LIMIT 3
SELECT catchment AS mm, max(ts) FROM rain GROUP BY mm, catchment ORDER BY 1 LIMIT 1
SELECT node, ts, row_number() OVER (ORDER BY 1, 2) FROM rain
SELECT node, ts AS x, row_number() OVER (ORDER BY node, x) FROM rain
SELECT node, ts, unnest([1, 2]) FROM rain ORDER BY node, ts LIMIT 3
SELECT node, ts, mm FROM rain GROUP BY node, ts, ROLLUP (mm) ORDER BY node, ts LIMIT 3
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 EXCEPT SELECT 1, 2, 3 ORDER BY node, ts, probe LIMIT 3
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 UNION ALL BY NAME SELECT 9 AS node ORDER BY 1, 2, 3 LIMIT 3
SELECT node, ts, mm FROM rain WHERE mm > 8 UNION SELECT node, ts, -mm FROM rain ORDER BY node, ts, mm LIMIT 3
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY ALL LIMIT 2
FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b)) ORDER BY node, k LIMIT 3
FROM (FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b))) ORDER BY node, k LIMIT 3
SELECT node, v FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b)) ORDER BY v, node LIMIT 3
SELECT node, sum(v) FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node) UNPIVOT (v FOR k IN (a, b)) GROUP BY node ORDER BY node LIMIT 3
FROM (VALUES (1, 2, 3), (1, 2, 4)) v(a, b, c) UNION ALL SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY 1, 2, 3 LIMIT 2
SELECT node, ts, warning_mm FROM rain LEFT JOIN thresholds USING (catchment) UNION ALL SELECT node, ts, saturation FROM soil ORDER BY node, ts LIMIT 2
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 UNION SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY ALL LIMIT 2
SELECT * FROM (SELECT node, max(mm) FROM rain GROUP BY node) ORDER BY 2 DESC, 1 LIMIT 5
FROM (SELECT node, max(mm) FROM rain GROUP BY node UNION ALL SELECT node, max(saturation) FROM soil GROUP BY 1) ORDER BY 2, 1 LIMIT 5
WITH a AS (SELECT node, max(mm) FROM rain GROUP BY node), b AS (SELECT node, avg(saturation) FROM soil GROUP BY node) FROM a UNION ALL FROM b ORDER BY 2 DESC, node LIMIT 3
SELECT 0.5 AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT 0.9, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT true AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT false, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT -1 AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT 1, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT 'a'::TEXT AS k, node, median(mm) FROM rain GROUP BY node UNION ALL SELECT 'b', node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT node, ts, mm FROM rain WHERE mm > 8 EXCEPT SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY node, ts LIMIT 3
SELECT r.node, r.ts, s.node AS probe FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 INTERSECT SELECT node, ts, mm FROM rain WHERE mm > 8 ORDER BY node, ts LIMIT 3
SELECT 'sum' AS k, * FROM (SELECT node, sum(mm) AS v FROM rain GROUP BY 1) UNION ALL SELECT 'max', node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3
SELECT node, ts, mm, x FROM rain WHERE mm > 9 UNION ALL SELECT r.node, r.ts, mm, r.x FROM rain r JOIN thresholds USING (catchment) WHERE mm > warning_mm ORDER BY node, ts LIMIT 3
SELECT * FROM rain JOIN thresholds USING (catchment) WHERE mm > 9 EXCEPT SELECT * FROM rain JOIN thresholds USING (catchment) WHERE mm > warning_mm ORDER BY node, ts LIMIT 3
FROM rain UNION ALL FROM soil ORDER BY node, ts LIMIT 3
SELECT * FROM rain ORDER BY 1, 2 LIMIT 3
SELECT #1, sum(mm) FROM rain GROUP BY #1 ORDER BY 2, 1 LIMIT 3
SELECT node, ts // 10000 AS slot, sum(mm) FROM rain GROUP BY node, slot ORDER BY node, slot LIMIT 3
SELECT node, ts, unnest([1, 2]) AS n FROM rain ORDER BY node, ts, n LIMIT 3
SELECT x, node, sum(mm) FROM rain GROUP BY ROLLUP (x, node) ORDER BY 3, x, node LIMIT 3
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < 3) SELECT n, node FROM t, rain ORDER BY n, node LIMIT 3
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT bank_m, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL::INT, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT TRY_CAST(kind AS INT), sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 0, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 2.0, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT node, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT -1, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT node, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 3, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 'all', sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT '1', sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment::TEXT, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 'all', sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment::TEXT, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 1, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT kind, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 'all', sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT kind, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT 'rain', sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain WHERE catchment > 1 GROUP BY 1 UNION ALL SELECT 1, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT catchment, sum(mm) FROM rain WHERE node > 0 GROUP BY 1 UNION ALL SELECT 1, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT bank_m, sum(mm) FROM rain WHERE bank_m IS NOT NULL GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT bank_m, sum(mm) FROM rain WHERE bank_m > 1 OR mm > 1 GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT warning_mm, sum(mm) FROM rain JOIN thresholds USING (catchment) GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT warning_mm, sum(mm) FROM rain LEFT JOIN thresholds USING (catchment) GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm > 8 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm <= 8 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm >= 8 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm <= 8 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE 8 < mm UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 1 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE 8 > mm UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 1 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm BETWEEN 1 AND 2 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm NOT BETWEEN 0 AND 3 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm BETWEEN 1 AND 2 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE NOT mm < 2 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm > 8 AND x > 0 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 1 OR mm IS NULL ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm > 8 OR x > 0 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 1 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm IN (1, 2) UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm NOT IN (1, 2, 3) ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm IN (1, 2) UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm <> 1 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE name = 'Weir' UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE name <> 'Weir' ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE name <> 'Weir' UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE name <> 'Ford' ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE name LIKE 'W%' UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE NOT (name LIKE 'W%') ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE catchment = '1' UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE catchment = '01' ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm > 8.1 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 8.1 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain WHERE mm > 8.1 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm < 8.3 ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain JOIN thresholds USING (catchment) WHERE mm > warning_mm UNION ALL SELECT node, ts, 'b' AS k FROM rain JOIN thresholds USING (catchment) WHERE warning_mm >= mm ORDER BY node, ts LIMIT 5
SELECT node, ts, 'a' AS k FROM rain JOIN thresholds USING (catchment) WHERE mm > warning_mm UNION ALL SELECT node, ts, 'b' AS k FROM rain JOIN thresholds USING (catchment) WHERE warning_mm < mm ORDER BY node, ts LIMIT 5
SELECT node, max(mm) AS v FROM rain WHERE catchment = 1 GROUP BY 1 UNION ALL SELECT node, min(mm) AS v FROM rain WHERE catchment = 2 GROUP BY 1 ORDER BY 1 LIMIT 5
SELECT node, max(mm) AS v FROM rain WHERE mm > 8 GROUP BY 1 UNION ALL SELECT node, min(mm) AS v FROM rain WHERE mm <= 8 GROUP BY 1 ORDER BY 1 LIMIT 5
SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING sum(mm) > 8 UNION ALL SELECT node, min(mm) AS v FROM rain GROUP BY node HAVING sum(mm) <= 8 ORDER BY 1 LIMIT 5
SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING sum(mm) > 8 UNION ALL SELECT node, min(mm) AS v FROM rain WHERE mm < 1 GROUP BY node HAVING sum(mm) <= 8 ORDER BY 1 LIMIT 5
SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING count(*) = 1 UNION ALL SELECT node, min(mm) AS v FROM rain GROUP BY node HAVING count(*) > 1 ORDER BY 1 LIMIT 5
SELECT node, max(mm) AS v FROM rain GROUP BY node HAVING v > 8 UNION ALL SELECT node, min(mm) AS v FROM rain GROUP BY node HAVING v <= 8 ORDER BY 1 LIMIT 5
SELECT * REPLACE (ts - 1000 AS ts) FROM rain ORDER BY node, ts LIMIT 5
SELECT * REPLACE (ts // 30000 AS ts) FROM rain ORDER BY node, ts LIMIT 5
SELECT mm FROM (SELECT node, ts, mm FROM rain) ORDER BY COLUMNS('(?i)NODE|ts') LIMIT 5
SELECT mm FROM rain ORDER BY COLUMNS('NODE|ts') LIMIT 5
SELECT COLUMNS('Rain|node|ts|mm') FROM (SELECT node, x AS Rain, ts, mm FROM rain) ORDER BY 1, 3 LIMIT 5
SELECT COLUMNS('rain|node|ts|mm') FROM (SELECT node, x AS Rain, ts, mm FROM rain) ORDER BY 1, 3 LIMIT 5
WITH t AS (SELECT node, sum(mm) AS total FROM rain GROUP BY node) SELECT node, 'a' FROM t WHERE total > 8 UNION ALL SELECT node, 'b' FROM t WHERE total <= 8 ORDER BY node LIMIT 5
WITH t AS (SELECT node, sum(mm) AS total FROM rain GROUP BY node) SELECT node, 'a' FROM t WHERE total > 8 UNION ALL SELECT node, 'b' FROM t WHERE total > 9 ORDER BY node LIMIT 5
SELECT COLUMNS('node|ts|mm') FROM rain ORDER BY 1, 2 LIMIT 5
SELECT COLUMNS('mm|ts') FROM rain ORDER BY 1 LIMIT 5
SELECT COLUMNS(['mm', 'ts', 'node']) FROM rain ORDER BY 1, 2 LIMIT 5
SELECT COLUMNS(*) FROM rain ORDER BY 1, 3 LIMIT 5
SELECT * RENAME (node AS n) FROM rain ORDER BY 1, 2 LIMIT 5
SELECT * RENAME (mm AS n) FROM rain ORDER BY 1, 3 LIMIT 5
SELECT * REPLACE (2 * mm AS mm) FROM rain ORDER BY 1, 2 LIMIT 5
SELECT * REPLACE (0 AS ts) FROM rain ORDER BY 1, 2 LIMIT 5
SELECT * EXCLUDE (r.mm) FROM rain r ORDER BY 1, 2 LIMIT 5
SELECT * EXCLUDE (r.kind) FROM rain r ORDER BY 1, 3 LIMIT 5
SELECT COLUMNS('node'), max(COLUMNS('mm|ts')) FROM rain GROUP BY ALL ORDER BY 3, 1 LIMIT 5
SELECT COLUMNS('ts|node|kind'), max(COLUMNS('mm')) FROM rain GROUP BY ALL ORDER BY 1, 3 LIMIT 5
SELECT * RENAME (mm AS v) FROM rain UNION ALL BY NAME SELECT * RENAME (saturation AS v) FROM soil ORDER BY node, ts LIMIT 5
FROM rain UNION ALL SELECT * REPLACE (-mm AS mm) FROM rain ORDER BY node, ts LIMIT 5
SELECT r.mm, s.saturation FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY COLUMNS('^(node|ts)$') LIMIT 5
SELECT r.mm, s.saturation FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95 ORDER BY COLUMNS('^ts$') LIMIT 5
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 NULLS FIRST LIMIT 2
SELECT catchment, sum(mm) FROM rain GROUP BY 1 UNION ALL SELECT NULL, sum(mm) FROM rain ORDER BY 1 LIMIT 2
SELECT node, '<' FROM (SELECT node, rank() OVER (ORDER BY mm) AS n FROM rain) WHERE n < 3 UNION ALL SELECT node, '>' FROM (SELECT node, rank() OVER (ORDER BY mm) AS n FROM rain) WHERE n > 3 ORDER BY 1 LIMIT 4
SELECT node, sum(mm) AS depth, depth / 2 AS half, half / 2 AS v FROM rain GROUP BY node HAVING v > 1 UNION ALL SELECT node, max(mm) AS depth, depth / 2 AS half, half / 2 AS v FROM rain GROUP BY node HAVING v <= 1 ORDER BY 1 LIMIT 4
SELECT node, ts, 'a' AS k FROM rain WHERE 2 * mm > 16 UNION ALL SELECT node, ts, 'b' AS k FROM rain WHERE mm <= 8 ORDER BY node, ts LIMIT 5
SELECT COLUMNS(lambda c: len(c) < 5) FROM rain ORDER BY 1, 2 LIMIT 5
