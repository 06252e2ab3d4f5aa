"""What the API takes and gives about changes to the fleet."""

from typing import Annotated, Literal

from pydantic import BaseModel, Field

from meshjoin.serve.schemas import WHOLE, Metres, NodeId, Station, _Request

MOST_STEPS = 1_000
Cells = Annotated[
    dict[str, Annotated[str, Field(max_length=1_000)] | int | float | None],
    Field(description="By column of nodes.csv. Each keeps its type."),
]


class Placed(_Request):
    """Give `x` and `y`, or `latitude` and `longitude`."""

    node: NodeId
    x: Metres | None = None
    y: Metres | None = None
    latitude: float | None = Field(None, gt=-90, lt=90)
    longitude: float | None = Field(None, ge=-180, le=180)
    static: Cells = Field({})


class Add(Placed):
    do: Literal["add"]
    kind: str = Field(description="A sensor table, relay or gateway.")


class Move(Placed):
    """With no place, it changes only the `static` columns that it names."""

    do: Literal["move"]


class Retire(_Request):
    do: Literal["retire"]
    node: NodeId
    stolen: bool = Field(False, description="Change the mesh's key too, so that this node is shut out.")


class Replace(_Request):
    do: Literal["replace"]
    node: NodeId
    by: NodeId


class NewBattery(_Request):
    do: Literal["battery"]
    node: NodeId
    joules: Annotated[int, Field(ge=1, le=10**9), WHOLE] | None = Field(
        None, description="By default, as much as its last."
    )


class AddTable(_Request):
    do: Literal["add table"]
    name: str = Field(max_length=64)
    period_s: float
    columns: dict[str, str] = Field(description="Each with a type such as DECIMAL(5,1).")
    burst: Annotated[int, WHOLE] = 1
    nullable: list[str] = Field([])
    wide: list[str] = Field([], description="The columns that take 32 bits, not 16.")
    limits: dict[str, dict[str, float]] = Field({}, description="By column: `least`, `most` and `step`.")
    tips_only: bool = Field(False, description="Its sensors are silent while it is dry.")


Step = Annotated[Add | Move | Retire | Replace | NewBattery | AddTable, Field(discriminator="do")]


class FleetOrder(_Request):
    steps: list[Step] = Field(min_length=1, max_length=MOST_STEPS, description="All are done, or none.")


class KeyState(BaseModel):
    serial: int = Field(description="How many times the mesh's key has changed.")
    stolen: list[int] = Field(description="All the nodes that are shut out.")
    useless_from_ms: int | None = Field(
        description="From when a node that has the latest key accepts no other. Null until a gateway has it."
    )
    lacking: list[int] = Field(description="The nodes and gateways in use that have yet to show that key.")
    heard_from_ms: int | None = Field(description="When the nodes are first asked to show it.")


class FleetChange(BaseModel):
    version: int | None = Field(description="Null if the fleet was like that already, or for a repeat.")
    applies_from_ms: int = Field(description="To the windows that end then or later.")
    first_windows_ms: dict[str, int] = Field(
        description="For each query that it bears on, the start of its first window on the new fleet."
    )
    unfit: dict[str, str] | None = Field(
        default=None,
        description="The queries that no longer fit the nodes, each with the reason. They run on. "
        "Null if that is not known yet: `/status` will warn of them.",
    )
    keys: KeyState | None = Field(default=None, description="If a step names a stolen node.")
    warning: str | None = Field(default=None, description="The sources that an alarm cannot watch now.")


class FleetVersion(BaseModel):
    version: int
    changed_ms: int
    applies_from_ms: int
    stations: list[Station] = Field(description="Those that it touched, as it left them.")
    new_batteries: list[int]
    tables: list[str] = Field(description="That it added.")
