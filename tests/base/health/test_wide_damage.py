"""What the monitor makes of many nodes that fall silent together, and of their return."""

import numpy as np
import pytest

from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.health.monitor import FAILURES_KEPT_MS, STRAGGLING_MS, WIDE_NODES
from meshjoin.net.timing import HARSH_SPELL_MS
from tests.base.crowd import GAUGES, monitor

MISSED_MS, MANY = 100_000, GAUGES[:WIDE_NODES]
LATER_MS = MISSED_MS + STRAGGLING_MS + 1


def after_missing(silent):
    (watching := monitor()).end_roll_call(MISSED_MS, np.array(silent))
    return watching


def still_silent(watching, now_ms, heard):
    watching.heard(now_ms, heard)
    watching.note_healing(now_ms)
    return np.flatnonzero(watching.detector.state != ALIVE).tolist()


@pytest.mark.parametrize(
    ("away_ms", "is_wide"),
    [
        (HARSH_SPELL_MS, False),
        (HARSH_SPELL_MS + 1, True),
        (FAILURES_KEPT_MS - 1, True),
        (FAILURES_KEPT_MS, False),
    ],
)
def test_damage_is_wide_once_no_spell_could_explain_it_and_until_it_is_old(away_ms, is_wide):
    assert after_missing(MANY).wide_damage(MISSED_MS + away_ms).tolist() == MANY * is_wide


def test_nodes_that_are_back_or_were_never_heard_are_no_part_of_it():
    back, strangers = after_missing(MANY), after_missing(MANY)
    back.heard(MISSED_MS + 1, MANY[:1])
    strangers.detector.heard_ms[MANY[0]] = -1
    assert not any(len(each.wide_damage(MISSED_MS + 30_000)) for each in (back, strangers))


@pytest.mark.parametrize(("silent", "is_harsh"), [(MANY[1:], True), (MANY, False)], ids=["few", "many"])
def test_spells_that_are_reported_amid_wide_damage_do_not_make_the_air_harsh(silent, is_harsh):
    watching, now_ms = after_missing(silent), MISSED_MS + 30_000
    for station in GAUGES[-5:]:
        watching.spell(now_ms, station)
    assert watching.air.tell(now_ms) == is_harsh


def test_once_a_fifth_of_them_are_back_the_rest_are_taken_on_trust_but_for_those_never_heard():
    watching = after_missing(MANY)
    watching.detector.heard_ms[MANY[-1]] = -1
    assert still_silent(watching, LATER_MS, MANY[:3]) == MANY[3:]
    watching.detector.apply(LATER_MS, MANY[:1], Event.MISSED)
    assert still_silent(watching, LATER_MS, MANY[3:4]) == [MANY[0], MANY[-1]], "one has failed again"


def test_they_are_trusted_only_once():
    watching = after_missing(MANY)
    assert still_silent(watching, LATER_MS, MANY[:4]) == []
    watching.detector.apply(LATER_MS, MANY[-1:], Event.MISSED)
    assert still_silent(watching, LATER_MS + 1, []) == MANY[-1:]


def test_a_few_that_missed_a_call_are_never_taken_on_trust_nor_those_that_were_suspects_before():
    watching = after_missing(MANY[:1])
    watching.end_roll_call(MISSED_MS, np.array(MANY))
    assert still_silent(watching, LATER_MS, MANY[:15]) == MANY[15:]


def test_stragglers_say_nothing_of_the_others_unless_they_are_the_most():
    soon_ms = MISSED_MS + STRAGGLING_MS
    assert still_silent(after_missing(MANY), soon_ms, MANY[:11]) == []
    watching = after_missing(MANY)
    assert still_silent(watching, soon_ms, MANY[:10]) == MANY[10:]
    assert still_silent(watching, LATER_MS, MANY[10:11]) == MANY[11:]
    assert still_silent(watching, LATER_MS, MANY[11:12]) == [], "a fifth of those that were really away"


def test_each_area_heals_by_itself():
    others = GAUGES[-WIDE_NODES:]
    watching = after_missing(MANY)
    watching.end_roll_call(MISSED_MS, np.array(others))
    assert still_silent(watching, LATER_MS, others[:4]) == MANY
    assert still_silent(watching, LATER_MS, MANY[:4]) == []
