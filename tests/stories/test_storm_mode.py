"""After wide damage the mesh leaves its tree, goes by sweeps and a timetable, and comes back by itself."""

from collections import Counter
from random import Random

import pytest

from meshjoin.deployment import Hardware
from meshjoin.net.timing import STORM_MS
from meshjoin.wire import messages as m
from tests.support.mesh import STORM, columns_of, query, summary

TOTAL = summary("total", "SELECT count(*) AS n, sum(mm) AS mm FROM rain WHERE mm > 8")
RELAYS, ROWS, COLUMNS = 9, 14, 10
TREE_TALK = m.Wave, m.Enrol, m.Nack, m.Poll, m.Alert


@pytest.fixture(autouse=True)
def storm_mode(monkeypatch):
    monkeypatch.setattr("meshjoin.base.repair.storm.STORM_MODE", True)


def basin(*queries, seed=1, kinds="rain rain ", seconds=600, **options):
    columns = *["relay relay relay"] * (RELAYS // 3), *[kinds * (ROWS // 2)] * COLUMNS
    mesh = columns_of("base", *columns, seconds=seconds, **options).running(*queries or [TOTAL], seed=seed)
    mesh.measure(**STORM)
    return mesh


def sources_of(mesh):
    return [*mesh.nodes_of("rain"), *mesh.nodes_of("soil")]


def wreck(mesh, at_s=328, **options):
    """A quarter of the sources die, among them every one that relays for many. Returns them."""
    parent, sources = mesh.run_to(at_s).base.controller.parent, sources_of(mesh)
    children = Counter(parent[source] for source in sources)
    trunk = [node for node, _ in children.most_common() if node in sources][:8]
    dead = sorted({*trunk, *Random(1).sample(sources, len(sources) // 5)})
    mesh.fault("crash", *dead, **options)
    return dead


def is_stormy(mesh):
    return mesh.base.repair.zones[0].scheduler.storm.is_on


def in_storm(*queries, **options):
    mesh = basin(*queries, **options)
    dead = wreck(mesh)
    assert is_stormy(mesh.run_to(385))
    return mesh, dead


def batches_at_base(said):
    detours = (message for frame, message in said if frame.dst == 0 and isinstance(message, m.Detour))
    return {fact for detour in detours for fact in detour.facts if isinstance(fact, m.Packed)}


def test_the_death_of_one_relay_brings_no_storm():
    mesh = basin()
    mesh.run_to(328).fault("crash", mesh.parent_of(mesh.nodes_of("rain")[-1]))
    assert not any(is_stormy(mesh.run_to(at_s)) for at_s in range(330, 420, 5))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_round_with_sums_that_wide_damage_has_stranded_is_run_again_and_counted_once(seed):
    mesh = basin(seed=seed)
    dead, said = wreck(mesh), mesh.transcript()
    mesh.run_to(390)
    pages = [page for _, page in said if isinstance(page, m.FloodedRequest) and page.flood.storm_etx]
    assert any(page.end_ms == 330_000 and page.sources and not page.bands for page in pages)
    assert set(mesh.reports(300)[0].missing) == set(dead)
    mesh.keeps_every_promise()


def test_in_a_storm_a_round_comes_merged_and_nobody_tends_the_tree():
    mesh, dead = in_storm()
    said = mesh.run_to(415).transcript()
    mesh.run_to(435)
    assert not [message for _, message in said if isinstance(message, TREE_TALK)]
    assert len(batches_at_base(said)) < 20
    assert mesh.base.repair.zones[0].round.covered_in(420_000) == set(sources_of(mesh)) - set(dead)


def test_a_district_that_is_cut_off_keeps_quiet_and_then_makes_up_its_rounds_unasked():
    mesh, dead = in_storm()
    district = [node for node in sources_of(mesh)[-3 * ROWS :] if node not in dead]
    mesh.run_to(408).fault("partition", *district, for_s=20)
    said = mesh.run_to(412).transcript()
    mesh.run_to(427)
    sent = (message for frame, message in said if frame.src in district and isinstance(message, m.Detour))
    assert not [fact for detour in sent for fact in detour.facts if isinstance(fact, m.Evidence)]
    mesh.run_to(470)
    assert set(district) <= mesh.base.repair.zones[0].round.covered_in(420_000)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("at_s", [420.2, 421.5, 423])
def test_more_deaths_in_mid_harvest_cost_no_answer(at_s):
    mesh, dead = in_storm()
    living = [node for node in sources_of(mesh) if node not in dead]
    mesh.run_to(at_s).fault("crash", *Random(2).sample(living, len(living) // 5))
    mesh.keeps_every_promise()


def test_followers_speak_in_a_storm_and_small_nodes_stay_within_their_memory():
    mesh, _ = in_storm(query(), kinds="rain soil ", hardware=Hardware(ram_bytes=8_192))
    mesh.keeps_every_promise()


def test_a_base_that_starts_again_goes_on_with_the_storm():
    mesh, _ = in_storm()
    mesh.run_to(405).fault("crash", 0, for_s=20)
    assert is_stormy(mesh.run_to(445))
    mesh.keeps_every_promise()


def test_nodes_go_back_to_the_tree_by_themselves_if_no_sweep_comes():
    mesh, _ = in_storm(seconds=720)
    mesh.run_to(400).fault("crash", 0)
    said = mesh.run_to(400 + STORM_MS / 1000 + 30).transcript()
    mesh.run_to(400 + STORM_MS / 1000 + 70)
    assert any(isinstance(message, m.Wave) for _, message in said)


def test_the_storm_ends_by_itself_and_within_a_quarter_of_an_hour_a_round_costs_what_it_did():
    def spent_mj(from_s):
        before_mj = sum(map(mesh.run_to(from_s).radio_mj, nodes))
        return sum(map(mesh.run_to(from_s + 60).radio_mj, nodes)) - before_mj

    mesh = basin(query(), kinds="rain soil ", seconds=1_500)
    nodes = [*mesh.nodes_of("relay"), *sources_of(mesh)]
    calm_mj = spent_mj(375)
    wreck(mesh, at_s=448, for_s=50)
    assert is_stormy(mesh.run_to(510))
    assert spent_mj(498 + 840) < 1.25 * calm_mj
    assert not is_stormy(mesh)
    mesh.keeps_every_promise()
