from contextlib import closing

import pytest

from meshjoin.base.store import Database, Store
from tests import postgres


@pytest.fixture(params=["sqlite", "postgresql"])
def location(request, tmp_path):
    """Of a store that has yet to be made."""
    return tmp_path / "base.sqlite" if request.param == "sqlite" else postgres.new_database()


@pytest.fixture
def database(location):
    with closing(Database(location, durable=False)) as database:
        yield database


@pytest.fixture
def store(database):
    return Store(database, durable=False, now_ms=0)
