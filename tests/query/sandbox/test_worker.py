"""What the sandbox lets out to the base."""

import duckdb
import pyarrow as pa
import pytest

from meshjoin.query.sandbox.process import QueryFailed, ask
from meshjoin.query.sandbox.worker import Engine


def test_bytes_that_are_not_text_do_not_leave_the_sandbox_as_text(monkeypatch):
    monkeypatch.setattr(
        Engine, "_answer", lambda *_: pa.table({"zone": pa.array([b"\xff"]).view(pa.string())})
    )
    with pytest.raises(duckdb.InternalException, match="corrupt"):
        Engine().run("SELECT 1", {})


@pytest.mark.parametrize(
    ("select", "reason"),
    [
        ("SELECT true FROM range(5000000)", "more than 4,000,000 rows"),
        ("SELECT true, false, true FROM range(3000000)", "larger than 64 MB"),
        ("SELECT {'a': true, 'b': true} FROM range(3000000)", "larger than 64 MB"),
        ("SELECT list(true) FROM range(2000000)", "larger than 64 MB"),
        ("SELECT [repeat(chr(1), 3000000) || chr(128512)]", "larger than 64 MB"),
    ],
)
def test_an_answer_is_weighed_by_its_values_however_few_bits_they_take(select, reason):
    with pytest.raises(QueryFailed, match=reason):
        ask("run", select, {}, limit_s=60)


def test_a_number_that_no_file_could_hold_is_not_taken_for_corruption():
    with pytest.raises(OverflowError, match="39 digits"):
        Engine().run(f"SELECT {10**38}::HUGEINT", {})
