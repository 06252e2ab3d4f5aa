# A Python file in the working folder was run by processes that hold the key and the tokens

**How it showed.** With a `numpy.py` in the folder where `meshjoin run` was typed, the base's process executed it.

**Found by.** The audit of `fc189c9`.

**Cause.** `python -m` and the `python -c` of `multiprocessing` put the working folder first on the import path. Ray does the
same for every worker, with the folder of the process that joins it.

**Fix.** The medium's children start with `-P`, as the sandbox already did. The command sets `PYTHONSAFEPATH` for all that
descend from it, such as the pools of `swarm` and `bench`. Ray is joined from `/`. Python's own rule still applies to a
process that its user starts with `-m` and without `-P`, and to `ray start`.

**Test.** `tests/cli/test_working_folder.py::test_the_processes_of_a_run_import_nothing_from_the_working_folder`,
`::test_nor_do_those_of_a_swarm`, and
`tests/emulator/cluster/test_fleet.py::test_no_worker_imports_from_the_folder_in_which_the_command_was_typed`

**Cost.** None.

**Independent check.** The tests still pass without `-P`, since `PYTHONSAFEPATH` alone covers the command. `-P` matters only to a program that calls the driver itself, and now has a test of its own: `test_nor_do_the_children_of_a_program_that_uses_the_package_without_the_command`.
