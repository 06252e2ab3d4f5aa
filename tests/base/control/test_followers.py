import numpy as np

from meshjoin.base.control.followers import Followers
from meshjoin.base.control.statistics import Statistics
from tests.base.offline import Offline
from tests.stories.mesh import TOTAL

GAUGE, PROBES, ROUND_MS = 1, [2, 3], 60_000


class Watch:
    """A sum over ten minutes, which the gauge leads."""

    def __init__(self, folder):
        self.base = Offline(folder, ("rain soil soil",), TOTAL.replace("30 SECONDS", "10 MINUTES"))
        self.statistics, self.followers = Statistics(self.base.workload), Followers(self.base.workload)

    def needed(self, end_ms, tenths=0):
        self.statistics.note_status(end_ms, GAUGE, (tenths,))
        needed = self.followers.needed(
            self.base.edition().plan, self.statistics, np.arange(4) == GAUGE, end_ms
        )
        return needed.nonzero()[0].tolist()


def test_after_a_shower_the_followers_stay_awake_until_its_window_is_due_and_no_longer(tmp_path):
    watch = Watch(tmp_path)
    assert (watch.needed(60_000), watch.needed(120_000, tenths=90)) == ([], PROBES)
    assert all(watch.needed(end_ms) == PROBES for end_ms in range(180_000, 540_000, ROUND_MS))
    assert watch.needed(600_000) == []


def test_a_digest_that_has_waited_in_vain_wakes_the_partners_that_were_silent(tmp_path):
    watch = Watch(tmp_path)
    watch.statistics.note_digests(watch.base.take_batch([GAUGE], end_ms=600_000).coverage)
    watch.statistics.spoke_ms[PROBES[0]] = 600_000
    assert (watch.needed(600_000), watch.needed(660_000)) == (PROBES[1:], [])
