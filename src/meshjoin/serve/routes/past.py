"""Questions about the past: what one would cost, asking it, its progress and its answer."""

from dataclasses import asdict
from typing import Annotated

import pyarrow as pa
from fastapi import APIRouter, Depends, HTTPException, Path, Query, Request, Response

from meshjoin.base.catalog import Decision
from meshjoin.base.past import questions
from meshjoin.base.program import Base
from meshjoin.query.model import fold_case
from meshjoin.query.sql.statement import tables_named
from meshjoin.serve.access import Role
from meshjoin.serve.backend import text
from meshjoin.serve.questions import Answer, Asking, Question, QuestionPreview
from meshjoin.serve.routes.needs import ANY_TOKEN, OPERATOR, Served, problems
from meshjoin.serve.routes.queries import HOW_TO_OVERRIDE, REFUSED
from meshjoin.serve.routes.reports import LARGEST_NUMBER, LARGEST_PAGE_ROWS, REMOVED
from meshjoin.serve.turns import Page
from meshjoin.store.doubts import Doubt

router = APIRouter(tags=["questions about the past"])

UNKNOWN = problems(http_404="No question has this id.") | REMOVED


def _identified(backend: Served, number: Annotated[int, Path(ge=1, le=LARGEST_NUMBER)]) -> Question:
    if record := backend.archive.ended_question(number):
        return _described(backend, questions.question_of(record))
    if stored := backend.host.call(lambda base, _: base.past.get(number)):
        return _described(backend, stored)
    backend.archive.require_question_kept(number)
    raise HTTPException(404, f"there is no question {number}")


Identified = Annotated[Question, Depends(_identified)]


@router.post("/preview/question", dependencies=[OPERATOR])
def preview_question(backend: Served, body: Asking) -> QuestionPreview:
    """The cost and the decision that a question would get. It changes nothing."""
    asked = _asked(body)
    decision, cost = backend.judge(
        text(asked.statement), lambda base, now_ms: base.past.preview(now_ms, asked, body.override_energy)
    )
    return QuestionPreview.model_validate(decision._asdict() | {"cost": cost and cost._asdict()})


@router.post("/questions", status_code=201, dependencies=[OPERATOR], responses=REFUSED)
def ask_question(request: Request, backend: Served, body: Asking) -> Question:
    """Safe to repeat: while a question is unfinished, asking it again gives the same one."""
    asked = _asked(body)

    def ask(base: Base, now_ms: int) -> questions.Question | Decision:
        return base.past.ask(now_ms, asked, body.override_energy)

    outcome = backend.change(ask, text(asked.statement))
    if isinstance(outcome, Decision):
        raise HTTPException(409, f"{outcome.reason}{HOW_TO_OVERRIDE if outcome.can_override else ''}")
    if outcome.overridden:
        request.state.audited = {"question": outcome.id, "overridden": outcome.overridden}
    return _described(backend, outcome)


@router.get("/questions")
def list_questions(backend: Served) -> list[Question]:
    """The unfinished ones and the latest hundred others, oldest first."""
    stored = backend.host.call(lambda base, _: base.past.recent())
    return [_described(backend, question) for question in stored]


@router.get("/questions/{number}", responses=UNKNOWN)
def get_question(question: Identified) -> Question:
    return question


@router.post("/questions/{number}/cancel", dependencies=[OPERATOR], responses=UNKNOWN)
def cancel_question(backend: Served, question: Identified) -> Question:
    """One that has already ended stays as it is."""
    backend.change(lambda base, now_ms: base.past.cancel(now_ms, question.id))
    return _identified(backend, question.id)


@router.get(
    "/questions/{number}/rows",
    response_model=Answer,
    responses=UNKNOWN | problems(http_409="It has not been answered."),
)
def get_answer(
    backend: Served,
    role: Annotated[Role, ANY_TOKEN],
    question: Identified,
    offset: Annotated[int, Query(ge=0, le=LARGEST_NUMBER)] = 0,
    limit: Annotated[int, Query(ge=1, le=LARGEST_PAGE_ROWS)] = 1_000,
) -> Response:
    """The rows of an answer never change, and nor does their order, unless the store loses it."""
    if question.rows is None:
        raise HTTPException(409, f"question {question.id} has no answer: its state is {question.state}")

    def prepare() -> tuple[Answer, pa.Table]:
        table = backend.archive.answer_to(question.id)
        next_offset = offset + limit if offset + limit < len(table) else None
        page = Answer(question=question, columns=table.column_names, rows=[], next_offset=next_offset)
        return page, table.slice(min(offset, len(table)), limit)

    return Page(backend.pages[role], prepare)


def _asked(body: Asking) -> questions.Asked:
    return questions.Asked(body.sql, body.from_ms, body.to_ms, round(1000 * body.patience_s), body.asker)


def _described(backend: Served, question: questions.Question) -> Question:
    missing = [{"node": node, "cause": cause} for node, cause in question.missing]
    shown = {
        "cost": question.cost._asdict(),
        "missing": missing,
        "gaps": backend.results.describe_gaps(question.gaps),
        "doubtful_time": backend.results.describe_doubts(_doubts(backend, question.asked)),
    }
    return Question.model_validate(asdict(question) | asdict(question.asked) | shown)


def _doubts(backend: Served, asked: questions.Asked) -> list[Doubt]:
    if not (backend.archive.settings.drift_ppm and len(backend.archive.doubts.all())):
        return []
    tables = tables_named(asked.statement, True)
    sources = {each.node for each in backend.host.deployment.stations if fold_case(each.kind) in tables}
    return backend.archive.doubts.before(LARGEST_NUMBER, asked.from_ms, asked.to_ms, sources)
