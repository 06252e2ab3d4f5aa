# A window keeps the meaning that it has published

**The problem.** A stored text is planned anew at each start, and the new plan said how old reports were read and how open windows went on. So an upgrade repeated rows, changed old reports, or stopped the base.

**How large it was.** 837 SELECTs, most of them from the tests of three releases, were planned and answered by `fc189c9`, `26dd028` and `a52fd728`. All had one deployment, one set of readings and a window of ten minutes.
`fc189c9` planned 622 of them, and `26dd028` 610. These differences came up against `a52fd728`:

| difference | from | now |
|---|---|---|
| the text is refused | `fc189c9` | an admitted text is spared every newer refusal |
| a plain listing of pairs has become a rolling join | both | its published rows are made again from the report's chunks |
| dates follow the calendar | both | a listing whose published rows are in 1970 goes on so, for that window |
| a listing has become a summary, or the reverse | `fc189c9` | the window keeps its kind, unless a row must be taken back |
| a column has another name or type | `fc189c9` | a listing's revision keeps the published ones |
| an interval beside a date called `ts` was misread | `fc189c9` | these are summaries, and a revision replaces the wrong answer |

**The options.** Only the last was built.

| option | for | against |
|---|---|---|
| Store each text's plan | nothing is planned twice | a plan is Python's objects and DuckDB's meaning. Every old planner and answerer would have to stay, with its bugs |
| A migration notes the last report of each older release | a plain record | `a52fd728` has already upgraded stores without it, and their windows may still be open |
| Close all open windows at an upgrade | simple | breaks "delayed, not lost" |
| Go by what the window has published: its report's kind, its stored answer, or else its chunks | no change of format, and it holds after any chain of upgrades | a second answer where dates differ |

**What it does not cover.** A listing whose only use of a date is in its `WHERE`, and whose published rows are true by both calendars, goes on by the real one. Each of its rows is then true, and comes once.
