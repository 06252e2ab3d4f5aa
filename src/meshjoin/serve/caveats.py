"""What the answer to a change says of the alarms that it bears on."""

from collections.abc import Collection

from meshjoin.serve.alarms import warnings
from meshjoin.serve.backend import Backend


def caveats(backend: Backend, queries: Collection[str]) -> str | None:
    """Of those that are alarms: the sources that they cannot watch, and what clears them."""
    unwatched = backend.host.call(lambda base, _: base.alarms.unwatched())
    return warnings(*(say() for name, say in unwatched.items() if name in queries))
