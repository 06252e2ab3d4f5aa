"""The first schema that is the same in SQLite and PostgreSQL.

A SQLite store of the schema before, version 2, has its rows moved into it.
"""

from alembic import op
from sqlalchemy import Boolean, Column, Index, LargeBinary, Text, inspect

from meshjoin.base.store.schema import Number

revision = "0001"
down_revision = None

COLUMNS_FROM_VERSION_2 = {
    **dict.fromkeys(("queries", "lookups", "reports", "answers", "totals", "readings", "questions"), "*"),
    **dict.fromkeys(("evidence", "batches", "recalled", "notices", "clock"), "rowid, *"),
    "state": "key, iif(typeof(data) = 'text', data, NULL), iif(typeof(data) = 'blob', data, NULL)",
}


def upgrade() -> None:
    is_sqlite = op.get_bind().dialect.name == "sqlite"
    if is_sqlite and inspect(op.get_bind()).has_table("reports"):
        _convert_version_2()
    else:
        _create_tables()
        op.execute("INSERT INTO clock VALUES (1, NULL)")
    op.execute("INSERT INTO lease VALUES (0, NULL, 0)")
    if is_sqlite:
        op.execute("PRAGMA user_version = 3")  # so that a meshjoin that knows only version 2 refuses it


def _convert_version_2() -> None:
    for table in COLUMNS_FROM_VERSION_2:
        for index in inspect(op.get_bind()).get_indexes(table):
            op.drop_index(str(index["name"]))
        op.rename_table(table, f"old_{table}")
    _create_tables()
    for table, columns in COLUMNS_FROM_VERSION_2.items():
        op.execute(f"INSERT INTO {table} SELECT {columns} FROM old_{table}")
        op.drop_table(f"old_{table}")


def _create_tables() -> None:
    op.create_table(
        "queries",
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
    op.create_table(
        "lookups",
        Column("version", Number, primary_key=True),
        Column("name", Text, nullable=False),
        Column("loaded_ms", Number, nullable=False),
        Column("data", Text, nullable=False),
    )
    op.create_table(
        "reports",
        Column("report", Number, primary_key=True),
        Column("query_id", Number, nullable=False),
        Column("query", Text, nullable=False),
        Column("window_start", Number, nullable=False),
        Column("window_end", Number, nullable=False),
        Column("reported_at", Number, nullable=False),
        Column("revision", Number, nullable=False),
        Column("missing", Text, nullable=False),
        Column("causes", Text, nullable=False),
        Column("rows", Number, nullable=False),
        Column("total_rows", Number, nullable=False),
        Column("after_chunk", Number, nullable=False),
        Column("upto_chunk", Number, nullable=False),
        Column("final", Boolean, nullable=False),
        Column("excluded", Text, nullable=False),
        Column("no_reading", Text, nullable=False),
        Column("follows", Number, nullable=False),
        Column("provisional_rows", Number),
        Index("reports_by_window", "query_id", "window_start", "revision", unique=True),
        Index("reports_by_query", "query", "report"),
    )
    op.create_table(
        "answers", Column("report", Number, primary_key=True), Column("data", LargeBinary, nullable=False)
    )
    op.create_table(
        "totals",
        Column("query", Text, primary_key=True),
        Column("status", Text, primary_key=True),
        Column("revised", Boolean, primary_key=True),
        Column("reports", Number, nullable=False),
        Column("rows", Number, nullable=False),
    )
    op.create_table(
        "expired",
        Column("query_id", Number, primary_key=True),
        Column("window_start", Number, nullable=False),
        Column("report", Number, nullable=False),
    )
    op.create_table(
        "readings",
        Column("chunk", Number, primary_key=True),
        Column("first_ms", Number, nullable=False),
        Column("last_ms", Number, nullable=False),
        Column("data", LargeBinary, nullable=False),
        Index("readings_by_time", "last_ms", "first_ms"),
    )
    op.create_table(
        "evidence",
        Column("id", Number, primary_key=True),
        Column("last_ms", Number, nullable=False),
        Column("data", LargeBinary, nullable=False),
        Index("evidence_by_time", "last_ms"),
        sqlite_autoincrement=True,
    )
    op.create_table(
        "batches",
        Column("id", Number, primary_key=True),
        Column("first_ms", Number, nullable=False),
        Column("last_ms", Number, nullable=False),
        Column("data", LargeBinary, nullable=False),
        Index("batches_by_time", "last_ms"),
    )
    op.create_table(
        "questions",
        Column("id", Number, primary_key=True),
        Column("unfinished", Boolean, nullable=False),
        Column("record", Text, nullable=False),
        Column("answer", LargeBinary),
    )
    op.create_table(
        "recalled",
        Column("id", Number, primary_key=True),
        Column("first_ms", Number, nullable=False),
        Column("last_ms", Number, nullable=False),
        Column("readings", LargeBinary, nullable=False),
        Column("evidence", LargeBinary, nullable=False),
        Index("recalled_by_time", "last_ms", "first_ms"),
    )
    op.create_table(
        "state", Column("key", Text, primary_key=True), Column("json", Text), Column("bytes", LargeBinary)
    )
    op.create_table(
        "notices",
        Column("id", Number, primary_key=True),
        Column("at_ms", Number, nullable=False),
        Column("text", Text, nullable=False),
    )
    op.create_table("clock", Column("id", Number, primary_key=True), Column("written_ms", Number))
    op.create_table(
        "lease",
        Column("fence", Number, primary_key=True),
        Column("holder", Text),
        Column("expires_unix_ms", Number, nullable=False),
    )
