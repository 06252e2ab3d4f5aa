"""A PI file goes on under a station's code when its gauge is replaced."""

from dataclasses import replace
from xml.etree import ElementTree

import pytest

from meshjoin.base.results.published import Published
from meshjoin.emulator.board import MESHJOIN
from meshjoin.serve.exports.fews import pi_xml
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.results import Results
from tests.support.fleet import change
from tests.support.mesh import Mesh, deployment_of, summary

CODES = None, "Mill", "Weir", "Weir", "Mill"
SPAN = 300_000, 1_200_000


@pytest.fixture(scope="module")
def results():
    """Mill's gauge is replaced at 700 s. Weir has two side by side until then."""
    plain = deployment_of("base", "rain rain rain rain", seconds=960)
    stations = tuple(replace(each, static={"station": CODES[each.node]}) for each in plain.stations)
    settings = replace(plain.settings, start_unix_ms=1_774_656_000_000)
    mesh = Mesh(replace(plain, settings=settings, stations=stations))
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    select = "SELECT node, sum(mm) AS total FROM rain GROUP BY node"
    mesh.running(summary("totals", select, "TUMBLING (SIZE 5 MINUTES)"), strategy="ship-all")
    mesh.measure(rain=1.0)
    mesh.measure([4], rain=2.0)
    change(mesh.run_to(700), lambda fleet: (fleet.replace(1, 4), fleet.retire(2)))
    deployment = mesh.run_to(1_250).base.deployment
    yield Results(Published(mesh.simulation.store_path, deployment), deployment, None, "run")


def events_of(results, export):
    return {
        each.findtext("{*}header/{*}locationId"): [(e.get("value"), e.get("flag")) for e in each[1:]]
        for each in ElementTree.fromstring(b"".join(pi_xml(results, export, ()))).findall("{*}series")
    }


def test_its_totals_go_on_and_no_part_of_one_passes_for_the_whole(results):
    events = events_of(results, ResultsExport(results, results.archive.queries(), *SPAN))
    assert sorted(events) == ["Mill", "node2", "node3"]
    assert events["Mill"] == [("30.0", "0"), ("NaN", "9"), ("60.0", "0")]


def test_its_readings_are_those_of_the_gauge_that_was_in_service(results):
    events = events_of(results, ReadingsExport(results, results.present().settings.tables["rain"], (), *SPAN))
    assert sorted(events) == ["Mill", "node2", "node3"]
    assert events["Mill"] == [("1.0", "0")] * 40 + [("2.0", "0")] * 50
