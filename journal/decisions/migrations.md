# Everything that is stored has a version and numbered migrations

**The problem.** A run that `fc189c9` had stopped was refused by `26dd028`: the store had gone from version 2 to 4, and nothing migrated it. Behind that lay more.
The run folder and the flash had no version. `resume.log` was `marshal`, which belongs to one version of Python. The scenario's fingerprint hashed `repr()`, so one new setting would have blocked every resume.

Comparing the two commits showed what a change of the schema alone would have missed: stored answers had gained a checksum, the log its framing, each flash record its lap, and tables were read by other rules.
So the fixtures are real. Each commit ran a small scenario with four queries, a table load, a question and two partitions, until its logs had wrapped, and was killed. The test resumes that, compares all that the API gave before, and verifies the end.

## The store

One file for each version, and all steps in one transaction.

| choice | for | against |
|---|---|---|
| a new store runs every migration | the schema is written once | nobody can read today's schema anywhere |
| **a new store is made from `SCHEMA`**, and a test compares it with a migrated one | it can be read | two edits for a change |

The version is the number of the last file, so there is no constant to forget. Two files with one number fail at import. That happened within a quarter of an hour, between two branches, and was found at once.
The runner checks the checksums first and renews them last. If it only renewed them, a migration would turn damage into truth. `executescript` commits, so a script is split into statements.

The first version of step 4 forgot the answers' checksums, and its test on a hand-made store passed. That is the case for real fixtures.

A made-up store of version 2 with a million reports, 143 MB, took 24 s on one busy core, and its file grew to 223 MB. A season of 40 queries has 20 million, so expect eight minutes.

Two later finds were both of an old store that turns up after the upgrade. A `rollback` to a moment before it ended the run, and a finished run's reports could not be sent to a broker. Each now upgrades the store, and has a test on the real fixtures.

## The run folder

A folder is many files, so there is no transaction. The first idea was steps that are safe to repeat, each telling by its contents whether a file had been converted. Every later author would have had to get that right.
Instead a step writes into a draft folder, which is renamed when it is whole, and its files are then moved with `run.json` last. The test kills an upgrade at every rename.

**The fingerprint.**

| choice | |
|---|---|
| hash the files | survives new settings, but a change in how they are read would change published rows unseen |
| list the fields that count | [failed before](../bugs/emulator/resume-edited-scenario.md): what is left out can be edited |
| **hash values by name, passing over defaults** | a new setting counts once it is set. A change of a default would go unseen, so a test pins them all |

That still breaks when the rules for reading tables change, as they had twice, and did again that day. Each time, the reader had gained a flag for old runs. Now a run keeps its stations and tables as it read them, and uses that copy while the files are unchanged.
The three old sets of rules are frozen in one module that only migrations import, and the flag has gone from the reader.

**The log** is MessagePack, which Ray had already brought in. JSON has no bytes and no integer keys. Lists are marked apart from tuples, since restored state is compared with fresh state.
Most of its growth was every node's accounts, written whole each 10 s. Now only those that changed are written. On 13 minutes of `tarrow` after warm-up, with the same entries encoded each way:

| | MB an hour |
|---|---|
| `marshal` | 19.6 |
| MessagePack alone | 12.8 |
| and only the accounts that changed | 9.0 |

Of that, 3.5 is accounts, 2.9 saved readings and 2.1 frames. So it still grows, and a resume still reads it all. To end that, the run's two long records would have to be kept in closed parts, and not rebuilt from the log. That was not built.

## Flash

The version is a label after the last cell. Inside the cells it would have moved the ring, and so changed how long a log lasts, and the traffic. In `run.json` it would not have followed a chip that comes home from another machine.
The one migration gives laps to a ring that had wrapped. Without it, everything behind the newest record counts as damaged. The history that a `rollback` goes back to is not converted, so such a fault just after an upgrade from `fc189c9` finds a hole, never a wrong reading.
