"""Nothing fails here. The air is nearly full, or a window needs much at once, and yet it is on time."""

from dataclasses import replace

import numpy as np

from meshjoin.deployment import Radio
from meshjoin.net.link import Link
from tests.support.known_issues import promised
from tests.support.lateness import late_windows, placed
from tests.support.mesh import STORM, query, summary


def test_a_load_that_the_air_can_carry_is_on_time_with_no_fault():
    dice, places = np.random.default_rng(5), [("base", 0, 130 * 8)]
    for x, y in np.ndindex(13, 17):
        east, north = dice.integers(-30, 31, 2).tolist()
        places.append(("soil" if (x + 2 * y) % 3 else "rain", 130 * (x + 1) + east, 130 * y + north))
    sums = "r.x // 800 AS field, count(*) AS n, sum(s.saturation - r.mm) AS head"
    means = "r.x // 800 AS field, avg(s.saturation * r.mm) AS work"
    mesh = placed(places, seconds=600, radio=Radio(bitrate=6_000)).sampling_late(300).noisy(2)
    mesh.running(
        summary("dry_spot", "SELECT node, ts, saturation FROM soil WHERE saturation < 5"),
        query("seepage", sums, "r.mm > 2 GROUP BY 1", within_m=280, size_s=60),
        query("balance", means, "TRUE GROUP BY 1", within_m=180, size_s=120),
        until_s=1,
    ).measure(**STORM)
    late = late_windows(mesh.run_to(900))
    promised(not late, late)


def test_no_wave_outgrows_the_longest_packet(monkeypatch):
    """The gauges' partner lies on the other side of the base, so their readings are held all the way."""
    refused_bytes, send = [], Link.send

    def watched(link, now_ms, dst, data, *others, **named):
        is_taken = send(link, now_ms, dst, data, *others, **named)
        refused_bytes.extend([len(data)] * (not is_taken and len(data) > 1_000))
        return is_taken

    monkeypatch.setattr(Link, "send", watched)
    places = [("base", 0, 0), ("soil", -200, 0), ("relay", 200, 0), ("relay", 400, 0)]
    places += [("rain", 600 + 110 * (at // 15), 110 * (at % 15 - 7)) for at in range(180)]
    mesh = placed(places, seconds=240).noisy(30_000)
    mesh.running(query(within_m=4_000, size_s=60), strategy="path").measure(**STORM)
    mesh.run_to(480)
    promised(not refused_bytes, refused_bytes)


def test_a_join_in_a_long_window_is_on_time_when_the_rain_comes_at_its_end():
    places = [("base", 0, 0)] + [("relay", 180 * x, 10 * y) for x in range(1, 5) for y in range(2)]
    for x in (900, 1080, 1260):
        places += [("rain", x, 0)] + [("soil", x, 5 * y - 60) for y in range(24)]
    flooded = query("flooded", "DISTINCT r.node AS gauge, s.node AS probe", size_s=7_200)
    mesh = placed(places, seconds=14_400).noisy(30).running(flooded)
    mesh.measure(soil=96.0)
    mesh.run_to(13_800).measure(rain=9.0)
    late = late_windows(mesh.run_to(14_461))
    promised(not late, late)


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


def test_a_crowd_that_is_admitted_on_a_slow_radio_settles():
    dice, places = np.random.default_rng(1), [("base", 0, 0)]
    places += [("soil" if n % 3 else "rain", *dice.integers(-85, 85, 2).tolist()) for n in range(80)]
    mesh = placed(places, seconds=240, radio=Radio(bitrate=5_000)).noisy(30)
    mesh.running(query(within_m=60), until_s=1).measure(rain=7.0, soil=93.0)
    late = late_windows(mesh.run_to(540))
    promised(not late, late)


def test_a_crowd_that_lies_three_hops_from_the_base_settles_on_a_slow_radio():
    dice, places = np.random.default_rng(1), [("base", -570, 0), ("relay", -380, 0), ("relay", -190, 0)]
    places += [("soil" if n % 3 else "rain", *dice.integers(-85, 85, 2).tolist()) for n in range(80)]
    mesh = placed(places, seconds=240, radio=Radio(bitrate=5_000)).noisy(30)
    mesh.running(query(within_m=60), until_s=1).measure(rain=7.0, soil=93.0)
    late = late_windows(mesh.run_to(540))
    promised(not late, late)


def test_a_radio_that_allows_long_frames_does_not_make_a_crowd_of_sixty():
    dice, places = np.random.default_rng(1), [("base", 0, 0)]
    places += [("soil" if n % 3 else "rain", *dice.integers(-85, 85, 2).tolist()) for n in range(60)]
    mesh = placed(places, seconds=300, radio=Radio(bitrate=5_000, payload_bytes=222))
    mesh.running(query(within_m=40), until_s=400).measure(rain=9.0, soil=96.0)
    assert not late_windows(mesh.run_to(661))


def test_the_relays_of_a_crowd_are_relieved():
    dice, places = np.random.default_rng(1), [("base", 0, 0)]
    places += [("soil" if n % 3 else "rain", *dice.integers(-85, 85, 2).tolist()) for n in range(28)]
    mesh = placed(places, seconds=7_200, radio=Radio(bitrate=1_200))
    mesh.running(query(size_s=120), until_s=400).measure(rain=9.0, soil=96.0)
    first = mesh.run_to(1_000).base.controller.parent
    assert mesh.run_to(7_200).base.controller.parent != first


def test_a_deadline_that_a_crowds_times_would_not_fit_keeps_the_usual_ones():
    places = [("base", 0, 0)] + [("rain", n, 0) for n in range(1, 181)]
    usual = placed(places).deployment
    hurried = replace(usual, settings=replace(usual.settings, deadline_ms=10_000))
    assert usual.settings.crowd and not hurried.settings.crowd
