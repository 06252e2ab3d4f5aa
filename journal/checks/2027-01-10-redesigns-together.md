# The redesigns together

Ties, imports, all-clears, epochs, the gateways' journal, the shelf, the pooled emulator and the sampled radio were built side by side. The whole suite was first run on them together at `496aa22b`: 7,721 passed, 46 failed as expected, and three failed.

| failure | cause | fix |
|---|---|---|
| the compiled build was never used | It had gained `listening`, which the command loads before it looks for a build. Nothing says so: runs are only slower. That in turn hid a crash of the compiled MAC | It is left out, and the build's test plays a sampled trial |
| the API broke its description | Contradictory thresholds got 422, but no schema can state a rule between fields | They get 409, as other unfit rules do |
| a digest's test hung | A flood that is learnt late was raised and cleared in one commit. The all-clear is now a later one, so the raising can be sent alone, and the all-clear then waits for the next digest | The test holds the courier between the two, and asserts the same |

An independent reading found that test as strict as before. It found two holes in the check that was put back into the swarm's model of alarms, and both are closed.
It also found that the reader in the drill of lost disks excuses windows up to the latest time of any query, and not its own query's. So that drill's "no window missed" is weaker than it reads. It has since been made exact, and [the hundred losses run again](../decisions/changes-by-name.md#the-drill).

The new fixture of `66b8218` showed that its API gave `mildest_severity`, which `cdc81c10` dropped. No page had named it, so the upgrade test passes over that field.

## The code did not shrink

| lines | before | aim | now | why |
|---|---|---|---|---|
| ties | 1,823 | 450 | 700 | window functions, `ASOF` and `NEAREST` were not in the aim |
| alarms | 2,412 | 1,600 | 3,380 | fetching evidence, tracing sources, and guessing when a reading is off its table |
| imports | 2,288 | 1,600 | 3,190 | with no confirmation, a proposal must be as careful as the guesses were |
| lost stores | 1,565 | less | 1,700 | the journal is new, and runs still keep their own copy of the catalog |

Only the ties stopped guessing. The alarms' remaining false all-clears all come from inferring a table's range from the SQL, and each of two fixes failed on the next fresh inputs. The next design should have the rule or the table state its range.

## Doubts with no test, and no line among the known issues

Each decision's entry has its own. These are the ones that could mislead a user, or that no entry has.

- After a late replay of the journal, an export can hold two texts' reports on one window.
- A gateway that stays away, in an abandoned history, through 200 removals of users may bring one back.
- A snapshot that loses under five seconds of reports, or returns with every wire cut, is not announced on the broker.
- After a run's wipe, windows that were incomplete are named as lost and never revised. So a flood at a gauge that was cut off then is not raised. That has since been [reproduced, and is a limit](../bugs/store/lost-store-takes-back-complete-windows.md#a-wipe-ends-revisions).
- One change to the catalog before the newest journal comes sets all its saved changes aside. That is as designed, but with busy writers it happened in 4 of 8 losses.
- Seed 7700022, with `--gateways`, had a query refused for the base's memory. It is not traced, and was not run on the release.
- A formed start of 3,000 pooled nodes broke the energy budget, with 90 days. It is not traced.
- Admission does not price the sorting that breaks ties, so a window function over tens of millions of pairs may overrun, openly.
- `chaos` on the sampled radio was run before the brakes. The brakes were measured before alarms asked for evidence.
- `Dossier.tellings` and `Ledger.gaps` have no user left, and `influence.py` repeats what `tracing.py` does.
