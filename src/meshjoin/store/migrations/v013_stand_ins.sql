-- The reports that are made again after a wipe, for the readers that lack them.
CREATE TABLE stand_ins (report INTEGER PRIMARY KEY, final INT, record TEXT);
-- The texts so far keep their blocks, since their evidence serves no others.
INSERT INTO state SELECT 'last text by old rules', CAST(id AS TEXT) FROM queries WHERE admitted
ORDER BY id DESC LIMIT 1;
