"""`meshjoin status`: the health of a running mesh, as its base knows it."""

from collections import Counter

import typer

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, listed, print_json

HOTTEST_SHOWN = 3


def status(run: Run = None, as_json: Json = False) -> None:
    """Show the mesh's health. Exits 1 for an unreachable node, a dead sensor or a warning."""
    with connect(run) as mesh:
        now, start = mesh.status(), None if as_json else mesh.deployment().start
    unreachable = [node.node for node in now.nodes if node.state == "unreachable"]
    blind = [node.node for node in now.nodes if node.sensor == "no readings"]
    if as_json:
        print_json(now)
    else:
        counts = Counter(node.state for node in now.nodes)
        if counts["dormant"] and not (counts["quiet"] or counts["sending"]):  # no partner proves that
            counts["unheard"] = counts.pop("dormant")
        states = counts.most_common()
        hottest = sorted(now.nodes, key=lambda node: -node.radio_mw)[:HOTTEST_SHOWN]
        rounds = f"rounds of {now.round_ms / 1000:g} s" if now.commissioned else "still surveying its links"
        print(f"Clock    {clock(now.now_ms, start)}, strategy {now.strategy}, {rounds}")
        print("Nodes   ", ", ".join(f"{count} {state}" for state, count in states))
        if len(now.gateways) > 1:
            print("Gateways", ", ".join(f"{g.node} {g.state} ({g.nodes:,} nodes)" for g in now.gateways))
        print(f"Cut off  {listed(unreachable) or 'none'}")
        sensors = Counter(node.sensor for node in now.nodes if node.sensor in ("ok", "unknown"))
        dead = f", NO READINGS from {listed(blind)}" if blind else ""
        why = " (no recent word: a quiet sensor reports only hourly)" if sensors["unknown"] else ""
        print(f"Sensors  {sensors['ok']} ok, {sensors['unknown']} unknown{why}{dead}")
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
        for notice in now.notices:
            print(f"Notice   {notice.text}")
    raise typer.Exit(1 if unreachable or blind or now.warnings else 0)
