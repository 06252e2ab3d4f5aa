"""The record of each loss of reports that the base has known of. Each begins an *epoch*.

An epoch takes a number from the same sequence as the reports, and no report has it. So a reader's cursor
says by itself which epochs the reader has been told of, and the base keeps nothing about its readers.
"""

import sqlite3
from collections.abc import Sequence
from typing import NamedTuple

from meshjoin.store.tables import state_of

EPOCHS = "epochs"  # a key of the state


class Epoch(NamedTuple):
    """The first, which no loss began, is all zeros, and is not stored."""

    number: int = 0
    began_ms: int = 0
    follows: int = 0  # the report before it in the store
    kept: int = 0  # the last that outlived the loss. It is an earlier one if the loss was found out late
    floor_ms: int = 0  # after an empty start: no window is owed that ends by then
    begun_again: Sequence[
        int
    ] = ()  # the ids of texts that stand for lost ones, and owe none of their windows


def epochs_of(db: sqlite3.Connection) -> list[Epoch]:
    """Oldest first."""
    return [Epoch(*fields[:5], *map(tuple, fields[5:])) for fields in state_of(db, EPOCHS) or ()]
