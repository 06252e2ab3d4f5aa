# Retention, the fleet, gateways and the API's processes, read for losses and wrong answers

An independent check of what was added after `8add9a9`. Each part was read, and the likeliest failures were tried in virtual time, on meshes of 8 and 10 stations.
Rows were compared with DuckDB's, over the sensors' true readings and the fleet that each window should have had.

| part | tried | found |
|---|---|---|
| retention | a leap of the clock. What open, long and shelved windows, listings and questions need was only read | [A leap emptied the store and the audit log](../bugs/store/clock-leap-empties-the-store.md). Fixed |
| the fleet | 27 drawn runs of adding, moving, retiring and new batteries, as little as 1 s apart, among restarts, sleeping nodes and changes of weather. In 9 the store then went back to before all changes, and nodes were added again, in a drawn order | Every window came once, in order, and ended complete and right |
| nodes' columns | 7 more, in which added nodes brought new texts, NULLs and values beyond 16 bits to joins, groups and a lookup table | The same |
| a restore | reading | It undoes later changes to the fleet, so windows are complete without an added node, and a retired gateway is let in. The manual and the base's notice did not list the fleet, and now do |
| gateways | 6 runs with six faults each of wires, gateways and the base, and 6 that retire a live or a dead gateway | No sum was wrong, no report named anyone, and no nonce came twice in 11,322 frames |
| the API's processes | reading | Nothing. Shared answers are the same for every role, and each process checks the token first |

## The tests that were adapted to the API's processes

Those in `test_backend.py`, `test_downloads.py` and `test_places.py` keep their limits and assertions. One now checks every gap instead of the first.
`test_silence_counts_from_the_request…` now begins at the base's handler, so it no longer covers `Backend.note_reader`. Its neighbours reach that over HTTP.

## Found, and since named in reports: `replaced-gauge-shortens-a-total`

To replace a gauge in the middle of a long window drops the old gauge's readings from all of that window, and the new one owes none from before it was added.
A swap halfway through gave 270 mm of 540, as `complete`. [The manual says so](../../docs/gateways.md#from-when-it-applies), but no report did. [Now it does](../decisions/fleet.md#a-window-that-spans-a-retirement).
To count those readings needs a retired node to stay a source of each window that began before it left, for the time until then. Today a text has one fleet for all of its windows.

## Not checked

- Real processes, a standby, or more than 10 stations. No machine's clock was really set: the tests hand the programs a later time.
- `replace`, a new sensor table and questions about the past were in no drawn run. They were tried once, in `tests/base/test_replaced_gauge.py`.
- Races between API processes, and whether a standby shows a change of the fleet the moment that it is confirmed.
- Failovers and alarms.
