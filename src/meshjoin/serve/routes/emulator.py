"""Controls of the emulated world. The base is not told of them: it finds out over the air, if at all."""

from collections.abc import Iterator
from contextlib import contextmanager

from fastapi import APIRouter, HTTPException

from meshjoin.deployment import BASE
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.schemas import Emulated, Fault, FaultOrder, Healed, Storm, StormOrder

ABSENT = problems(http_404="This base reaches its mesh through gateways, and has no emulator.")
router = APIRouter(prefix="/emulator", tags=["emulator"], responses=ABSENT)

UNFIT = problems(http_409="This deployment has no such node, table or column, or the value does not fit.")
LEAVE_THE_API_UP = ("sleep", "partition", "backhaul")


@router.get("")
def observe(backend: Served) -> Emulated:
    return backend.emulated()


@router.post("/faults", status_code=201, dependencies=[OPERATOR], responses=UNFIT)
def inject_fault(backend: Served, order: FaultOrder) -> Fault:
    """It starts in a moment, and is written to the run's outages.csv."""
    if BASE in order.nodes and order.duration_s is None and order.kind not in LEAVE_THE_API_UP:
        raise HTTPException(
            409, f"a {order.kind} of the base needs a duration: nothing would be left to heal it"
        )
    with _refusals():
        return Fault(
            **vars(backend.host.emulator.inject(order.kind, order.nodes, order.duration_s, order.back_s))
        )


@router.delete("/faults", dependencies=[OPERATOR])
def heal(backend: Served) -> Healed:
    """Ends every fault that was injected without a duration."""
    return Healed(faults=backend.host.emulator.heal())


@router.post("/storms", status_code=201, dependencies=[OPERATOR], responses=UNFIT)
def start_storm(backend: Served, order: StormOrder) -> Storm:
    with _refusals():
        return Storm(sensors=backend.host.emulator.storm(**order.model_dump()))


@contextmanager
def _refusals() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise HTTPException(409, str(error)) from None
