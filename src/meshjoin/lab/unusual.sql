-- SQL that few would write, one SELECT to a line. Each has one true answer, and must be admitted on a small mesh.
-- @mm and @wet are drawn thresholds, and @pairs joins each gauge r with the probes s near it.

-- NULLs, and logic of three values
SELECT DISTINCT node FROM rain WHERE NOT (mm > alarm)
SELECT DISTINCT node FROM rain WHERE mm IS DISTINCT FROM 0 AND NOT mm < @mm
SELECT node, ts FROM rain WHERE mm IS NULL OR mm > @mm
SELECT node, ts FROM rain WHERE mm NOT IN (0, 8, NULL) OR mm NOT BETWEEN 0 AND @mm
SELECT node, ts FROM soil WHERE (alarm IN (SELECT alarm FROM rain WHERE mm > @mm)) IS NULL
SELECT count(mm) AS a, count(*) AS b, count(alarm) AS c, sum(coalesce(mm, 1)) AS d FROM rain
SELECT alarm, count(*) AS n FROM rain WHERE mm > @mm GROUP BY 1

-- Conditions that look like a simple band, and are not
SELECT DISTINCT node FROM rain WHERE - - mm > @mm AND mm - -1 > 3 AND +mm < 13
SELECT DISTINCT node FROM rain WHERE (mm, x) > (@mm, 0)
SELECT DISTINCT node FROM rain WHERE mm > alarm / 3
SELECT DISTINCT node FROM rain WHERE mm >= @mm0000000000000000000000000000001
SELECT DISTINCT node FROM rain WHERE mm BETWEEN @mm4 AND 1e1
SELECT DISTINCT node FROM rain WHERE mm > CASE WHEN land LIKE 'f%' THEN @mm ELSE 2.55 END
SELECT node, ts FROM rain WHERE mm > @mm AND ts % 30000 < 15000
SELECT node, ts FROM rain WHERE mm > @mm AND list_filter([1, 20], lambda mm: mm > 8) <> []

-- Names that hide others
SELECT x AS mm, count(*) AS n FROM rain WHERE mm > @mm GROUP BY x
SELECT mm * 2 AS doubled, node FROM rain WHERE doubled > @mm
SELECT catchment % 2 AS catchment, count(*) AS n FROM rain GROUP BY catchment
SELECT node, count(*) AS n FROM (SELECT catchment, node FROM rain) t(node, catchment) GROUP BY node
WITH rain AS (SELECT node, mm + 5 AS mm FROM rain) SELECT DISTINCT node FROM rain WHERE mm > 12
SELECT * REPLACE (node + 1 AS node) FROM (SELECT node, max(mm) AS peak FROM rain GROUP BY ALL)
FROM rain SELECT node, mm WHERE mm > @mm

-- Totals
SELECT count(*) AS n FROM rain WHERE false
SELECT count(*) AS n FROM rain WHERE mm > 1 HAVING max(mm) > @mm
SELECT sum(1) AS a, sum(2.5) AS b, count(NULL) AS c, max(3) AS d FROM rain WHERE mm > @mm
SELECT sum(mm * mm) AS a, min(-mm) AS b, max(abs(mm - 5)) AS c FROM rain
SELECT sum(mm) FILTER (x > 0) AS a, count(*) FILTER (alarm > 8) AS b FROM rain
SELECT sum(DISTINCT x) AS a, countif(mm > 8) AS b FROM rain WHERE mm > @mm
SELECT DISTINCT count(*) AS n FROM rain GROUP BY node, mm > @mm
SELECT catchment, grouping(catchment) AS g, sum(saturation) AS total FROM soil GROUP BY ROLLUP (catchment)
SELECT catchment, sum(saturation) AS own, sum(sum(saturation)) OVER () AS total FROM soil GROUP BY 1
SELECT catchment, bool_and(mm > @mm) AS a, bit_or(node) AS b FROM rain GROUP BY 1

-- Joins
SELECT DISTINCT s.node FROM @pairs WHERE r.mm > @mm OR s.saturation > 98
SELECT DISTINCT s.node FROM @pairs WHERE r.mm > @mm AND abs(r.ts - s.ts) < 3000
SELECT DISTINCT r.node AS gauge, s.node AS probe FROM @pairs WHERE r.mm < @mm AND s.saturation < @wet
SELECT count(*) AS n, sum(r.ts - s.ts) AS apart FROM @pairs WHERE r.mm > @mm
SELECT count(DISTINCT r.node) AS a, count(DISTINCT s.node) AS b FROM @pairs WHERE r.mm > @mm AND s.saturation > @wet
SELECT DISTINCT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, r.mm * 20)
SELECT DISTINCT r.node FROM rain r JOIN soil s USING (ts)
SELECT a.node, count(*) AS n FROM rain a JOIN rain b ON a.node = b.node AND a.mm < b.mm GROUP BY 1
SELECT DISTINCT a.node FROM rain a JOIN rain b USING (mm) WHERE a.node < b.node AND mm > 0
SELECT n.node, count(r.ts) AS n FROM nodes n LEFT JOIN rain r ON r.catchment = n.catchment AND r.mm > @mm GROUP BY 1
SELECT t.district, count(r.ts) AS n FROM rain r RIGHT JOIN thresholds t ON r.catchment = t.catchment AND r.mm > t.severe_mm GROUP BY 1
SELECT r.node, count(*) AS n, sum(r.mm) AS total FROM rain r JOIN thresholds t ON r.catchment >= t.catchment GROUP BY 1
SELECT r.node, count(*) AS n FROM rain r ANTI JOIN soil s ON r.catchment = s.catchment AND s.saturation > @wet GROUP BY 1
SELECT r.node, r.ts, l.most FROM rain r, LATERAL (SELECT max(saturation) AS most FROM soil s WHERE s.catchment = r.catchment) l WHERE r.mm > @mm
SELECT a, mm FROM (VALUES (1), (5)) t(a), rain WHERE mm > a * 2

-- Queries within queries
SELECT node, ts FROM rain QUALIFY mm = max(mm) OVER (PARTITION BY ts // 10000) AND mm > 0
SELECT node, mm FROM rain WHERE mm >= ALL (SELECT mm FROM rain WHERE mm IS NOT NULL)
SELECT a.node, a.ts FROM rain a WHERE a.mm > @mm OR EXISTS (SELECT 1 FROM soil s WHERE s.catchment = a.catchment AND s.saturation > @wet)
SELECT a.node, a.ts FROM rain a WHERE (SELECT count(*) FROM soil s WHERE s.catchment = a.catchment AND s.saturation > @wet) = 0
SELECT node, count(*) AS n FROM (SELECT node, mm FROM rain ORDER BY mm DESC, node, ts LIMIT 3) GROUP BY node
SELECT DISTINCT ON (catchment) catchment, node, mm FROM rain ORDER BY mm DESC, node, ts
WITH w AS (SELECT DISTINCT node, catchment FROM rain WHERE mm > @mm) SELECT a.node, count(*) AS n FROM w a JOIN w b USING (catchment) GROUP BY 1
SELECT node FROM rain WHERE mm > @mm EXCEPT ALL SELECT node FROM rain WHERE mm < 1
SELECT node, mm FROM rain WHERE mm > @mm UNION ALL BY NAME SELECT saturation, node FROM soil WHERE saturation > @wet
SELECT node, unnest([mm, mm + 1]) AS value FROM rain WHERE mm > @mm
