# A console of plain files

**Problem.** It must work offline, stay smooth with 1,000 nodes, and never let a partial result pass
for a whole one.

**Chosen.** Static ES modules that use only the public API, so there is no build step, and whatever the
console can do a script can too. NiceGUI was not tried: it keeps each tab's state in the server, which
here is the base's process and may be killed at any moment. One module, `windows.js`, decides what may
be said of a result. "No matches" needs a complete window that is also recent, and a base that answers.

**Measured**, dragging the map of 900 nodes in headless Chromium without a GPU, on a busy machine:

| redrawn in each frame | time for a frame |
|---|---|
| the map and every panel | 44 ms |
| the map alone | 18 ms, where 16.7 is the display's limit |

**What failed.** The emulator's fields were made anew when the action changed. The browser test once
cut off the wrong node, which fits text typed in that instant being lost. The fields now keep their place.
