"""`meshjoin status`: the health of a running mesh, as its base knows it."""

from collections import Counter

import typer

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, listed, print_json

HOTTEST_SHOWN = 3


def status(run: Run = None, as_json: Json = False) -> None:
    """Show batteries, silent nodes and delay. Exits 1 if a node is unreachable or there is a warning."""
    with connect(run) as mesh:
        now = mesh.status()
    unreachable = [node.node for node in now.nodes if node.state == "unreachable"]
    if as_json:
        print_json(now)
    else:
        states = Counter(node.state for node in now.nodes).most_common()
        hottest = sorted(now.nodes, key=lambda node: -node.radio_mw)[:HOTTEST_SHOWN]
        rounds = f"rounds of {now.round_ms / 1000:g} s" if now.commissioned else "still surveying its links"
        print(f"Clock    {clock(now.now_ms)}, strategy {now.strategy}, {rounds}")
        print("Nodes   ", ", ".join(f"{count} {state}" for state, count in states))
        print(f"Cut off  {listed(unreachable) or 'none'}")
        print(
            f"Windows  {now.windows:,} reported, {now.complete_at_first:,} complete at once, "
            f"{now.incomplete_windows:,} waiting for a source"
        )
        if now.delay:
            print(f"Delay    p50 {now.delay.p50_ms / 1000:.1f} s, most {now.delay.max_ms / 1000:.1f} s")
        print(f"Battery  {now.days_left:,.0f} days until node {now.weakest_node} is empty")
        print("Hottest ", ", ".join(f"node {node.node} at {node.radio_mw:.3f} mW" for node in hottest))
        for warning in now.warnings:
            print(f"Warning  {warning}")
    raise typer.Exit(1 if unreachable or now.warnings else 0)
