"""The client's calls for readings and results over a span: as files, and as data frames."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from datetime import date
from decimal import Decimal
from importlib.util import find_spec
from math import floor
from numbers import Real
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    import pandas

ExportFormat = Literal["csv", "parquet", "geojson", "json", "pi-xml"]
Moment = date | str | int | None
"""A date or a time, any text that `--from` takes, or milliseconds on the mesh's clock."""


class ExportCalls(ABC):
    def export_readings(
        self,
        table: str,
        start: Moment = None,
        end: Moment = None,
        *,
        nodes: Sequence[int] = (),
        stations: Sequence[str] = (),
        format: ExportFormat = "csv",
    ) -> Iterator[bytes]:
        """The file, piece by piece. Raises `Unreachable` if it is cut short."""
        names = [stations] if isinstance(stations, str) else list(stations)
        chosen = {"node": list(nodes), "station": names, "format": format}
        return self._pieces("readings", table, span_parameters(start, end) | chosen)

    def export_results(
        self,
        query: str,
        start: Moment = None,
        end: Moment = None,
        *,
        place: Sequence[str] = (),
        format: ExportFormat = "csv",
    ) -> Iterator[bytes]:
        """Likewise, of the windows that end after `start` and by `end`."""
        columns = [place] if isinstance(place, str) else list(place)
        return self._pieces(
            "results", query, span_parameters(start, end) | {"place": columns, "format": format}
        )

    def readings(
        self,
        table: str,
        start: Moment = None,
        end: Moment = None,
        *,
        nodes: Sequence[int] = (),
        stations: Sequence[str] = (),
    ) -> pandas.DataFrame:
        """Read its column `status`: some rows stand for spans that are unknown."""
        file = self.export_readings(table, start, end, nodes=nodes, stations=stations, format="parquet")
        return _frame(file)

    def results(self, query: str, start: Moment = None, end: Moment = None) -> pandas.DataFrame:
        """Read its columns `window_status` and `window_rows`: every window has a row."""
        return _frame(self.export_results(query, start, end, format="parquet"))

    @abstractmethod
    def _pieces(self, subject: str, name: str, parameters: dict[str, Any]) -> Iterator[bytes]: ...


def span_parameters(start: Moment, end: Moment) -> dict[str, Any]:
    return dict(_bound(name, at) for name, at in (("from", start), ("to", end)) if at is not None)


def _bound(name: str, at: object) -> tuple[str, str | int]:
    """A number that comes out of a data frame is one of numpy's, and may be a float."""
    if isinstance(at, date | str):
        return name, at.isoformat() if isinstance(at, date) else at
    if isinstance(at, Real | Decimal):
        return f"{name}_ms", floor(float(at))
    raise TypeError(f"a time must be a date, a datetime, text or a number of milliseconds, not {at!r}")


def _frame(parquet: Iterator[bytes]) -> pandas.DataFrame:
    """Decimals become floats, which pandas can plot and resample. Integers stay so, even beside NULL."""
    if not find_spec("pandas"):
        raise ImportError("a data frame needs pandas: pip install pandas")
    import pandas
    import pyarrow as pa
    import pyarrow.parquet as pq

    table = pq.read_table(pa.BufferReader(b"".join(parquet)))
    for at, field in enumerate(table.schema):
        if pa.types.is_decimal(field.type):  # by way of its digits, which gives the nearest float
            table = table.set_column(at, field.name, table[at].cast(pa.string()).cast(pa.float64()))
    return table.to_pandas(
        types_mapper={pa.int64(): pandas.Int64Dtype(), pa.bool_(): pandas.BooleanDtype()}.get
    )
