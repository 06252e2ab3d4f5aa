# Which evidence passes to a query's next text

**Problem.** A change of text, table or fleet gives a query new blocks, and evidence is stored by block. A total of a week outlasts the logs, and a destroyed gauge has none, so evidence that does not pass on is lost.
It passed if the blocks were equal, or across a change of the fleet if the compiled code was. Three independent cases showed changes that alter the code or the fleet's version and nothing that a source computes.

| option | verdict |
|---|---|
| ignore the fleet's version when blocks are compared | fixes one case of three, and two fleets can give one digest |
| compile so that no station affects another's code | every threshold becomes a column with three decimals, in every plan and sum. Stored keys would all change. Not built |
| compare the SQL, and each source's rows of the lookup tables | cannot see that a new `HAVING` changes nothing for a source |
| put each source's values into both blocks, and compare normal forms | chosen (`base/evidence/meaning.py`) |

A number becomes a polynomial in the measured columns, and a comparison is put in lowest terms. So `10 * mm > 655` at one scale equals `mm > 65` at another.
A term may differ by a positive factor, which converts a sum, a least and a greatest exactly. The test is sufficient and not necessary: forms that differ only cost evidence.
Sources with the very same code and values skip it, so it is rarely worked out.

What is inherited is stored under the heir's key. So a start plans only the texts that ran just before, however many changes a window has seen.
The same comparison decides whether a retired source only adds pairs to the others'.

**What does not pass.** The evidence of a source whose own threshold has changed, panes of another length, flags to totals, and whatever rests on a source's partners.
[More differences of form](../bugs/answers/empty-cell-changes-the-plan.md) were bridged later.

Changes that come while a deployment is still reading back its past [lost evidence at first](../bugs/answers/change-during-a-reload-inherits-nothing.md).
