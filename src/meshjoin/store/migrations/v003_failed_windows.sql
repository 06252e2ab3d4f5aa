-- A window whose SQL fails is reported with the reason, so no query is suspended any more.
-- One that was is already marked as paused or dropped. Its reason becomes a notice.
INSERT INTO notices
    SELECT dropped_ms, 'the query ' || name || ' was suspended, and now counts as paused: ' || suspended
    FROM queries WHERE suspended IS NOT NULL AND paused;
ALTER TABLE queries DROP COLUMN suspended;
ALTER TABLE reports ADD COLUMN failure TEXT;
