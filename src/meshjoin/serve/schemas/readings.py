"""What the API takes and gives about readings. Values are in their columns' own units."""

from typing import Literal

from pydantic import BaseModel, Field

from meshjoin.base.history.spans import State
from meshjoin.serve.schemas import Override
from meshjoin.serve.schemas.questions import Milliseconds

Subject = Literal["readings", "coverage", "results", "windows"]


class Bounds(BaseModel):
    """Both are inclusive, and null where there is none."""

    low: float | None
    high: float | None


class Span(BaseModel):
    from_ms: int
    to_ms: int
    state: State = Field(
        description="`measured`: the base holds every reading. `bounded`: any others lie within `bounds`. "
        "`unknown`: the node has not said. `lost`: nor can it. `down`: it was not running, and took none."
    )
    bounds: dict[str, Bounds] | None = Field(description="By column. Null unless it is `bounded`.")


class StationReadings(BaseModel):
    node: int
    table: str
    columns: list[str]
    period_ms: int
    from_ms: int
    to_ms: int
    ts_ms: list[int]
    values: dict[str, list[float | None]] = Field(description="By column, beside `ts_ms`.")
    held: int = Field(description="If this is more than are given, those are the lowest and highest ones.")
    spans: list[Span] = Field(description="In order. They cover the whole time, and do not overlap.")
    fetchable_ms: int = Field(description="How much of the time the node's log could still add to.")


class Reading(BaseModel):
    ts_ms: int
    values: dict[str, float | None]


class Latest(BaseModel):
    node: int
    table: str
    reading: Reading | None = Field(description="The newest that the base holds.")
    bounded: Span | None = Field(description="The newest bounds on the readings that have followed it.")


class Fetching(Override):
    from_ms: Milliseconds
    to_ms: Milliseconds


class TableReadings(BaseModel):
    node: list[int]
    ts_ms: list[int]
    values: dict[str, list[float | None]]


class NewReadings(BaseModel):
    tables: dict[str, TableReadings]
    cursor: str = Field(description="The next request's `after`. It is unchanged if nothing is new.")
