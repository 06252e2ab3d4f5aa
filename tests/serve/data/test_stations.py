"""A station's page, through the API. The truth is what the emulator's sensor measured."""

from contextlib import closing

import pytest
from sqlalchemy import text

from meshjoin.client import Mesh
from meshjoin.serve.errors import ApiError, Refused
from meshjoin.serve.routes import stations
from tests.serve.meshes import eventually, flood
from tests.serve.routes.test_past import StormyMesh


@pytest.fixture
def mesh(tmp_path):
    with closing(StormyMesh(tmp_path, live=flood(mm=14))) as mesh:
        mesh.advance(1500)
        yield mesh


@pytest.fixture
def operator(mesh):
    with Mesh(mesh.access.url, mesh.access.operator_token) as client:
        yield client


def measured(mesh, node, from_ms, to_ms):
    trace = mesh.scenario.readings[node]
    pairs = zip(trace.ts.tolist(), trace.values[:, 0].tolist(), strict=True)
    return {ts: value / 10 for ts, value in pairs if from_ms <= ts < to_ms}


def shown(page):
    return dict(zip(page.ts_ms, page.values[page.columns[0]], strict=True))


def is_within(span, value):
    [(low, high)] = ((bounds.low, bounds.high) for bounds in span.bounds.values())
    return (low is None or low <= value) and (high is None or value <= high)


@pytest.mark.slow
def test_every_page_is_true_and_stays_the_same_after_the_base_is_killed(mesh, analyst):
    pages = [analyst.station(node, 0, 1_400_000) for node in mesh.scenario.readings]
    for page in pages:
        assert shown(page).items() <= measured(mesh, page.node, 0, 1_400_000).items()
        for span in page.spans:
            others = [
                v
                for ts, v in measured(mesh, page.node, span.from_ms, span.to_ms).items()
                if ts not in shown(page)
            ]
            assert span.state == "unknown" or all(span.bounds and is_within(span, value) for value in others)
        assert page.fetchable_ms == sum(s.to_ms - s.from_ms for s in page.spans if s.state != "measured")
    assert {span.state for page in pages for span in page.spans} == {"measured", "bounded", "unknown"}

    mesh.strike_base("crash", 30)
    mesh.advance(900)
    eventually(
        lambda: len(mesh.call(lambda base, _: base.store.database.rows(text("SELECT id FROM history")))) > 2
    )
    assert [analyst.station(page.node, 0, 1_400_000) for page in pages] == pages


@pytest.mark.slow
def test_the_rest_is_fetched_from_the_log_at_the_stated_cost(mesh, analyst, operator):
    pages = (analyst.station(node, 0, 1_400_000) for node in mesh.gauges)
    node = min(pages, key=lambda page: page.held).node
    truth, cost = measured(mesh, node, 0, 1_400_000), operator.preview_fetch(node, 0, 1_400_000).cost
    assert len(truth) - analyst.station(node, 0, 1_400_000).held <= cost.readings_to_fetch <= len(truth) + 1
    assert cost.sources == 1 and 0 < cost.radio_j < 1
    with pytest.raises(ApiError, match="read-only"):
        analyst.fetch(node, 0, 1_400_000)

    assert mesh.answered(operator, operator.fetch(node, 0, 1_400_000)).state == "complete"
    page = analyst.station(node, 0, 1_400_000)
    assert shown(page) == truth and page.fetchable_ms == 0
    assert {span.state for span in page.spans if span.to_ms > min(truth) + 1} == {"measured"}
    assert operator.preview_fetch(node, 0, 1_400_000).admitted is False
    with pytest.raises(Refused, match="nothing to add"):
        operator.fetch(node, 0, 1_400_000)

    thinned = analyst.station(node, 0, 1_400_000, points=100)
    assert len(thinned.ts_ms) <= 100 < thinned.held == len(truth) and shown(thinned).items() <= truth.items()
    assert {min(truth.values()), max(truth.values())} <= set(thinned.values["mm"])


@pytest.mark.slow
def test_a_tooltip_has_the_newest_reading_or_newer_bounds(mesh, analyst):
    found = analyst.latest_readings()
    assert [each.node for each in found] == sorted(mesh.scenario.readings)
    for each in found:
        newest = list(shown(analyst.station(each.node)).items())[-1:]
        assert newest == [(r.ts_ms, *r.values.values()) for r in [each.reading] if r]
        if span := each.bounded:
            assert all(ts < span.from_ms for ts, _ in newest)
            assert all(
                is_within(span, v) for v in measured(mesh, each.node, span.from_ms, span.to_ms).values()
            )
    assert any(each.reading for each in found) and any(each.bounded for each in found)
    earlier = mesh.http("GET", "/api/v1/readings/latest?at_ms=600000").json()
    assert 570_000 < max(each["reading"]["ts_ms"] for each in earlier if each["reading"]) < 600_000


@pytest.mark.slow
def test_a_long_span_is_read_in_another_process_and_mistakes_have_reasons(mesh, analyst, monkeypatch):
    node, path = mesh.gauges[0], "/api/v1/stations/{}/readings?{}"
    here = analyst.station(node, "2026-03-01T22:05", "2026-03-01T23:20+01:00")
    assert (here.from_ms, here.to_ms) == (300_000, 1_200_000)
    monkeypatch.setattr(stations, "LONGEST_IN_PROCESS_MS", 0)
    monkeypatch.delattr(stations.stations, "station_readings")
    assert analyst.station(node, 300_000, 1_200_000) == here
    for asked, status in (
        ((0, ""), 404),
        ((999, ""), 404),
        ((node, "from=noon"), 409),
        ((node, "from_ms=9&to_ms=8"), 409),
    ):
        assert mesh.http("GET", path.format(*asked)).status_code == status
