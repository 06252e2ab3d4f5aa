"""What is known of the readings that the base does not hold: see `base.history`."""

from sqlalchemy import Column, Index, LargeBinary, Table

from meshjoin.base.store.schema import Number, metadata

# A copy of each record of `evidence`, until it has been condensed into `history`.
uncondensed = Table(
    "uncondensed",
    metadata,
    Column("id", Number, primary_key=True),
    Column("data", LargeBinary, nullable=False),
    sqlite_autoincrement=True,
)

# Arrays of spans, in chunks that never change.
history = Table(
    "history",
    metadata,
    Column("id", Number, primary_key=True),
    Column("first_ms", Number, nullable=False),
    Column("last_ms", Number, nullable=False),
    Column("data", LargeBinary, nullable=False),
    Index("history_by_time", "last_ms", "first_ms"),
    info={"expired": lambda table, before_ms: table.c.last_ms < before_ms},
)
