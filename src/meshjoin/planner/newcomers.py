"""How admission takes the links of nodes that were added or moved, and have not yet said whom they hear.

To the planner such a link is a last resort, and at that price no query would fit. So the map stands in, but
only for the ways toward the base of those that have no other. A node may be enrolled long before it is
installed, and must not be counted on to relieve a relay.
"""

import numpy as np

from meshjoin.planner.mesh import Mesh
from meshjoin.planner.stations import absent


def with_newcomers(mesh: Mesh, is_known: np.ndarray) -> Mesh:
    """`is_known` is by index: its hello has come."""
    deployment, fleet = mesh.deployment, mesh.deployment.fleet
    is_present, is_new = ~absent(deployment), np.arange(mesh.size) >= len(fleet.first)
    is_new[[deployment.index_of[node] for node in fleet.moved]] = True
    is_new &= is_present & ~is_known
    if not is_new.any():
        return mesh
    mapped, is_settled = Mesh.mapped(deployment), is_present & ~is_new
    src, dst = mapped.src, mapped.dst

    def with_links(is_taken: np.ndarray) -> Mesh:
        is_taken = is_taken & (is_new[src] | is_new[dst])
        return Mesh(deployment, mesh.quality.at_least(mapped.quality.where(is_taken)), mesh.roots)

    hoped = with_links(is_present[src] & is_present[dst])
    distance, _ = hoped.forest(np.where(is_present[hoped.src] & is_present[hoped.dst], hoped.tries, np.inf))
    has_a_way = mesh.rooted(is_settled[mesh.src] & is_settled[mesh.dst])
    needs = ~has_a_way[src] & (distance[src] > distance[dst])
    is_needed = ~has_a_way[dst] & (distance[dst] > distance[src])
    return with_links(needs | is_needed)
