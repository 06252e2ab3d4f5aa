-- The schema of a store at commit 80551f9.
CREATE TABLE IF NOT EXISTS queries (
    id INTEGER PRIMARY KEY, name TEXT, sql TEXT, admitted INT, reason TEXT, warning TEXT,
    submitted_ms INT, dropped_ms INT, paused INT);
CREATE TABLE IF NOT EXISTS reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, UNIQUE (query_id, window_start, revision));
CREATE INDEX IF NOT EXISTS reports_by_query ON reports (query, report);
CREATE TABLE IF NOT EXISTS totals (
    query TEXT, status TEXT, revised INT, reports INT, rows INT, PRIMARY KEY (query, status, revised));
CREATE TABLE IF NOT EXISTS readings (chunk INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX IF NOT EXISTS readings_by_time ON readings (last_ms, first_ms);
CREATE TABLE IF NOT EXISTS evidence (last_ms INT, data TEXT);
CREATE INDEX IF NOT EXISTS evidence_by_time ON evidence (last_ms);
CREATE TABLE IF NOT EXISTS state (key TEXT PRIMARY KEY, data TEXT);
