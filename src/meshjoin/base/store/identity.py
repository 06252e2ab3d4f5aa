"""Which deployment a store belongs to.

Its times count from that deployment's start, and its readings name stations by their place in that
deployment's list. Any other would misread them all.
"""

from meshjoin.base.errors import UnreadableStore
from meshjoin.base.store import migrations
from meshjoin.base.store.database import Database
from meshjoin.base.store.store import put_state, state_of

KEY = "deployment"


def check_identity(database: Database, identity: str) -> None:
    """A store that nobody has claimed belongs to anyone. Raises UnreadableStore or StoreError."""
    if database.revision() in (None, migrations.BEFORE_ALEMBIC):
        return
    with database.read() as db:
        found = state_of(lambda statement: db.execute(statement).all(), KEY)
    if found not in (None, identity):
        raise UnreadableStore(
            f"{database.name} belongs to the deployment {found}, and this is {identity}. It has not been "
            "changed. A standby needs a copy of the active base's folder, and no `meshjoin init` of its own"
        )


def claim(database: Database, identity: str) -> None:
    """Brings the store up to date too. Raises UnreadableStore, StoreError or LeaseLost."""
    check_identity(database, identity)
    database.migrate()
    put_state(database, KEY, identity)
