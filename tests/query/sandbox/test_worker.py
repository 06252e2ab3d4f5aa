"""What the sandbox lets out to the base."""

import duckdb
import pyarrow as pa
import pytest

from meshjoin.query.sandbox.worker import Engine


def test_bytes_that_are_not_text_do_not_leave_the_sandbox_as_text(monkeypatch):
    monkeypatch.setattr(
        Engine, "_answer", lambda *_: pa.table({"zone": pa.array([b"\xff"]).view(pa.string())})
    )
    with pytest.raises(duckdb.InternalException, match="corrupt"):
        Engine().run("SELECT 1", {})
