"""The child process in which DuckDB runs. It answers requests from `process`, one at a time.

DuckDB's own limits do not hold for work inside a single expression: `range(50000000)` takes 3.5 GB and
12 s under limits of 200 MB and 2 s. So the kernel sets the limits, and it is this process that dies of
a query, never the base. Time is processor time, so a machine that is busy or frozen fails no query.

Nothing is kept between requests: each brings the tables that it reads, and its mesh's calendar.
"""

import json
import pickle
import re
import resource
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.query.sandbox.calendar import calendar_macros
from meshjoin.query.sandbox.polygons import Polygons

PROCESS_BYTES = 1 << 30
ENGINE_BYTES = PROCESS_BYTES // 2  # the rest is for the libraries, the request and the answer
ANSWER_BYTES = 64 << 20
ANSWER_ROWS = 4_000_000
# The base makes an object of each value, however few bits Arrow needs for it. It can take the rows a few
# at a time, but all that a list holds at once.
LEAST_VALUE_BYTES, LEAST_LISTED_BYTES = 8, 64
# It also writes text out, and then such a character takes up to six, of up to four bytes each.
ESCAPED, ESCAPED_BYTES = r"""[\pC\\'"]""", 24

# One thread, so that even a sum of doubles is the same each time. The comparisons on x are implied by
# the distance, and let DuckDB use a range join instead of trying every pair.
SETUP = """
CREATE MACRO ST_DWithin(a, b, metres) AS
    b.x >= a.x - metres::DOUBLE AND b.x <= a.x + metres::DOUBLE
    AND (a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y) <= metres::DOUBLE * metres::DOUBLE;
CREATE MACRO ST_Distance(a, b) AS sqrt((a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y));
SET TimeZone = 'UTC';
SET errors_as_json = true;
SET python_enable_replacements = false;
SET autoinstall_known_extensions = false;
SET autoload_known_extensions = false;
SET enable_external_access = false;
SET allowed_configs = ['nested_loop_join_threshold'];
SET lock_configuration = true;
"""

# DuckDB 2.0's range join turns the NULLs of a SEMI JOIN into numbers: see journal/bugs/answers/semi-join.md.
SEMI = re.compile("semi", re.IGNORECASE)
RANGE_JOINS = {True: "RESET nested_loop_join_threshold", False: f"SET nested_loop_join_threshold = {1 << 62}"}


class Engine:
    def __init__(self) -> None:
        self._db = duckdb.connect(
            config={
                "threads": 1,
                "async_threads": 0,
                "memory_limit": f"{ENGINE_BYTES}B",
                "temp_directory": "",
            }
        )
        self._polygons = Polygons(self._db)
        self._db.execute(SETUP)
        self._start_unix_ms: int | None = None
        self._has_range_joins = True

    def parse(self, select: str) -> str:
        sql = "SELECT json_serialize_sql(?, skip_null := true, skip_empty := true)"
        [(tree,)] = self._db.execute(sql, [select]).fetchall()
        return str(tree)

    def write(self, tree: str) -> str:
        [(select,)] = self._db.execute("SELECT json_deserialize_sql(?)", [tree]).fetchall()
        return str(select)

    def bind(self, select: str, tables: dict[str, pa.Table], start_unix_ms: int | None = None) -> str:
        """The plan, which shows the casts that DuckDB adds."""
        sql = "SELECT json_serialize_plan(?, skip_null := true, skip_empty := true)"
        with self._reading(tables, start_unix_ms):
            [(plan,)] = self._db.execute(sql, [select]).fetchall()
        return str(plan)

    def run(self, select: str, tables: dict[str, pa.Table], start_unix_ms: int | None = None) -> pa.Table:
        db = self._db
        if [statement.type for statement in db.extract_statements(select)] != [duckdb.StatementType.SELECT]:
            raise duckdb.PermissionException("a query must be a single SELECT")
        if (has_range_joins := not SEMI.search(select)) != self._has_range_joins:
            db.execute(RANGE_JOINS[has_range_joins])
            self._has_range_joins = has_range_joins
        with self._reading(tables, start_unix_ms):
            answer = self._answer(select)
        try:
            answer.validate(full=True)
        except pa.ArrowInvalid as error:
            if "does not fit in precision of decimal128(38, 0)" in str(error):  # only a HUGEINT can
                raise OverflowError("it has a number of 39 digits: cast that to VARCHAR") from None
            raise duckdb.InternalException("the SQL engine gave an answer that is corrupt") from None
        if sum(_weight_bytes(chunk) for column in answer.columns for chunk in column.chunks) > ANSWER_BYTES:
            raise OverflowError(f"its answer for one window is larger than {ANSWER_BYTES >> 20} MB")
        if len(answer) > ANSWER_ROWS:
            raise OverflowError(f"it has more than {ANSWER_ROWS:,} rows in one window")
        return answer

    @contextmanager
    def _reading(self, tables: dict[str, pa.Table], start_unix_ms: int | None) -> Iterator[None]:
        db = self._db
        if start_unix_ms != self._start_unix_ms:
            db.execute(calendar_macros(start_unix_ms))
            self._start_unix_ms = start_unix_ms
        try:
            self._polygons.offer(tables.values())
            for name, table in tables.items():
                db.from_arrow(table).create(_quoted(name))  # joins run up to four times faster on a copy
            db.execute("BEGIN TRANSACTION READ ONLY")
            try:
                yield
            finally:
                with suppress(duckdb.FatalException):  # which would hide the error that has caused it
                    db.execute("ROLLBACK")
        finally:
            with suppress(duckdb.FatalException):
                for name in tables:
                    db.execute(f"DROP TABLE IF EXISTS {_quoted(name)}")

    def _answer(self, select: str) -> pa.Table:
        """A column that Parquet or JSON might not hold, such as an interval or a date, comes as text."""
        result = self._db.execute(select)
        wraps = ["UHUGEINT" in str(column[1]) for column in result.description]  # Arrow gives it a sign
        answer: pa.Table = result.to_arrow_table()
        plain = [_is_plain(kind) and not bad for kind, bad in zip(answer.schema.types, wraps, strict=True)]
        if all(plain):
            return answer
        items = (f"#{n}" if is_plain else f"#{n}::VARCHAR" for n, is_plain in enumerate(plain, start=1))
        as_text = self._db.sql(select).project(", ".join(items)).to_arrow_table()
        return as_text.rename_columns(answer.column_names)


