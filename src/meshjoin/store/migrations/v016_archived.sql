-- The parts of the archive's files. The files that are there already are taken in when a base next starts.
CREATE TABLE archived (number INTEGER PRIMARY KEY, digest BLOB, name TEXT, coverage BLOB, rows BLOB);
CREATE INDEX archived_by_name ON archived (name, number, digest);
