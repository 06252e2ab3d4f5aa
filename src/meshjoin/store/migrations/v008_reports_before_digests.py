"""Notes the latest report, if any evidence names its blocks without their digests.

Nothing can tell what such evidence was gathered for, so it vouches for nothing, and the windows that are open
are proved again from the logs. Their reports so far may therefore hold more than can still be had.
"""

import json
import sqlite3
import zlib


def migrate(db: sqlite3.Connection) -> None:
    records = (json.loads(zlib.decompress(data)) for (data,) in db.execute("SELECT data FROM evidence"))
    if any([any(len(key) == 2 for batch in batches for key, _ in batch[4]) for _, batches in records]):
        db.execute(
            "INSERT INTO state SELECT 'last report before digests', CAST(ifnull(max(report), 0) AS BLOB)"
            " FROM reports"
        )
