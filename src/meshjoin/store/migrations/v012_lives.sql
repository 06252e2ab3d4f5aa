-- Every life of a writer, for good. The state kept only the last 256, and not where or when they began.
CREATE TABLE lives (
    after_number INTEGER PRIMARY KEY, after_ms INT, after_digest TEXT, name TEXT, folder TEXT, began_unix_ns INT);
INSERT INTO lives
SELECT json_extract(value, '$[1][1]'), json_extract(value, '$[1][0]'), json_extract(value, '$[1][2]'),
    json_extract(value, '$[0]'), '', 0
FROM json_each((SELECT data FROM state WHERE key = 'lives'));
DELETE FROM state WHERE key = 'lives';
