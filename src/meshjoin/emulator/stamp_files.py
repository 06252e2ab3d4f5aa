"""What a run with drifting clocks keeps of its stamps: `saved.parquet` has each, and `doubtful_time.csv` the
spans that nodes logged as in doubt.

While the run lasts, a reading has one row when it is saved, and another when it is dated. The last stamp
holds: a rollback may have taken one that nobody had heard of.
"""

import csv
from io import BytesIO, StringIO
from itertools import groupby
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from meshjoin import disk

NOTED = pa.schema({"node": pa.int32(), "ts": pa.int64(), "stamp": pa.int64(), "doubt_ms": pa.int64()})
DOUBTS_NAME = "doubtful_time.csv"


def write_stamps(folder: Path, noted: pa.Table) -> int:
    """Returns how many readings were saved."""
    is_dated = pc.greater_equal(noted["stamp"], 0)
    noted = pa.concat_tables([noted.filter(pc.invert(is_dated)), noted.filter(is_dated)])
    by_reading = noted.group_by(["node", "ts"], use_threads=False)
    merged = by_reading.aggregate([("stamp", "last"), ("doubt_ms", "last")])
    merged = merged.sort_by([("node", "ascending"), ("ts", "ascending")])
    stamps = pc.if_else(pc.less(merged["stamp_last"], 0), None, merged["stamp_last"])
    pq.write_table(merged.select(["node", "ts"]).append_column("stamp", stamps), saved := BytesIO())
    rows = zip(*(merged[name].to_pylist() for name in ("node", "doubt_ms_last", "stamp_last")), strict=True)
    spans = csv.writer(text := StringIO(), lineterminator="\n")
    spans.writerow(("node", "start", "end", "bound_ms"))
    for (node, doubt_ms), alike in groupby(rows, lambda row: row[:2]):
        if doubt_ms:
            times_ms = [stamp for _, _, stamp in alike]
            spans.writerow((node, min(times_ms), max(times_ms) + 1, doubt_ms))
    disk.put(folder / DOUBTS_NAME, text.getvalue().encode())
    disk.put(folder / "saved.parquet", saved.getvalue())
    return merged.num_rows
