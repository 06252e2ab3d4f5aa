# A partner that was lost as a window ended took a retired gauge out of it

**How it showed.** A gauge was retired during a window of a join's total. A probe beside it reported on that window, and was wiped a moment later. The gauge was `excluded` for good, though it was on and whole.

**Found by.** Reading [the fix before](leaver-is-blamed-for-its-partner.md), which was the third in this family.

**Cause.** A partner's part in one window was taken twice, at two moments: the mesh summed its other pairs, and then the base asked it for a digest for the leaver's. Whatever befell it in between left two accounts of one source, and nothing can be taken out of a sum. Each earlier fix had reconciled one more way in which they differ.

**Fix.** There is one account. The plan's selection names the leavers' partners, and the mesh holds their digests all the way, as it does for a partner in another zone. So the batch that has a partner's sum has its digest too. A join of tuples, whose window can span a retirement only if rounds last over a minute, runs by digests for that window. The hold ends when the last such window has its report.

**Test.** `tests/stories/test_leavers.py::test_nor_for_a_partner_that_is_lost_as_soon_as_the_mesh_has_summed_its_other_pairs`. All 8 cases failed. As an expected failure it asked only that the partner be named in the leaver's place. It now asks for a complete window.

**Cost.** The wire's version is 4, and the gateway protocol's 5. A retirement takes one more edition of the plan for each length of window that it bears on, and saves a request to each partner for each window. A mesh with no leaver sends the same bytes. Admission prices neither.

**Not built.** To mark the partners in a column of the fragment, as zones do. That needs no new record, but takes a bit for each source in each join, and a fragment that changes as the hold ends would not be recognised after a restart.

**What is left.** The old reconciling stays, for a window whose sums were made under a plan that held nothing, as just before an upgrade.
