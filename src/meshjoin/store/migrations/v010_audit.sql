-- A deployment's audit log is in the store too, so that every base has it. And the store may now have a floor.
CREATE TABLE audit (line INTEGER PRIMARY KEY, at_ms INT, record TEXT);
