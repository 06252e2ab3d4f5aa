from dataclasses import replace

import numpy as np

from meshjoin.deployment import History
from meshjoin.planner.season import Season
from tests.support.mesh import FLASH_FLOOD, deployment_of, join_of

DEPLOYMENT = deployment_of("base", "rain soil relay")
GAUGE, PROBE = 1, 2
OF_GAUGE, OF_PROBE = 0, 1  # their columns in a profile
PAST = {"rain": (GAUGE, [0, 0, 90, 90, 0]), "soil": (PROBE, [400, 970, 970, 400, 400])}


def test_each_snapshot_of_the_past_is_joined_as_one_window():
    history = {name: History([node] * 5, range(5), (values,)) for name, (node, values) in PAST.items()}
    deployment = replace(DEPLOYMENT, history=history)
    season = Season(deployment)
    profile = season.profile(join_of(FLASH_FLOOD, deployment))
    assert season.typical[[GAUGE, PROBE], 0].tolist() == [0, 400]
    assert profile.matches[:, OF_GAUGE].nonzero()[0].tolist() == [2]
    assert profile.woken[1][:, OF_PROBE].nonzero()[0].tolist() == [2, 3]
    assert profile.join.indexes.tolist() == [GAUGE, PROBE]
    assert profile.passing_share.tolist() == [0.4, 0.4]


def test_with_no_past_it_is_mostly_dry():
    profile = Season(DEPLOYMENT).profile(join_of(FLASH_FLOOD, DEPLOYMENT))
    assert 0 < profile.matches[:, OF_GAUGE].mean() <= profile.passes[0][:, OF_GAUGE].mean() < 0.5
    assert profile.sends.shape[1] == 2 and not np.any(profile.passes[0][:, OF_PROBE])
