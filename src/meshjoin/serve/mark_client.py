"""What the API takes and gives for marks, and the client's calls for them."""

import re
from datetime import date, datetime
from decimal import Decimal
from typing import Annotated, Any

from pydantic import BaseModel, Field

from meshjoin.serve.calls import Calls
from meshjoin.serve.errors import ApiError
from meshjoin.serve.moments import TIMES
from meshjoin.serve.questions import Milliseconds
from meshjoin.serve.schemas import Override

MARK_ID = "^[0-9]{1,5}-[0-9]{1,4}$"
LONGEST_NOTE = 200

When = Annotated[
    Milliseconds | Annotated[str, Field(max_length=64)],
    Field(description=f"Milliseconds on the mesh's clock, or as text: {TIMES}."),
]
Moment = date | str | int
Number = Annotated[float, Field(allow_inf_nan=False)]


class Marking(Override):
    """Give either `bad`, or one or both of `gain` and `offset`."""

    station: Milliseconds | Annotated[str, Field(max_length=200)] = Field(description="A node's id or name.")
    start: When
    end: When | None = Field(None, description="Readings at this very time are left alone. Null: no end.")
    bad: bool = False
    gain: Number | None = None
    offset: Number | None = Field(None, description="Added after the gain.")
    column: str | None = Field(None, max_length=200, description="To correct, if the table has several.")
    note: str = Field(min_length=1, max_length=LONGEST_NOTE)


class MarkEnding(Override):
    end: When = "now"


class Mark(BaseModel):
    id: str
    node: int
    name: str | None
    table: str
    start_ms: int
    end_ms: int | None
    start: datetime | None
    end: datetime | None
    bad: bool
    column: str | None
    gain: float | None
    offset: float | None
    note: str
    made_ms: int
    made_by: str | None = Field(description="Null for a token that has no name.")
    undone_ms: int | None
    undone_by: str | None


class MarkChange(BaseModel):
    mark: Mark
    first_windows_ms: dict[str, int] = Field(description="By query: the start of the first that honours it.")


class MarkCalls(Calls):
    def marks(self) -> list[Mark]:
        """By node, with those that have been undone."""
        return self._parsed(list[Mark], self._request("GET", "/marks"))

    def mark_bad(
        self, station: int | str, start: Moment, end: Moment | None = None, *, note: str,
        override_energy: bool = False,
    ) -> MarkChange:  # fmt: skip
        """With no `end`, until `end_mark` is called."""
        body = {"station": station, "bad": True, "note": note, "override_energy": override_energy}
        return self._change("/marks", body | {"start": as_when(start), "end": as_when(end)})

    def calibrate(
        self, station: int | str, start: Moment, end: Moment | None = None, *, note: str,
        gain: float | Decimal = 1, offset: float | Decimal = 0, column: str | None = None,
        override_energy: bool = False,
    ) -> MarkChange:  # fmt: skip
        """Each reading counts as its value times the gain, plus the offset."""
        body: dict[str, Any] = {
            "station": station,
            "gain": float(gain),
            "offset": float(offset),
            "column": column,
            "note": note,
        }
        body |= {"start": as_when(start), "end": as_when(end), "override_energy": override_energy}
        return self._change("/marks", body)

    def end_mark(self, mark_id: str, end: Moment = "now", override_energy: bool = False) -> MarkChange:
        return self._change(
            f"{_path_of(mark_id)}/end", {"end": as_when(end), "override_energy": override_energy}
        )

    def undo_mark(self, mark_id: str) -> MarkChange:
        return self._change(f"{_path_of(mark_id)}/undo", {})

    def _change(self, path: str, body: dict[str, Any]) -> MarkChange:
        return self._send(MarkChange, "POST", path, **body)


def as_when(at: Moment | None) -> str | int | None:
    """A number that comes out of a data frame is one of numpy's."""
    if isinstance(at, date):
        return at.isoformat()
    return at if at is None or isinstance(at, str) else int(at)


def _path_of(mark_id: str) -> str:
    if not re.fullmatch(MARK_ID, mark_id):
        raise ApiError(f"{mark_id!r} is not a mark's id, such as 12-1")
    return f"/marks/{mark_id}"
