"""The report's figures, as SVG that can stand inside a page."""

import io
from collections.abc import Mapping, Sequence

import numpy as np
from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from meshjoin.deployment import Deployment
from meshjoin.lab.review.joules import Ring
from meshjoin.lab.review.wiretap import Role
from meshjoin.verify.energy import Energy
from meshjoin.verify.record import Report

BLUE, PALE, GREY, AMBER, RED = "#1f6fc5", "#8fbdec", "#c3ccd6", "#e08a00", "#c62f42"
WIDE, HALF = (10.4, 3.0), (5.1, 3.0)


def energy_map(deployment: Deployment, energy: Energy) -> str:
    settings, stations = deployment.settings, deployment.stations
    nodes = [stations[index] for index in deployment.on_battery]
    span_s = max(settings.duration_ms - settings.warmup_ms, 1) / 1000
    radio_mw = np.array([energy.radio_j_by_node[node.node] for node in nodes]) * 1000 / span_s
    x, y = np.array([(node.x, node.y) for node in nodes])[radio_mw.argsort()].T
    axes = _axes((10.4, 6.4), "east, m", "north, m")
    size = min(140, 36_000 / len(nodes))
    dots = axes.scatter(
        x, y, size, np.sort(radio_mw), cmap="magma_r", vmin=0, linewidths=0.3, edgecolors=GREY
    )
    axes.figure.colorbar(dots, label="radio power, mW", shrink=0.7)
    weakest = deployment.stations[deployment.index_of[energy.first_to_die]]
    x, y = np.array([(stations[index].x, stations[index].y) for index in deployment.gateways]).T
    axes.scatter(x, y, 110, BLUE, marker="s", edgecolors="white", label="gateways" if len(x) > 1 else "base")
    axes.scatter(
        weakest.x, weakest.y, 260, "none", edgecolors=BLUE, label=f"node {weakest.node}, the first to die"
    )
    axes.set_aspect("equal", "datalim")
    axes.legend(frameon=False, loc="upper left")
    return _svg(axes)


def joules_by_kind(spent: Mapping[str, Mapping[Role, float]]) -> str:
    axes = _axes((WIDE[0], 1 + 0.32 * len(spent)), "joules", "")
    left_j = np.zeros(len(spent))
    for role, colour in zip(Role, (BLUE, PALE, GREY), strict=True):
        joules = [parts[role] for parts in spent.values()]
        bars = axes.barh(list(spent), joules, left=left_j, color=colour, label=role)
        left_j += joules
    axes.bar_label(bars, [f"{total_j:,.1f} J" for total_j in left_j], padding=4)
    axes.set_xlim(0, 1.1 * left_j.max(initial=1e-3))
    axes.invert_yaxis()
    axes.legend(frameon=False, loc="lower right", ncols=3)
    return _svg(axes)


def joules_by_hops(rings: Sequence[Ring]) -> str:
    hops = [str(ring.hops) for ring in rings]
    whole = _axes(HALF, "hops from the base", "joules, all nodes together")
    whole.bar(hops, [ring.radio_j for ring in rings], color=BLUE)
    each = _axes(HALF, "hops from the base", "joules at one node")
    each.bar(hops, [ring.hottest_j for ring in rings], color=PALE, label="hottest")
    each.bar(hops, [ring.radio_j / ring.nodes for ring in rings], color=BLUE, label="mean")
    each.legend(frameon=False)
    return _svg(whole) + _svg(each)


def delays(reports: Sequence[Report], deadline_ms: int) -> str:
    axes = _axes(WIDE, "end of the window, minutes", "first report, seconds later")
    for status, colour, marker in (("complete", BLUE, "o"), ("incomplete", AMBER, "x")):
        firsts = (report for report in reports if report.revision == 0 and report.status == status)
        points = sorted(
            {(r.window_end / 60_000, round((r.reported_at - r.window_end) / 1000, 1)) for r in firsts}
        )
        axes.plot(*np.reshape(points, (-1, 2)).T, marker, color=colour, markersize=3, label=status)
    axes.axhline(deadline_ms / 1000, color=RED, linestyle="--", linewidth=1, label="deadline")
    axes.set_ylim(bottom=0)
    axes.legend(frameon=False, ncols=3, loc="lower left", bbox_to_anchor=(0, 1))
    return _svg(axes)


def _axes(inches: tuple[float, float], x_label: str, y_label: str) -> Axes:
    axes = Figure(inches, layout="constrained").add_subplot(xlabel=x_label, ylabel=y_label)
    axes.spines[["top", "right"]].set_visible(False)
    return axes


def _svg(axes: Axes) -> str:
    out, figure = io.StringIO(), axes.get_figure(root=True)
    assert figure
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(out, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    return out.getvalue()[out.getvalue().index("<svg") :]
