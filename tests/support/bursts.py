"""Links that lose frames in bursts."""

from dataclasses import replace

from tests.support.admission import behind_six_gauges
from tests.support.mesh import Mesh


def in_bursts(warmup_s=240, **air):
    deployment = behind_six_gauges(heard=6).deployment
    settings = replace(deployment.settings, warmup_ms=1000 * warmup_s, duration_ms=1_500_000)
    return Mesh(replace(deployment, settings=settings)).in_air(**{"loss": 0.15, "burst_ms": 3_000} | air)
