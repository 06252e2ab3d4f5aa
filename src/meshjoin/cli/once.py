"""`meshjoin query once`: ask about the past. Rows go to standard output, and all else to standard error."""

from __future__ import annotations

import secrets
import sys
import time
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, gap_text, listed, print_json, print_rows
from meshjoin.serve.errors import ApiError, Refused
from meshjoin.serve.moments import TIMES, moment_ms

if TYPE_CHECKING:
    from meshjoin.serve.client import Client
    from meshjoin.serve.questions import Question, QuestionCost
    from meshjoin.serve.schemas import Value

POLL_S = 0.5


def once(
    sql: Annotated[str, Argument(help="One SELECT, with no window.")],
    start: Annotated[str, Option("--from", metavar="TIME", help=f"One of: {TIMES}.")],
    end: Annotated[str, Option("--to", metavar="TIME", help="Readings at this time are left out.")] = "now",
    dry_run: Annotated[bool, Option("--dry-run", help="Only show the cost and the decision.")] = False,
    patience: Annotated[
        float, Option(min=60, max=86_400, help="Seconds of mesh time to go on while nothing new comes.")
    ] = 300,
    # Gains an answer that was refused for energy alone. The gain was not measured for questions. Off, since a
    # battery may then not last the season. Turn it on when the answer matters more. See
    # journal/decisions/past.md.
    override: Annotated[
        bool, Option("--override-energy", help="Ask even if a battery cannot afford it.")
    ] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Answer a SELECT over a past span, from the store and the nodes' logs. Exits 1 unless it is complete."""
    from meshjoin.serve.questions import Asking

    with connect(run) as mesh:
        now_ms, began = mesh.status().now_ms, mesh.deployment().start
        from_ms, to_ms = time_ms(start, now_ms, began), time_ms(end, now_ms, began)
        asking = Asking.model_construct(  # the base will say what is wrong with it
            sql=sql,
            from_ms=from_ms,
            to_ms=to_ms,
            patience_s=patience,
            override_energy=override,
            asker=secrets.token_hex(8),  # or Ctrl-C would cancel it for whoever else has asked the same
        )
        preview = mesh.preview_question(asking)
        if preview.cost:
            _say(
                _cost(preview.cost, from_ms, to_ms, began)
                + (f" Warning: {preview.warning}" * bool(preview.warning))
            )
        if dry_run and as_json:
            print_json(preview)
        if not preview.admitted:
            raise Refused(f"{preview.reason}{'. --override-energy overrides this' * preview.can_override}")
        if dry_run:
            return
        question, rows = _answered(mesh, mesh.ask(asking))
        if question.rows is None:
            lacked = listed([each.node for each in question.missing])
            why = f"failed{f' without nodes {lacked}' * bool(question.missing)}: {question.failure}"
            raise Refused(f"the question {why if question.failure else 'was cancelled'}")
    if as_json:
        print_json(question.model_dump() | {"data": rows})
    elif rows:
        print_rows(list(rows[0]), (row.values() for row in rows))
    _say(_verdict(question))
    raise typer.Exit(0 if question.state == "complete" else 1)


def time_ms(text: str, now_ms: int, began: datetime | None) -> int:
    try:
        return moment_ms(text, now_ms, began)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def _answered(mesh: Client, question: Question) -> tuple[Question, list[dict[str, Value]]]:
    """An answer that is lost with the store is fetched again, and may differ. So its verdict is read anew."""
    while (question := _follow(mesh, question)).rows is not None:
        rows = None
        with suppress(Refused):
            rows = list(mesh.answer(question.id))
        before, question = question, _read_again(mesh, question)
        if rows is not None and question.ended_ms == before.ended_ms:
            return question, rows
    return question, []


def _read_again(mesh: Client, question: Question) -> Question:
    from meshjoin.serve.client import patiently

    return patiently(partial(mesh.question, question.id))


def _follow(mesh: Client, question: Question) -> Question:
    """Shows a question's progress until it ends, through restarts of the base. Ctrl-C cancels it, so that it
    stops costing energy."""
    shown = ""
    try:
        while question.ended_ms is None:
            if (progress := _progress(question)) != shown:
                _say(shown := progress)
            time.sleep(POLL_S)
            question = _read_again(mesh, question)
    except KeyboardInterrupt:
        with suppress(ApiError):
            mesh.cancel(question.id)
        raise
    return question


def _cost(cost: QuestionCost, from_ms: int, to_ms: int, began: datetime | None) -> str:
    span = f"From {clock(from_ms, began)} to {clock(to_ms, began)}"
    text = f"{span}, {cost.sources:,} sources took about {cost.readings:,} readings."
    if cost.hottest_node is None:
        text += " None has to be fetched."
    else:
        text += (
            f" Fetching up to {cost.readings_to_fetch:,} would take about {cost.duration_s:,.0f} s and "
            f"{cost.radio_j:.3g} J, of which {cost.hottest_j:.2g} J at node {cost.hottest_node}."
        )
    if from_ms < cost.oldest_logged_ms:
        text += f" The logs reach back only to {clock(cost.oldest_logged_ms, began)}, so expect holes."
    return text


def _progress(question: Question) -> str:
    if question.awaited is None:
        return f"Question {question.id} is admitted, and waits for the mesh's spare time."
    return f"{question.readings:,} readings so far; waiting for {question.awaited:,} sources."


def _verdict(question: Question) -> str:
    blind = f" NO READING from {listed(question.no_reading)}." if question.no_reading else ""
    if doubted := sorted({doubt.node for doubt in question.doubtful_time}):
        most_s = max(doubt.bound_ms for doubt in question.doubtful_time) / 1000
        blind += f" TIME IN DOUBT at {listed(doubted)}, by up to {most_s:g} s."
    if not question.missing:
        return f"Complete: {question.rows:,} rows.{blind}"
    missing = listed([f"{each.node} ({each.cause})" for each in question.missing])
    left_out = f" All readings of {listed(question.excluded)} are left out." if question.excluded else ""
    if question.gaps:
        left_out += f" Only these spans are left out: {listed(list(map(gap_text, question.gaps)))}."
    return f"INCOMPLETE: {question.rows:,} rows, missing {missing}.{left_out}{blind}"


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)
