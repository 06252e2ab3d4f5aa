-- Alarms, and queries that begin with the next window to end.
ALTER TABLE queries ADD COLUMN at_once INT;
UPDATE queries SET at_once = 0;
CREATE TABLE alarms (alarm INTEGER PRIMARY KEY, record TEXT);
CREATE TABLE alarm_events (event INTEGER PRIMARY KEY, alarm INT, is_end INT, record BLOB);
CREATE INDEX events_by_alarm ON alarm_events (alarm);
CREATE TABLE alarm_windows (
    rule TEXT, end_ms INT, query_id INT, record BLOB, PRIMARY KEY (rule, end_ms, query_id));
