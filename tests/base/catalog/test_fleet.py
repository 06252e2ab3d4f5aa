"""Which edits a fleet takes, and what it makes of their values."""

from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.base.catalog.fleet import Fleet
from meshjoin.base.errors import FleetRefused
from meshjoin.base.store import Edit, FleetChange
from tests.stories.mesh import deployment_of

PLAIN = deployment_of("base", "rain soil")
STATIC = {"height": Decimal("1.500"), "name": "Ford", "note": None, "zone": 1}
INSTALLED = replace(PLAIN, stations=tuple(replace(station, static=STATIC) for station in PLAIN.stations))
GAUGE, NEW = 1, 7


def after(*edits, installed=INSTALLED):
    """Each is a change of its own, and they apply from 100 ms, 200 ms and so on."""
    return Fleet.of(installed, (FleetChange(n, 0, 100 * n, n, (e,)) for n, e in enumerate(edits, 1)))


def test_a_node_came_into_service_with_the_first_version_that_has_it():
    fleet = after(Edit("move", GAUGE, x=1), Edit("add", NEW, "rain"), Edit("move", NEW, x=1))
    assert (fleet.first_ms_of(GAUGE), fleet.first_ms_of(NEW)) == (0, 200)


def test_a_new_node_has_every_column_and_a_retired_one_may_return_as_what_it_was():
    fleet = after(Edit("add", NEW, "soil"), Edit("retire", GAUGE), Edit("add", GAUGE, "rain"))
    assert fleet.stations[NEW].static == dict.fromkeys(STATIC) and not fleet.retired


@pytest.mark.parametrize("by", [None, GAUGE])
def test_a_node_is_replaced_only_by_another(by):
    with pytest.raises(FleetRefused, match="a node with another id"):
        after(Edit("replace", GAUGE, by=by))


@pytest.mark.parametrize(
    ("column", "given", "kept"),
    [
        ("height", 2.0625, Decimal("2.063")),
        ("height", 10**15 - 1, Decimal(10**15 - 1)),
        ("zone", "3", 3),
        ("zone", None, None),
        ("name", "", None),
        ("note", 12, "12"),
    ],
)
def test_a_value_takes_the_type_of_its_column(column, given, kept):
    assert after(Edit("move", GAUGE, static={column: given})).stations[GAUGE].static == STATIC | {
        column: kept
    }


@pytest.mark.parametrize(("column", "given"), [("height", 10**15), ("height", "tall"), ("zone", 1.5)])
def test_or_is_refused(column, given):
    with pytest.raises(FleetRefused, match=f"{column} must be a"):
        after(Edit("move", GAUGE, static={column: given}))


@pytest.mark.parametrize(("installed", "known"), [(INSTALLED, "height, name, note, zone"), (PLAIN, "none")])
def test_an_unknown_column_is_refused_with_those_that_there_are(installed, known):
    with pytest.raises(FleetRefused, match=f"no column age.*: {known}$"):
        after(Edit("move", GAUGE, static={"age": 1, "colour": 2}), installed=installed)
