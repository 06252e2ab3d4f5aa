"""Changes to the fleet, by API. After each the base starts again by itself, which takes a second or two."""

from collections.abc import Callable

from fastapi import APIRouter, BackgroundTasks, HTTPException

from meshjoin.deployment import Station
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.routes.needs import ANY_TOKEN, OPERATOR, problems
from meshjoin.serve.schemas import FleetChange, NewNode
from meshjoin.service.fleet import Fleet
from meshjoin.service.loop import Loop


def fleet_router(loop: Loop) -> APIRouter:
    unfit = problems(http_409="The change makes no sense for this fleet.")
    router = APIRouter(prefix="/nodes", tags=["fleet"], dependencies=[ANY_TOKEN, OPERATOR], responses=unfit)

    def change(how: Callable[[Fleet], Station], afterwards: BackgroundTasks) -> FleetChange:
        try:
            station = loop.change_fleet(how)
        except ScenarioError as error:
            raise HTTPException(409, str(error)) from None
        afterwards.add_task(loop.note_confirmed)
        return FleetChange(node=station.node)

    @router.post("", status_code=201)
    def add_node(new: NewNode, afterwards: BackgroundTasks) -> FleetChange:
        return change(lambda fleet: fleet.add(new.node, new.kind, new.x, new.y, new.static), afterwards)

    @router.delete("/{node}")
    def retire_node(node: int, afterwards: BackgroundTasks) -> FleetChange:
        """Earlier windows keep its readings."""
        return change(lambda fleet: fleet.retire(node), afterwards)

    return router
