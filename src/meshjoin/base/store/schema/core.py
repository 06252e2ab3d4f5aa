"""Queries, reports and readings, and what the base keeps for its own restarts."""

from sqlalchemy import Boolean, Column, ColumnElement, Index, LargeBinary, Table, Text, func, select

from meshjoin.base.store.schema import Json, Number, metadata


def _old_chunks(table: Table, before_ms: int) -> ColumnElement[bool]:
    """The newest stays, since the next takes its number from it."""
    newest = select(func.max(table.c.chunk)).correlate(None).scalar_subquery()
    return (table.c.last_ms < before_ms) & (table.c.chunk < newest)


# Every submission: see `QueryRecord`.
queries = Table(
    "queries",
    metadata,
    Column("id", Number, primary_key=True),
    Column("name", Text, nullable=False),
    Column("sql", Text, nullable=False),
    Column("admitted", Boolean, nullable=False),
    Column("reason", Text),
    Column("warning", Text),
    Column("submitted_ms", Number, nullable=False),
    Column("dropped_ms", Number),
    Column("paused", Boolean, nullable=False),
    Column("suspended", Text),
    Column("overridden", Text),
    Column("tables_version", Number, nullable=False),
)

# Every version of every lookup table.
lookups = Table(
    "lookups",
    metadata,
    Column("version", Number, primary_key=True),
    Column("name", Text, nullable=False),
    Column("loaded_ms", Number, nullable=False),
    Column("data", Json, nullable=False),
)

# See `Report`.
reports = Table(
    "reports",
    metadata,
    Column("report", Number, primary_key=True),
    Column("query_id", Number, nullable=False),
    Column("query", Text, nullable=False),
    Column("window_start", Number, nullable=False),
    Column("window_end", Number, nullable=False),
    Column("reported_at", Number, nullable=False),
    Column("revision", Number, nullable=False),
    Column("missing", Json, nullable=False),
    Column("causes", Json, nullable=False),
    Column("rows", Number, nullable=False),
    Column("total_rows", Number, nullable=False),
    Column("after_chunk", Number, nullable=False),
    Column("upto_chunk", Number, nullable=False),
    Column("final", Boolean, nullable=False),
    Column("excluded", Json, nullable=False),
    Column("no_reading", Json, nullable=False),
    Column("follows", Number, nullable=False),
    Column("provisional_rows", Number),
    Index("reports_by_window", "query_id", "window_start", "revision", unique=True),
    Index("reports_by_query", "query", "report"),
)

# The rows of those reports that are not made again from readings.
answers = Table(
    "answers",
    metadata,
    Column("report", Number, primary_key=True),
    Column("data", LargeBinary, nullable=False),
)

# Of all the reports ever published, so that nobody has to count them.
totals = Table(
    "totals",
    metadata,
    Column("query", Text, primary_key=True),
    Column("status", Text, primary_key=True),
    Column("revised", Boolean, primary_key=True),
    Column("reports", Number, nullable=False),
    Column("rows", Number, nullable=False),
)

# For each query, the newest window and the highest report that retention has removed.
expired = Table(
    "expired",
    metadata,
    Column("query_id", Number, primary_key=True),
    Column("window_start", Number, nullable=False),
    Column("report", Number, nullable=False),
)

# In chunks, which never change.
readings = Table(
    "readings",
    metadata,
    Column("chunk", Number, primary_key=True),
    Column("first_ms", Number, nullable=False),
    Column("last_ms", Number, nullable=False),
    Column("data", LargeBinary, nullable=False),
    Index("readings_by_time", "last_ms", "first_ms"),
    info={"expired": _old_chunks},
)

# What a restart needs to go on proving the open windows.
evidence = Table(
    "evidence",
    metadata,
    Column("id", Number, primary_key=True),
    Column("last_ms", Number, nullable=False),
    Column("data", LargeBinary, nullable=False),
    Index("evidence_by_time", "last_ms"),
    sqlite_autoincrement=True,
)

# See `results.batches`.
batches = Table(
    "batches",
    metadata,
    Column("id", Number, primary_key=True),
    Column("first_ms", Number, nullable=False),
    Column("last_ms", Number, nullable=False),
    Column("data", LargeBinary, nullable=False),
    Index("batches_by_time", "last_ms"),
    info={"expired": lambda table, before_ms: table.c.last_ms < before_ms},
)

# Questions about the past.
questions = Table(
    "questions",
    metadata,
    Column("id", Number, primary_key=True),
    Column("unfinished", Boolean, nullable=False),
    Column("record", Json, nullable=False),
    Column("answer", LargeBinary),
)

# What the nodes' logs have told those questions.
recalled = Table(
    "recalled",
    metadata,
    Column("id", Number, primary_key=True),
    Column("first_ms", Number, nullable=False),
    Column("last_ms", Number, nullable=False),
    Column("readings", LargeBinary, nullable=False),
    Column("evidence", LargeBinary, nullable=False),
    Index("recalled_by_time", "last_ms", "first_ms"),
    info={"expired": lambda table, before_ms: table.c.last_ms < before_ms},
)

# Small values by name, each in one of the two columns.
state = Table(
    "state",
    metadata,
    Column("key", Text, primary_key=True),
    Column("json", Json),
    Column("bytes", LargeBinary),
)

# See `Notice`.
notices = Table(
    "notices",
    metadata,
    Column("id", Number, primary_key=True),
    Column("at_ms", Number, nullable=False),
    Column("text", Text, nullable=False),
    info={"expired": lambda table, before_ms: table.c.at_ms < before_ms},
)

# One row: when a report or a change of query was last written.
clock = Table("clock", metadata, Column("id", Number, primary_key=True), Column("written_ms", Number))

# One row: which base is the active one. See `lease`.
lease = Table(
    "lease",
    metadata,
    Column("fence", Number, primary_key=True),
    Column("holder", Text),
    Column("expires_unix_ms", Number, nullable=False),
)
