"""What the answer to a change of the fleet says of the queries that no longer fit."""

from meshjoin.base.misfits import Misfits
from meshjoin.serve.host import Host

AWAITED_S = 20.0


def misfits_on(host: Host) -> Misfits | None:
    """None if that is not known in time. The change is made by now, so nothing here may fail its request."""
    try:
        finding = host.call(lambda base, _: base.catalog_api.misfits())
        return finding.result(AWAITED_S)
    except Exception:  # as when the base stops, or is rebuilt for the next change
        return None
