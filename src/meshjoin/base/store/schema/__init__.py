"""The store's tables, a module for each subject. They are the same in SQLite and in PostgreSQL.

Nothing is created from these definitions: a change needs a migration too. A test checks that the two agree.
Retention deletes from a table whose `info["expired"]` gives, for a time, the condition on its older rows.
"""

import json
import pkgutil
from importlib import import_module
from typing import Any

from sqlalchemy import BigInteger, Dialect, Integer, MetaData, Table, Text, TypeDecorator

metadata = MetaData()

Number = BigInteger().with_variant(Integer(), "sqlite")
"""64 bits in both. Only under the name INTEGER does SQLite make a primary key the row's own id."""


class Json(TypeDecorator[Any]):
    """Kept as text, so that both databases give back exactly what they were given. None is NULL."""

    impl, cache_ok = Text, True

    def process_bind_param(self, value: Any, dialect: Dialect) -> str | None:
        return None if value is None else json.dumps(value)

    def process_result_value(self, value: str | None, dialect: Dialect) -> Any:
        return None if value is None else json.loads(value)


def all_tables() -> list[Table]:
    """Each after those that it refers to."""
    for module in pkgutil.iter_modules(__path__):
        import_module(f"{__name__}.{module.name}")
    return metadata.sorted_tables
