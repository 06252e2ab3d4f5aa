"""What the API takes and gives for questions about the past. Times count from the start of the run."""

from typing import Annotated, Literal

from pydantic import BaseModel, BeforeValidator, Field

from meshjoin.serve.schemas import LONGEST_SQL, Doubt, Gap, Missing, Override, Value

Milliseconds = Annotated[  # JSON does not tell 7.0 from 7
    int,
    Field(ge=0, le=2**40),
    BeforeValidator(lambda n: int(n) if type(n) is float and n.is_integer() else n),
]


class Asking(Override):
    sql: str = Field(min_length=1, max_length=LONGEST_SQL, description="One SELECT, with no window.")
    from_ms: Milliseconds
    to_ms: Milliseconds = Field(description="Readings at this very time are left out.")
    patience_s: float = Field(300, ge=60, le=86_400, description="How long to go on while nothing new comes.")
    asker: str = Field(
        "", pattern="^[A-Za-z0-9_-]{0,64}$", description="Askers with different names never share a question."
    )


class QuestionCost(BaseModel):
    """If every source had to send every reading that the store cannot vouch for. Filters make it less."""

    sources: int
    readings: int = Field(description="That the sources take in the span, at their usual rate.")
    readings_to_fetch: int
    radio_j: float
    hottest_node: int | None
    hottest_j: float
    duration_s: float
    oldest_logged_ms: int = Field(description="Before this, logs have been overwritten: expect holes.")


class QuestionPreview(BaseModel):
    admitted: bool
    reason: str | None
    warning: str | None
    can_override: bool
    cost: QuestionCost | None = Field(description="Null if the question makes no sense.")


class Question(BaseModel):
    id: int
    sql: str
    from_ms: int
    to_ms: int
    asked_ms: int
    ended_ms: int | None
    cost: QuestionCost
    warning: str | None
    overridden: str | None
    state: Literal["waiting", "fetching", "complete", "incomplete", "failed", "cancelled"]
    readings: int = Field(description="That the base holds of its span and sources, so far.")
    awaited: int | None = Field(description="While it is fetching: how many sources have yet to answer.")
    failure: str | None
    rows: int | None = Field(description="Null unless it has been answered.")
    missing: list[Missing]
    excluded: list[int] = Field(description="The missing nodes of which a summary leaves out every reading.")
    gaps: list[Gap] = Field(description="What a summary leaves out of the other missing nodes.")
    no_reading: list[int]
    doubtful_time: list[Doubt] = Field(
        [], description="As for a report, with all that the base knows by now."
    )


class Answer(BaseModel):
    """Rows never come without the question, which says whether they are all there is."""

    question: Question
    columns: list[str]
    rows: list[list[Value]]
    next_offset: int | None
