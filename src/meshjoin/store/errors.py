"""What the store raises. They stand apart so that the command line can name them without loading it."""


class StoreError(Exception):
    """The store cannot be written, most often because its disk is full. Nothing has changed."""


class UnreadableStore(Exception):
    """The file is not a store of this version."""


class DamagedStore(UnreadableStore):
    """It does not hold what was written to it."""


class UncertainCommit(StoreError):
    """The disk has failed in mid-commit. The store goes on without it, but recovery may not."""


class StoreInUse(StoreError):
    """Another base is running on it."""


class NotActive(StoreError):
    """Of several bases, this one cannot do that now. Nothing has changed."""

    def __init__(self, reason: str, url: str | None = None) -> None:
        super().__init__(reason)
        self.url = url
        """Of the active base's API, if that is known."""


class AwaitsGateway(StoreError):
    """The store may be an old copy, which lacks changes that this one must follow. Nothing has changed."""


class Removed(Exception):
    """What was asked for is older than the store keeps."""
