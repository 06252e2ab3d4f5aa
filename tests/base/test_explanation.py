"""What the base says of a query's plan."""

import multiprocessing
import os
import re
import signal
from contextlib import closing

from meshjoin.base.with_radio import BaseWithRadio
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, deployment_of, line_of, query

FLAG_WHERE = query("flag_where", select="DISTINCT s.node AS probe")


def explain(mesh, name):
    return mesh.base.catalog_api.begin_explaining(mesh.simulation.now_ms, name)()


def test_tuples_that_meet_on_a_path_do_not_leave_it():
    plan = explain(line_of("base", "relay", "rain", "soil").running(FLAG_WHERE), "flag_where")
    assert (plan["place"], [block["mode"] for block in plan["blocks"]]) == ("mesh", ["flags"])
    assert plan["paths_are_laid"]
    assert plan["paths"] == [{"nodes": [3, 2, 1, 0], "tuples_in": 2, "tuples_out": 0}]


def test_a_tuple_that_leaves_one_path_enters_the_path_that_it_ends_on():
    mesh = columns_of("base", "relay", "rain soil").with_links({(2, 3): 0, (3, 2): 0}).running(FLAG_WHERE)
    trunk, branch = explain(mesh, "flag_where")["paths"]
    assert (trunk["nodes"][1:], trunk["tuples_in"], trunk["tuples_out"]) == ([1, 0], 2, 0)
    assert (branch["nodes"][1:], branch["tuples_in"], branch["tuples_out"]) == ([1], 1, 1)


def test_every_tuple_reaches_the_base_when_the_join_is_there():
    mesh = line_of("base", "relay", "rain", "soil").running(FLAG_WHERE, strategy="at-base")
    plan = explain(mesh, "flag_where")
    assert (plan["place"], plan["paths"]) == (
        "base",
        [{"nodes": [3, 2, 1, 0], "tuples_in": 2, "tuples_out": 2}],
    )


def test_only_the_paths_of_the_querys_own_sources_are_shown():
    near, far = (query(name, where=f"r.x {where}") for name, where in (("near", "< 500"), ("far", "> 500")))
    mesh = line_of("base", "rain", "soil", *["relay"] * 3, "rain", "soil").running(near, far)
    assert [path["nodes"] for path in explain(mesh, "near")["paths"]] == [[2, 1, 0]]
    assert [path["nodes"] for path in explain(mesh, "far")["paths"]] == [[7, 6, 5, 4, 3, 2, 1, 0]]


def test_it_says_what_was_left_to_the_base_and_why():
    mesh = line_of("base", "rain", "soil").running(query(where="r.mm > 8 AND sqrt(s.saturation) > 9"))
    notes = explain(mesh, "flash_flood")["notes"]
    assert any("SQRT" in note.upper() and "left to the base, because" in note for note in notes)


def test_a_sum_is_priced_lower_in_the_mesh_than_at_the_base():
    total = query("total", select="sum(r.mm * s.saturation) AS wetness", where="TRUE")
    mesh = columns_of("base", "relay", "relay", "rain " * 5 + "soil " * 5).running(total, until_s=1)
    mw = {price["strategy"]: price["hottest_radio_mw"] for price in explain(mesh, "total")["prices"]}
    assert mw["auto"] == mw["path"] < mw["at-base"] <= mw["ship-all"]


def test_an_explanation_is_of_the_moment_that_it_was_begun_however_late_it_is_finished():
    mesh = columns_of("base", "relay", "rain soil soil", seconds=900).running(query()).run_to(420)
    at_once, finish = (
        explain(mesh, "flash_flood"),
        mesh.base.catalog_api.begin_explaining(420_000, "flash_flood"),
    )
    mesh.noisy(200).measure(**STORM)
    assert explain(mesh.run_to(900), "flash_flood") != at_once
    assert finish() == at_once


def test_a_live_base_explains_in_another_process_and_in_a_new_one_if_that_is_killed(tmp_path):
    deployment = deployment_of("base", "rain", "soil")
    with closing(BaseWithRadio(deployment, bytes(16), tmp_path / "base.sqlite", "auto", 0, 1)) as base:
        before = set(multiprocessing.active_children())
        first = base.catalog_api.begin_preview(0, FLASH_FLOOD)()
        [explainer] = set(multiprocessing.active_children()) - before
        os.kill(explainer.pid, signal.SIGKILL)
        assert first["admitted"] and base.catalog_api.begin_preview(0, FLASH_FLOOD)() == first


def test_it_says_why_a_rolling_join_is_where_it_is():
    total = query("total", select="sum(r.mm * s.saturation) AS wetness", where="TRUE", size_s=1_800)
    mesh = columns_of("base", "relay", "relay", "rain " * 5 + "soil " * 5)
    mesh.running(total, query("listing", size_s=120), until_s=1)
    total, listing = (explain(mesh, name)["blocks"][0]["how"] for name in ("total", "listing"))
    figures = re.search(r"(\d+) if it is joined at the base, (\d+) if it is joined by digests", total)
    assert int(figures[2]) < int(figures[1])
    assert "a count, the sum of mm" in total and "a slice every 300 s" in total
    assert "at the base, because each match would take a request" in listing
