# Exports in another process, and views in another database

**Exports.** The API's threads share the interpreter with the base's loop. We timed a busy loop in the service's process while 36,000 readings were written as GeoJSON.

| the export ran | the loop's speed |
|---|---|
| not at all | 100% |
| on a thread | 43% |
| in a child process, at the lowest priority | 98% |

The child was chosen, though it takes a second or two to start. It then writes 172,000 rows of a listing in 0.2 s as CSV (12 MB) or Parquet (0.7 MB), and in 4 s as GeoJSON (66 MB).

An incomplete window with no rows would have left no trace in a file of rows. A note in the metadata does not survive CSV, and a second file gets separated
from the first. So such a window has a row of NULLs, as in an outer join. A data frame drops those rows and warns instead, since people count its rows.

**Views.** Neither SQLite nor PostgreSQL can see into a compressed chunk of readings, and a plain listing's rows are not stored. Something has to write plain rows.
Measured on 900 nodes with 40 listings, over 46 minutes of `front`, which brought 57,633 readings, 1,894 windows and 877,639 rows:

| | as the store has them | plain, in SQLite | plain, in PostgreSQL |
|---|---|---|---|
| readings, with the windows where plain | 0.4 MB | 4.0 MB, in 4 s | 8.3 MB, in 8 s |
| the listings' rows | nothing | 111 MB, in 61 s | 155 MB, in 89 s |

1. *Plain tables in the store.* Readings would take ten to twenty times the room, and listings 5 GB or more on such a day, in the transactions that publish reports, and in
   every backup. A dashboard would also need a way into the database that holds the tokens' hashes and the lease.
2. *Views that join stored readings again.* That is a second implementation of every query, in two dialects that have not DuckDB's meaning.
3. *A mirror:* a client of the API that writes to a database of its own. It costs nothing unless it is run, has its own retention, and copies a listing's rows only on request.

**Chosen:** the third. The price is one more process, and ten seconds of delay. The views were read with each database's own driver; Grafana itself was not run.
