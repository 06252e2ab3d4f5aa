"""`meshjoin bottleneck`: what took the channel around the gateways, in a run that has ended."""

from __future__ import annotations

import json
from typing import TYPE_CHECKING, Annotated

from typer import Option

from meshjoin.cli.review import RunFolder, ScenarioFolder

if TYPE_CHECKING:
    from meshjoin.lab.review.bottleneck import Span

SHOWN_KINDS = 5


def bottleneck(
    run: RunFolder,
    from_s: Annotated[int, Option("--from", min=0, max=10**9, help="Seconds of mesh time.")] = 0,
    to_s: Annotated[int | None, Option("--to", min=1, max=10**9, show_default="the end")] = None,
    step_s: Annotated[int, Option("--step", min=1, max=10**9, help="Seconds in each line.")] = 20,
    scenario: ScenarioFolder = None,
    as_json: Annotated[bool, Option("--json", help="Print a line of JSON for each span.")] = False,
) -> None:
    """Print what took the channel around the gateways, and which rounds arrived when."""
    from meshjoin.lab.review.bottleneck import spans
    from meshjoin.lab.review.played import as_played

    found = spans(as_played(run, scenario), run, 1000 * step_s, to_s and 1000 * to_s)
    if not as_json:
        print("from s  air  queued  retries  bytes in  asked  repeated  traffic | round's end: new sources")
    for span in (each for each in found if each.start_ms > 1000 * (from_s - step_s)):
        print(json.dumps(vars(span)) if as_json else _line(span, 1000 * step_s))


def _line(span: Span, step_ms: int) -> str:
    air_ms, queued_s = span.air_ms.total(), span.queued_ms / max(span.frames, 1) / 1000
    kinds = ", ".join(f"{kind} {ms / air_ms:.0%}" for kind, ms in span.air_ms.most_common(SHOWN_KINDS))
    rounds = ", ".join(f"{end_ms // 1000}: {new}" for end_ms, new in sorted(span.arrived.items()))
    return (
        f"{span.start_ms // 1000:6} {air_ms / step_ms:4.0%} {queued_s:5.1f} s "
        f"{span.retried_ms / air_ms:8.0%} {span.delivered_bytes:9} {span.asked:6} {span.repeated:9}  "
        f"{kinds} | {rounds}"
    )
