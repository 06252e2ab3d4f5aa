"""DuckDB, which gives the answers at the base, kept where a query can harm nothing.

`session` is the way in. `screening` refuses what a query may not do, `ties` breaks its ties, `tables` builds
what it may read, and `process` runs `worker`, which holds DuckDB itself. `advice` explains common mistakes.
"""
