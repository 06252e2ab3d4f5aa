# Queries over other queries' reports

**The problem.** A year's work, tried as a flood authority would, needed "rain over 15 minutes, 1, 3 and 24 hours, against thresholds by the soil's wetness". As one query it shipped every reading:
25.1 J/h forecast, against 1.3 for an hourly total. A decaying index and a 30-day total could not be written at all. Yet the base held all that they need, in its own reports.

## Options

Only the last was built. The others were turned down on paper, and have no figures.

| option | outcome |
|---|---|
| a view, expanded into its reader's text | the mesh would plan the whole, so the soil rule still ships readings, and no window outlasts a week |
| more pushdown rules, for nested spans and for decay | one rule for each shape, in the nodes' code |
| a second kind of thing, with its own tables and routes | every interface, export, backup and alarm would have to learn of it |
| a source inside the windows' machinery, beside the evidence | that machinery exists to ask the mesh, and a report that is lacking cannot be asked for |
| **a query with no blocks, answered from committed reports** | no migration, no new route, no frame. The command, the client, the console and the exports needed no change. Chosen |

## The design

- **Its inputs follow from the records** (`base/catalog/inputs.py`): the last text of each name that was confirmed before its first submission. Nothing more is stored, so a restore or a standby cannot disagree.
- **The mesh never sees it.** `Catalog.owing` has only the mesh's texts, and `Catalog.derived` the others. Where stored windows are reopened, its reports are passed over.
- **It follows the store by report number** (`base/derived/runner.py`). One number is saved, with each of its reports: that up to which all have had their effect. The alternative, to answer every incomplete window again at a start, grows with the season while a node is dead.
- **Whatever is absent is named** (`base/derived/basis.py`). An input's window with no answer lacks all its sources. That one rule covers an input that began late, was paused, failed, was refused later or was lost with the store. So the refusal to drop an input is a courtesy, and no answer rests on it.
- **A window reads the windows that end in it,** and not those that lie in it. Then a 15-minute rule can read a 24-hour total. The price is that its readings may begin before it does: `Answerer.reach_ms`.
- **Its own times are a table,** `this_window`. A function would have needed the text to be rewritten, with every error's place moved.
- **Doubt is traced through the inputs' own texts,** by the tracer that alarms had. An input is to it as a `WITH` name, with two more columns that are no keys.
- **An all-clear is examined on readings, as any is.** A complete input is no proof: it may have skipped samples, or a gauge that failed to zero. So the readings behind the window are fetched, and with any missing sample
  each input's windows are answered again, and then the query. That is why an alarm is limited to 24 hours. To call every skipped sample a doubt would have been simpler, and a gauge that skips would never have cleared a 24-hour rule.
- **`verify` takes the inputs' published rows as the truth,** since it judges those against the readings. Five faults that were planted in the base are each found (`tests/verify/test_derived.py`).

## Figures

Radio energy of all nodes in the second and third hours, on generated basins of 68 nodes in a storm, sampled as the generator does. The soil rule is that of the manual.

| seed | an hourly total | the soil rule | ratio |
|---|---|---|---|
| 41 | 0.53 J/h | 1.01 J/h | 1.9 |
| 42 | 0.42 J/h | 0.96 J/h | 2.3 |

On four nodes beside the base, where nothing is merged and nothing idles, it is 136 mJ against 46 in four hours, or 2.94 times. That is the worse run, and the one that the test holds to 3.
All of it is the inputs': with and without readers, each radio spends exactly the same.

One window of 180 days of quarter hours from 70 gauges, which is 1.2 million rows, takes 0.3 to 0.4 s of processor time on a busy machine, of which 0.2 to 0.3 s is in the base's process.
The first after a start took 4.6 s, all in one turn of the loop. So the reports are now read 200 at a time, within the turn's share.

## What went wrong

- A month in the emulator, to test the 30-day total, was stopped after five minutes. Reports that are written straight into a store take ten seconds.
- Hourly tumbling wetness makes the soil rule rest on 24 hours and 45 minutes, so it could not be an alarm. The manual's samples a quarter of each hour.
- A retired gauge was expected to leave the totals at once. Its input goes on counting it for the two minutes that any change takes, and so does the reader.
- An independent check found two wrong answers. An input's columns were matched by position, so a table that was loaded in another order swapped them under a `*`. And an input was known by its words alone, though its own inputs had changed.

## What is left

- If a new table adds or retypes a column of an input, its reader names holes for the earlier windows.
- The swarm draws none. Drawn faults and changes of text, table and fleet were run on 12 seeds of one mesh of four nodes, of which the tests keep six. Floods under drawn faults were not judged against an independent model of the alarms.
- An alarm over more than 24 hours, such as on the index, is refused. It needs the inputs' reports to say which samples they lack, so that no readings are needed. That would also spare the fetch: an all-clear of the soil rule now asks for a day of its catchment's readings, which was not priced.
- A rule with any lookup table must state `covers`. Nothing is proposed for it, and the condition is on a reading and not on an input's row.
- Its joins are not priced, and its share of the base's time is not counted when a query of the mesh is admitted. The status does not warn when it is behind.
- After an outage on the wall clock, one query's windows are answered one after another. Over about a thousand of them may pass their deadline. That was not measured.
- Its inputs are planned again with it, at each start. A store with long windows keeps its readings that much longer, as they go by the earliest start of any window.
- If two histories of the catalog come together, and one has changed an input under a reader whose text is the same in both, the reader reports holes until it is paused and resumed.
- An input cannot take a new text with the same columns while it is read. Storms that are split by dry hours have no example yet.

## The soil rule on 70 nodes

The test of its energy has four nodes. This is 26 hours of a generated basin of 70, sampled each minute, with seed 1,210,001, at `cf50cbc4`. Each was run once.

| queries | radio J | times an hourly total | worst delay |
|---|---|---|---|
| an hourly total of rain | 8.2 | 1 | |
| the soil rule, as in the manual | 28.9 | **3.5, where the aim is 3** | 4.4 s |
| with `wetness` advancing by three hours | 28.9 | 3.5 | |
| with `wetness` in tumbling hours | 22.9 | 2.8 | |

The wrong guess was that a window of 15 minutes in each hour makes the probes speak hourly. The count of frames did not change with the advance, so they seem to send every pane, even one that lies in no window.
To skip those would be the cure. The manual's example is unchanged, and names the cheaper form.
