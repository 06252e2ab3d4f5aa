# Shortening an alarm's window left minutes in no window, and a flood there untold

**How it showed.** Windows of ten minutes were replaced by windows of one, just after a flood. Seven minutes were then in no report.

**Found by.** An independent check, on real processes.

**Cause.** A text that begins at once took over by the ends of windows. So the old window that was under way was dropped, though the new text began after its start. The keeper would also have ignored it.

**Fix.** The old text finishes the window that reaches the new one's start, and the verifier demands that. The keeper files it as ending there, like a late revision, so it can raise an alarm but is never among the newest.
To have the new text begin in the past would tell the flood sooner. It was not built, as those windows would be past their deadlines from the start.

**Test.** `tests/stories/test_shortened_windows.py`.

**Cost.** The flood is told only when the old window ends. One that both texts have [was told twice](shortened-alarm-tells-a-flood-twice.md).
