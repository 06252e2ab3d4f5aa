"""Two queries that need the sandbox: one overruns in any window with a reading, and one is quick."""

ENDLESS = """CREATE QUERY endless AS
SELECT sum(hash(i + first)) FROM (SELECT min(ts) AS first FROM rain HAVING count(*) > 0),
    LATERAL (SELECT unnest(range(first - first + 100000)) AS i), range(100000000)
WINDOW TUMBLING (SIZE 30 SECONDS)"""
MEDIAN = "CREATE QUERY middle AS SELECT median(mm) FROM rain WINDOW TUMBLING (SIZE 30 SECONDS)"
