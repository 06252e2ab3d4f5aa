# Queries over reports, with the other features

An independent check of [derived queries](../decisions/derived-queries.md), at `8b6bbbc9` and later. It had 20 minutes and two cores of a busy machine, so nearly all of it ran on one mesh of four nodes, in virtual time.

## What was found

| | what | how it was found | now |
|---|---|---|---|
| 1 | **Two columns changed places, in complete reports,** when an input selected `t.*` and `t` was loaded in another order | reading, then a story | mended: columns go by name |
| 2 | **A complete report added up two texts.** In a chain of three, the first was replaced while the others were paused. The last then read the second's old reports with its new ones, and gave 3,030 where the texts gave 60 and 6,000 | reading, then a story | mended: a text is known by its inputs too |
| 3 | After a load added or retyped a column of an input, its reader's windows failed for good, with Arrow's words | four kinds of load | the earlier windows are holes |
| 4 | The mend of 2 compared inputs letter by letter. So once they were given again with a semicolon, the last of a chain had holes for ever | reading that mend | mended |
| 5 | An input's sum of integers is a decimal, so `6 // 4` gave 1.5, and its dates and intervals are text | an input with twelve columns of many types | stated in the manual |
| 6 | When the clocks change, a day in UTC holds two of London's days, or none, and is complete | both changes of 2027 | stated in the manual |
| 7 | `verify` faults the holes of 3, or stops | the same loads | mended: it reads each input in the columns that it has under the reader's tables |

## What held

| | method | result |
|---|---|---|
| rows | Five queries, three deep over two of the mesh, with hopping and offset windows. DuckDB worked out every window from the sensors' traces alone. 12 seeds drew partitions, crashes and wipes of nodes, crashes, pauses, wipes and rollbacks of the base, and pauses of the readers | All 192 complete reports were exact, and so was every row that was not provisional. First reports came once and in order |
| completion | Those seeds left most windows with holes, so four more drew no wipes, no crashes of nodes and no pauses of readers | Every window that was judged ended complete, but for the first two of the deepest query, which reach back to before its inputs began |
| alarms | An alarm on the third of a chain, in 8 seeds with faults of gauges, crashes and pauses of the base, paused readers and skipped samples. Its events were held against the traces | 16 alarms were raised and cleared. None cleared while its newest window truly matched |
| zones | London's water days, and three of them, through both changes of the clocks and restarts | exact |
| retention | A period of one minute, under a chain with windows of ten, and a partition | exact, and revised |
| the fleet | A dead gauge was retired, and one that was cut off was given another catchment | Each window named what it lacked, and the second's were revised |
| names | A lookup table was loaded under an input's name, and the reader renewed and restarted | It went on reading the input |
| interfaces | On real processes: exports in four formats, MQTT, and a backup that was restored and resumed | No error. After the restore each window was there once. The rows of these were not worked out |

## What is left

- A column that an input gains, or that changes type, makes holes of all its earlier windows even if the reader never mentions it. For a 30-day total that lasts 30 days.
- `WITH fallen AS (SELECT ... FROM fallen)` is refused, with "there is no table fallen".
- Not tried: a standby's takeover, a deployment's gateways bringing back a lost input, an alarm through a wipe or rollback of the base, a gauge's replacement, and any large mesh.
