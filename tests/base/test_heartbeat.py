"""Which starts of the base doubt their store. Times here are in seconds."""

import pytest

from meshjoin.base.heartbeat import Heartbeat
from meshjoin.base.store import Store
from meshjoin.wire.cadence import Cadence
from tests.stories.mesh import deployment_of

CADENCE = Cadence.of(deployment_of("base", "rain soil").settings)


@pytest.mark.parametrize(
    ("lives", "doubted"),
    [
        pytest.param([(0, 900), (910, 920)], [False, False], id="a crash"),
        pytest.param([(0, 900), (1_199, 1_200)], [False, False], id="an outage of under 300 s"),
        pytest.param([(0, 900), (1_200, 1_210)], [False, True], id="a long outage or an old backup"),
        pytest.param([(0, 0), (100, 110)], [False, False], id="a crash after the first step"),
        pytest.param([(100, 110)], [True], id="an empty store in a running mesh"),
        pytest.param([(100, 900), (910, 920)], [True, True], id="doubt outlives a crash"),
    ],
)
def test_a_store_is_doubted_for_good_once_its_heartbeat_is_missing_or_old(tmp_path, lives, doubted):
    for (start_s, end_s), expected in zip(lives, doubted, strict=True):
        store = Store(tmp_path / "base.sqlite", False, start_s * 1000)
        heartbeat = Heartbeat(store, CADENCE, start_s * 1000)
        assert heartbeat.is_store_doubted == expected
        for now_s in range(start_s, end_s + 1):
            heartbeat.write_if_due(now_s * 1000)
        store.close()
