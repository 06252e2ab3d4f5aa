"""Named users, their tokens, and the audit log."""

from alembic import op
from sqlalchemy import Boolean, Column, Index, Text

from meshjoin.base.store.schema import Number

revision = "0002"
down_revision = "0001"


def upgrade() -> None:
    op.create_table(
        "users",
        Column("name", Text, primary_key=True),
        Column("role", Text, nullable=False),
        Column("password_hash", Text),
        Column("created_unix_s", Number),
        Column("removed_unix_s", Number),
    )
    op.create_table(
        "tokens",
        Column("digest", Text, primary_key=True),
        Column("user_name", Text, nullable=False),
        Column("label", Text, nullable=False),
        Column("is_session", Boolean, nullable=False),
        Column("created_unix_s", Number),
        Column("expires_unix_s", Number),
        Column("revoked_unix_s", Number),
    )
    op.create_table(
        "audit",
        Column("number", Number, primary_key=True),
        Column("user_name", Text, nullable=False),
        Column("entry", Text, nullable=False),
        Index("audit_by_user", "user_name", "number"),
    )
