# One column's flag dropped the others' values

**How it showed.** With `--drop-flag bad`, a bad `temp_qc_flag` took the rain of its line with it.

**Found by.** An independent check of the clients and connectors.

**Cause.** The name was taken to be of a column `temp_qc`, and a flag whose column was not found applied to all. So did that of a column with a capital which `--column` left out.

**Fix.** The words for a flag are taken off one by one until a column fits. If none does, and there are several, the import stops at the first value that it would drop.

**Test.** `tests/scenario/test_import_doubts.py::test_a_flag_of_several_words_spares_the_other_columns`

**Cost.** To drop whole lines by a column such as `logger_status`, it must be renamed.
