"""An active base that still runs makes way if it has lost its gateways, or if its loop is stuck."""

from meshjoin.standby.handover import Patience, Rivals
from meshjoin.standby.log import Offer
from meshjoin.standby.survey import role_of


def test_it_makes_way_only_for_a_standby_that_keeps_offering_more_gateways():
    def made_way(own, *offers):
        rivals = Rivals()
        return [rivals.better_connected(own, {"b": Offer(*each)}) for each in offers][-1]

    assert made_way([], *(([0], revision) for revision in range(4))) == "b"
    assert not made_way([], *[([0], 7)] * 20), "it has died"
    assert not made_way([1], *(([0], revision) for revision in range(20)))
    assert not made_way([], *(([0] if revision % 3 else None, revision) for revision in range(21)))


def test_long_work_that_ends_is_not_taken_for_a_spinning_loop_twice():
    patience = Patience(inherited_s=80, now_s=0)
    patience.note_turn(10, 11)
    assert patience.seconds == 80
    patience.note_turn(700, 701)
    assert patience.seconds == 20
    patience.note_turn(800, 818)
    assert patience.seconds == 36


def test_a_standby_is_well_only_if_it_could_go_on_with_every_gateway():
    def role(gateways):
        return role_of("b", "a", {"a": Offer([0, 7], 1), "b": Offer(gateways, 1)})

    assert [role([0, 7]), role([0])] == ["standby", "not dialled by gateway 7"]
    assert role(None).startswith("cannot take over")
