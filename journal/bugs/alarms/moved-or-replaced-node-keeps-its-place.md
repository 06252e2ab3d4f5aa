# A node that was moved or replaced kept its place

**How it showed.** Moving a gauge that has no name cleared its flood. With `place = node`, a replaced gauge's alarm stayed open beside its successor's.

**Found by.** An independent check, as leads. Stories then showed both.

**Cause.** A place was another only if both its name and its position had changed. And for about two minutes after a move, the old version still reports, on readings from the new spot. That cleared a named gauge too.
A retired node's own place can never be examined, and nothing handed its alarm on.

**Fix.** A node with no name is elsewhere once it has moved by over 50 m. No window after a move is quiet under the version from before it. A retired node's alarm is withdrawn once another node on its spot has one.

**Test.** The last tests of `tests/stories/test_believed_readings.py`.

**Cost.** A corrected position delays an all-clear by about two minutes.

**Left.** If the successor is dry, the old alarm stays unknown (`replaced-nodes-alarm-stays`). A rule by station has no such trouble.
