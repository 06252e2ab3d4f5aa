# A cast that fails only for an unusual reading is admitted (a limit)

**How it showed.** `CAST(mm AS TINYINT)` is admitted. A window with 200 mm is reported as incomplete, with that reason.

**Found by.** An independent check.

**Cause.** Admission tries only casts of text. A sensor table declares a column's type, and not the values that its sensor can give.

**Fix.** None. Two deployments can be the same when a text is submitted, and only one later measure 200 mm. So any rule either refuses a query that would never fail, or admits one that will.

**Test.** `tests/stories/test_rare_casts.py::test_a_query_that_is_admitted_has_an_answer_for_any_reading`, which is expected to fail.

**Cost.** None.

**Tried and failed.** To refuse any cast that fails on admission's made-up readings, which include each type's extremes. Run on 11 texts, that refused the one above. It also refused five that no real reading fails: `avg(saturation)::DECIMAL(5,2)`, `max(saturation)::DECIMAL(4,1)`, `(saturation / 100)::DECIMAL(4,3)`, `round(saturation)::UTINYINT` and `(mm * 10)::UINTEGER`. And it admitted `sum(mm)::SMALLINT` and `ts::INT`, which can fail. It would take a declared range for each column.

**Narrowed since.** Such a cast is now tried on the past season's snapshots that hold each column's greatest and least value. Those were measured, so it refuses nothing that real readings would not fail (`tests/query/sandbox/test_past_casts.py`). That costs two more runs of a text that has a cast. For a reading that no season has shown, the proof above stands.

**That was wrong at first.** An independent check found that `0c9684cd` refused a cast of a trend or a rate. A snapshot has one reading of each node, so those were NaN or infinite. The trial is now made only if every cast is of one row's own values, other than `ts`. The same file tests that.

**Narrowed again.** That let `max(mm::TINYINT)` through beside any cast of a total. The trial is now made if any cast is of a row's own values, and DuckDB's error says which one failed. Only such a one is refused. A made-up failure that comes first still hides it.

**Not built.** To try a cast of `ts` at the season's end, where `ts::INT` must fail. Questions about the past are judged by the same code, and one about the first days has a true answer.

**It is now listed as a limit.** The proof covers totals and `ts` too: a query that is dropped within 24 days never meets a time beyond `INT`, so to refuse it would break one that works.
