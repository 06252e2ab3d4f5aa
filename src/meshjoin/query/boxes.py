"""What the base knows of measured values, as arrays: exactly, or only within bounds.

Stations are named by their index in `Deployment.stations`, not by node id.
"""

from typing import NamedTuple

import numpy as np


class Boxes(NamedTuple):
    """Inclusive bounds on each station's values: int64 [stations, width], within each column's limits.

    A station's box is empty if lo > hi in column 0, and then nothing can match it.
    """

    lo: np.ndarray
    hi: np.ndarray


class Readings(NamedTuple):
    """Readings of any stations of any tables, sorted by index: int64 [n], [n] and [n, width]."""

    indexes: np.ndarray
    ts: np.ndarray
    values: np.ndarray
