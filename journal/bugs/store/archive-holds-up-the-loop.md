# The archive held up the loop in two ways

**Found by.** An independent check, which saw the first once and read the second in the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| Viewers who polled `/archives` on 9,000 nodes slowed an operator's request to 2.5 s | Each request worked out every station's share, on the loop | That is done beside the loop, once for each fetch, and an API process shares the answer among its viewers | `tests/serve/test_archive.py::test_the_shares_are_worked_out_once_for_all_who_poll` |
| `--step 1d` read a whole day's readings from the store in one turn | A piece had to hold whole steps | A step is fetched in pieces of the usual size, and totalled beside the loop | `tests/stories/test_archive.py::test_a_long_step_is_read_in_pieces_and_totalled_only_once_it_is_whole` |

Neither was timed again at full size.

**Cost.** An answer may be a quarter of a second old, unless a change has come since. Each further piece takes a turn or two more.

**No bug.** pandas reads the values as `Decimal`, which it cannot multiply by a float. They are exact on purpose, and files of doubles could not be read in one glob with those that users have. The manual says how to convert them.
