"""The base's durable state, in SQLite or PostgreSQL. docs/store.md describes it.

`store` has what the base reads and writes, and `database` the connections and transactions under it.
`schema/` says what the tables are, and `migrations/` how they came to be so.
"""

from meshjoin.base.errors import StoreError
from meshjoin.base.store.database import Database
from meshjoin.base.store.records import (
    Edit,
    FleetChange,
    Notice,
    QueryRecord,
    Report,
    TableVersion,
    Total,
    unpack_readings,
)
from meshjoin.base.store.store import Store

__all__ = [
    "Database",
    "Edit",
    "FleetChange",
    "Notice",
    "QueryRecord",
    "Report",
    "Store",
    "StoreError",
    "TableVersion",
    "Total",
    "unpack_readings",
]
