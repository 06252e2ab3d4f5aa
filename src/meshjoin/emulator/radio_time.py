"""What a sampled radio adds to a run's folder: each frame's channel, every span, and the spans' sums."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from meshjoin.deployment import Deployment, Radio
from meshjoin.emulator.medium import LoggedSpan

SPANS_NAME, SUMS_NAME = "radio.parquet", "radio_time.csv"
SPANS_AT_ONCE = 100_000
SPANS = pa.schema(
    {
        "node": pa.int32(),
        "start_us": pa.int64(),
        "ready_us": pa.int64(),
        "end_us": pa.int64(),
        "channel": pa.int8(),
        "sends": pa.bool_(),
        "sampled_us": pa.int64(),
    }
)


def frames_schema(scheduled: pa.Schema, radio: Radio) -> pa.Schema:
    return scheduled.append(pa.field("channel", pa.int8())) if radio.is_sampled else scheduled


def write_spans(entries: Iterable[Sequence[LoggedSpan]], run: Path, deployment: Deployment) -> None:
    """Writes the spans in which radios were on to the run's folder, and their sums."""
    spans = chain.from_iterable(entries)
    with pq.ParquetWriter(run / SPANS_NAME, SPANS) as writer:
        while some := list(islice(spans, SPANS_AT_ONCE)):
            writer.write_table(pa.table(pa.array(some, pa.struct(SPANS)).flatten(), schema=SPANS))
    write_sums(run, deployment)


def write_sums(run: Path, deployment: Deployment) -> None:
    """How long each battery node sent and listened: in the warm-up, and from then until `duration_s`."""
    settings, nodes = deployment.settings, deployment.registry.nodes_at(deployment.on_battery)
    size = max(station.node for station in deployment.stations) + 1
    parts = {"setup_": (0, settings.warmup_ms), "": (settings.warmup_ms, settings.duration_ms)}
    sums_us = {f"{part}{way}_s": np.zeros(size) for part in parts for way in ("tx", "rx")}
    for span in _batches(run / SPANS_NAME):
        for part, (from_ms, until_ms) in parts.items():
            start_us, end_us = (
                span[edge].clip(1000 * from_ms, 1000 * until_ms) for edge in ("start_us", "end_us")
            )
            is_sampled_in = (span["start_us"] > 1000 * from_ms) & (span["start_us"] <= 1000 * until_ms)
            listened_us = (end_us - start_us) * ~span["sends"] + span["sampled_us"] * is_sampled_in
            sums_us[f"{part}tx_s"] += np.bincount(span["node"], (end_us - start_us) * span["sends"], size)
            sums_us[f"{part}rx_s"] += np.bincount(span["node"], listened_us, size)
    table = pa.table({"node": nodes} | {name: sum_us[nodes] / 1e6 for name, sum_us in sums_us.items()})
    pyarrow.csv.write_csv(table, run / SUMS_NAME, pyarrow.csv.WriteOptions(quoting_header="none"))


def _batches(path: Path) -> Iterator[dict[str, np.ndarray]]:
    with pq.ParquetFile(path) as file:
        for batch in file.iter_batches():
            yield {name: batch[name].to_numpy(zero_copy_only=False) for name in SPANS.names}
