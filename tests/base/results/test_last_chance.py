"""Windows of different lengths have deadlines that lie close together."""

from tests.support.mesh import summary
from tests.support.offline import Offline

RAIN = summary("rain_20", "SELECT count(*) AS n FROM rain", "TUMBLING (SIZE 20 SECONDS)")
SOIL = summary("soil_30", "SELECT count(*) AS n FROM soil")
GAUGE, PROBE = 1, 2


def test_a_window_has_its_last_chance_though_an_earlier_one_is_still_waiting(tmp_path):
    base = Offline(tmp_path, ("rain", "soil"), RAIN, SOIL)
    windows, standing = base.windows, base.standing()
    windows.back_ms = 0
    windows.open_ended(base.now_ms, 270_000, standing)
    assert windows.settle(305_000, standing).earliest.keys() == {GAUGE}
    assert windows.settle(315_000, standing).earliest.keys() == {GAUGE, PROBE}
