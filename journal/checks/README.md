# Checks

| entry | what it found | what the fix cost |
|---|---|---|
| [drawn-workloads](drawn-workloads.md) | Of 260 drawn workloads, four that were admitted broke a promise | None. |
| [trials-of-the-audit](trials-of-the-audit.md) | Of the nine large seeds that were late at `fc189c9`, seven still are | The suite takes several minutes longer. |
| [2027-01-05](2027-01-05.md), [2027-01-06](2027-01-06.md) | Records of clients under faults, held against each promise, and reviews of changed tests | |
| [2027-01-08-answers](2027-01-08-answers.md) | Gaps and changed tables held in 213 drawn runs. The importer misread eight kinds of file, and three kinds of tie were admitted | Those files are refused, or read rightly. |
