"""Keys that all nodes but some can work out: the subset differences of Naor, Naor and Lotspiech (2001).

Ids are the leaves of a binary tree, whose vertices are numbered from 1 at the root, as in a heap. A *subset*
is the leaves under one vertex, its top, less those under a lower one, its hole. Each top has a secret label.
One-way steps to the left and the right lead from it to the label of any hole, and one more to the subset's
key. For each of its ancestors as a top, a node holds the labels that hang just off its own path. So it can
reach every hole that it is not in, and none that it is in, even with the labels of others in that hole.
"""

from collections.abc import Callable, Iterator, Sequence

from meshjoin.wire.ciphers import KEY_BYTES, derive

DEPTH = 16
_LEAVES = 1 << DEPTH
LABELS_BYTES = DEPTH * (DEPTH + 1) // 2 * KEY_BYTES
_STEPS = b"left", b"right"

Subset = tuple[int, int]
"""Its top and its hole."""


def cover(excluded: Sequence[int]) -> list[Subset]:
    """Every other id is in exactly one of these. For r ids, which must be some, there are under 2r."""
    return list(_cover(1, [_LEAVES + node for node in excluded]))


def key_of(subset: Subset, top_label: bytes) -> bytes:
    return _key_below(top_label, *subset)


def labels_for(node: int, label_of_top: Callable[[int], bytes]) -> bytes:
    """All that this node holds: by top from the root down, and for each by hole from the top down."""
    leaf, labels = _LEAVES + node, []
    for top_height in range(DEPTH, 0, -1):
        label = label_of_top(leaf >> top_height)
        for height in reversed(range(top_height)):
            side = leaf >> height & 1
            labels.append(derive(label, _STEPS[1 - side]))
            label = derive(label, _STEPS[side])
    return b"".join(labels)


def key_at(node: int, labels: bytes, subset: Subset) -> bytes:
    """Of a subset that the node is in."""
    (top, hole), leaf = subset, _LEAVES + node
    held = hole
    while not _is_under(held >> 1, leaf):
        held >>= 1
    above = top.bit_length() - 1
    index = sum(range(DEPTH, DEPTH - above, -1)) + held.bit_length() - top.bit_length() - 1
    return _key_below(labels[index * KEY_BYTES : (index + 1) * KEY_BYTES], held, hole)


def contains(subset: Subset, node: int) -> bool:
    return _is_under(subset[0], _LEAVES + node) and not _is_under(subset[1], _LEAVES + node)


def _cover(top: int, leaves: list[int]) -> Iterator[Subset]:
    fork = min(leaves) >> (min(leaves) ^ max(leaves)).bit_length()  # the lowest vertex above them all
    if fork != top:
        yield top, fork
    if fork < _LEAVES:
        for child in (2 * fork, 2 * fork + 1):
            yield from _cover(child, [leaf for leaf in leaves if _is_under(child, leaf)])


def _key_below(label: bytes, vertex: int, hole: int) -> bytes:
    for height in reversed(range(hole.bit_length() - vertex.bit_length())):
        label = derive(label, _STEPS[hole >> height & 1])
    return derive(label, b"key")


def _is_under(vertex: int, leaf: int) -> bool:
    return leaf >> (DEPTH + 1 - vertex.bit_length()) == vertex
