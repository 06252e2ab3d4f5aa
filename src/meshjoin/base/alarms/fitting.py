"""Whether a rule can be that of a query."""

from meshjoin.alarms.findings import fitted
from meshjoin.alarms.model import AlarmRefused, Rule
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.covers import stated
from meshjoin.query.answers.derived import DerivedAnswerer, longest_reach_ms
from meshjoin.query.model import QueryError
from meshjoin.query.sql.statement import MAX_WINDOW_MS

MOST_EXAMINED_WINDOWS = 600  # of a derived query's inputs: a day of five minutes, for two


def _require_examinable(rule: Rule, answerer: DerivedAnswerer) -> None:
    """An all-clear rests on the readings behind its window, from which each input is answered again."""
    problem = "a query over reports can be an alarm only if"
    if longest_reach_ms(answerer) > MAX_WINDOW_MS:
        raise AlarmRefused(
            f"{problem} each window rests on at most 24 hours of readings, which the logs hold"
        )
    if answerer.all_input_windows > MOST_EXAMINED_WINDOWS:
        raise AlarmRefused(f"{problem} each window holds at most {MOST_EXAMINED_WINDOWS} of its inputs'")
    if rule.covered_by:
        raise AlarmRefused(f"{problem} its rule has no `covered_by`: give that to an input's rule")


def fitted_to(rule: Rule, answerer: Answerer) -> Rule:
    """With its columns spelt as the query spells them. Raises AlarmRefused."""
    rule = fitted(rule, answerer.schema)
    if times := set(rule.place) & set(answerer.columns_showing("ts")):
        raise AlarmRefused(f"the alarm cannot take its place from {min(times)}, which is a time")
    if isinstance(answerer, DerivedAnswerer):
        _require_examinable(rule, answerer)
    lookups = answerer.tables.intersection(map(str.lower, answerer.deployment.lookups))
    if others := [name for name in rule.covered_by if name.lower() not in lookups]:
        raise AlarmRefused(
            f"the alarm must be covered by {others[0]}, and the query reads no such lookup table"
        )
    try:
        _ = rule.covers and stated(answerer, rule.covers, is_admitted=False)
    except QueryError as error:
        raise AlarmRefused(f"`covers` must be a condition on one reading: {error.problem}") from None
    return rule
