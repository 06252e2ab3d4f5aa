# A retired gauge was left out whole for its partner's gap

**How it showed.** A probe rebooted for 2 s. Later in that window a gauge beside it was retired, and left on. The report excluded the gauge for good, with all its rows, even those with a healthy probe. A listing named it `retired` though nothing of it lacked. So it was beside a partner that was wiped or dead, by digests and by readings.

**Found by.** An independent check, in 5 of its first 12 random records. Seeds 1069 and 3037 of [the combinations](../../decisions/combinations.md) show it too.

**Cause.** A rule: an unsettled pair named the leaver, never its partner, so that the answer for the other pairs could stand. The partner's gap then passed for readings held back by a source that was not named. By digests, the two sets of pairs each found that partner's gaps alone, and if they differed the leaver went. They differ whenever only the leaver could have matched, or only one set can salvage a hole.

**Fix.** The rule is gone. A leaver's pairs name whoever they wait for, by the same code as any other (`base/results/naming.py`), and what is left out of a partner is left out of both sets. A partner's own word for the other pairs, that it has nothing that passes or only these peaks, now serves for the leaver's too. Without that, to name a dead partner would have cost the rest of the answer all that word.

**Test.** `test_a_leaver_is_not_blamed_for_what_its_partner_lacks`, of which 27 of 36 cases failed. The verifier looked only at whom a first report named. It now holds a leaver to every rule for names and gaps, in revisions too. From seed 10,000, half of the combinations retire a source near a partner's fault.

**Cost.** Where only the leaver could have matched a partner, that partner is now named, and its other rows are provisional. No request is added. Time was not measured: only windows with a leaver do more.

**Tried and failed.** The first fix never named a partner whose peaks could not serve the leaver, as in a join of a table with itself, so there the leaver still went. Such a partner's gaps now take in each round of peaks that they touch.

**Not built.** To pass the partners' word to the leaver's key, as its own is. That key outlives a change of the partners' predicate, so their word would have been misread.

**What was left,** and is [mended now](lost-partner-takes-a-leaver.md). As the window ends, the mesh sums a partner's other pairs and drops its digest, and only then is it asked for one for the leaver. If it loses its log in between, and its slices do not cover the window, nobody has what its pairs with the leaver need. That took under a second on a mesh of one hop, and lasts as long as the base or the partner is away. A report leaves out readings by node, so one of the two must go, and the partner cannot be taken out of the sum. Neither remedy was built. To fetch every source's digest and sum again at the base would lose the partner in the leaver's place. To have the mesh hold digests for a leaver would lose nothing, but the plan must then say who has left.
