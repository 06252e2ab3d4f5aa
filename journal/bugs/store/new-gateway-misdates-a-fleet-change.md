# A gateway that was added after a restore put off a lost change of the fleet

**How it showed.** With one query that read `nodes`, a lost gauge came back dated at the gateway's addition. The windows between were `complete` without it, in every query.

**Found by.** An independent check.

**Cause.** A waiting base allowed any change of gateways. But a gateway is a row of `nodes`, and a text that is renewed takes up every earlier version, so the dating counted it as in the way.

**Fix.** A later version is in the way only of a text that reads it and was submitted before it. A waiting base refuses a change that any such text reads. So a table and its query may also be repeated, in that order, without putting a change off.
`meshjoin verify` likewise holds a renewal that is dated back to its text's own submission, before which it has no window.

**Test.** `tests/service/test_returning_fleet.py::test_a_new_gateway_does_not_put_it_off_where_a_query_of_the_nodes`

**Cost.** While a query reads `nodes`, a waiting base can neither add nor retire a gateway. If all are destroyed, the first new one takes an old one's files.

**Other ways.** Neither was built. To undo the gateway in the returning version and add it again would list a retirement that never was. To date each text by itself would leave the query of `nodes` wrong.
