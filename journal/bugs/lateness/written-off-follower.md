# A probe that returned in silence was named in first reports for up to 200 s

**How it showed.** A probe with an hourly total slept for 28 minutes, and missed its gauge's call to wake. After its return, up to four flood windows went out without it, within 12 s of their end.

**Found by.** An independent attack on [the mend for hourly sources](hourly-source-written-off.md).

**Cause.** Any source that the current plan had speak by itself was written off after 22 minutes, as it would announce its return. That is untrue if it speaks only once an hour,
or if it was lost before that plan came out.

**Fix.** A source is written off only if the plan that it holds has it speak in every round: it has spoken since it became such a lead, or it was an awake follower, or it has never joined the mesh.
Any other is probed in each round whose window needs it, as a dormant one always was.

**Test.** `tests/stories/test_silent_returns.py::test_a_follower_with_an_hourly_total_is_not_named_once_it_is_back`, and the story after it.

**Cost.** Such a source, if it is dead for good, costs one probe (about 17 mJ at three hops) in every round whose window needs it, and that window's report waits for the probe.

**Tried and failed.** Nothing. A base that restarts does not know which plan an absent lead holds, and assumes the current one. If that is wrong, the lead is found by the backlog, within 200 s.
