# A summary that `fc189c9` left incomplete could stay so

**How it showed.** A total lacks one gauge when its store is upgraded. That gauge returns after the others' logs have wrapped. The window keeps its published, provisional total, and never gains the gauge's part.

**Found by.** Reading. The manual admitted it.

**Cause.** That release did not record which plan its evidence was gathered for. So the others' part must be proved again from their logs, which no longer have it.

**Fix.** See the end. At first there was none: no rule can call such a window complete: a store whose text was planned rightly, and one whose text was planned with another condition, can hold the same evidence while their true totals differ.

**Test.** `tests/upgrade/test_early_evidence.py`

**Cost.** Such a window stays `incomplete`, and says so. Only stores from before `26dd028` have any.

**Tried and failed.** [Three ways of trusting that evidence](evidence-vouches-for-another-plan.md) were built earlier, and each gave a wrong total that was marked complete. 

A fourth way was to add the returning gauge to the unproved totals, and only call the rows provisional. It was tried on the test's store, by giving that evidence its present key. With a text that the old release planned rightly, that gives the true 81.0. With one that it planned too narrowly it gives 27.0 for the same 81.0, and names no gap and no excluded node. Even a provisional row must be exact over all that its report does not leave out, so it was not kept.

A fifth way has [served for `a52fd728`](upgrade-voids-a-totals-panes.md): to go on planning an old text as its release did. There the digests in the evidence prove that the old rules have been kept faithfully. Here nothing would.
Of 300 drawn texts, `fc189c9` planned 23 otherwise than those rules do, and its evidence for the 23 looks just like that for the rest. It would take that release's whole planner, with the errors that have since been mended.

**It is no limit of every design.** It was once listed as one, since the store does not say which plan was used. But it has the text, from which that release's planner would tell. So the two stores differ, and the 277 texts that were planned rightly could be completed.

**Weighed again, and left.** To trust old evidence only where the old plan has one fragment that could have produced it would be sound, unless the plan has dropped fragments, which it does not record. It would not help a store with two such texts, as the test's has.
The window says truly what it lacks, no stored reading is lost, and the others' logs must already have wrapped when the store is upgraded, or do so before they can be asked.

**Mended, by the text.** The store has the text, and for most texts the old planner and today's old rules give one block. `base/early_evidence.py` says which: one `SELECT` over inner joins, built from a short list of parts.
Their evidence is stored again under the block's digest, once. Nothing is guessed from the mesh's plan, which is what the first three ways did.

The list was held against the real `fc189c9`, by planning drawn texts with both and comparing the blocks. Some names were left bare, shadowed by an item's alias, or grouped by position.

| the list | plain texts | with other blocks |
|---|---|---|
| arithmetic, comparisons and aggregates, over any inner joins | 396 | 14 |
| and no pairs that are chosen through an item's alias or a third table | 1,607 | 0 |
| and `CASE`, `coalesce`, `LIKE`, `IS`, `FILTER` and division | 1,173 | 0 |

Dates, intervals, casts, subqueries and `GROUP BY ALL` are left out by reading the commits in between. One thing only reading showed: when its sandbox failed, that release gave even a plain text a wider block, with no summary. So the way that the evidence says it ran must fit today's block too.

**What remains** is the limit `early-evidence-of-an-odd-text`. Its proof is for a text that was misread: what the wrong condition kept at home is nowhere. It does not reach a text that is off the list and was planned rightly.
For those the old planner could still tell, and that is 3,300 lines with their errors. Nothing short of it can part them from the misread ones. They are the known issue `odd-early-summary-stays-incomplete`.
