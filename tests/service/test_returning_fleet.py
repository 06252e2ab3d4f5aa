"""What a restored base lets operators do must not keep a lost change of the fleet from its own time."""

from contextlib import contextmanager, suppress
from dataclasses import replace
from unittest.mock import patch

import pytest
from fastapi import HTTPException

from meshjoin.backup.folder import back_up, restore
from meshjoin.store.errors import AwaitsGateway
from tests.support.deployments import showers
from tests.support.mesh import summary
from tests.support.site_changes import hear, node_4, order, run, submit, times_s
from tests.support.sites import Gateway, life_of, new_site

COUNTED = summary("counted", "SELECT count(*) AS n FROM nodes n LEFT JOIN soil s ON s.node = n.node")
NUMBERED = summary("numbered", "SELECT count(*) AS n FROM soil WHERE CAST(plot AS INTEGER) > 0")
MENDED = NUMBERED.replace("CAST", "TRY_CAST")
NEW_GATEWAY = {"do": "add", "node": 60, "kind": "gateway", "x": 50, "y": 50}
NEW_TABLE = {"do": "add table", "name": "level", "period_s": 60, "columns": {"metres": "DECIMAL(4,2)"}}


def plot(name):
    return {"do": "move", "node": 4, "static": {"plot": name}}


def battery(joules):
    return {"do": "battery", "node": 4, "joules": joules}


def with_plots(folder, hours):
    scenario = showers(folder, hours)
    stations = (replace(s, static={"plot": "7" if s.node else "none"}) for s in scenario.deployment.stations)
    return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))


@contextmanager
def restored(tmp_path, *lost, sql=None, has_heard=True):
    """It lacks the steps, of 100 s, 110 s and so on, and the drop of that query before them."""
    with patch("tests.support.sites.showers", with_plots):
        site, gateway = new_site(tmp_path), Gateway()
    with life_of(site, 10, gateway) as life:
        order(life, battery(30_000))
        if has_heard:
            hear(life)
        name = sql and life.base.desk.submit(life.now_ms, sql).query
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 100, gateway) as life:
        if name:
            life.base.desk.drop(life.now_ms, name)
        for number, step in enumerate(lost):
            order(life.at(100 + 10 * number), step)
    restore(tmp_path / "backup.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 400) as life:
        yield life, gateway


def test_a_correction_overrules_a_lost_change_though_the_store_is_like_that_already(tmp_path):
    with restored(tmp_path, plot("9"), battery(9_000), has_heard=False) as (life, gateway):
        order(life, plot("7"))
        order(life, battery(30_000))
        life.meet(gateway)
        assert (node_4(life).static["plot"], node_4(life).fitted_j) == ("7", 30_000)


@pytest.mark.parametrize("step", [plot("7"), NEW_TABLE], ids=["the same column", "a table"])
def test_a_base_that_waits_refuses_it(tmp_path, step):
    with restored(tmp_path, plot("9")) as (life, _), pytest.raises(AwaitsGateway):
        order(life, step)


@pytest.mark.parametrize("how", ["runs", "has been replaced", "is submitted afterwards"])
def test_a_new_gateway_does_not_put_it_off_where_a_query_of_the_nodes(tmp_path, how):
    is_later = how == "is submitted afterwards"
    with restored(tmp_path, plot("9"), sql=None if is_later else COUNTED) as (life, gateway):
        if how == "has been replaced":
            assert life.base.desk.replace(400_000, summary("counted", "SELECT max(mm) FROM rain")).admitted
        with suppress(AwaitsGateway):
            order(life.at(700), NEW_GATEWAY)
        if is_later:
            submit(life.at(710), COUNTED)
        life.meet(gateway)
        assert times_s(life) == [10, *[700] * is_later, 100]


@pytest.mark.parametrize(
    ("first", "then", "state"),
    [(NUMBERED, None, "paused"), (NUMBERED, MENDED, "running"), (MENDED, NUMBERED, "paused")],
    ids=["revived", "revived and mended", "submitted since"],
)
def test_a_text_that_cannot_run_on_it_does_not_keep_it_away(tmp_path, first, then, state):
    with restored(tmp_path, plot("Mill"), plot("Weir"), sql=first) as (life, gateway):
        if then:
            assert life.base.desk.replace(life.now_ms, then).admitted
        life.meet(gateway)
        assert (times_s(life), node_4(life).static["plot"]) == ([10, 100, 110], "Weir")
        assert "numbered could not run on that fleet" in life.notices
        assert ("query numbered" in life.warnings) == (state == "paused")
    with life_of(tmp_path / "again", 410, gateway) as life:
        run(life, 410, 415)
        assert life.base.catalog.latest("numbered").state == state
        assert NUMBERED not in {each.record.sql for each in life.base.catalog.owing}


def test_such_a_text_still_refuses_a_new_change(tmp_path):
    with restored(tmp_path, sql=NUMBERED) as (life, gateway), pytest.raises(HTTPException, match="numbered"):
        life.meet(gateway)
        order(life, plot("Mill"))
