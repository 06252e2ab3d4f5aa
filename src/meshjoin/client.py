"""The client for analysts: readings and results as pandas data frames, or as files.

    from meshjoin.client import Mesh

    with Mesh("https://base.example:8470", token) as mesh:
        rain = mesh.readings("rain", start="2026-03-01T22:00", end="2026-03-02T06:00")
        floods = mesh.results("flash_flood", start=timedelta(hours=2))

It can also do all that `serve.client.Client` does. Only the data frames need pandas.
"""

from __future__ import annotations

import io
import warnings
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.serve.client import Client
from meshjoin.serve.schemas import Format
from meshjoin.serve.schemas.questions import Question, QuestionPreview
from meshjoin.serve.schemas.readings import Latest, NewReadings, StationReadings, Subject

if TYPE_CHECKING:
    from pandas import DataFrame

Time = datetime | str | timedelta | int | None
"""A calendar time, a time ago, or milliseconds on the mesh's clock. None is as far as the data goes."""


class IncompleteWindows(UserWarning):
    """Some of the windows in a data frame lack a node's readings."""


class Mesh(Client):
    def readings(
        self, table: str, start: Time = None, end: Time = None, nodes: Sequence[int] = ()
    ) -> DataFrame:
        """Those that have reached the base, which is chiefly those that a query needed: see `coverage`."""
        return self._frame("readings", table, start, end, nodes)

    def coverage(
        self, table: str, start: Time = None, end: Time = None, nodes: Sequence[int] = ()
    ) -> DataFrame:
        """For each sensor, when those are all the readings that it took, and bounds on the rest."""
        return self._frame("coverage", table, start, end, nodes)

    def results(self, query: str, start: Time = None, end: Time = None) -> DataFrame:
        """Rows of results, and nothing else. It warns if a window is incomplete: `windows` says which."""
        frame = self._frame("results", query, start, end)
        if incomplete := frame["window_start"][frame["window_status"] != "complete"].nunique():
            warnings.warn(f"{incomplete} windows of {query} are incomplete", IncompleteWindows, stacklevel=2)
        return frame[frame["window_rows"] > 0].reset_index(drop=True)

    def windows(self, query: str, start: Time = None, end: Time = None) -> DataFrame:
        return self._frame("windows", query, start, end)

    def export(
        self,
        subject: Subject,
        name: str,
        format: Format,
        start: Time = None,
        end: Time = None,
        nodes: Sequence[int] = (),
    ) -> Iterator[bytes]:
        """A file, as it comes. If it is cut short, this raises."""
        parameters = self._span(start, end) | {"format": format, "node": list(nodes)}
        return self._in_parts("GET", f"/export/{subject}/{quote(name, safe='')}", params=parameters)

    def arrow(
        self, subject: Subject, name: str, start: Time = None, end: Time = None, nodes: Sequence[int] = ()
    ) -> pa.Table:
        """An export just as it is, with exact decimals. It suits Polars and DuckDB."""
        return pq.read_table(io.BytesIO(b"".join(self.export(subject, name, "parquet", start, end, nodes))))

    def save(self, path: Path | str, parts: Iterator[bytes]) -> None:
        """An export. The file appears only once it is whole."""
        draft = Path(f"{path}.part")
        try:
            with draft.open("wb") as file:
                file.writelines(parts)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)

    def station(
        self, node: int, start: Time = None, end: Time = None, points: int = 2_000
    ) -> StationReadings:
        return self._get(
            StationReadings, f"/stations/{node}/readings", **self._span(start, end), points=points
        )

    def latest_readings(self) -> list[Latest]:
        return self._get(list[Latest], "/readings/latest")

    def new_readings(self, after: str = "0-0") -> NewReadings:
        return self._get(NewReadings, "/readings/new", after=after)

    def preview_fetch(self, node: int, from_ms: int, to_ms: int) -> QuestionPreview:
        path = f"/preview/stations/{node}/fetch"
        return self._send(QuestionPreview, "POST", path, from_ms=from_ms, to_ms=to_ms)

    def fetch(self, node: int, from_ms: int, to_ms: int) -> Question:
        """The rest of a span, from the node's log. Follow it with `question` until it has ended."""
        return self._send(Question, "POST", f"/stations/{node}/fetch", from_ms=from_ms, to_ms=to_ms)

    def _frame(
        self, subject: Subject, name: str, start: Time, end: Time, nodes: Sequence[int] = ()
    ) -> DataFrame:
        """Decimals become floats, with which pandas can compute. Integers stay whole beside NULL."""
        try:
            import pandas
        except ImportError:
            raise ImportError("data frames need pandas: install it, or meshjoin's extra `pandas`") from None
        table = self.arrow(subject, name, start, end, nodes)
        floats = [f.with_type(pa.float64()) if pa.types.is_decimal(f.type) else f for f in table.schema]
        whole = {pa.int64(): pandas.Int64Dtype(), pa.bool_(): pandas.BooleanDtype()}
        return table.cast(pa.schema(floats)).to_pandas(types_mapper=whole.get)

    def _span(self, start: Time, end: Time) -> dict[str, Any]:
        parameters: dict[str, Any] = {}
        for name, time in (("from", start), ("to", end)):
            if isinstance(time, timedelta):
                time = max(0, self.status().now_ms - abs(time) // timedelta(milliseconds=1))
            if isinstance(time, datetime | str):
                parameters[name] = time if isinstance(time, str) else time.isoformat()
            elif time is not None:
                parameters[f"{name}_ms"] = int(time)
        return parameters
