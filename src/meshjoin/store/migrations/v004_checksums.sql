-- Rows have checksums, a report names the one before it under the same name, and names match in any case.
ALTER TABLE reports RENAME TO old_reports;
CREATE TABLE reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT COLLATE NOCASE, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, excluded TEXT, no_reading TEXT, follows INT,
    provisional_rows INT, failure TEXT, follows_in_query INT, checksum INT,
    UNIQUE (query_id, window_start, revision));
INSERT INTO reports
    SELECT *, lag(report, 1, 0) OVER (PARTITION BY query COLLATE NOCASE ORDER BY report), 0
    FROM old_reports ORDER BY report;
DROP TABLE old_reports;
CREATE INDEX reports_by_query ON reports (query, report);

CREATE TABLE newest (query_id INTEGER PRIMARY KEY, query TEXT COLLATE NOCASE, report INT, window_start INT);
INSERT INTO newest SELECT query_id, query, max(report), max(window_start) FROM reports GROUP BY query_id;

-- Nothing says how far back a piece of evidence reaches, so each counts from the start.
ALTER TABLE evidence RENAME TO old_evidence;
CREATE TABLE evidence (number INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
INSERT INTO evidence SELECT rowid, 0, last_ms, data FROM old_evidence;
DROP TABLE old_evidence;
CREATE INDEX evidence_by_time ON evidence (last_ms, first_ms);

ALTER TABLE recalled RENAME TO old_recalled;
CREATE TABLE recalled (number INTEGER PRIMARY KEY, first_ms INT, last_ms INT, readings BLOB, evidence BLOB);
INSERT INTO recalled SELECT rowid, * FROM old_recalled;
DROP TABLE old_recalled;
CREATE INDEX recalled_by_time ON recalled (last_ms, first_ms);

CREATE TABLE checksums (part TEXT PRIMARY KEY, total INT);
UPDATE answers SET data = with_crc32(data);
UPDATE questions SET answer = with_crc32(answer);

-- The catalog has a version, which rises with each change. One that holds anything is past 0.
INSERT INTO state SELECT 'catalog version', '1'
    WHERE EXISTS (SELECT 1 FROM queries UNION ALL SELECT 1 FROM lookups UNION ALL SELECT 1 FROM questions);
