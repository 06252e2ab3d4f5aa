"""The numbers that the latest starts have passed over. Clients discard any reports that have them.

A better copy of the store may turn up later, and hold those reports behind every cursor. So the numbers are
left with the gateways, and a store that has any of them publishes its reports again from there.
"""

from collections.abc import Iterable, Sequence

from meshjoin.serve.bookmark import merged
from meshjoin.store.store import Store

DISOWNED = "disowned numbers"  # a key of the state


def unused_numbers(store: Store) -> tuple[int, int]:
    """At a start: the first and the last that its next report passes over."""
    return store.last_report + 1, store.next_report - 1


def disown(store: Store, spans: Iterable[Sequence[int]]) -> bool:
    """Returns whether reports have got new numbers. Raises StoreError, and then nothing has changed."""
    known = merged(store.state(DISOWNED) or ())
    if (both := merged([*known, *(span for span in spans if span[0] <= span[1])])) == known:
        return False
    sql = "SELECT 1 FROM reports WHERE report BETWEEN ? AND ? LIMIT 1"
    held = store.read(lambda db: [span for span in both if db.execute(sql, span).fetchone()])
    with store.transaction():
        store.put_state(DISOWNED, both)
        if held:
            store.skip_to(both[-1][1])
            store.publish_again(held[0][0] - 1)
    return bool(held)
