-- Each flood's summary, and the peaks that are learnt after an alarm has ended.
CREATE TABLE alarm_floods (
    rule TEXT, place TEXT, first_ms INT, last_ms INT, record BLOB, PRIMARY KEY (rule, place, first_ms));
CREATE INDEX floods_by_end ON alarm_floods (rule, last_ms);
CREATE TABLE alarm_peaks (alarm INTEGER PRIMARY KEY, peak REAL, peak_ms INT);
