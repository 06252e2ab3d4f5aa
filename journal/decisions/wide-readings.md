# Readings of 32 bits

**The problem.** A gauge's running total passes 3276.7 mm within a season, and a pressure of 1013.27 never fitted. The importer refused both.

| where the width comes from | for | against |
|---|---|---|
| every column has 32 bits. Not built | one rule | every log is a seventh shorter, so the migration of a full ring must drop saved readings. Stored bands and NULLs change their meaning. A product of three readings leaves 64 bits, and so leaves the mesh |
| the declared digits. Not built | no new word | the usual `DECIMAL(5,1)` would be wide, or else could not hold 5000.0. Stored runs with more digits would need that migration |
| **each column's own: declared `wide`, or found so in its data** | all that was ever stored fitted 16 bits, so nothing is migrated | a deployment cannot widen a column later. It refuses to start, as it does for a changed scale |

The wire takes any value of 32 bits, since a relay may not know a table that was added after it was flashed. The base checks each reading and band against its column.

**The trap** is that "anything" was one pair of constants. If it is too narrow for a column, a proof is false. If it is too wide, interval arithmetic that was proved to fit
64 bits wraps. So `Deployment.limits` gives it for each station, and the functions that gave it without a deployment are gone.
A band's open edge still takes one bit, and its count of columns says which limit is meant.

**Checked.** Twelve saved trials have the same frames before and after. `tests/stories/test_wide_readings.py` puts both limits of 32 bits through listings, flags and totals, with a partition.
Sixteen fresh trials of the swarm, half with oddities, were given four more places of noise, and kept every promise.

**A wrong guess.** The first test summed a product of two such readings, which fits 64 bits. But DuckDB multiplies two `DECIMAL(10)` in 18 digits, and raises an error past those,
so that statement has no answer to check against. It takes two values of about a thousand million.
