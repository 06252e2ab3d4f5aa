import json

import numpy as np

from meshjoin.base.health.topology import Topology
from tests.base.health.road import DEPLOYMENT, hello_of, topology


def test_a_poor_link_is_held_against_both_directions_and_forgiven_in_time():
    known = topology()
    good = known.mesh.quality.toarray()
    known.degrade(0, 3, 1, quality=6)
    known.forgive(60_000)
    assert known.mesh.quality[1, 3] == known.mesh.quality[3, 1] == 6 / 16
    known.forgive(3_600_000)
    assert np.array_equal(known.mesh.quality.toarray(), good)


def test_no_bad_news_removes_a_link_or_invents_one():
    known = topology()
    known.degrade(0, 3, 1, quality=0)
    known.degrade(0, 5, 0, quality=16)
    assert known.mesh.quality[3, 1] > 0 == known.mesh.quality[5, 0]


def test_the_hellos_survive_a_restart_and_only_a_new_one_needs_saving():
    known = topology()
    again = Topology(DEPLOYMENT, json.loads(json.dumps(known.state)))
    assert np.array_equal(again.mesh.quality.toarray(), known.mesh.quality.toarray())
    again.add_hello(3, hello_of(DEPLOYMENT.stations[3]))
    assert again.is_saved
    again.add_hello(3, hello_of(DEPLOYMENT.stations[3], deaf_to=[1]))
    assert not again.is_saved and again.mesh.quality[1, 3] < 0.5
