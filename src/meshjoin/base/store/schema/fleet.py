"""Every change to the fleet since it was installed. Retention spares them: each builds on the one before."""

from sqlalchemy import Column, Table

from meshjoin.base.store.schema import Json, Number, metadata

# See `FleetChange`.
fleet_changes = Table(
    "fleet_changes",
    metadata,
    Column("version", Number, primary_key=True),
    Column("recorded_ms", Number, nullable=False),
    Column("from_ms", Number, nullable=False),
    Column("first_query_id", Number, nullable=False),
    Column("edits", Json, nullable=False),
)
