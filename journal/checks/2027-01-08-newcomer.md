# A newcomer follows the manual

An independent check, by a model that had not seen the project, began at the README. It had a first result of its own query after 2 min 24 s. It then tried a deployment, an import and a restore.

| where it stumbled | what changed |
|---|---|
| the page on gateways had no install step, and never added or watched a query | it has both, and says what `constraints.txt` is for |
| six minutes of `Windows 0 reported` under `serve` | the page gives the warm-up |
| after `simulate`, `query watch` fails, and the rows have no window's time | the page on importing joins them to `reports.parquet` |
| after a clean restore, `status` read like damage, with times such as 51,773 s | the notices give dates, say what to do, and say that a missing log is normal then |
| `serve`, with its output redirected, said to use "a token from api.json" | the pages say which |
| 442 `unknown` sensors in a healthy demo | `status` says why |
| report numbers such as `#51369351025` looked corrupt | the page on reports explains them |
| `query watch` on a demo that had ended printed nothing, for ever | it says so, and ends |

`restore` could have made the log itself, and so left no notice. That was not chosen: making a log upgrades the store, and a restore must give a folder back in the version that it had.

The changed pages have not been tried by a second newcomer.
