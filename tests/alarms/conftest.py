from contextlib import closing

import pytest

from tests.alarms.office import Office
from tests.alarms.receivers import Mailbox, Webhook
from tests.base.store.conftest import database, location
from tests.serve.conftest import client, mesh

__all__ = ["client", "database", "location", "mesh"]


@pytest.fixture
def webhook():
    with closing(Webhook()) as webhook:
        yield webhook


@pytest.fixture
def mailbox():
    with closing(Mailbox()) as mailbox:
        yield mailbox


@pytest.fixture
def office(database):
    """On SQLite, and then on PostgreSQL."""
    return Office(database)
