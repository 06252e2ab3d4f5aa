"""A change of the fleet whose answer was lost is sent again."""

import pytest
from fastapi import HTTPException

from meshjoin.backup.folder import back_up, restore
from meshjoin.base.fleet_change import carry_out
from meshjoin.cli import fleet as commands
from meshjoin.serve.fleet_schemas import FleetOrder
from meshjoin.serve.routes import fleet
from meshjoin.wire.codec import MOST_TABLES
from tests.support.sites import Gateway, life_of, new_site

ADD, RETIRE = {"do": "add", "node": 61, "kind": "soil", "x": 300, "y": 9}, {"do": "retire", "node": 4}
REPLACE, BATTERY = {"do": "replace", "node": 4, "by": 61}, {"do": "battery", "node": 4}
TABLE = {"do": "add table", "name": "level", "period_s": 60, "columns": {"metres": "DECIMAL(5,2)"}}


def move(node, x):
    return {"do": "move", "node": node, "x": x, "y": 0}


@pytest.fixture
def life(tmp_path):
    with life_of(new_site(tmp_path), 10) as life:
        yield life


def changes(life, *steps):
    now_ms = life.at(life.now_ms // 1000 + 1).now_ms
    lookup, state = fleet._change(life.base, now_ms, FleetOrder(steps=list(steps)).steps, None)
    if lookup.rows:
        carry_out(life.base, now_ms, lookup, state=state)
        life._rebuild()
    return bool(lookup.rows)


@pytest.mark.parametrize(
    "steps",
    [
        (REPLACE, move(61, 333)),
        (ADD, move(61, 333)),
        (move(4, 333), REPLACE),
        (BATTERY, RETIRE),
        (ADD, RETIRE | {"node": 61}),
        (move(4, 333), move(4, 334)),
        (TABLE, ADD | {"kind": "level"}, move(61, 333)),
    ],
)
def test_it_is_not_refused_and_changes_nothing(life, steps):
    assert changes(life, *steps) and not changes(life, *steps)


def test_nor_does_it_undo_a_later_one(life):
    assert changes(life, ADD, move(4, 333)) and changes(life, move(4, 340), move(61, 310))
    assert not changes(life, ADD, move(4, 333))


def test_what_is_no_repeat_is_judged_as_ever(life):
    assert all(
        changes(life, step) for step in (ADD, move(4, 333), move(4, 340), move(4, 333), BATTERY, BATTERY)
    )
    with pytest.raises(HTTPException, match="exists already"):
        changes(life, ADD | {"x": 301})


def test_the_command_adds_a_wide_column_as_wide(life, monkeypatch):
    monkeypatch.setattr(commands, "_change", lambda run, as_json, step: changes(life, step))
    commands.add_table("level", ["total:1:wide", "metres:2", "fine:5"])
    assert [each.bits for each in life.deployment.settings.tables["level"].columns] == [32, 16, 32]


def test_a_step_that_would_have_done_nothing_in_an_earlier_change_is_no_part_of_its_repeat(life):
    home = next(each for each in life.deployment.stations if each.node == 1)
    assert changes(life, RETIRE) and changes(life, move(1, 333))
    assert changes(life, RETIRE, move(1, home.x) | {"y": home.y})
    assert home in life.deployment.stations


def test_a_node_that_has_been_retired_since_is_not_said_to_be_added(life):
    assert changes(life, ADD) and changes(life, RETIRE | {"node": 61})
    with pytest.raises(HTTPException, match="was retired"):
        changes(life, ADD)


def test_other_steps_with_the_effect_of_an_earlier_change_are_no_repeat(life):
    assert changes(life, ADD | {"y": 0}) and changes(life, move(61, 333))
    assert changes(life, ADD | move(61, 333) | {"do": "add"}, move(61, 300))


def test_a_change_that_has_come_back_from_a_gateway_is_known_by_its_effect(tmp_path):
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()):
        pass
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 20, gateway) as life:
        assert changes(life, RETIRE, move(5, 333)) and changes(life, move(5, 340))
    restore(tmp_path / "backup.zip", tmp_path / "restored")
    with life_of(tmp_path / "restored", 30, gateway) as life:
        assert not changes(life, RETIRE, move(5, 333)) and changes(life, move(5, 333))


def test_no_more_tables_are_added_than_a_packet_can_name(life):
    room = MOST_TABLES - len(life.deployment.settings.tables)
    assert changes(life, *(TABLE | {"name": f"level{number}"} for number in range(room)))
    with pytest.raises(HTTPException, match="64 sensor tables at most"):
        changes(life, TABLE)
