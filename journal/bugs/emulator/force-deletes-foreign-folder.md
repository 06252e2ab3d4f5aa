# `--force` deleted folders and files that no run had written

**How it showed.** An independent check lost a folder of another tool, which had a `run.json`, and a scenario that lay inside
a run's folder.

**Found by.** An independent check.

**Cause.** Any folder with a file of that name was removed whole.

**Fix.** `run.json` must hold a run's keys, and every name in the folder must be one that a run writes. Otherwise nothing is
deleted.

**Test.** `tests/emulator/test_run_folder.py::test_a_folder_with_the_run_json_of_another_tool_is_left_alone` and the one
after it

**Cost.** Notes that are kept in a run's folder must be moved out before it can be replaced.

**Independent check.** Names were matched too loosely, and subfolders not at all: a backup called `base.sqlite-monday`, an `mqtt.conf` and a file saved in `rows/` were still deleted. With `--out .` or a link, `--force` failed, in the first case after deleting everything. Every path is now matched, and the folder is emptied, with `run.json` last (`test_a_run_is_replaced_whatever_name_its_folder_goes_by`).

A Parquet file that a user had saved in `rows/` or `readings/` was still deleted, and `--resume` removed all of `rows/`. Now a file there is the run's own
only if it is named after a query in `queries.json` or a table in `run.json`, and the names of backups and node files must be numbers
(`test_a_parquet_file_that_was_saved_among_the_rows_is_left_alone` and the two after it). `run.json` has gained `tables`.
