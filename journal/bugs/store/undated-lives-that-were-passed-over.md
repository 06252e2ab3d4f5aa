# Lives without the time that were still never dated

**Found by** [an independent check](../../checks/2027-01-10-fixes-to-logs-and-changes.md) of [the fix that dates them](../../decisions/undated-lives.md). Each loss was named as a `hole`.

## Fixed

| case | how it showed | the cause | the fix |
|---|---|---|---|
| `older-undated-life-is-called-a-hole` | With the base out of reach, a gauge had two such lives, and the time from a neighbour between them. None of the earlier one's 20 wet readings was joined | The node held back only the newest hole. The older went out as a `Hole`, which is final, so no request brought its verdict | It holds back every hole from the oldest waiting life on. The verdicts still come one at a time |
| `fast-crystal-loses-a-long-undated-life` | Five gauges with 500 ppm of drift logged for six hours between two reboots of a second. One never dated that life | Its crystal had gained more than the outages took, so the slack was negative, and the run was passed over | Such a run is measured again as if its crystal had been the fastest. The doubt already allowed twice that drift |

**The tests** are `test_so_are_those_of_an_earlier_such_life_with_a_dated_one_between` in `tests/stories/test_undated_lives.py`,
and `test_so_is_one_whose_crystal_gained_more_than_the_outages_took` in `tests/node/test_timed.py`.

**What it cost.** A node that has such a life reads back its whole log once more when it gets the time. A true hole between two such lives is stated after the verdicts. No frame or format changes.

## Open

These were shown in virtual time only, and no fix was built. Each has a test that is expected to fail.

| name | the cause | why it is open |
|---|---|---|
| `undated-life-after-a-rollback` | The life began with a rollback to before the node was cut off. The base has word of what the rollback took, which lies in the span, so it refuses | That looks like the word of a life that was dated and then rolled back. To part them, the base would have to compare the readings |
| `undated-life-does-not-fit` | The life before was stamped ahead by more than the outages took, after days cut off. The slack is negative at any rate of the crystal | Stamps must rise, so the life would have to be squeezed by seconds, which inflates a short one's rates |
