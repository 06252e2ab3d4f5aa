"""Queries are previewed and submitted through the API, one after another, to a mesh that has been surveyed.

A preview must say what the submission then does, a query that no base could answer must be refused, and
the mesh must then keep every promise for those that were admitted, the season's among them.
"""

import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from http import HTTPStatus
from pathlib import Path

from meshjoin.lab.bench.speed.clients import Reply, Request, ask
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.lab.served import ServedSimulation
from meshjoin.net import timing
from meshjoin.scenario.model import Scenario

SUBMIT, PREVIEW, PREVIEWED, REFUSE = "submit", "preview", "submit after a preview", "refuse a huge join"
HUGE = """CREATE QUERY huge AS SELECT a.node, a.ts, b.ts AS b_ts, c.ts AS c_ts FROM rain a, soil b, soil c
WHERE a.mm < b.saturation + c.saturation WINDOW TUMBLING (SIZE 1 HOUR)"""
SURVEY_SLACK_S = 60


def measure(scenario: Scenario, run: Path) -> Timings:
    steps, settings = list(_steps(scenario)), scenario.deployment.settings
    scenario = replace(scenario, queries=())
    with closing(ServedSimulation(scenario, run)) as mesh:
        mesh.advance(timing.Timing.of(settings).surveyed_ms // 1000 + SURVEY_SLACK_S)
        replies = ask(mesh.access, [request for _, request in steps])
        mesh.advance_to_the_end()
    kinds, by_kind = [kind for kind, _ in steps], defaultdict[str, list[Reply]](list)
    for kind, reply in zip(kinds, replies, strict=True):
        by_kind[kind].append(reply)
    rows = [
        Timing(kind, [reply.seconds for reply in some], f"{sum(map(_is_admitted, some))} admitted")
        for kind, some in by_kind.items()
    ]
    return Timings(rows, (*_mistakes(replies, by_kind), *broken_promises(scenario, run, operated=True)))


def _steps(scenario: Scenario) -> Iterator[tuple[str, Request]]:
    """The requests to time. Only every other query is previewed, as that does some of the submission's
    work."""
    for number, query in enumerate(scenario.queries):
        if number % 2:
            yield PREVIEW, Request("/preview", query.sql)
        yield PREVIEWED if number % 2 else SUBMIT, Request("/queries", query.sql)
    yield REFUSE, Request("/queries", HUGE)


def _is_admitted(reply: Reply) -> bool:
    return bool(json.loads(reply.body).get("admitted"))


def _mistakes(replies: Sequence[Reply], by_kind: dict[str, list[Reply]]) -> Iterator[str]:
    if undecided := [
        reply for reply in replies if not (reply.status < 300 or reply.status == HTTPStatus.CONFLICT)
    ]:
        yield f"no decision came, but {undecided[0].status} {undecided[0].body!r}"
    if not any(map(_is_admitted, by_kind[SUBMIT])):
        yield "nothing was admitted"
    if any(map(_is_admitted, by_kind[REFUSE])):
        yield "the huge join was admitted"
    if list(map(_is_admitted, by_kind[PREVIEW])) != list(map(_is_admitted, by_kind[PREVIEWED])):
        yield "a preview and its submission were judged differently"


SUITE = suite("Admission, through the API", measure, must_last_season=True)
