# Replacing `wet` by `Wet` silenced its stream

**How it showed.** The query ran and had rows, and its stream and its list of reports stayed empty. So would its MQTT
topic have.

**Found by.** The audit of `fc189c9`.

**Cause.** The catalog compares names without case. Reports carried the new text's spelling, and filters and topics
compared it exactly.

**Fix.** A name keeps one spelling: a text that spells it otherwise is refused, with the spelling to use. To correct it
in silence would not outlast a wipe of the store, after which only the newest text is submitted again. Filters on
reports ignore case, as the other requests do.

**Test.** `tests/serve/routes/test_names.py::test_a_name_cannot_be_spelt_anew_behind_its_clients_backs`

**Cost.** A name cannot be used again in another case, even after a drop.

**Independent check.** On a live mesh, other spellings were tried while the query ran, after a pause and after a drop, also in quotes, as were letters that fold to ASCII. All were refused, and a watch in capitals got the reports.
