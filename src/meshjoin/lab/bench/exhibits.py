"""What a suite shows: tables and charts, as plain data that can be printed, written or drawn."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

PANEL_INCHES = (4.2, 3.1)
MOST_PANELS_ACROSS = 5
COLOURS = ("#000000", "#999999", "#0072b2", "#d55e00", "#009e73", "#cc79a7")  # safe for the colour-blind
MARKERS = "osv^DP"


@dataclass(frozen=True)
class Table:
    title: str
    header: Sequence[str]
    rows: Sequence[Sequence[object]]

    @property
    def cells(self) -> list[list[str]]:
        return [[_shown(value) for value in row] for row in self.rows]

    def markdown(self) -> str:
        lines = [self.header, ["---"] * len(self.header), *self.cells]
        return f"**{self.title}**\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines)


@dataclass(frozen=True)
class Panel:
    """Each series has a value for each of `xs`, which are evenly spaced labels. NaN leaves a gap."""

    x_label: str
    y_label: str
    xs: Sequence[object]
    series: Mapping[str, Sequence[float]]
    title: str = ""
    bars: bool = False
    log_y: bool = False


@dataclass(frozen=True)
class Chart:
    name: str
    panels: Sequence[Panel]

    def markdown(self) -> str:
        return f"![{self.name}]({self.name}.png)\n"

    def save(self, folder: Path) -> None:
        across = min(len(self.panels), MOST_PANELS_ACROSS)
        down = -(-len(self.panels) // across)
        width = PANEL_INCHES[0] * (1.6 if self.panels[0].bars else 1)
        figure = Figure((width * across, PANEL_INCHES[1] * down + 0.4), layout="constrained")
        for number, panel in enumerate(self.panels, start=1):
            _draw(figure.add_subplot(down, across, number), panel)
        handles, labels = figure.axes[0].get_legend_handles_labels()
        figure.legend(handles, labels, loc="outside upper center", ncols=len(labels), frameon=False)
        figure.savefig(folder / f"{self.name}.png", dpi=90)


Exhibit = Table | Chart


def _draw(axes: Axes, panel: Panel) -> None:
    places, width = range(len(panel.xs)), 0.8 / len(panel.series)
    for number, (label, ys) in enumerate(panel.series.items()):
        if panel.bars:
            shifted = [place - 0.4 + width * (number + 0.5) for place in places]
            axes.bar(shifted, ys, width, label=label, color=COLOURS[number])
        else:
            style = {"color": COLOURS[number], "marker": MARKERS[number], "fillstyle": "none"}
            axes.plot(places, ys, label=label, markersize=6 if number else 11, **style)  # type: ignore[arg-type]
    axes.set_xticks(places, [_shown(x) for x in panel.xs], fontsize=8)
    axes.set(xlabel=panel.x_label, ylabel=panel.y_label, title=panel.title, axisbelow=True)
    if panel.log_y:
        axes.set_yscale("log")
        low, high = axes.get_ylim()
        steps = (1,) if high > 100 * low else (1, 1.5, 2, 3, 5, 7)
        axes.yaxis.set(major_locator=LogLocator(subs=steps), minor_formatter=NullFormatter())
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.10g}"))
    else:
        axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)


def _shown(value: object) -> str:
    if isinstance(value, float):
        return "-" if value != value else f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return f"{value:,}" if isinstance(value, int) else str(value)
