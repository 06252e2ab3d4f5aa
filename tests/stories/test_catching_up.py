"""Incomplete windows are revised within ten minutes of their sources' return."""

from dataclasses import replace

from meshjoin.base.results import revisions
from meshjoin.deployment import Radio
from tests.support.mesh import FLASH_FLOOD, STORM, Mesh, deployment_of, line_of, query

CATCH_UP_S = 602  # with the 2 s that are allowed around a fault's edge


def incomplete_in(mesh):
    """By the store, so those that have left memory count too."""
    return len(mesh.base.store.open_reports(0))


def test_fourteen_hours_of_forty_queries_are_caught_up_in_ten_minutes():
    away_s = 14 * 3_600
    queries = [query(f"q{n}", where=f"r.mm > {8 + n / 10} AND s.saturation >= 95") for n in range(40)]
    mesh = line_of("base", "soil rain", seconds=away_s + 2_000).running(*queries)
    mesh.measure(soil=97.0)
    mesh.run_to(400).fault("sleep", 2, for_s=away_s)
    assert incomplete_in(mesh.run_to(400 + away_s)) > 60_000
    left = incomplete_in(mesh.run_to(400 + away_s + CATCH_UP_S))
    assert not left


def test_ten_minutes_are_enough_to_revise_a_day_and_a_half_of_forty_queries(monkeypatch):
    """To scale: each window stands for as many as are revised in one turn."""
    scaled = 172_800 // revisions.REVISED_AT_ONCE
    monkeypatch.setattr(revisions, "REVISED_AT_ONCE", 1)
    away_s = 30 * (scaled + 2)
    mesh = line_of("base", "soil rain", seconds=away_s + 2_000).running(FLASH_FLOOD)
    mesh.measure(soil=97.0)
    mesh.run_to(400).fault("sleep", 2, for_s=away_s)
    assert incomplete_in(mesh.run_to(400 + away_s)) >= scaled
    assert not incomplete_in(mesh.run_to(400 + away_s + CATCH_UP_S))


def test_windows_are_revised_under_a_deadline_of_five_seconds():
    deployment = deployment_of("base", "rain", "soil", seconds=900, radio=Radio(loss=0))
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, deadline_ms=5_000)))
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(280).fault("sleep", 2, for_s=120)
    assert mesh.run_to(400).reports(300)[-1].missing == [2]
    named = mesh.run_to(400 + CATCH_UP_S).reports(300)[-1].missing
    assert not named
