# The third redesigns together

Headroom, marks, the archive, rehearsal, the census, invitations, patience on bursty links, turns, a season's changes and health by news were built side by side on `920ef767`.
The whole suite was first run on them at `7b968ed4`. All 51 large saved trials held, now with the product's own alarms. Three tests failed: two lacked a value for a new route, and one met a connection that had been left open.

## On fresh seeds, at `8c806efa`

| | |
|---|---|
| `swarm --floods`, 500 from 9910001 | all held |
| `swarm --desk`, 227 from 1100001, where the aim is 500 | no wrong row. In 1100105 a drawn join of three tables was refused for the base's time. So it is with no marks, and at `920ef767` |
| `swarm --sampled --drift`, 33 from 51000 | all held, with invitations. They draw no change of key |
| tarrow and totals-chaos, seed 303, by the referee | every promise held, with 570 and 240 days |

## Where each aim stands

| aim | | the obstacle |
|---|---|---|
| 1% of window ends late | [13.7% on twelve unseen hard seeds, from 8.3%](../decisions/census.md#on-unseen-seeds). Ten had none, before and after | After a lost store the tree waits for hellos, which wait behind rounds that have no tree |
| 10,000 nodes on the wall clock | [missed](province-with-three-bases.md). A tape's damaged round fell from 15.9 s to 10.1, but the real process takes 33 | Not profiled. There are no cells |
| days | `heavy` 413 for 480, `gales` 161 for 180, `border` 254 for 300, `gusty` 308 for 430 | See [turns](../decisions/turns.md), [bursts](../decisions/bursts.md) and [proxies](../decisions/proxy.md) |
| the field | [chaos-field is under 1%](../decisions/invitations.md#results), and tarrow-field lasts 346 to 363 days for 350 | With thefts, 7 of 38 drawn trials were late |
| less code for alarms, and for lost stores | 5,841 lines for 3,483, and about 2,000 for 1,565 | Either would mean withdrawing promises |
| a manual of 50,000 words | 74,000, from 86,000 | The list of promises alone has over 12,000 |

**The census is not shown to be a gain.** It was kept since the ten unseen trials that were on time waited less, and the saved trials hold with it. But the sums of late ends are worse on both the screening seeds and the unseen ones, and repair has more rules than before.
Lay the first tree sooner, and measure again. If it still does not win, take it out.

## Doubts with no test, and no line among the known issues

Each decision's entry has its own. These could mislead a user, or are in no other entry.

- A new query can move a short hopping join to the base in mid-window, which then is late.
- The base stores expired marks again. On a store that has silently gone back, that could overrule newer marks at a gateway that comes over ten minutes later.
- Readings that were taken under a false time keep their stamps, and after a long outage [can displace true ones](../decisions/false-times-and-the-log.md#limits).
- With its plan charged to RAM, `cloudburst-tight` lasts 360 days and not 410. What that costs `province`, which has 4.6 KB left, was not measured.
- `verify` excuses a deployment's base that has lost commits by its own fault. Only one test forbids that.
- The swarm's rules on unusual SQL state `covers`, since a saved trial has a true band. The default is tried on that SQL only without faults.
- The limit `early-evidence-of-an-odd-text` is proved only for texts that were misread. Other odd texts stay incomplete too.
- On bursty links, an alarm cleared over 180 s late in five runs with settings that were rejected. It was not traced.
- An archive has not been tried through a failover, nor judged under drift. `meshjoin-port.service` has not run under systemd.
- The exit code of `fault crash 0`, the wait of `explain` for a base that is starting, and the height of the list of queries were changed with no test.
- Of the smaller faults, these are left: a page at the printed address after `--resume`, a young mesh's 24-hour alarm, and a lookup table's fourth decimal place.
