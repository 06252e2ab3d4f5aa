// A chart over time, drawn by uPlot. It is a custom element, so that views can make it like any other.
//
//   chart = { label, range: [fromMs, toMs], timesMs, series: [{ label, colour, values, hollow }], shades }
//   shade = { fromMs, toMs, colour, isHatched, low, high }      with null or nothing for an open end

import { h } from "./dom.js";
import { clock, minute, rounded, timeZone, unixMs } from "./format.js";
import { hatching } from "./map/palette.js";

const HEIGHT_PX = 190;
const DOTS_UP_TO = 60; // points. With more they would hide the line
const AXIS = {
  stroke: "#8fa0b4",
  font: "11px system-ui",
  grid: { stroke: "#ffffff12", width: 1 },
  ticks: { show: false },
};

export const timeChart = (chart) =>
  Object.assign(h("time-chart", { role: "img", "aria-label": chart.label }), { chart });

class TimeChart extends HTMLElement {
  connectedCallback() {
    this.resizing = new ResizeObserver(() => this.show(this.chart));
    this.resizing.observe(this);
  }

  disconnectedCallback() {
    this.resizing.disconnect();
    this.plot?.destroy();
  }

  // New values are set in place, which keeps the cursor where it is. Other series need a new plot.
  show(chart) {
    this.chart = chart;
    const layout = JSON.stringify([
      this.clientWidth,
      chart.series.map(({ label, colour }) => [label, colour]),
    ]);
    const data = [chart.timesMs.map(secondsOf), ...chart.series.map(({ values }) => values)];
    if (layout === this.layout) return this.plot.setData(data);
    this.plot?.destroy();
    Object.assign(this, { layout, plot: new uPlot(options(this), data, this) });
  }
}

customElements.define("time-chart", TimeChart);

const secondsOf = (timeMs) => unixMs(timeMs) / 1000;
const meshMsOf = (seconds) => seconds * 1000 - unixMs(0);

function options(element) {
  const tick = (stepS) => (seconds) => (stepS < 60 ? clock : minute)(meshMsOf(seconds));
  return {
    width: element.clientWidth,
    height: HEIGHT_PX,
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), timeZone()),
    cursor: { y: false, drag: { x: false, y: false } },
    scales: {
      x: { range: () => element.chart.range.map(secondsOf) },
      y: { range: () => valueRange(element.chart) },
    },
    axes: [
      { ...AXIS, size: 26, space: 64, values: (_, ticks, _axis, _space, stepS) => ticks.map(tick(stepS)) },
      { ...AXIS, size: 42 },
    ],
    series: [
      {
        label: " ",
        class: "time",
        value: (_, seconds) => (seconds === null ? "" : clock(meshMsOf(seconds))),
      },
      ...element.chart.series.map(seriesOptions),
    ],
    hooks: { drawAxes: [(plot) => element.chart.shades.forEach((shade) => paintShade(plot, shade))] },
  };
}

function seriesOptions({ label, colour, hollow }) {
  const value = (_, number) => (number === null || number === undefined ? "" : rounded(number));
  const dots = {
    show: (plot) => plot.data[0].length <= DOTS_UP_TO,
    filter: loneReadings,
    size: 4,
    fill: colour,
  };
  if (!hollow) return { label, value, stroke: colour, width: 1.5, points: dots };
  const rings = { show: true, size: 7, width: 1.5, fill: "#131b26" };
  return { label, value, stroke: colour, class: "unlisted", paths: () => null, points: rings };
}

// A value with no neighbour has no line, so it always gets a dot.
function loneReadings(plot, series, showsAll) {
  const values = plot.data[series];
  const isLone = (value, at) => value !== null && (values[at - 1] ?? values[at + 1] ?? null) === null;
  return showsAll ? null : values.flatMap((value, at) => (isLone(value, at) ? [at] : []));
}

// A band that is open below reaches down to zero at least, so that it never looks narrow.
function valueRange({ series, shades }) {
  const values = [
    ...series.flatMap(({ values }) => values),
    ...shades.flatMap(({ low, high }) => [low, high, low === null && high > 0 ? 0 : null]),
  ];
  const known = values.filter((value) => typeof value === "number");
  return known.length ? uPlot.rangeNum(Math.min(...known), Math.max(...known), 0.1, true) : [0, 1];
}

function paintShade(plot, { fromMs, toMs, colour, isHatched, low = null, high = null }) {
  const { ctx: context, bbox: box } = plot;
  const across = (timeMs) =>
    Math.max(box.left, Math.min(box.left + box.width, plot.valToPos(secondsOf(timeMs), "x", true)));
  const top = high === null ? box.top : plot.valToPos(high, "y", true);
  const bottom = low === null ? box.top + box.height : plot.valToPos(low, "y", true);
  const heightPx = Math.max(3 * devicePixelRatio, bottom - top); // a band of one value must still show
  context.save();
  context.fillStyle = isHatched ? hatching(context, colour, devicePixelRatio) : colour;
  context.fillRect(across(fromMs), bottom - heightPx, across(toMs) - across(fromMs), heightPx);
  context.restore();
}
