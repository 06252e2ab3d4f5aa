# A command's exit code said "bad input" for a full disk, and for a file that had been half carried out

**How it showed.** An independent check ran some 80 commands against a live mesh. With the base's disk full, `query drop`
exited with 2. `query replace` of a file with one unknown name replaced the queries before it, left out those after it
without a word, and exited with 2, which promises that nothing has changed.

**Found by.** An independent check.

**Cause.** Only 409 counted as a refusal, and any other failure ended the file.

**Fix.** 507 is a refusal too. After a file's first statement, whatever the base turns away is that statement's
refusal, and the others go on.

**Test.** `tests/serve/test_bad_news.py::test_a_full_disk_is_a_refusal_to_a_command_and_no_mistake_of_its_user`, and the one after it

**Cost.** The Python client raises `Refused` for 507, where it raised its parent `ApiError`.
