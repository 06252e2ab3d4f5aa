"""Sources that could be reached, and were not fetched in time. These bugs are open.

Each story ends with what is promised. When one is mended, its mark goes, and it moves to its subject's file.
"""

import numpy as np

from meshjoin.base.evidence.intake import Intake
from meshjoin.deployment import Deployment, Radio, Station
from meshjoin.net.dissemination import Dissemination
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire.messages import Dispatch
from tests.known_issues import known_issue, promised
from tests.stories.mesh import FLASH_FLOOD, Mesh, columns_of, deployment_of, line_of, query, summary

CATCH_UP_S = 602  # with the 2 s that are allowed around a fault's edge


def placed(places, **options):
    stations = tuple(Station(node, *place, {}) for node, place in enumerate(places))
    return Mesh(Deployment(deployment_of("base", **options).settings, stations))


def late_windows(mesh):
    firsts = [report for report in mesh.reports() if report.revision == 0]
    assert firsts
    return [(report.query, report.window_start) for report in firsts if report.missing]


@known_issue("long-window-join-is-late")
def test_a_crowd_that_sleeps_through_five_minutes_is_fetched_when_the_rain_comes_at_their_end():
    places = [("base", 0, 0)] + [("relay", 180 * x, 10 * y) for x in range(1, 5) for y in range(2)]
    for x in range(900, 2340, 180):
        places += [("rain", x, 0)] + [("soil", x, 5 * y - 60) for y in range(36)]
    flooded = query("flooded", "DISTINCT r.node AS gauge, s.node AS probe", size_s=300)
    mesh = placed(places, seconds=600).noisy(30).running(flooded)
    mesh.measure(soil=96.0)
    mesh.run_to(585).measure(rain=9.0)
    late = late_windows(mesh.run_to(661))
    promised(not late, late)


@known_issue("reachable-sources-named-late")
def test_fourteen_hops_are_on_time_when_losses_come_in_spells_of_three_seconds():
    wet, late = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8"), []
    for seed in (1, 2, 3):
        mesh = line_of("base", *["rain"] * 14, seconds=1_560).in_air(burst_ms=3_000, burst_from_ms=300_000)
        mesh.running(wet, seed=seed).measure(rain=9.0)
        late += late_windows(mesh.run_to(1_861))
    promised(not late, late)


@known_issue("lost-parent-order")
def test_the_base_comes_to_know_the_tree_although_a_relay_lost_orders_that_it_had_acknowledged():
    mesh = columns_of("base", *["relay relay relay"] * 2, *["rain soil rain soil"] * 6, seconds=900)
    mesh.running(FLASH_FLOOD, until_s=1)
    nodes = range(1, len(mesh.deployment.stations))

    def carriers():
        return [node for node in nodes if mesh.node(node)._transport.count(Dispatch)]

    def misplaced():
        return {node for node in nodes if mesh.node(node).collection.parent != mesh.parent_of(node)}

    def is_relaid():
        return all(mesh.node(node).collection.parent is not None for node in nodes) and misplaced()

    mesh.run_until(lambda: bool(is_relaid() and carriers()), 300)
    mesh.fault("crash", carriers()[0], for_s=3)
    mesh.run_to(mesh.now_s + 600)
    wrong = misplaced()
    mesh.run_to(mesh.now_s + 45)  # an order may have been on its way
    promised(not wrong & misplaced(), wrong)


@known_issue("old-edition-unreadable")
def test_a_restarted_base_reads_the_batches_of_a_plan_that_is_half_replaced(monkeypatch):
    """The new plan is long, and gets no further than the base's neighbour, as when the air is full."""
    long = "r.mm > 3" + "".join(f" AND r.mm <> {mm}" for mm in range(100, 3_000, 31))
    mesh = columns_of("base", *["relay"] * 6, "rain soil rain soil")
    mesh.running(FLASH_FLOOD, ScheduledQuery("later", query("later", where=long), 300_000), until_s=299)
    before, read, serve, take = mesh.base.controller.log, [], Dissemination.serve, Intake.take_batch

    def serve_at_the_base_only(plans, now_ms):
        return None if plans._transport.node else serve(plans, now_ms)

    def watched(intake, now_ms, batch, *others):
        read.append(bool(batch.covered))
        return take(intake, now_ms, batch, *others)

    monkeypatch.setattr(Dissemination, "serve", serve_at_the_base_only)
    mesh.run_until(lambda: mesh.node(1)._version.size_bytes > len(before))
    mesh.fault("crash", 0, for_s=5)
    mesh.run_to(mesh.now_s + 20)
    monkeypatch.setattr(Intake, "take_batch", watched)
    assert mesh.run_to(mesh.now_s + 100).node(7)._version.size_bytes == len(before)
    promised(any(read), "three rounds were thrown away")


@known_issue("crowd-jams-its-own-air")
def test_a_crowd_that_is_admitted_on_a_slow_radio_settles():
    dice, places = np.random.default_rng(1), [("base", 0, 0)]
    places += [("soil" if n % 3 else "rain", *dice.integers(-85, 85, 2).tolist()) for n in range(80)]
    mesh = placed(places, seconds=240, radio=Radio(bitrate=5_000)).noisy(30)
    mesh.running(query(within_m=60), until_s=1).measure(rain=7.0, soil=93.0)
    late = late_windows(mesh.run_to(540))
    promised(not late, late)
