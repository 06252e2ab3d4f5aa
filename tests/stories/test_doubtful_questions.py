"""A question about a time whose stamps are in doubt says so, as a report does."""

from types import SimpleNamespace

from meshjoin.base.past.cost import Cost
from meshjoin.base.past.questions import Asked, Question
from meshjoin.cli.once import _verdict
from meshjoin.serve.results import Results
from meshjoin.serve.routes import past
from tests.support.mesh import line_of, summary


def test_the_api_and_the_command_state_the_doubt():
    mesh = line_of("base", "rain", "soil", seconds=4_200).drifting(500)
    mesh.running(summary("q", "SELECT max(mm) FROM rain", "TUMBLING (SIZE 10 MINUTES)"))
    mesh.run_to(300).fault("partition", 1, 2, for_s=3_600)
    results = Results(mesh.run_to(4_400).archive, mesh.deployment, None, "run")
    backend = SimpleNamespace(results=results, archive=mesh.archive, host=mesh)

    def shown(from_ms):
        asked = Asked("SELECT node, ts FROM rain", from_ms, from_ms + 30_000)
        question = Question(1, asked, 0, 0, Cost(1, 3, 0, 0, None, 0, 0, 0), None, None, "complete", rows=3)
        return past._described(backend, question)

    assert {each.node for each in shown(3_600_000).doubtful_time} == {1}
    assert "TIME IN DOUBT at 1," in _verdict(shown(3_600_000))
    assert shown(330_000).doubtful_time == []
