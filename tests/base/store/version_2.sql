-- A store of the last schema before Alembic, with something in every table.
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
UPDATE clock SET written_ms = 31000;
INSERT INTO queries VALUES (1, 'flood', 'the text', 1, NULL, 'dear', 5, 90000, 1, NULL, 'energy', 3);
INSERT INTO lookups VALUES (3, 'limits', 4, '{}');
INSERT INTO reports VALUES (8, 1, 'flood', 0, 30000, 31000, 0, '[7]', '["late"]', 2, 2, 0, 1, 0, '[7]', '[9]', 6, 1);
INSERT INTO answers VALUES (8, x'0102');
INSERT INTO totals VALUES ('flood', 'incomplete', 0, 1, 2);
INSERT INTO readings VALUES (1, 10, 10, x'06');
INSERT INTO evidence VALUES (30000, x'62'), (20000, x'61');
INSERT INTO batches VALUES (0, 30000, x'03');
INSERT INTO questions VALUES (2, 1, '{"id": 2}', NULL);
INSERT INTO recalled VALUES (0, 10, x'04', x'05');
INSERT INTO state VALUES ('query plan', x'5b315d'), ('parents', '[1]'), ('harsh air', 'null');
INSERT INTO notices VALUES (2, 'first'), (1, 'second');
