-- SQL whose answer hangs on ties, one SELECT to a line. The @ names are those of unusual.sql.

SELECT node, ts FROM rain ORDER BY mm DESC LIMIT 3
SELECT ts, -node AS n FROM rain WHERE mm > @mm LIMIT 2 OFFSET 1
SELECT node, max(mm) AS peak FROM rain GROUP BY node ORDER BY peak // 5 LIMIT 2
SELECT DISTINCT s.node FROM @pairs WHERE r.mm > @mm AND s.saturation > @wet LIMIT 2
SELECT s.node AS probe, r.node AS gauge FROM @pairs WHERE r.mm > @mm ORDER BY s.saturation // 10 DESC LIMIT 4
SELECT DISTINCT ON (r.catchment) r.catchment, s.node, r.ts FROM @pairs WHERE r.mm > @mm AND s.saturation > @wet
SELECT r.node, t.district FROM rain r JOIN thresholds t ON (r.catchment > 0) = (t.catchment > 0) WHERE mm > @mm ORDER BY node, ts LIMIT 3
SELECT ts, mm AS v FROM rain WHERE mm > @mm UNION ALL SELECT ts, saturation FROM soil WHERE saturation > @wet ORDER BY ts // 10000 LIMIT 5
WITH w AS (SELECT r.node AS g, s.node AS p FROM @pairs WHERE r.mm > @mm ORDER BY r.mm LIMIT 5) SELECT g, max(p) AS p FROM w GROUP BY g
SELECT catchment, arg_max(ts, mm // 5) AS at_ms, first(mm) AS a, last(node) AS b, mode(mm) AS c FROM rain GROUP BY 1
SELECT r.node, arg_max(s.node, s.saturation // 10) AS a, min_by(s.ts, r.mm, 3) AS b FROM @pairs WHERE r.mm > @mm GROUP BY 1
SELECT r.node, first(s.node ORDER BY r.mm) AS a, string_agg(DISTINCT s.node::TEXT, ' ') AS b FROM @pairs WHERE s.saturation > @wet GROUP BY 1
SELECT r.node AS gauge, s.node AS probe, s.ts FROM @pairs WHERE r.mm > @mm QUALIFY row_number() OVER (PARTITION BY r.node ORDER BY r.mm) = 1
SELECT node, ts, lag(node) OVER (PARTITION BY catchment ORDER BY mm) AS before FROM rain WHERE mm > @mm
SELECT node, row_number() OVER (ORDER BY count(*)) AS place FROM soil WHERE saturation > @wet GROUP BY node
SELECT r.node AS gauge, r.ts, s.node AS probe FROM rain r ASOF JOIN soil s ON r.ts // 10000 >= s.ts // 10000 WHERE r.mm > @mm
