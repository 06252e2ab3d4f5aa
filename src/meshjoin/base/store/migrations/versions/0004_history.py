"""Evidence is condensed and kept, where it used to be let go after ten minutes."""

from alembic import op
from sqlalchemy import Column, Index, LargeBinary

from meshjoin.base.store.schema import Number

revision = "0004"
down_revision = "0003"


def upgrade() -> None:
    op.create_table(
        "uncondensed",
        Column("id", Number, primary_key=True),
        Column("data", LargeBinary, nullable=False),
        sqlite_autoincrement=True,
    )
    op.create_table(
        "history",
        Column("id", Number, primary_key=True),
        Column("first_ms", Number, nullable=False),
        Column("last_ms", Number, nullable=False),
        Column("data", LargeBinary, nullable=False),
        Index("history_by_time", "last_ms", "first_ms"),
    )
