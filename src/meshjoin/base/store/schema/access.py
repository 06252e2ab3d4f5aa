"""Users, their tokens, and what they changed. These times are by the wall clock. Retention spares them."""

from sqlalchemy import Boolean, Column, Index, Table, Text

from meshjoin.base.store.schema import Json, Number, metadata

# One that has been removed keeps its row, so that a name in the audit log always means one person.
users = Table(
    "users",
    metadata,
    Column("name", Text, primary_key=True),
    Column("role", Text, nullable=False),
    Column("password_hash", Text),
    Column("created_unix_s", Number),
    Column("removed_unix_s", Number),
)

# By the SHA-256 of the secret, which is kept nowhere.
tokens = Table(
    "tokens",
    metadata,
    Column("digest", Text, primary_key=True),
    Column("user_name", Text, nullable=False),
    Column("label", Text, nullable=False),
    Column("is_session", Boolean, nullable=False),
    Column("created_unix_s", Number),
    Column("expires_unix_s", Number),
    Column("revoked_unix_s", Number),
)

audit = Table(
    "audit",
    metadata,
    Column("number", Number, primary_key=True),
    Column("user_name", Text, nullable=False),
    Column("entry", Json, nullable=False),
    Index("audit_by_user", "user_name", "number"),
)
