"""Plans a version and the running one, tries both on a record, and sets their alarms side by side."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from math import inf

from pydantic import ValidationError

from meshjoin.alarms.model import AlarmRefused, Rule
from meshjoin.base.alarms.fitting import fitted_to
from meshjoin.base.alarms.levels import why_unreachable
from meshjoin.base.alarms.places import Watch
from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.inputs import Inputs
from meshjoin.base.catalog.planning import PLANNING_S
from meshjoin.deployment import Deployment
from meshjoin.query.answers.derived import plan_derived
from meshjoin.query.model import QueryError, suggestion
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.process import allowance, more_workers
from meshjoin.query.statements import NAME, split_statements
from meshjoin.rehearsal.alarms import THREADS, Alarms
from meshjoin.rehearsal.eras import eras, with_every_mark
from meshjoin.rehearsal.model import CannotRehearse, Outcome, Rehearsal, RehearsedAlarm
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.windows import Windows, spans_of
from meshjoin.store.store import QueryRecord

Text = tuple[str, str]
"""A query's name, and its statement."""


def rehearse(
    record: Record,
    span_ms: tuple[int, int],
    running: Sequence[Text],
    rules: Mapping[str, Rule],
    query: str,
    rule: Rule | None = None,
    against: str | None = None,
    began: datetime | None = None,
    check: Callable[[], None] = lambda: None,
) -> Rehearsal:
    """`query` is a name, or statements of which the last is tried, and may read the others. `running` come
    oldest first. With no `rule` it keeps the one that it has. Raises CannotRehearse."""
    drafts = [] if NAME.fullmatch(query) else [(each.name, each.sql) for each in split_statements(query)]
    name, rules = drafts[-1][0] if drafts else query, {each.lower(): rule for each, rule in rules.items()}
    if against and against.lower() not in rules:
        raise CannotRehearse(f"{against} is no alarm{suggestion(against, [*rules])}")
    old, other = rules.get((against or name).lower()), None
    rule = rule or rules.get(name.lower()) or old or Rule()
    deployment, texts = with_every_mark(record.deployment), [*running, *drafts]
    tried = _watch(entry_of(deployment, texts, name), rule)
    if old and (drafts or against or rule != old):
        other = _watch(entry_of(deployment, running, against or name), old)
    held = [record.span_of(table) for each in (tried, other) if each for table in each.tables]
    held_ms = max((each[0] for each in held), default=span_ms[0]), min(each[1] for each in [span_ms, *held])
    span_ms = max(span_ms[0], held_ms[0]), held_ms[1]
    outcome = _outcome(tried, texts, record, held_ms, span_ms[0], check)
    if before := _outcome(other, running, record, held_ms, span_ms[0], check) if other else None:
        _compare(outcome.alarms, before.alarms)
    return Rehearsal(began=began, from_ms=span_ms[0], to_ms=span_ms[1], tried=outcome, running=before)


def rule_of(fields: str) -> Rule | None:
    """From JSON. None if it has no fields. Raises CannotRehearse."""
    try:
        rule = Rule.model_validate_json(fields)
        return rule if rule.model_fields_set else None
    except ValidationError as error:
        first = error.errors()[0]
        raise CannotRehearse(f"{'.'.join(map(str, first['loc'])) or 'the rule'}: {first['msg']}") from None


def entry_of(deployment: Deployment, texts: Sequence[Text], name: str) -> Entry:
    """Of the last version of that name, with the inputs that the base would give it. Raises
    CannotRehearse."""
    records = [QueryRecord(id_, *text, True, None, None, 0) for id_, text in enumerate(texts, 1)]
    if not (own := [each for each in records if each.name.lower() == name.lower()]):
        raise CannotRehearse(f"there is no query {name}{suggestion(name, [each.name for each in records])}")
    catalog, version = Inputs(records, lambda _: deployment), own[-1]
    try:
        with allowance(PLANNING_S):
            catalog.check(version, needs_running=False)
            inputs = catalog.of(version)
            query = (
                plan_derived(version.sql, inputs, deployment)
                if inputs
                else plan_query(version.sql, deployment)
            )
    except QueryError as error:
        raise CannotRehearse(f"{version.name}: {error}") from None
    return Entry(version, query, 0, deployment)


def _watch(entry: Entry, rule: Rule) -> Watch:
    if problem := rule.contradiction():
        raise CannotRehearse(problem)
    try:
        rule = fitted_to(rule, entry.answerer)
        if why := why_unreachable(rule, entry.answerer):
            raise AlarmRefused(why)
        return Watch(rule, (), {}, entry)
    except (QueryError, AlarmRefused) as error:
        raise CannotRehearse(f"{entry.record.name}: {error}") from None


def _outcome(
    watch: Watch,
    texts: Sequence[Text],
    record: Record,
    held_ms: tuple[int, int],
    after_ms: int,
    check: Callable[[], None],
) -> Outcome:
    """Of the windows that end after that time, and rest only on what the record holds."""
    name, spans = watch.entry.record.name, spans_of(watch.entry.answerer, *held_ms, after_ms)
    alarms, rows, failures = Alarms(watch, record, check), 0, list[str]()
    with more_workers(THREADS + 1):
        for entry, own in eras(watch.entry, spans, lambda then: entry_of(then, texts, name)):
            alarms.go_on_with(watch if entry is watch.entry else Watch(watch.rule, (), {}, entry))
            for answers in Windows(entry.answerer, record, held_ms, check, own).answers():
                alarms.take(answers)
                rows += len(answers.rows)
                failures += map(str, answers.failures.values())
    return Outcome(
        query=name, rule=watch.rule, windows=len(spans), rows=rows, failed_windows=len(failures),
        failure=next(iter(failures), None), warning=watch.caveats(), alarms=alarms.found(),
    )  # fmt: skip


def _compare(tried: Sequence[RehearsedAlarm], running: Sequence[RehearsedAlarm]) -> None:
    """Places go by their names, since the two rules may call their columns differently."""
    at_place = defaultdict[tuple[str, str | None], list[RehearsedAlarm]](list)
    for alarm in running:
        at_place[alarm.name, alarm.catchment].append(alarm)
    for one in tried:
        others = at_place[one.name, one.catchment]
        while others and (others[0].cleared_ms or inf) < one.since_ms:
            del others[0]
        for other in others:
            if other.since_ms > (one.cleared_ms or inf):
                break
            one.in_both = other.in_both = True
