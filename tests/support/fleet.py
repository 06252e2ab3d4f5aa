"""Changes the fleet of a mesh that runs in virtual time."""

from meshjoin.base.fleet_change import carry_out
from meshjoin.serve.fleet_edits import Edits


def change(mesh, how):
    base, now_ms = mesh.base.base, mesh.simulation.now_ms
    how(edits := Edits(base.deployment, now_ms))
    changed = carry_out(base, now_ms, edits.lookup)
    base.rebuild(now_ms)
    return changed
