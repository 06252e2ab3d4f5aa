"""Times an Alertmanager's alerts on a virtual mesh's clock, however slowly the couriers' threads run."""

from collections import Counter

from pytest import MonkeyPatch

from meshjoin.serve.callouts.alertmanager import AlertCourier, FormerAlertCourier
from tests.support.served import eventually

STEP_S, LONGEST_S = 10, 600


def let_couriers_look(unless=bool):
    """Until one has had three whole turns: to take up a message, to send it, and to end alerts."""
    turns = Counter()

    def counted(step):
        def turn(courier, receiver):
            has_moved = step(courier, receiver)
            turns[courier] += 1
            return has_moved

        return turn

    with MonkeyPatch.context() as patch:
        for kind in AlertCourier, FormerAlertCourier:
            patch.setattr(kind, "_step", counted(kind._step))
        eventually(lambda: max([0, *turns.values()]) >= 3 or unless())


def seconds_until_quiet(mesh, manager, rule):
    def is_quiet():
        return manager.firing(rule) == []

    for seconds in range(0, LONGEST_S, STEP_S):
        let_couriers_look(unless=is_quiet)  # a former receiver's ends with its last alert
        if is_quiet():
            return seconds
        mesh.advance(STEP_S)
    raise AssertionError(f"it still fires after {LONGEST_S} s")
