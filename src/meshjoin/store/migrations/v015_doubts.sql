-- The spans in which nodes have said that their stamps may be over a second out.
CREATE TABLE doubts (node INT, start_ms INT, end_ms INT, bound_ms INT, from_report INT);
