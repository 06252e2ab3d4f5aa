-- The reports that are made again after a wipe, for the readers that lack them.
CREATE TABLE stand_ins (report INTEGER PRIMARY KEY, final INT, record TEXT);
