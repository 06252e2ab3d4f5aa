import numpy as np

from meshjoin.deployment import Deployment, Station
from meshjoin.planner.workload import Workload
from tests.support.snapshots import DEPLOYMENT, GAUGES, PROBES, WORKLOAD


def test_the_directory_has_each_source_once_under_its_table():
    assert [sorted(table) for table in WORKLOAD.directory] == [[*GAUGES], [*PROBES]]


def test_on_a_grid_each_source_is_numbered_next_to_a_neighbour():
    gauges = [Station(1 + 8 * x + y, "rain", 100 * x, 100 * y) for x in range(8) for y in range(8)]
    deployment = Deployment(DEPLOYMENT.settings, (Station(0, "base", 0, 0), *gauges))
    places = [
        (deployment.stations[s].x, deployment.stations[s].y) for s in Workload(deployment).index_by_number
    ]
    assert set(np.abs(np.diff(places, axis=0)).sum(axis=1).tolist()) == {100}
