# A wipe takes the rows of reports that the broker holds for a subscriber

**How it showed.** A persistent subscriber was away while the base was wiped. It then got eight reports, and 404 for their rows. Those windows never came again.

**Found by.** An independent tester of the clients.

**Cause.** A report on the broker has no rows, yet the broker's acknowledgement counts as having had them. The base cannot see a subscriber.

**Fix.** Only in part. A subscriber that asks `/reports?after=N&reader=NAME` once it has the rows of N now [holds its own place](slow-client-loses-windows.md), and api.md says to. One that does not still loses them.

**Test.** `tests/serve/test_mqtt.py::test_a_subscriber_gets_the_rows_of_reports_that_the_broker_held_for_it_through_a_wipe`, whose second case is expected to fail.

**Cost.** One more request for each report, or for each batch of them.

**Tried and failed.** Three designs were worked through, and not built. To doubt every acknowledgement would repeat windows at each wipe of any run with a broker, which the contract forbids.
To take a request for rows as a cursor would do so after one download by hand. And rows in the message itself can be larger than a broker takes, which would hold up every later report.
