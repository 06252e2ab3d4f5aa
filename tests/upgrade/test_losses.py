"""Runs that releases left inside a wipe and a rollback, with a table, a text and a pause to repeat."""

import json

import duckdb
import pytest

from tests.support.commands import meshjoin
from tests.support.releases import DURATION_S, Served, unpack_state, unused_port

FROM_MS = 1_200_000  # soon after the wipe
OVER = f"""SELECT node, ts, mm::DOUBLE, if(node = 1, 10.5, 7)::DOUBLE AS most FROM read_parquet(?)
WHERE mm > most AND ts >= {FROM_MS} AND ts < {1000 * DURATION_S}"""


@pytest.mark.parametrize("commit", ["fc189c9", "cdc81c1"])
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_the_base_is_given_back_all_that_it_had_confirmed(tmp_path, kind, commit):
    unpack_state(f"{commit}-losses", tmp_path)
    then = json.loads((tmp_path / f"{kind}.json").read_text())
    with Served(tmp_path, kind, "--resume", "--keep-serving", "--port", unused_port()) as run:
        run.until(lambda: json.loads((run.out / "run.json").read_text())["finished"])
        now = run.until(run.everything)
    texts = [sorted((q["name"], q["sql"], q["state"]) for q in each["queries"]) for each in (then, now)]
    assert texts[0] == texts[1] and {state for *_, state in texts[0]} == {"running", "paused", "refused"}
    last = [report for report in now["reports"] if report["window_end_ms"] == 1000 * DURATION_S]
    assert {(each["query"], each["status"]) for each in last} == {
        (n, "complete") for n in ("over", "pairs", "totals")
    }
    over = [r for r in now["reports"] if r["query"] == "over" and r["window_start_ms"] >= FROM_MS]
    latest = {report["window_start_ms"]: report["report"] for report in over}
    rows = [tuple(row[:4]) for number in latest.values() for row in now["rows"][f"/reports/{number}/rows"]]
    truth = duckdb.execute(OVER, [str(tmp_path / "scenario/readings/rain.parquet")]).fetchall()
    assert sorted(rows) == sorted(truth) != []
    if (kind, commit) != ("wipe", "fc189c9"):  # a wiped base then owed less than `verify` now asks for
        verified = meshjoin("verify", tmp_path / "scenario", tmp_path / kind)
        assert verified.returncode == 0, verified.stdout + verified.stderr
