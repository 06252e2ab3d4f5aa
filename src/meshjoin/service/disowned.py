"""The numbers that the latest starts have passed over. Clients discard any reports that have them.

A better copy of the store may turn up later, and hold those reports behind every cursor. So the numbers are
left with the gateways, and a store that has any of them publishes its reports again from there.
"""

from collections.abc import Iterable, Sequence

from meshjoin.serve.bookmark import merged
from meshjoin.store.renumbering import RENUMBERED
from meshjoin.store.store import Store

DISOWNED = "disowned numbers"  # a key of the state
MOST_AGAIN = 50_000  # reports. They hold the loop for about 10 s, and new windows wait behind them


def unused_numbers(store: Store) -> tuple[int, int]:
    """At a start: the first and the last that its next report passes over."""
    return store.last_report + 1, store.next_report - 1


def disown(store: Store, spans: Iterable[Sequence[int]]) -> bool:
    """Returns whether reports have got new numbers. Raises StoreError, and then nothing has changed."""
    known = merged(store.state(DISOWNED) or ())
    new = [(a, b) for a, b in spans if a <= b and not any(first <= a and b <= last for first, last in known)]
    if not new:
        return False
    sql = "SELECT 1 FROM reports WHERE report BETWEEN ? AND ? LIMIT 1"
    held = store.read(lambda db: [span for span in new if db.execute(sql, span).fetchone()])
    with store.transaction():
        store.put_state(DISOWNED, both := merged([*known, *new]))
        if held:
            store.skip_to(both[-1][1])
            _publish_again(store, min(held)[0] - 1)
    return bool(held)


def _publish_again(store: Store, after: int) -> None:
    sql = "SELECT report FROM reports WHERE report > ? ORDER BY report DESC LIMIT 1 OFFSET ?"
    if left := store.read(lambda db: db.execute(sql, [after, MOST_AGAIN]).fetchone()):
        store.add_notice(
            f"Clients have discarded the reports from {after + 1} to {left[0]}, which this store holds. "
            f"They are too many to send again: have each client go on from {after}"
        )
        after = left[0]
    store.put_state(RENUMBERED, (after + 1, store.last_report))
    store.publish_again(after)