def serve() -> None:
    """Ends when the parent closes the pipe, or dies."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    engine = Engine()
    for limit, most in [(resource.RLIMIT_DATA, PROCESS_BYTES), (resource.RLIMIT_CORE, 0)]:
        resource.setrlimit(limit, (most, most))
    _reply(None, None)
    while True:
        try:
            limit_s, verb, arguments = pickle.load(sys.stdin.buffer)
        except (EOFError, pickle.UnpicklingError):
            return
        began_s = time.process_time()
        signal.setitimer(signal.ITIMER_PROF, limit_s)
        try:
            result, failure = getattr(engine, verb)(*arguments), None
        except Exception as error:
            result, failure = None, _describe(error)
        signal.setitimer(signal.ITIMER_PROF, 0)
        _reply(result, failure, time.process_time() - began_s)


def _is_plain(kind: pa.DataType) -> bool:
    if pa.types.is_list(kind) or pa.types.is_struct(kind):
        parts = [kind.field(k) for k in range(kind.num_fields)]
        return bool(parts) and all(part.name and _is_plain(part.type) for part in parts)
    numbers = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
    return any(test(kind) for test in numbers) or pa.types.is_string(kind)


def _weight_bytes(values: pa.Array, least_bytes: int = LEAST_VALUE_BYTES) -> int:
    if pa.types.is_list(values.type):
        return len(values) * least_bytes + _weight_bytes(values.flatten(), LEAST_LISTED_BYTES)
    if pa.types.is_struct(values.type):
        return len(values) * least_bytes + sum(_weight_bytes(part, least_bytes) for part in values.flatten())
    escaped = pa.types.is_string(values.type) and pc.sum(pc.count_substring_regex(values, ESCAPED)).as_py()
    return int(max(values.nbytes + (escaped or 0) * ESCAPED_BYTES, len(values) * least_bytes))


def _describe(error: Exception) -> dict[str, Any]:
    """DuckDB's own fields, where it gave them. After a `fatal` error this process is not used again."""
    text = str(error)
    if isinstance(error, MemoryError | duckdb.OutOfMemoryException) or "bad_alloc" in text:
        return {"exception_message": f"it needs more than {ENGINE_BYTES >> 20} MB of memory", "fatal": True}
    fatal = isinstance(error, duckdb.FatalException | duckdb.InternalException)
    try:
        return {**json.JSONDecoder().raw_decode(text, text.index("{"))[0], "fatal": fatal}
    except ValueError:
        return {"exception_message": text, "fatal": fatal}


def _reply(result: object, failure: dict[str, Any] | None, used_s: float = 0.0) -> None:
    pickle.dump((result, failure, used_s), sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
    sys.stdout.buffer.flush()


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


if __name__ == "__main__":
    serve()
