# A restore by hand turns a complete window into an incomplete one for good

**How it showed.** A run was stopped just after a window had been reported complete, and resumed on a backup, as the guide says. No reading was lost.
Yet the window came back with its sources named as `hole` and excluded, and a count of 9 became 0.

**Found by.** An independent check of the promises.

**Cause.** A running node vouches up to the present, as it knows that it has taken no reading since its last tick. Its log did not record that. After a crash the gap
began at the last tick, inside the window, and a gap that ends in a reboot may hide saved readings. The only proof had gone with the store. Any crash of a source within a period of a window's
end did the same, if the store was lost too, or the wave never arrived.

**Fix.** Before a node speaks of a span beyond its last tick, it syncs a *mark* with the span's end (`Log.vouch`). The mark lies one place beyond the next tick's, so a torn tick spares it, and the tick after that
overwrites it. A boot that finds a mark to be the newest record turns it into a blank tick, and so does the first tick after a pause. Anywhere else a mark counts as damage, so it can hide no lost write.
Nothing is guessed: a wipe or rollback takes the mark along with the readings.

Two things stay. A pause that skips a tick, but ends within a period of the mark, still shows as a hole from the tick before. It excludes nobody, so the rows are the same. And a source that has really lost its log
[cannot vouch again](../store/lost-store-takes-back-complete-windows.md).

A source that was asked between a pause and its next tick [still ignored the mark](../store/mark-ignored-after-a-pause.md).

**Test.** `tests/stories/test_base_disk.py::test_a_complete_window_stays_complete_if_all_stop_just_after_it_and_the_store_is_put_back`, and the last five of `tests/node/test_log.py`

**Cost.** One more write and sync of flash for each round or answer in which a source speaks: a third more at the usual rates, spread over the ring. The log is two records shorter, which admission allows for.
No message has changed, but holes begin later. Old logs are read as before.

**Tried and failed.** A blank tick for each word shortens the log by a quarter, or by nine tenths for a slow sensor, and can hide a tick that a pause has skipped. A mark in the next tick's own place is torn with that tick.
