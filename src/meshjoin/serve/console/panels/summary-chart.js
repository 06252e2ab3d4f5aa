// A summary's recent windows as a chart, with a line for each of the places that stand highest, or lowest.
// The rows of a report never change, so each is fetched once.

import { get } from "../api.js";
import { chart, nearestTo } from "../chart.js";
import { h } from "../dom.js";
import { amount, cell, count, finderOf, moment, number, stationName } from "../format.js";
import { SERIES } from "../map/palette.js";
import { openStation } from "../pages.js";
import { columnsOf, ruleOf, selectedQuery, state, update } from "../state.js";
import { isOutdated, isSummary, windowsOf } from "../windows.js";
import { formerName, menu } from "./parts.js";

const MOST_WINDOWS = 60;
const PAGE_ROWS = 10_000;
const MOST_ROWS = 60_000; // of all the windows together
const AT_ONCE = 2;

let pages = new Map(); // by report: its rows, by place
let chosen = {};

function windowsToChart(query) {
  const windows = windowsOf(query.name).filter((report) => isSummary(report) && !isOutdated(report));
  const mostRows = Math.max(1, ...windows.slice(-MOST_WINDOWS).map(({ total_rows }) => total_rows));
  return mostRows > PAGE_ROWS ? null : windows.slice(-Math.min(MOST_WINDOWS, Math.floor(MOST_ROWS / mostRows)));
}

const placed = (query, ...kinds) =>
  (columnsOf(query) ?? []).map((column, at) => ({ ...column, at })).filter(({ kind }) => kinds.includes(kind));

export async function followSummary() {
  const query = selectedQuery();
  if (!query || state.tab !== "windows" || !placed(query, "number").length) return;
  const [windows, keys] = [windowsToChart(query) ?? [], placed(query, "node", "key")];
  pages = new Map(windows.filter(({ report }) => pages.has(report)).map(({ report }) => [report, pages.get(report)]));
  const load = async (window) => {
    const { report, total_rows } = window;
    const placeOf = (row) => keys.map(({ at, kind }) => [row[at], kind === "node" && formerName(row[at], window)]);
    const { rows } = total_rows ? await get(`/reports/${report}/rows?limit=${PAGE_ROWS}`) : { rows: [] };
    pages.set(report, Map.groupBy(rows, (row) => JSON.stringify(placeOf(row))));
  };
  const lacking = windows.filter(({ report }) => !pages.has(report));
  while (lacking.length && state.selected === query.name) {
    await Promise.all(lacking.splice(-AT_ONCE).map(load));
    update();
  }
}

export function summaryChart(query) {
  const [all, numbers] = [windowsToChart(query), placed(query, "number")];
  if (!all) return h("p.faint", `There is no chart of windows with over ${number(PAGE_ROWS)} rows.`);
  const windows = all.filter(({ report }) => pages.has(report));
  if (!numbers.length || !windows.some(({ total_rows }) => total_rows)) return null;
  if (chosen.version !== query.version) {
    const { value, worst = "highest" } = ruleOf(query) ?? {};
    chosen = { version: query.version, column: value, worst, search: "" };
  }
  const choose = (name) => (value) => update(void (chosen[name] = value));
  const column = numbers.find(({ name }) => name === chosen.column) ?? numbers[0];
  const pointOf = pointsIn(column, columnsOf(query).length);
  const places = ranked(windows, placed(query, "node", "key"), pointOf);
  const slots = slotsOf(windows, query.advance_ms);
  const lines = places.slice(0, SERIES.length).map((place, at) => ({
    ...place,
    colour: SERIES[at],
    points: slots.map(({ ms, report }) => ({ ms, report, ...(report && pointOf(report, place.key)) })),
  }));
  const { ms } = nearestTo(state.pointedMs ?? (state.pinned && state.opened?.report.window_end_ms) ?? slots.at(-1).ms, slots);
  const hasSeveral = lines.some(({ points }) => points.some(({ rows }) => rows > 1));
  return h(
    "section",
    { "aria-label": "Chart" },
    h(
      ".row.fill",
      menu("Column", numbers.map(({ name }) => name), column.name, choose("column")),
      menu("Places", ["highest", "lowest"], chosen.worst, choose("worst")),
      h("input", {
        "aria-label": "Find a place in the chart",
        placeholder: "Find",
        value: chosen.search,
        oninput: (event) => choose("search")(event.target.value),
      }),
    ),
    chart({ label: `Chart of ${column.name}`, lines, bands: slots.filter(({ kind }) => kind), fromMs: slots[0].fromMs, toMs: slots.at(-1).toMs }),
    h("h3", `${lines.length} of ${count(places.length, "place")}, in the window that ends at ${moment(ms)}`),
    h("table", h("tbody", lines.map((line) => legendRow(line, nearestTo(ms, line.points))))),
    hasSeveral && h("p.faint", `Where a place has several rows, the ${chosen.worst} is drawn.`),
    slots.some(({ kind }) => kind) &&
      h(
        ".chart-key",
        h("span", h("i.band.unknown"), "a source is lacking"),
        h("span", h("i.dot.doubtful"), "provisional"),
        h("span", h("i.band.removed"), "no window"),
      ),
  );
}

