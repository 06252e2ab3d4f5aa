"""Changes the fleet of a mesh that runs in virtual time."""

from dataclasses import replace

from meshjoin.base.fleet_change import carry_out
from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.serve.fleet_edits import Edits
from tests.support.mesh import deployment_of
from tests.support.wired import Wired

WHOLE = deployment_of("base", "relay relay", "rain soil soil", "soil rain", seconds=1_500)
FIRST = replace(WHOLE, stations=WHOLE.stations[:6])


class Growing(Wired):
    def __init__(self, deployment, *arguments, **options):
        super().__init__(FIRST, *arguments, **options)


class WithoutTheLast(BaseWithRadio):
    def __init__(self, deployment, *arguments, **options):
        super().__init__(replace(deployment, stations=deployment.stations[:-1]), *arguments, **options)


class WithoutTheLastFour(BaseWithRadio):
    def __init__(self, deployment, *arguments, **options):
        super().__init__(replace(deployment, stations=deployment.stations[:-4]), *arguments, **options)


def change(mesh, how):
    base, now_ms = getattr(mesh.base, "base", mesh.base), mesh.simulation.now_ms
    how(edits := Edits(base.deployment, now_ms))
    changed = carry_out(base, now_ms, edits.lookup)
    base.rebuild(now_ms)
    return changed
