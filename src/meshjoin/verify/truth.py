"""The truth: each query's SQL, run by DuckDB over the readings that were saved.

`Truth.answer` leaves a table `truth` in the database, with one row for each pair of readings that
join in an owed window: the window, both readings' identities, and the select list as c0, c1, ...
"""

import duckdb
import numpy as np
import pyarrow as pa

from meshjoin.scenario.measurements import as_arrow, gathered
from meshjoin.scenario.model import Scenario
from meshjoin.verify.question import NotAQuestion, Question
from meshjoin.verify.record import Integers, integers

# A name that no scenario's own table or column can have, since those are plain identifiers.
_WINDOW = '"window start"'


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class Truth:
    def __init__(self, scenario: Scenario, saved: pa.Table, threads: int) -> None:
        # The joins below are written in their best order: pairs first, so that no window is crossed with
        # itself. Left to its estimates, the optimiser sometimes does just that.
        self.db = duckdb.connect(config={"threads": threads})
        self.db.execute("SET enable_external_access = false; SET disabled_optimizers = 'join_order'")
        deployment = scenario.deployment
        self._ids = np.array([station.node for station in deployment.stations])
        stations = [
            {"node": s.node, "kind": s.kind, "x": s.x, "y": s.y, "pos": {"x": s.x, "y": s.y}, **s.static}
            for s in deployment.stations
        ]
        self.load("stations", pa.Table.from_pylist(stations))
        self.load("saved", saved)
        for name, table in deployment.settings.tables.items():
            traces = [(s.node, scenario.readings[s.node]) for s in deployment.stations if s.kind == name]
            self.load("measured", as_arrow(table, gathered(table, traces)))
            self.db.execute(
                f"CREATE TABLE {quoted('sources ' + name)} AS FROM stations WHERE kind = '{name}';"
                f"CREATE TABLE {quoted('readings ' + name)} AS SELECT stations.*, measured.* EXCLUDE (node) "
                "FROM measured SEMI JOIN saved USING (node, ts) JOIN stations USING (node)"
            )

    def load(self, name: str, table: pa.Table) -> None:
        self.db.register("incoming", table)
        self.db.execute(f"CREATE OR REPLACE TABLE {name} AS FROM incoming")
        self.db.unregister("incoming")

    def answer(self, question: Question) -> tuple[Integers, Integers]:
        """Fills `truth`. Returns the pairs that pass the static predicates, as positions of stations."""
        try:
            self.db.execute(f"CREATE OR REPLACE TABLE pairs AS {_pairs_sql(question)}")
            self.db.execute(f"CREATE OR REPLACE TABLE truth AS {_truth_sql(question)}")
        except duckdb.Error as error:
            raise NotAQuestion(str(error).splitlines()[0]) from None
        pairs = self.db.table("pairs").to_arrow_table()
        one, other = (np.searchsorted(self._ids, integers(column)) for column in pairs.columns)
        return one, other


def _pairs_sql(question: Question) -> str:
    (one, other), (one_table, other_table) = map(quoted, question.aliases), question.tables
    return f"""
        SELECT {one}.node AS "one node", {other}.node AS "other node"
        FROM {quoted("sources " + one_table)} {one}, {quoted("sources " + other_table)} {other}
        WHERE {" AND ".join(question.static_conditions) or "true"}"""


def _truth_sql(question: Question) -> str:
    one, other = map(quoted, question.aliases)
    select = ", ".join(f"{item} AS c{number}" for number, item in enumerate(question.select))
    return f"""
        SELECT {one}.{_WINDOW} AS window_start, {one}.node AS one, {one}.ts AS one_ts,
            {other}.node AS other, {other}.ts AS other_ts, {select}
        FROM ({_windowed_sql(question, question.tables[0])}) {one}
        JOIN pairs "the pairs" ON {one}.node = "one node"
        JOIN ({_windowed_sql(question, question.tables[1])}) {other}
            ON {other}.node = "other node" AND {other}.{_WINDOW} = {one}.{_WINDOW}
        WHERE {" AND ".join(question.other_conditions) or "true"}"""


def _windowed_sql(question: Question, table: str) -> str:
    """Each reading, once for every owed window that holds it."""
    owed, advance_ms = question.owed_starts_ms, question.advance_ms
    return f"""
        SELECT *, ts - ts % {advance_ms} - "windows back" AS {_WINDOW}
        FROM {quoted("readings " + table)}, range(0, {question.size_ms}, {advance_ms}) steps("windows back")
        WHERE ts < {_WINDOW} + {question.size_ms} AND {_WINDOW} >= {owed.start} AND {_WINDOW} < {owed.stop}"""
