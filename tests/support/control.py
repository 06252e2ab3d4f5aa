"""A base's controller, with a planner that answers when the test says."""

import numpy as np

from meshjoin.base.control.controller import Controller, MeshState
from meshjoin.base.control.runner import Delayed
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import Effort
from meshjoin.planner.strategy import Strategy
from tests.support.offline import END_MS


def controller_of(base):
    runner = Delayed(base.workload)
    return Controller(base.workload, base.store, base.catalog, Strategy.AUTO, runner, base.subscriptions)


def replanned(base, controller, is_collecting=False):
    """Early in a round. Returns whether the nodes have a new edition to fetch."""
    size = len(base.deployment.stations)
    mesh = MeshState(Mesh.mapped(base.deployment).quality, np.ones(size, bool), np.zeros(size))
    controller.replan(END_MS + 1_000, END_MS, mesh, Effort.ADJUST)
    assert not controller.take_up_plan(END_MS + 1_000, END_MS, is_collecting), "planning takes time"
    return controller.take_up_plan(END_MS + 5_000, END_MS, is_collecting)
