# What is still open in logs and stamps

**Found by** an independent check of what only the journal or a side page admitted. These were weighed by reading, and no fix was built. Each has a test that is expected to fail.

| name | the cause | why it is open |
|---|---|---|
| `undated-life-with-no-past` | A new or wiped node's first life has no dated record before it | Nothing on the node bounds when that life was. The base's last word of a wiped node would, but it looks just like the word of [a life that was dated and rolled back](../../decisions/undated-lives.md). The node is named as a `hole` |
| `stamps-fall` | A wipe takes the only record of how far ahead the last life's stamps were | The base knows, and a verdict could carry it. But the node would have to keep its readings undated until the base had answered, after every wipe and first boot |
| `doubts-grow` | Nothing removes a row of the store's `doubts` | To remove them with the reports is wrong twice. A question outlasts the span that it asked about, and reads its doubts there. And the archive's files state no doubt, so for an archived reading that row is the only record |
| `outage-hides-a-false-time` | Two histories leave one flash | A verdict does not part them, since the base hears neither a node with a false time nor one that is cut off |

The manual also said that damage passes a record's checksum once in 2^24 times. It has been 2^23 since records could be behind. [Records that stand apart](undated-life-is-overwritten.md) were marked in the doubt's bits so as not to weaken it further.
