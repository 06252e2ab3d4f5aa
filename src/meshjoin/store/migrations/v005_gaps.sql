-- A summary may leave out spans of a node's readings. Earlier reports left out only whole nodes.
ALTER TABLE reports DROP COLUMN checksum;
ALTER TABLE reports ADD COLUMN gaps TEXT;
ALTER TABLE reports ADD COLUMN checksum INT;
UPDATE reports SET gaps = '[]';
