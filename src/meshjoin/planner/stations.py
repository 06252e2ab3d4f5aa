"""What the registry says of every station, as arrays by index. They are shared, and so read-only."""

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.memo import kept_with_first


@kept_with_first()
def coordinates(deployment: Deployment) -> np.ndarray:
    return _read_only([(station.x, station.y) for station in deployment.stations])


@kept_with_first()
def batteries_j(deployment: Deployment) -> np.ndarray:
    return _read_only([deployment.battery_j(station) for station in deployment.stations])


@kept_with_first()
def absent(deployment: Deployment) -> np.ndarray:
    return _read_only([station.is_absent for station in deployment.stations])


def _read_only(values: list) -> np.ndarray:
    array = np.array(values)
    array.flags.writeable = False
    return array
