# The verifier called right rows false, if a column was JSON, a list of times or a whole row

**How it showed.** `SELECT json_object('mm', mm) FROM rain` got "exact BROKEN: column is string, where the truth is JSON", and exit 1. So did a UUID, a list of timestamps, `TIMESTAMP(0)` and others.
`SELECT r FROM rain r` and `concat(*COLUMNS(*))` had "false rows", and so had `to_timestamp(ts / 1000)` on a machine whose zone is not UTC. The engine's rows were right.

**Found by.** An independent tester of the operator's tools. The time zone was found while mending the rest.

**Cause.** The verifier listed nine types that come as text, where [the rule](../../../docs/sql.md) lists those that do not, at any depth. A listing's whole row took in the columns by which the verifier traces it,
and its parser lost the star before `COLUMNS`. Its DuckDB had the machine's time zone, and the base's has UTC.

**Fix.** The verifier states the documented rule, over DuckDB's types and with no code of the engine's. A whole row is spelt out as the table's own columns. The zone is UTC.

**Test.** `tests/verify/test_types.py`: honest runs pass, and another value, or text in place of a list or a number, does not.

**Cost.** None.

**Tried and failed.** Nothing.
