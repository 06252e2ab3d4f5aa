"""The spans of time whose readings an emulator made up."""

from meshjoin.store.store import Store

EXERCISES = "exercises"  # a key of the state


class Exercises:
    def __init__(self, store: Store) -> None:
        self.is_all = True
        """Only a deployment on the wall clock can have a real mesh."""
        self._store = store
        self._until_ms: dict[int, int] = dict(store.state(EXERCISES) or ())  # by when each began

    def note(self, since_ms: int, now_ms: int) -> None:
        """A gateway has been heard whose mesh has been emulated since then."""
        self._until_ms[since_ms] = max(now_ms, self._until_ms.get(since_ms, 0))

    def touch(self, start_ms: int, end_ms: int) -> bool:
        spans = self._until_ms.items()
        return self.is_all or any(since_ms < end_ms and start_ms <= until_ms for since_ms, until_ms in spans)

    def save(self) -> None:
        if self._until_ms and not self.is_all:
            self._store.put_state(EXERCISES, [*self._until_ms.items()])
