"""The archive's rows: whole readings, or their totals for each step."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base.archiving.coverage import Coverage
from meshjoin.base.archiving.schedule import Schedule, floor_ms
from meshjoin.deployment import Deployment
from meshjoin.query.boxes import Readings
from meshjoin.query.sandbox.tables import decimal_column


def as_rows(schedule: Schedule, deployment: Deployment, readings: Readings, coverage: Coverage) -> pa.Table:
    """The readings must hold the whole of each step that they touch."""
    settings, table = deployment.settings, deployment.settings.tables[schedule.table]
    nodes, ts = np.array(deployment.registry.nodes, np.int64)[readings.indexes], readings.ts
    own = {each.name: decimal_column(readings.values[:, at], each) for at, each in enumerate(table.columns)}
    if step_ms := schedule.step_ms:
        nodes, ts, own = _totals(nodes, floor_ms(settings, ts, step_ms), own)  # type: ignore[arg-type]
        steps = zip(nodes.tolist(), ts.tolist(), strict=True)
        is_holed = [any(a < ms + step_ms and ms < b for a, b in coverage.lost.get(n, ())) for n, ms in steps]
        own[_free("complete", own)] = pc.invert(pa.array(is_holed, pa.bool_()))
    is_undated = np.full(len(ts), settings.start_unix_ms is None)
    time = pa.array(ts + (settings.start_unix_ms or 0), pa.timestamp("ms", "UTC"), mask=is_undated)
    return pa.table({"node": nodes, "ts": ts, _free("time", own): time, **own})


def _totals(
    nodes: np.ndarray, steps_ms: np.ndarray, own: dict[str, pa.Array]
) -> tuple[np.ndarray, np.ndarray, dict[str, pa.Array]]:
    """A sum keeps its column's name."""
    folds = [(name, fold) for name in own for fold in ("sum", "min", "max", "count")]
    rows = pa.table({"node": nodes, "ts": steps_ms, **{f"of {name}": each for name, each in own.items()}})
    rows = rows.group_by(["node", "ts"], use_threads=False).aggregate(
        [(f"of {n}", fold) for n, fold in folds]
    )
    totals = dict[str, pa.Array]()
    for name, fold in folds:
        totals[name if fold == "sum" else _free(f"{name}_{fold}", own | totals)] = rows[f"of {name}_{fold}"]
    return rows["node"].to_numpy(), rows["ts"].to_numpy(), totals


def _free(name: str, taken: dict[str, pa.Array]) -> str:
    return _free(f"{name}_", taken) if name.lower() in map(str.lower, taken) else name
