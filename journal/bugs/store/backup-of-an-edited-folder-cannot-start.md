# A backup of an edited folder succeeded, and no base could start on it

**How it showed.** A station was added to `deployment/nodes.csv` under a running base. `backup` and `restore` exited with 0, but `serve` refused, and the original file was gone.

**Found by.** An independent check.

**Cause.** Only the store was checked. The folder's other files were copied unread.

**Fix.** A deployment's backup is extracted before it gets its name, and those very files go through what a start does with them: settings, description, marks, key, tokens, credentials and certificates (`backup/trial.py`).
Reading for the same mistake found two more. The log stood in for the store only if the base had stopped, so an old store under a hung base passed. And a store whose log's disk was not mounted passed, where a start refuses. Both copies are now always compared.

**Test.** `tests/backup/test_proof.py::test_a_folder_on_which_no_base_could_start_gives_no_backup`, and the two tests after it.

**Cost.** A folder with a mistake in it gives no backup until that is put right, and nor does one whose log's disk is away. The backup is written out once more, in place of only being read back. Timed alternately, three times each, the medians before and after were 2.3 and 2.9 s for a store of 1 MB, and 14.0 and 14.2 s for 300 MB of random bytes. Both pairs of ranges overlap.

**Tried and failed.** The trial does not open the store as a base does. That would upgrade the copy and make its log, which needs twice the room, and the copy has just been checked row by row.
