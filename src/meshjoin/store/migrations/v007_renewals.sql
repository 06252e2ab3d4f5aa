-- A new table now reaches the windows that are under way. Where `renews` is 0, it reached only later ones.
ALTER TABLE queries ADD COLUMN renews INT;
ALTER TABLE queries ADD COLUMN plan_id INT;
UPDATE queries SET renews = 0;
