"""Holds the alarms to the verifier's model, on the reports of a finished trial.

Alarms only follow the store, so they need not run while the trial does. Rules are drawn for a few of its
queries, and the base's own code then takes in the reports, a few at a time, with restarts in between.
"""

import tempfile
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from random import Random

import pyarrow as pa

from meshjoin.alarms.annunciator import Annunciator
from meshjoin.alarms.model import Event, Rule
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.reader import Columns
from meshjoin.alarms.records import Records
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import QueryRecord
from meshjoin.base.store.database import Database
from meshjoin.deployment import Deployment
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.query.answers.answerer import Answerer
from meshjoin.verify.alarms import Told, Watch, check_alarms
from meshjoin.verify.record import read_record

WATCHED_QUERIES = 3
MOST_ROWS = 1_000_000  # in all its reports, for a query to be watched: they are all read again, twice
RESTARTS_SHARE = 0.3  # of the pages of reports


def alarm_problems(deployment: Deployment, run: Path, seed: int) -> list[str]:
    dice, record = Random(f"alarms {seed}"), read_record(run)
    with tempfile.TemporaryDirectory() as scratch, closing(Database(run / STORE_NAME)) as store:
        archive, problems = Archive(store, deployment), list[str]()
        queries = list(_watchable(archive))
        watched = {
            q.name: archive.answerer(q.id) for q in dice.sample(queries, min(len(queries), WATCHED_QUERIES))
        }
        rules = {name: _draw_rule(answerer, dice) for name, answerer in watched.items()}
        events = replay(archive, deployment, rules, Path(scratch), dice) if rules else []
        for name, rule in rules.items():
            columns = Columns(rule, watched[name])
            watch = Watch(
                name, rule.place, rule.value, rule.raise_after, rule.clear_after,
                columns.sources,  # type: ignore[arg-type]
                columns.keeps_places,
            )  # fmt: skip
            told = [(event.alarm.key, _as_told(event)) for event in events if event.alarm.rule == name]
            problems += check_alarms(record, watch, told)
    return problems


def replay(
    archive: Archive, deployment: Deployment, rules: dict[str, Rule], folder: Path, dice: Random
) -> list[Event]:
    """The alarms are kept in a store of their own, in the folder."""
    with closing(Database(folder / STORE_NAME, durable=False)) as database:
        database.migrate()
        records, gazetteer = Records(database), Gazetteer(archive.fleet, None)

        def start() -> Annunciator:
            return Annunciator(records, archive, gazetteer, deployment.settings, first_number=1)

        annunciator, usual_page = start(), 1 + archive.count_after(0) // 20
        annunciator.declare(rules, after_report=0)
        while annunciator.catch_up(most=dice.randint(1, 2 * usual_page)):
            if dice.random() < RESTARTS_SHARE:
                annunciator = start()
        return records.events()


def _watchable(archive: Archive) -> Iterator[QueryRecord]:
    """The model knows only queries that have had one text."""
    admitted = [query for query in archive.queries() if query.admitted]
    for query in admitted:
        rows = sum(total.rows for total in archive.totals() if total.query == query.name)
        if 0 < rows <= MOST_ROWS and sum(other.name == query.name for other in admitted) == 1:
            yield query


def _draw_rule(answerer: Answerer, dice: Random) -> Rule:
    times, types = answerer.columns_showing("ts"), pa.types
    columns = [column for column in answerer.schema if column.name not in times]
    labels = [c.name for c in columns if types.is_integer(c.type) or c.type in (pa.string(), pa.bool_())]
    # Most often it is the first, which is what a query is grouped by. But even a count can be a place.
    place = (
        labels[:1]
        if dice.random() < 0.6
        else dice.sample(labels, min(len(labels), dice.choice((0, 1, 1, 2))))
    )
    numbers = [
        c.name
        for c in columns
        if (types.is_decimal(c.type) or types.is_integer(c.type)) and c.name not in place
    ]
    return Rule(
        query=answerer.query.name,
        place=place,
        value=dice.choice([None, *numbers]),
        raise_after=dice.choice((1, 1, 2, 3)),
        clear_after=dice.choice((1, 2, 3)),
    )


def _as_told(event: Event) -> Told:
    alarm = event.alarm
    value = alarm.value if event.type == "raised" and not alarm.late else None
    return Told(event.at_ms, event.type, alarm.since_ms, tuple(alarm.waiting_for), alarm.late, value)
