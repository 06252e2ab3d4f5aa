"""Which neighbour a detour goes to."""

from random import Random

from meshjoin.deployment import Radio
from meshjoin.node.beacons import Beacons
from meshjoin.net.pools import Memory
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import QUALITY_STEPS, Beacon
from tests.stories.mesh import deployment_of

NODE, BASE, GOOD, OTHERS = 9, 0, 1, (2, 3, 4, 5)


def surveyed(heard, radio=None):
    cadence = Cadence.of(deployment_of("base", "rain", radio=radio or Radio()).settings)
    beacons = Beacons(NODE, Memory(32_768), cadence, Random(1), 0)
    for node, count in heard.items():
        for _ in range(count):
            beacons.on_beacon(1_000, node, Beacon(True, 0))
    return beacons


def rally(beacons, at_s, costs):
    for node, cost in costs.items():
        beacons.on_beacon(at_s * 1000, node, Beacon(False, cost, at_s))


def test_a_link_that_the_survey_never_heard_does_not_come_to_look_good_over_many_rallies():
    beacons = surveyed({GOOD: QUALITY_STEPS})
    for number in range(41):
        rally(beacons, 100 + 60 * number, {GOOD: 80} | ({BASE: 0} if number % 5 == 0 else {}))
    assert beacons.neighbours.toward_base(2_500_000, may_climb=False) == GOOD


def test_a_link_that_takes_many_tries_loses_to_a_longer_way():
    beacons = surveyed({BASE: 12, GOOD: QUALITY_STEPS})
    rally(beacons, 100, {BASE: 0, GOOD: 10})
    assert beacons.neighbours.toward_base(100_000, may_climb=False) == BASE
    for _ in range(5):
        beacons.neighbours.on_acknowledged(BASE, tries=10)
    assert beacons.neighbours.toward_base(100_000, may_climb=False) == GOOD


def test_a_node_that_is_cut_off_tries_its_neighbours_ever_more_rarely_until_it_hears_from_the_base():
    beacons = surveyed(dict.fromkeys((GOOD, *OTHERS), QUALITY_STEPS))
    rally(beacons, 100, dict.fromkeys((GOOD, *OTHERS), 10))
    neighbours, tried_s = beacons.neighbours, []
    for now_s in range(100, 400):
        if (node := neighbours.toward_base(now_s * 1000, may_climb=True)) is not None:
            neighbours.block(now_s * 1000, node)
            tried_s.append(now_s)
    assert len(tried_s) < 15 and tried_s[-1] - tried_s[-2] > 30
    rally(beacons, tried_s[-1] + 1, {GOOD: 10})
    assert neighbours.toward_base(tried_s[-1] * 1000 + 1_000, may_climb=True) == GOOD


def test_in_bursty_air_the_only_nearer_neighbour_gets_a_second_chance_before_a_detour_turns_back():
    beacons = surveyed(dict.fromkeys((GOOD, 2), QUALITY_STEPS), Radio(loss_burst_ms=1_000))
    rally(beacons, 100, {GOOD: 10, 2: 30})
    chosen = []
    for now_ms in (101_000, 108_000):
        beacons.neighbours.block(now_ms, GOOD)
        chosen.append(beacons.neighbours.toward_base(now_ms, may_climb=True))
    assert chosen == [GOOD, 2]
