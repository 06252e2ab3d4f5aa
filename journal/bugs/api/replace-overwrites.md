# Replace overwrote a colleague, restarted what was stopped, and borrowed the old text's windows

**Problem.** `PUT /queries/{name}` was a submission that ignored what was there. Two operators with the editor
open lost one edit. A query that one had paused or dropped was started again by the other. And until the new
text's first window, the console showed the old text's under the new one's name, with nothing to tell them apart.

**A version is a digest of the text.** `query_id` would not do: a new table changes it, and would spoil every
open draft. A counter would need a column, and a story for rollbacks. With a digest, a text that is changed and
changed back is the same text, which is right, and a request that is repeated is safe. Reports carry it too.

**With no version given,** the choice was between safety and the programs that exist.

| | a stale edit | a program of the last release |
|---|---|---|
| demand `If-Match` always | refused | every one breaks |
| demand it once a query has been replaced | refused | breaks at its second replacement |
| honour it, and have each of our clients send it (chosen) | refused from the console, the Python client and `query show`; at a terminal the difference is shown first | works, and is told the text that it replaced |

A script that never reads the text has no stale copy to defend, and means to overwrite.

**The client first sent the version that it had read last.** So a call of `queries()` between reading and replacing, as a
dashboard makes, hid a colleague's change. To count only `query(name)` would have moved the hole. The client cannot know which
text was edited, so it now keeps the oldest that may have been, until it sends one or is refused. The price is one needless
refusal for a program that did edit the newer text, and gave no `version`. It also sent no version for a query that it had just
seen paused, which overwrote a colleague who resumed and replaced it in that instant. It now refuses that itself.

**A paused query** keeps the new text and stays paused, but only for a caller that gives a version. An older
program took success for a restart, and would go on believing that its alarm runs. So it is refused.

**The console.** A double click on Pause hit Resume, which had taken its place: the second click is now ignored.
On a phone I first only scrolled the panel into view. The browser then kept the tapped button in place while the
panel above it filled, and pushed the heading off the screen again. The panel now lies below the list.
