# The field's words, with one meaning for each

## The problem

The code had a private vocabulary, and some words had several meanings. `station` stood 4,300 times in the source and tests: for a place with sensors, and for an integer that indexes the base's arrays.
`probe` was a soil sensor and a test of a node. The glossary had to say that the code called things by other names than the manual did.

## What was renamed

All but the last row landed in one step, `cd8fc789`, while no other branch was open.

| was | is | the old word still means |
|---|---|---|
| station, for an integer | index | a place with sensors |
| text, of a query | version | a string, such as the SQL's wording |
| page, of a flooded request | segment | a page of the API, of flash or of SQLite |
| place, in a list | position | what an alarm is about |
| positions, of nodes | coordinates | |
| probe, of a node | ping | a soil sensor |
| spell, harsh air | burst of loss, bursty links. An alarm has episodes | |
| mend | repair | |
| `Desk`, `Dossier`, `Examiner`, `Shelf` | `CatalogApi`, `Evidence`, `CompletenessCheck`, evicted windows | a flood desk; to shelve an alarm |
| epoch, of a gateway's session or a seal | generation; second | the reports between two losses |
| `Archive`, the reader of the store | `Published` | the users' Parquet archive |

## How

A search and replace could not tell the meanings apart, since one function often had both. So a script resolved each name to its scope, and took its type from mypy. It renamed `station` only where no use in that scope was a `Station`, and `text` only where none was a string.
It refused a scope that already had the new name, which happened twice. Attributes went by the type of their owner. A named tuple cannot have a field `index`, so those are `node_index`.

**Wrong guess: that mypy and the quick tests would catch every slip.** Mypy saw one class that was renamed for having the same name as another. It could not see the source code that `query/kernels.py` writes as a string, but the quick tests did.
Neither saw an attribute of a value of type `Any` in the swarm, nor one in the emulator's further gateways, nor two names in slow tests. Those were broken for ten to forty-five minutes.
The last two were found by searching the tests for names that the source no longer defines, and by mypy over the tests with `--check-untyped-defs`. Run those, and one trial of the swarm, before a rename lands.

## What was not renamed, and why

| | |
|---|---|
| stored keys, such as `harsh air`, `shelf` and `last text by old rules`; `[air]` in a scenario; fields of the API | Old stores, scenarios and clients must go on working, and a migration would buy a reader nothing |
| a key bulletin's pages | It is the usual word in dissemination over the air |
| to page someone, and the `pages` of an alarm's verdict | It is the usual word, and the key is stored |
| decimal places; to place a join | Both are the usual words |
| variables named `archive` that hold a `Published` | The word stood on 679 lines, many in untyped tests where it may mean either. It was left rather than risk a second step while branches were open |
| `stations` for a count of nodes; "station" in a docstring about a set of indexes | They read rightly |
| `Text` in the verifier | It joins the versions that have the same SQL, so it is not a version |
| the names of most tests | The journal cites them |
| some `place` and `text` in scopes that the script could not type | Left for whoever next changes those files |

## The structure, afterwards

- **Long modules.** Six had over 500 lines. The catalog gave up its planning and its entries, the store's reader its reports, the node its news of health, and `fragments` its partners and its check of a plan. `Store` and `Evidence` are each one job, so only helpers left them.
  `node/program.py` still had 509 lines: what is left all shares the node's timers.
- **Backups** imported the emulator, for what only a run needs. They now take a kind of folder, and the emulator supplies a run's.
- **Repeats.** A search for runs of five alike lines gave 149 pairs. Those that were read among the first 50 were signatures, lists of fields or migrations, but for the client's abstract methods, which five files declared. A search for functions with equal bodies gave two pairs of one or two lines, which stay.
- **Installs** from a wheel and from a git URL each ran 16 nodes, served all 49 files of the console and verified, at `9de08c02`. They take newer libraries than `constraints.txt` pins, and the newest FastAPI warned at each start. That is fixed.
- **Docstrings.** About 330 functions' began with a word such as "Unless" or "As". 161 now begin with what the function does.
