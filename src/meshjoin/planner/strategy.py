"""What an operator can force the planner to do."""

from enum import StrEnum


class Strategy(StrEnum):
    AUTO = "auto"
    SHIP_ALL = "ship-all"  # every reading of every source
    FILTER_ONLY = "filter-only"  # those that pass a single-table predicate
    AT_BASE = "at-base"  # all that `auto` does, but no battery node joins two sources' tuples
    PATH = "path"  # every join that can run in the mesh does, on paths that are laid through partners
    CENTROID = "centroid"  # the same, on a tree that gathers each join's sources at their centre
    REGION = "region"  # the same, with a centre for each region of the map

    @property
    def joins_in_mesh(self) -> bool:
        return self not in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY, Strategy.AT_BASE)
