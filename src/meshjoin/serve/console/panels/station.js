// One station: its readings over time, how much of that time they account for, and its health.
//
// A line is drawn only through spans in which the base holds every reading. Elsewhere a gap would look like calm.

import { download } from "../api.js";
import { timeChart } from "../chart.js";
import { h } from "../dom.js";
import {
  catchmentName,
  catchmentOf,
  clock,
  count,
  days,
  duration,
  lastKnown,
  minute,
  percent,
  stationName,
} from "../format.js";
import {
  cancelFetch,
  chart,
  chartedNode,
  isUnfinished,
  priceFetch,
  showSpan,
  startFetch,
} from "../readings.js";
import { showStation } from "../route.js";
import { attempt, shown, state, update } from "../state.js";
import { confirmOverride } from "./editor.js";
import { choices, facts, nodeChip, notice, operatorButton, panel, section } from "./parts.js";
import { alarmRow } from "./places.js";

const SPANS = { 900_000: "15 min", 3_600_000: "1 h", 43_200_000: "12 h", 604_800_000: "7 days" };
const LINE = "#8fe3ff";
const KNOWLEDGE = {
  measured: { label: "Measured", meaning: "the base holds every reading" },
  bounded: { label: "In a band", meaning: "known only to lie in the shaded band", colour: "#4aa8ff45" },
  unknown: {
    label: "Unknown",
    meaning: "the node has not said",
    colour: "#8fa0b455",
    isHatched: true,
  },
  lost: { label: "Lost", meaning: "its log no longer has them", colour: "#ffb22490", isHatched: true },
  down: { label: "Off", meaning: "the node took no readings", colour: "#ffb22430" },
};

export const describe = (station) =>
  [station.kind, catchmentName(catchmentOf(station)), `node ${station.node}`, station.retired && "retired"]
    .filter(Boolean)
    .join(" · ");

export function briefFacts(station) {
  const [node, known] = [state.nodes.get(station.node), lastKnown(shown().latest.get(station.node))];
  return {
    Reading:
      node?.sensor && (known ? `${known.text}, at ${clock(known.atMs)}` : "none has reached the base lately"),
    Sensor: node?.sensor === "no readings" && "has stopped",
    Radio:
      node && `${node.state}, ${node.heard_ms === null ? "never heard" : `heard at ${clock(node.heard_ms)}`}`,
    Battery: node && `${percent(node.battery_j / station.battery_j)}, ${days(node.days_left)} days`,
  };
}

export function stationPanel(station) {
  const node = state.nodes.get(station.node);
  const alarms = shown().alarms.filter(({ place }) => place.nodes.includes(station.node));
  const { latitude, longitude, x, y } = station;
  return panel(
    {
      key: `station ${station.node}`,
      title: stationName(station),
      subtitle: describe(station),
      close: () => showStation(null),
    },
    alarms.length > 0 &&
      h(
        ".boxed",
        alarms.map((alarm) => alarmRow(alarm)),
      ),
    readingsView(),
    section(
      "Station",
      facts({
        ...briefFacts(station),
        "Radio power": node && `${node.radio_mw.toFixed(3)} mW`,
        "Sends to": node && node.parent !== null && nodeChip(node.parent),
        Position: latitude === null ? `${x} m, ${y} m` : `${latitude}, ${longitude}`,
      }),
    ),
  );
}

export function readingsView() {
  const { readings } = state;
  if (chartedNode() === null) return null;
  const spans = choices(SPANS, `${chart.spanMs}`, (spanMs) => showSpan(Number(spanMs)));
  if (readings?.node !== chartedNode()) return [spans, h("p.faint", "Loading its readings…")];
  const { table, node, from_ms, to_ms } = readings;
  const save = () =>
    attempt(() =>
      download(`/export/readings/${table}?node=${node}&from_ms=${from_ms}&to_ms=${to_ms}&format=csv`),
    );
  return [
    h(".row.spread", spans, h("button.link", { onclick: save }, "CSV")),
    readings.columns.map((column) => timeChart(chartOf(readings, column))),
    h("ul.knowledge", { "aria-label": "What is known" }, knowledge(readings)),
    errandView(readings),
  ];
}

