# Checks

| entry | what it found | what the fix cost |
|---|---|---|
| [drawn-workloads](drawn-workloads.md) | Of 260 drawn workloads, four that were admitted broke a promise | None. |
| [trials-of-the-audit](trials-of-the-audit.md) | Of the nine large seeds that were late at `fc189c9`, seven still are | The suite takes several minutes longer. |
