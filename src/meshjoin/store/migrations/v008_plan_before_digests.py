"""Sets aside the mesh's plan, if any evidence names its blocks without their digests.

Only that plan can tell what such evidence was gathered for, and the next base will add to it. To compare the
two takes the planner, so that is left to `base.evidence.upgrade`.
"""

import json
import sqlite3
import zlib


def migrate(db: sqlite3.Connection) -> None:
    records = (json.loads(zlib.decompress(data)) for (data,) in db.execute("SELECT data FROM evidence"))
    if any([any(len(key) == 2 for batch in batches for key, _ in batch[4]) for _, batches in records]):
        db.execute("INSERT INTO state SELECT 'plan before digests', data FROM state WHERE key = 'query plan'")
