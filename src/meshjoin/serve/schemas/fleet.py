"""What the API takes and gives about changes to the fleet."""

from typing import Annotated, Literal

from pydantic import BaseModel, Field

from meshjoin.deployment import MAX_COORDINATE_M
from meshjoin.serve.schemas import Body, NodeId, Whole

MOST_EDITS = 1_000

Coordinate = Annotated[int, Field(ge=-MAX_COORDINATE_M, le=MAX_COORDINATE_M), Whole]
Cell = Annotated[str, Field(max_length=200, pattern=r"^[^\x00-\x1f]*$")] | int | float | None


class _OfNode(Body):
    node: NodeId


class _Placing(_OfNode):
    """A place is given either as `x` and `y`, in metres, or as `latitude` and `longitude`."""

    x: Coordinate | None = None
    y: Coordinate | None = None
    latitude: Annotated[float, Field(ge=-90, le=90)] | None = None
    longitude: Annotated[float, Field(ge=-180, le=180)] | None = None
    static: dict[str, Cell] = Field({}, description="New values for columns of nodes.csv.")


class _Fitting(_OfNode):
    battery_j: Annotated[float, Field(ge=1, le=1e9)] | None = Field(
        None, description="The new battery's capacity. By default, that of the one before."
    )


class Add(_Placing, _Fitting):
    """A new node, or one that was retired and has come back."""

    action: Literal["add"]
    kind: str = Field(description="The table that it measures, or `relay`.")


class Move(_Placing):
    """It may also change only the node's columns."""

    action: Literal["move"]


class Retire(_OfNode):
    action: Literal["retire"]


class Replace(_Placing, _Fitting):
    """Retires the node, and adds one with its kind, place and columns, but for those that are given."""

    action: Literal["replace"]
    by: NodeId


class Battery(_Fitting):
    action: Literal["battery"]


Edit = Annotated[Add | Move | Retire | Replace | Battery, Field(discriminator="action")]


class Edits(Body):
    edits: list[Edit] = Field(min_length=1, max_length=MOST_EDITS, description="Made in order, all or none.")


class FleetChange(BaseModel):
    version: int
    recorded_ms: int
    from_ms: int = Field(description="Windows that start at or after this have the new fleet.")
    edits: list[Edit]
