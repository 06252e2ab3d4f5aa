import json

import pytest

from meshjoin.verify.geometry import lies_within
from tests.support.handmade import square

RING_AND_WEDGE = {
    "type": "MultiPolygon",
    "coordinates": [[square(0, 0, 10, 10), square(4, 4, 6, 6)], [[[20, 0], [23.3, 3.3], [20, 6], [20, 0]]]],
}


@pytest.mark.parametrize(
    ("x", "y", "within"),
    [
        (1, 1, True),
        (2, 4, True),  # level with two corners of the hole
        (5, 5, False),
        (4, 5, False),
        (0, 0, False),
        (10, 5, False),
        (-1, 10, False),
        (22, 3, True),
        (22, 2, False),  # exactly on the slanting edge
    ],
)
def test_a_point_is_within_only_the_interior(x, y, within):
    assert lies_within(x, y, json.dumps(RING_AND_WEDGE)) == within
