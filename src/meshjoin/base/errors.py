"""What the store raises. They stand apart so that the command line can name them without loading it."""


class StoreError(Exception):
    """The store cannot be used just now, most often because its disk is full. Nothing has changed."""


class StoreUnreachable(StoreError):
    """The store cannot even be read, most often because its server is down."""


class UnreadableStore(Exception):
    """This is not a store that this meshjoin can read. It has been left as it is."""


class LeaseLost(Exception):
    """This base is no longer the active one, or cannot be sure that it is, so it must stop.

    It is no `StoreError`, because nobody may try again: a write that was under way may have been committed.
    """


class Expired(Exception):
    """Retention has removed what was asked for."""


class FleetRefused(Exception):
    """The change to the fleet makes no sense, and nothing has changed."""
