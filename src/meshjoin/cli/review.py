"""`meshjoin report` and `meshjoin trace`: look back at a run that has ended."""

from __future__ import annotations

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.wire.frame import BROADCAST

if TYPE_CHECKING:
    from meshjoin.lab.review.wiretap import Contents, Tapped

VERIFY_THREADS = 4

RunFolder = Annotated[Path, Argument(help="The run folder.")]
ScenarioFolder = Annotated[
    Path | None, Option(help="Its scenario.", show_default="the one that the run names")
]


def report(
    run: RunFolder,
    out: Annotated[Path | None, Option(help="The page to write.", show_default="RUN/report.html")] = None,
    scenario: ScenarioFolder = None,
) -> None:
    """Write one self-contained HTML page: promises, energy and delay. Exits 1 if a promise is broken."""
    from rich.console import Console
    from rich.progress import track

    from meshjoin.lab.review.page import render
    from meshjoin.lab.review.played import as_played
    from meshjoin.lab.review.wiretap import Wiretap, frame_log
    from meshjoin.verify.verdict import verify

    console, out = Console(stderr=True), out or run / "report.html"
    with console.status("Checking the promises"):
        played = as_played(run, scenario)
        verdict, log = verify(played, run, threads=VERIFY_THREADS), frame_log(run)
    tapped = Wiretap(run, played.deployment.settings).read(log)
    shown = track(
        tapped, "Reading frames", len(log), console=console, transient=True, disable=not console.is_terminal
    )
    out.write_text(render(played, run, verdict, shown), encoding="utf-8")
    print(
        f"Wrote {out}.", "Every promise holds." if verdict.ok else f"Broken: {', '.join(verdict.broken())}."
    )
    for caveat in verdict.caveats:
        print(caveat)
    raise typer.Exit(0 if verdict.ok else 1)


def trace(
    run: RunFolder,
    node: Annotated[
        list[int] | None, Option(help="Only frames from, to or heard by this node. Repeatable.")
    ] = None,
    from_s: Annotated[float, Option("--from", min=0, max=1e9, help="Seconds of mesh time.")] = 0,
    to_s: Annotated[float | None, Option("--to", min=0, max=1e9, show_default="the end")] = None,
    acks: Annotated[bool, Option("--acks", help="Show acknowledgements too.")] = False,
    scenario: ScenarioFolder = None,
    as_json: Annotated[bool, Option("--json", help="Print a line of JSON for each frame.")] = False,
) -> None:
    """Print a run's frames, decrypted and decoded. A message is shown on the frame that completes it."""
    from meshjoin.lab.review.played import scenario_folder
    from meshjoin.lab.review.wiretap import BatchReader, Role, Wiretap, frame_log
    from meshjoin.scenario.manifest import read_manifest

    settings = read_manifest(scenario_folder(run, scenario) / "scenario.toml", has_run=True).settings
    from_us, nodes = round(from_s * 1e6), set(node or ())
    log = frame_log(run, None if to_s is None else round(to_s * 1e6))
    reader = BatchReader(settings)
    for tapped in Wiretap(run, settings).read(log):
        now_ms, message = tapped.start_us // 1000, tapped.message
        batches = [] if message is None else reader.read(now_ms, tapped.frame.src, message, tapped.version)
        concerned = not nodes or nodes.intersection([tapped.frame.src, tapped.frame.dst, *tapped.heard])
        if concerned and tapped.start_us >= from_us and (acks or tapped.role != Role.ACK):
            print(_line(tapped, batches, as_json))


def _line(tapped: Tapped, batches: list[Contents], as_json: bool) -> str:
    from meshjoin.lab.review.wiretap import Role, in_words, kind_of

    frame, message = tapped.frame, tapped.message
    kind = None if message is None else kind_of(message)
    words = kind and " ".join(map(in_words, (message, *batches)))
    if as_json:
        link = {"start_us": tapped.start_us, "src": frame.src, "dst": frame.dst, "heard": tapped.heard}
        return json.dumps(
            link | {"bytes": len(frame.payload), "role": tapped.role, "kind": kind, "message": words}
        )
    if frame.dst == BROADCAST:
        dst, fate = "all", f"{len(tapped.heard)} heard"
    else:
        dst, fate = str(frame.dst), "heard" if tapped.heard else "LOST"
    content = words or ("part of a packet" if tapped.role == Role.FIRST else tapped.role)
    hop = f"{frame.src:>5} > {dst:<5} {len(frame.payload):>2} B"
    return f"{tapped.start_us / 1e6:10.3f}  {hop}  {fate:<8}  {content}"