// The column `provisional` follows the query's own.
function pointsIn({ at }, flagAt) {
  const pick = chosen.worst === "highest" ? Math.max : Math.min;
  return (report, key) => {
    const rows = pages.get(report.report).get(key) ?? [];
    const values = rows.map((row) => parseFloat(cell(row[at]))).filter(Number.isFinite);
    return { value: values.length ? pick(...values) : null, isDoubtful: rows.some((row) => row[flagAt]), rows: rows.length };
  };
}

// By the newest window, and then those that only earlier ones have. A station that is missing keeps its last rank.
function ranked(windows, keys, pointOf) {
  const [places, sign, fits] = [new Map(), chosen.worst === "highest" ? -1 : 1, finderOf(chosen.search)];
  const missing = new Set(windows.at(-1).missing.map(({ node }) => node));
  windows.toReversed().forEach((report, age) => {
    for (const key of pages.get(report.report).keys()) {
      if (places.has(key)) continue;
      const [{ value }, { name, node }] = [pointOf(report, key), named(keys, JSON.parse(key))];
      const rank = value === null ? Number.MAX_VALUE : sign * value;
      places.set(key, { key, name, node, rank, age: missing.has(node) ? 0 : age });
    }
  });
  return [...places.values()].filter(({ name }) => fits(name)).sort((a, b) => a.age - b.age || a.rank - b.rank);
}

function named(keys, place) {
  const cells = place.map(([value]) => value);
  const isNode = (value, at) => keys[at].kind === "node" && state.stations.has(value);
  const word = (value, at) =>
    isNode(value, at) ? place[at][1] || stationName(value) : typeof value === "string" ? value : `${keys[at].name} ${cell(value)}`;
  return { name: cells.map(word).join(", ") || "The whole mesh", node: cells.find(isNode) };
}

const isInDoubt = (report) => !report || report.status !== "complete" || report.no_reading.length > 0;

// Each window stands at its end. A slot with no report is a pause.
function slotsOf(windows, advanceMs) {
  const slots = [];
  for (const report of windows) {
    const ms = report.window_end_ms;
    const [fromMs, lastMs] = [ms - advanceMs / 2, slots.at(-1)?.toMs];
    if (fromMs - lastMs > advanceMs / 2) slots.push({ ms: (lastMs + fromMs) / 2, fromMs: lastMs, toMs: fromMs, kind: "removed" });
    slots.push({ ms, fromMs, toMs: fromMs + advanceMs, report, kind: isInDoubt(report) && "unknown" });
  }
  return slots;
}

function legendRow({ colour, name, node }, { value, isDoubtful, report, rows }) {
  const text = value !== null && report ? amount(value) : rows ? "NULL" : isInDoubt(report) ? "unknown" : "no row";
  return h(
    "tr",
    h(
      "td.wraps",
      h("i.dot", { style: { background: colour } }),
      node === undefined ? name : h("button.link", { onclick: () => openStation(node) }, name),
    ),
    h(`td${isDoubtful || text === "unknown" ? ".verdict.incomplete" : ""}`, text, isDoubtful && ", may change"),
  );
}
