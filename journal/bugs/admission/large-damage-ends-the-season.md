# What was admitted does not last the season once a gateway is lost

**How it showed.** In `shire-damage`, the first battery [lasts 119 days of 180](../../decisions/zones.md).

**Found by.** An independent reading of the journal.

**Cause.** Admission prices the mesh that there is, and keeps no reserve for the loss of a gateway.

**Fix.** None. **Still open.** Once the lost nodes are retired, the base [names the queries that no longer fit](fleet-change-skips-admission.md).

**Test.** `tests/planner/test_open_prices.py::test_what_is_admitted_lasts_the_season_though_a_gateway_is_lost`, an expected failure.

**Cost.** None, as it is open.

**Tried and failed.** No fix was tried. It takes either a reserve for a stated number of lost gateways, or a base that stops queries by itself just after a flood has struck.
