# A second loss just after a rebuild showed a reader no reports

**How it showed.** The first full run of the tests with the commit log failed in `test_nor_are_many_readers_while_it_commits_and_loses_one_copy_after_another`. That was the test's own
race: a reader had the store rebuilt between the two blows to a file and its `-wal`. But once that was fixed, 17 of 160 runs failed, with 40 at a time on 32 cores.
Thousands of single losses, by two independent checks, had found none of this. To delete a file and move another there is two losses, and a busy reader rebuilds in between.

| cause | what followed | fix |
|---|---|---|
| The read after a rebuild was not checked | an empty list of reports, with no error (16 runs) | every try is checked, up to eight |
| Nothing watched the rebuilt file until it was open | an old copy passed for the new one, and the next commit failed an assertion (1 run) | its inode, size, time and position must be those of the draft |
| A reader connected to a file that had been moved over the store | SQLite cannot see its own process's locks on the shared `-shm`, cut it short, and another thread died of SIGBUS (1 of 240 runs after the first two fixes) | a reader checks the inode between opening the file and reading it |

After all three, 300 of 300 runs passed, with 48 at a time. Each has a test in `tests/store/test_copies.py` that strikes at the very moment, and fails without its fix.

**Independent check.** It found the changed injector as strict, with the same bytes for each seed. Of its 72 second losses, two got through: bytes garbled between connecting and watching. Hence the size and the time above.
It also saw that after eight losses in one rebuild, the notice blames the sound log. Nothing is lost then, and that is left.
