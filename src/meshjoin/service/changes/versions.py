"""Which old versions of tables a journal needs: those that a query was bound to, and all of the fleet's.

A journal with no room may lack any other, and the catalog still comes back exactly.
"""

import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import NamedTuple

from meshjoin.base.catalog.fleet import FLEET
from meshjoin.query.marks import PREFIX as MARKS
from meshjoin.query.model import fold_case
from meshjoin.service.changes.contents import CATALOG, QUERY, RECORD, TABLE, Contents, of_kind, rows_of
from meshjoin.store.tables import QueryRecord

_folded = lru_cache(4_096)(fold_case)


class Version(NamedTuple):
    number: int
    table: str
    loaded_ms: int
    rows: str  # the thing that holds them


class Versions:
    def __init__(self, contents: Contents) -> None:
        self._contents, self._by_table = contents, defaultdict[str, list[Version]](list)
        self.all = [*map(Version._make, rows_of(contents.get(CATALOG, {}), TABLE))]
        """Oldest first."""
        for each in self.all:
            self._by_table[fold_case(each.table)].append(each)

    @property
    def essential(self) -> set[str]:
        """The rows without which the catalog cannot be taken as it is."""
        newest = (self._contents[TABLE + name][RECORD] for name in of_kind(TABLE, self._contents))
        return {json.loads(each)[1] for each in newest} | {each.rows for each in self._by_table[FLEET]}

    @property
    def read(self) -> set[Version]:
        return {each for text in self.texts for each in self.read_by(text.sql, text.tables_version)}

    @property
    def texts(self) -> Iterable[QueryRecord]:
        records = map(QueryRecord._make, rows_of(self._contents.get(CATALOG, {}), QUERY))
        return (each for each in records if each.admitted)

    def read_by(self, sql: str, tables_version: int) -> Iterator[Version]:
        """It errs on the safe side: a text reads any table whose name is in it, and all marks."""
        for name, versions in self._by_table.items():
            is_read = name.startswith(MARKS) or name in _folded(sql)
            if is_read and (count := bisect_right(versions, tables_version, key=lambda each: each.number)):
                yield versions[count - 1]
