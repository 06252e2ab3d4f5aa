"""Changes to the fleet."""

from alembic import op
from sqlalchemy import Column, Text

from meshjoin.base.store.schema import Number

revision = "0005"
down_revision = "0004"


def upgrade() -> None:
    op.create_table(
        "fleet_changes",
        Column("version", Number, primary_key=True),
        Column("recorded_ms", Number, nullable=False),
        Column("from_ms", Number, nullable=False),
        Column("first_query_id", Number, nullable=False),
        Column("edits", Text, nullable=False),
    )
