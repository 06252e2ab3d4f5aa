from dataclasses import replace

import numpy as np

from meshjoin.deployment import History
from meshjoin.planner.season import Season, share_of_time
from tests.support.mesh import FLASH_FLOOD, deployment_of, join_of

DEPLOYMENT = deployment_of("base", "rain soil relay")
GAUGE, PROBE, RELAY = 1, 2, 3
PAST = {"rain": (GAUGE, [0, 0, 90, 90, 0]), "soil": (PROBE, [400, 970, 970, 400, 400])}


def test_each_snapshot_of_the_past_is_joined_as_one_window():
    history = {name: History([node] * 5, range(5), (values,)) for name, (node, values) in PAST.items()}
    deployment = replace(DEPLOYMENT, history=history)
    season = Season(deployment)
    profile = season.profile(join_of(FLASH_FLOOD, deployment))
    assert season.typical[[GAUGE, PROBE], 0].tolist() == [0, 400]
    assert profile.matches[:, GAUGE].nonzero()[0].tolist() == [2]
    assert profile.woken[1][:, PROBE].nonzero()[0].tolist() == [2, 3]
    assert share_of_time(profile.passes).tolist() == [0, 0.4, 0.4, 0]


def test_with_no_past_it_is_mostly_dry():
    profile = Season(DEPLOYMENT).profile(join_of(FLASH_FLOOD, DEPLOYMENT))
    assert 0 < profile.matches[:, GAUGE].mean() <= profile.passes[0][:, GAUGE].mean() < 0.5
    assert not np.any([profile.sends[:, RELAY], profile.passes[0][:, PROBE]])
