"""What the API takes and gives about an emulated mesh: its faults, its storms and its nodes' memory."""

from typing import Annotated, Literal

from pydantic import BaseModel, Field

from meshjoin.serve.schemas import Body, NodeId

Metres = Annotated[float, Field(ge=-1e8, le=1e8)]
Seconds = Annotated[float, Field(ge=1, le=1e7)]
FaultKind = Literal["crash", "sleep", "pause", "partition", "wipe", "rollback"]


class FaultOrder(Body):
    kind: FaultKind
    nodes: list[NodeId] = Field(min_length=1)
    duration_s: Seconds | None = Field(None, description="In mesh time. Without it, until healed.")
    back_s: Seconds | None = Field(None, description="How far a rollback goes. By default, 600.")


class Fault(BaseModel):
    kind: FaultKind
    nodes: list[int]
    start_ms: int
    end_ms: int | None


class StormOrder(Body):
    x: Metres
    y: Metres
    radius_m: float = Field(gt=0, le=1e8)
    duration_s: Seconds
    values: dict[str, dict[str, float]] = Field(description="What sensors will measure, by table and column.")


class Storm(BaseModel):
    sensors: int


class Healed(BaseModel):
    faults: int


class Memory(BaseModel):
    node: int
    peak_ram_bytes: int


class Emulated(BaseModel):
    """What only the emulator knows. A real base station would not."""

    faults: list[Fault] = Field(description="Those that are in force.")
    memory: list[Memory]
