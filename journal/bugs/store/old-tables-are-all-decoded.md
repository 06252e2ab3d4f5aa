# Every reader decoded every table that had ever been loaded

**Found by** an independent check, with a forecast of 117 KB that is loaded again and again.

- `old-forecasts-stall-the-base`: a new battery held the loop for 0.2 s for each load, and the base kept 3.6 MB for each.
- `export-over-many-forecasts-never-comes`: an export's time grew with the square of the loads.
- `viewers-decode-every-old-forecast`: twenty reads of the marks took gigabytes.

**Cause.** `table_versions` checked and decoded all the rows, for callers that wanted the fleet or the newest of each table. The catalog then held them all.

**Fix.** It gives only the versions in force, now or as of an earlier one. A process remembers each row's share of the table's checksum,
so it reads only new rows and wanted ones, and decodes a version once while anybody holds it. The catalog keeps the deployments in use, and eight more.
Only a run's export reads every version.

**Tests.** `tests/store/test_lookups.py`.

**Cost.** Damage to a replaced version is found by the store's scan or by a read of that version, and no longer by any read of the tables.

**Left.** The journal's `ContentsReader` still hashes all versions at each load, and holds their text: the known issue `old-tables-stay-in-memory`.
An export plans each version in its span before it sends anything, and the API keeps up to 512 of those.
