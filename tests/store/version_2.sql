-- The schema of version 2, as fc189c9 made it.
CREATE TABLE queries (
    id INTEGER PRIMARY KEY, name TEXT, sql TEXT, admitted INT, reason TEXT, warning TEXT,
    submitted_ms INT, dropped_ms INT, paused INT, suspended TEXT, overridden TEXT, tables_version INT);
CREATE TABLE lookups (version INTEGER PRIMARY KEY, name TEXT, loaded_ms INT, data TEXT);
CREATE TABLE reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, excluded TEXT, no_reading TEXT, follows INT,
    provisional_rows INT, UNIQUE (query_id, window_start, revision));
CREATE INDEX reports_by_query ON reports (query, report);
CREATE TABLE answers (report INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE totals (
    query TEXT, status TEXT, revised INT, reports INT, rows INT, PRIMARY KEY (query, status, revised));
CREATE TABLE readings (chunk INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX readings_by_time ON readings (last_ms, first_ms);
CREATE TABLE evidence (last_ms INT, data BLOB);
CREATE INDEX evidence_by_time ON evidence (last_ms);
CREATE TABLE batches (first_ms INT, last_ms INT, data BLOB);
CREATE INDEX batches_by_time ON batches (last_ms);
CREATE TABLE questions (id INTEGER PRIMARY KEY, unfinished INT, record TEXT, answer BLOB);
CREATE TABLE recalled (first_ms INT, last_ms INT, readings BLOB, evidence BLOB);
CREATE INDEX recalled_by_time ON recalled (last_ms, first_ms);
CREATE TABLE state (key TEXT PRIMARY KEY, data BLOB);
CREATE TABLE notices (at_ms INT, text TEXT);
CREATE TABLE clock (written_ms INT);
INSERT INTO clock VALUES (NULL);
PRAGMA user_version = 2;
