"""Questions about a few stations' ways along the planned tree, at a cost that is not the whole mesh's."""

import numpy as np

from meshjoin.planner.mesh import NO_PARENT

_latest: tuple[list[int], np.ndarray] = [], np.zeros(0, int)


def as_array(parent: list[int]) -> np.ndarray:
    """A tree is never changed in place, and every zone asks for the same one in every step."""
    global _latest
    if (latest := _latest)[0] is not parent:
        _latest = latest = parent, np.array(parent)
    return latest[1]


def is_behind(parent: list[int], is_marked: np.ndarray, indexes: np.ndarray) -> np.ndarray:
    """For each of these: whether it, or any station on its way to the root, is marked."""
    tree, found, at = as_array(parent), is_marked[indexes], np.arange(len(indexes))
    while len(indexes):
        has_more = (above := tree[indexes]) != NO_PARENT
        at, indexes = at[has_more], above[has_more]
        found[at[is_marked[indexes]]] = True
    return found
