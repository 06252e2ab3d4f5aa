"""An archive with no mesh behind it."""

from random import Random

import pyarrow as pa

from meshjoin.base.archiving.coverage import Coverage
from meshjoin.base.archiving.files import Content
from meshjoin.store.archived import add_part

DAY_FILE = "rain/2025-01-01.parquet"


def archive_readings(store, from_ms, until_ms, name=DAY_FILE):
    """Of node 4, one for each millisecond, which do not compress. Returns their rows."""
    times, dice = range(from_ms, until_ms), Random(from_ms)
    rows = pa.table(
        {"node": [4] * len(times), "ts": times, "time": times, "mm": [dice.random() for _ in times]}
    )
    add_part(store, Content(rows, Coverage({4: [(from_ms, until_ms)]})).as_part(name))
    return rows.to_pylist()