// A null between two readings breaks the line, wherever they are not in the same measured span.
function chartOf({ ts_ms, values, spans, from_ms, to_ms }, column) {
  const points = [];
  let at = 0;
  ts_ms.forEach((timeMs, index) => {
    const before = at;
    while (timeMs >= spans[at].to_ms) at++;
    if (index && (at !== before || spans[at].state !== "measured")) points.push([timeMs - 0.5, null]);
    points.push([timeMs, values[column][index]]);
  });
  const shade = ({ state, bounds, from_ms, to_ms }) => ({
    ...KNOWLEDGE[state],
    ...bounds?.[column],
    fromMs: from_ms,
    toMs: to_ms,
  });
  return {
    label: `Readings of ${column}`,
    range: [from_ms, to_ms],
    timesMs: points.map(([timeMs]) => timeMs),
    series: [{ label: column, colour: LINE, values: points.map(([, value]) => value) }],
    shades: spans.filter(({ state }) => state !== "measured").map(shade),
  };
}

function knowledge({ spans }) {
  return Object.entries(KNOWLEDGE).map(([name, { label, meaning }]) => {
    const totalMs = spans.reduce(
      (sum, span) => sum + (span.state === name ? span.to_ms - span.from_ms : 0),
      0,
    );
    return (
      totalMs > 0 &&
      h(
        "li",
        h(`i.swatch.${name}`),
        h("span", h("b", `${label} for ${duration(totalMs)}`), h("span.faint", `: ${meaning}`)),
      )
    );
  });
}

function errandView(readings) {
  const errand = chart.errand?.node === readings.node ? chart.errand : null;
  if (errand && !errand.question) return offer(errand);
  if (isUnfinished(errand?.question)) {
    return notice(
      "summary",
      h("b", "Fetching from the node's log…"),
      "It uses only the air that the live windows leave, and goes on if you close this page.",
      h(
        ".row",
        operatorButton("", "Stop", () => attempt(() => cancelFetch(errand))),
      ),
    );
  }
  return [
    errand && outcome(errand.question),
    readings.fetchable_ms > 0 &&
      h(
        ".row",
        operatorButton("", "Fetch the rest…", () => attempt(() => priceFetch(readings))),
      ),
  ];
}

function offer(errand) {
  const { admitted, reason, warning, can_override, cost } = errand.preview;
  const drop = () => {
    chart.errand = null;
    update();
  };
  const start = () => (admitted || confirmOverride(reason)) && attempt(() => startFetch(errand, !admitted));
  return notice(
    admitted ? "summary" : "problem",
    h(
      "b",
      admitted
        ? `Fetch ${minute(errand.span.from_ms)} – ${minute(errand.span.to_ms)} from the node's log?`
        : "It would be refused",
    ),
    cost && h("p", price(cost)),
    cost?.oldest_logged_ms > errand.span.from_ms &&
      h("p", `The log goes back only to ${minute(cost.oldest_logged_ms)}.`),
    h("p", reason ?? warning),
    h(
      ".row",
      (admitted || can_override) && operatorButton(".primary", "Fetch", start),
      h("button", { onclick: drop }, "Cancel"),
    ),
  );
}

// Joules mean little on their own, so they are also given as the time that they take off a battery's life.
function price({ readings_to_fetch, radio_j, hottest_node, hottest_j, duration_s }) {
  const node = state.nodes.get(hottest_node);
  const lifeMs = node && (hottest_j / node.battery_j) * node.days_left * 86_400_000;
  return [
    `Up to ${count(readings_to_fetch, "reading")}, in about ${duration(duration_s * 1000)}. It costs the mesh ${+radio_j.toPrecision(2)} J`,
    lifeMs ? `, and no battery more than ${duration(lifeMs)} of its life.` : ".",
  ];
}

function outcome({ state, failure, from_ms, to_ms }) {
  const span = `${minute(from_ms)} – ${minute(to_ms)}`;
  if (state === "complete") return notice("clear", `Fetched all of ${span}.`);
  if (state === "cancelled") return notice("nodata", `Fetching ${span} was stopped.`);
  return notice(
    "incomplete",
    `Not all of ${span} could be fetched. ${failure ?? "The node did not answer, or its log has a hole."}`,
  );
}
