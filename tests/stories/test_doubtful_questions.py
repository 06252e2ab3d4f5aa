"""A question about a time whose stamps are in doubt says so, as a report does."""

import re
from dataclasses import replace
from types import SimpleNamespace

import pytest

from meshjoin.base.past.cost import Cost
from meshjoin.base.past.questions import Asked, Question
from meshjoin.cli.once import _verdict
from meshjoin.serve.exports.fews import pi_xml
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.results import Results
from meshjoin.serve.routes import past
from tests.support.mesh import line_of, summary


@pytest.fixture(scope="module")
def mesh():
    mesh = line_of("base", "rain", "soil", seconds=4_200).drifting(500)
    settings = replace(mesh.deployment.settings, start_unix_ms=1_774_656_000_000)
    mesh.deployment = replace(mesh.deployment, settings=settings)
    mesh.running(summary("q", "SELECT max(mm) FROM rain", "TUMBLING (SIZE 5 MINUTES)"), strategy="ship-all")
    mesh.run_to(300).fault("partition", 1, 2, for_s=3_600)
    return mesh.run_to(4_400)


def test_a_file_for_fews_flags_them_as_doubtful(mesh):
    results, rain = (
        Results(mesh.archive, mesh.deployment, None, "run"),
        mesh.deployment.settings.tables["rain"],
    )
    for span, flag in ((300_000, 600_000), b"0"), ((3_300_000, 3_600_000), b"3"):
        for export in (
            ReadingsExport(results, rain, (), *span),
            ResultsExport(results, mesh.archive.queries(), *span),
        ):
            assert {*re.findall(rb'flag="(.)"', b"".join(pi_xml(results, export, ())))} == {flag}


def test_the_api_and_the_command_state_the_doubt(mesh):
    results = Results(mesh.archive, mesh.deployment, None, "run")
    backend = SimpleNamespace(results=results, archive=mesh.archive, host=mesh)

    def shown(from_ms):
        asked = Asked("SELECT node, ts FROM rain", from_ms, from_ms + 30_000)
        question = Question(1, asked, 0, 0, Cost(1, 3, 0, 0, None, 0, 0, 0), None, None, "complete", rows=3)
        return past._described(backend, question)

    assert {each.node for each in shown(3_600_000).doubtful_time} == {1}
    assert "TIME IN DOUBT at 1," in _verdict(shown(3_600_000))
    assert shown(330_000).doubtful_time == []
