"""The densest mesh that can be served. See journal/bugs/lateness/dense-mesh-never-settles.md."""

from collections import Counter
from collections.abc import Iterable, Mapping

from meshjoin.deployment import CROWD_FULL_FRAMES, Settings, Station

LEAST_JAM_US = (
    5_000_000  # of air time for a frame from each node. With less, the usual times may serve any deadline
)


def too_crowded(
    stations: Iterable[Station], settings: Settings, links: Mapping[tuple[int, int], float] | None = None
) -> str | None:
    """Why this mesh would jam its own channel, whatever it is asked. Measured `links` stand for the range."""
    radio, present = settings.radio, [each for each in stations if not each.is_absent]
    least_us = max(LEAST_JAM_US, CROWD_FULL_FRAMES * radio.airtime_us(radio.payload_bytes))
    most = max(least_us, 1000 * settings.deadline_ms // 3) // max(radio.usual_airtime_us, 1)
    if len(present) <= most:
        return None
    from scipy.spatial import KDTree  # slow to load, and few meshes get this far

    points = KDTree([(each.x, each.y) for each in present])
    others = points.query_ball_point(points.data, radio.range_m, return_length=True) - 1
    if links is not None:
        heard = Counter(receiver for (_, receiver), delivers in links.items() if delivers)
        others[:] = [heard[each.node] for each in present]
    if (count := int(others.max())) <= most:
        return None
    return (
        f"node {present[others.argmax()].node} has {count:,} others within its radio's range, and at most "
        f"{most:,} can share the channel and report by the deadline. Thin them out, lower range_m, "
        "or lengthen deadline_s"
    )
