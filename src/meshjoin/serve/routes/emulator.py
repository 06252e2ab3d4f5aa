"""Controls of the emulated world. The base is not told of them: it finds out over the air, if at all."""

from collections.abc import Iterator
from contextlib import contextmanager

from fastapi import APIRouter, HTTPException

from meshjoin.deployment import BASE
from meshjoin.serve.backend import Backend
from meshjoin.serve.host import Emulator
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.schemas.emulator import Emulated, Fault, FaultOrder, Healed, Storm, StormOrder

router = APIRouter(prefix="/emulator", tags=["emulator"])

UNFIT = problems(
    http_404="This mesh is real.",
    http_409="No such node, table or column, a value that does not fit, or the emulator is out of reach.",
)
LEAVE_THE_API_UP = ("sleep", "partition")


@router.get("", responses=UNFIT)
def observe(backend: Served) -> Emulated:
    with _emulator(backend) as emulator:
        return backend.emulated(emulator)


@router.post("/faults", status_code=201, dependencies=[OPERATOR], responses=UNFIT)
def inject_fault(backend: Served, order: FaultOrder) -> Fault:
    """It starts in a moment, and is written to the run's outages.csv."""
    if BASE in order.nodes and order.duration_s is None and order.kind not in LEAVE_THE_API_UP:
        raise HTTPException(
            409, f"a {order.kind} of the base needs a duration: nothing would be left to heal it"
        )
    with _emulator(backend) as emulator:
        return Fault(**vars(emulator.inject(order.kind, order.nodes, order.duration_s, order.back_s)))


@router.delete("/faults", dependencies=[OPERATOR], responses=UNFIT)
def heal(backend: Served) -> Healed:
    """Ends every fault that was injected without a duration."""
    with _emulator(backend) as emulator:
        return Healed(faults=emulator.heal())


@router.post("/storms", status_code=201, dependencies=[OPERATOR], responses=UNFIT)
def start_storm(backend: Served, order: StormOrder) -> Storm:
    with _emulator(backend) as emulator:
        return Storm(sensors=emulator.storm(**order.model_dump()))


@contextmanager
def _emulator(backend: Backend) -> Iterator[Emulator]:
    if backend.host.emulator is None:
        raise HTTPException(404, "this mesh is real: it has no emulator")
    try:
        yield backend.host.emulator
    except ValueError as error:
        raise HTTPException(409, str(error)) from None
