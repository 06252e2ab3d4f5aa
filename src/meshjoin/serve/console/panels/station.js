// One station's page: its alarms, what it measured, what is unknown, and how it is.
//
// The mesh sends only what queries need, so the base has few readings of a quiet station. The chart says so,
// and never lets that pass for a dry night.

import { download, get } from "../api.js";
import { chart, nearestTo } from "../chart.js";
import { h } from "../dom.js";
import { amount, catchmentOf, cell, charge, count, days, duration, moment, stationName } from "../format.js";
import { SERIES } from "../map/palette.js";
import { closePage, isNarrow } from "../pages.js";
import { attempt, gatewayAt, state, update } from "../state.js";
import { archivedShare } from "./archive.js";
import { theftControl } from "./keys.js";
import { fetchView, followFetch } from "./log-fetch.js";
import { markSection } from "./marks.js";
import { choices, facts, figure, nodeChip, notice, page, section } from "./parts.js";
import { placeEntry, signatureField } from "./places.js";

const HOUR_MS = 3_600_000;
const SPANS = { [HOUR_MS / 4]: "15 min", [HOUR_MS]: "1 h", [6 * HOUR_MS]: "6 h", [24 * HOUR_MS]: "24 h" };
const BANDS = { unknown: "unknown", "no reading": "blind", removed: "removed" };
const FRESH_MS = 3_000;
const REST = 10; // times as long as the base took to read them
const LONGEST_REST_MS = 15_000; // since a read may only have been held up

// With no end, the span follows the present.
const chosen = { node: null, spanMs: HOUR_MS, endMs: null };
let held = null; // { key, dueMs, and fromMs, toMs and rows, or else problem }
let loading = null;

const keyOf = () => `${state.station} ${chosen.spanMs} ${chosen.endMs}`;
const shownSpan = (toMs = chosen.endMs ?? state.status.now_ms) => ({ fromMs: Math.max(toMs - chosen.spanMs, 0), toMs });
const columnsOf = (station) => state.deployment.tables[station.kind];
// What the node measured before that was another station's.
const renamingOf = ({ node }) => state.deployment.renamings.findLast((each) => each.node === node);
const pathOf = ({ kind, node }, { fromMs, toMs }, format) =>
  `/readings/${encodeURIComponent(kind)}?node=${node}&from_ms=${fromMs}&to_ms=${toMs}&format=${format}`;

export async function followStation() {
  const station = state.stations.get(state.station);
  if (chosen.node !== state.station) Object.assign(chosen, { node: state.station, endMs: null });
  const [key, beganMs] = [keyOf(), Date.now()];
  if (!station || !columnsOf(station) || loading === key) return;
  loading = key;
  try {
    const hasNews = await followFetch(station.node);
    if (held?.key === key && beganMs < held.dueMs && !hasNews) return;
    const toMs = chosen.endMs ?? state.status.now_ms;
    const span = { fromMs: Math.min(Math.max(renamingOf(station)?.changed_ms ?? 0, toMs - chosen.spanMs), toMs), toMs };
    const rows = await get(pathOf(station, span, "json"));
    // The mesh may have been switched on in the span.
    if (rows.length) span.fromMs = rows[0].ts;
    const restMs = Math.min(Math.max(FRESH_MS, REST * (Date.now() - beganMs)), LONGEST_REST_MS);
    if (key === keyOf()) held = { key, ...span, rows, dueMs: Date.now() + restMs };
  } catch ({ status, message }) {
    const problem = status ? message : "The base station did not answer. Trying again…";
    if (key === keyOf()) held = { ...(held?.key === key && held), key, problem, dueMs: Date.now() + FRESH_MS };
  } finally {
    if (loading === key) loading = null;
    update();
  }
}

export function stationPage(station) {
  if (held?.key !== keyOf()) followStation();
  const alarms = [...state.alarms, ...state.ended].filter(({ nodes }) => nodes.includes(station.node));
  const parent = (state.nodes.get(station.node) ?? gatewayAt(station.node))?.parent ?? null;
  const showOnMap = () => {
    closePage();
    update({ picked: station.node });
    document.getElementById("map").scrollIntoView();
  };
  return page(
    `station ${station.node}`,
    stationName(station.node),
    h(
      ".row.spread",
      h("span.faint", [`Node ${station.node}`, station.kind, catchmentOf(station)].filter(Boolean).join(" · ")),
      isNarrow() && h("button.link", { onclick: showOnMap }, "Show on the map"),
    ),
    h(".stack.tight", { hidden: !alarms.length }, h("ol", alarms.slice(0, 5).map(placeEntry)), isNarrow() && signatureField()),
    columnsOf(station) && [readings(station), markSection(station, shownSpan(), () => (held = null))],
    section("The node", facts({ ...factsOf(station), Archive: archivedShare(station), "Sends to": parent !== null && nodeChip(parent) }), theftControl(station)),
    section("As registered", facts(Object.fromEntries(Object.entries(station.static).map(([name, value]) => [name, cell(value)])))),
  );
}

export function factsOf(station) {
  const [node, gateway] = [state.nodes.get(station.node), gatewayAt(station.node)];
  return {
    Place: station.latitude === null ? `${station.x} m, ${station.y} m` : `${station.latitude}, ${station.longitude}`,
    State: station.retired ? "retired" : (node ?? gateway)?.state,
    Serves: gateway && count(gateway.nodes, "node"),
    Heard: node && (node.heard_ms === null ? "never" : moment(node.heard_ms)),
    Sensor: node?.sensor,
    Reading: node?.last_reading_ms && moment(node.last_reading_ms),
    Battery: node && `${charge(node)}, ${days(node.days_left)} days`,
    Radio: node && `${node.radio_mw.toFixed(3)} mW`,
  };
}

function readings(station) {
  const choose = (changes) => {
    Object.assign(chosen, changes);
    update({ pointedMs: null });
  };
  const endMs = chosen.endMs ?? state.status.now_ms;
  const move = (label, name, toMs, disabled) =>
    h("button", { "aria-label": name, disabled, onclick: () => choose({ endMs: toMs + chosen.spanMs / 2 < state.status.now_ms ? toMs : null }) }, label);
  const [shown, renaming] = [held?.key === keyOf() ? held : {}, renamingOf(station)];
  return h(
    ".stack",
    { role: "region", "aria-label": "Readings" },
    h(
      ".row.spread",
      choices(SPANS, `${chosen.spanMs}`, (spanMs) => choose({ spanMs: +spanMs })),
      h(
        ".row",
        move("‹", "Earlier", endMs - chosen.spanMs, endMs <= chosen.spanMs),
        move("›", "Later", endMs + chosen.spanMs, chosen.endMs === null),
      ),
    ),
    renaming?.changed_ms > endMs - chosen.spanMs &&
      h("p.faint", `Until ${moment(renaming.changed_ms)} this node was ${renaming.former_name}, whose readings are left out.`),
    shown.rows && shown.fromMs < shown.toMs && [columnsOf(station).map((column) => columnChart(column, shown)), coverage(station, shown)],
    shown.problem ? notice("problem", shown.problem) : !shown.rows && h("p.faint", "Reading the store…"),
  );
}

function columnChart(column, { rows, fromMs, toMs }) {
  // A measured column gives way if it has the name of one of the export's own, so it is found by its place.
  const name = Object.keys(rows[0] ?? {})[4 + columnsOf(state.stations.get(state.station)).indexOf(column)];
  const points = rows.map((row) => ({ ms: row.ts, value: row[name] }));
  const gaps = rows.filter(({ status }) => status in BANDS);
  const measured = points.filter(({ value }) => value !== null);
  const said = (point, what) => point && figure(amount(point.value), `${what}at ${moment(point.ms)}`);
  const extreme = (sign) => measured.reduce((a, b) => (sign * b.value >= sign * a.value ? b : a), measured[0]);
  const pointed = (ms) => {
    const gap = gaps.find(({ ts, until_ts }) => ts <= ms && ms < until_ts);
    return gap ? figure(gap.status, `at ${moment(Math.round(ms))}`) : said(nearestTo(ms, measured), "measured ");
  };
  return section(
    column,
    h(
      ".figures",
      { hidden: !measured.length },
      state.pointedMs === null ? said(measured.at(-1), "last known, ") : pointed(state.pointedMs),
      said(extreme(1), "highest known, "),
      said(extreme(-1), "lowest known, "),
    ),
    chart({
      label: `Chart of ${column}`,
      lines: [{ colour: SERIES[0], points }],
      bands: gaps.map(({ status, ts, until_ts }) => ({ kind: BANDS[status], fromMs: ts, toMs: until_ts })),
      fromMs,
      toMs,
    }),
  );
}

function coverage(station, shown) {
  const { measured = [], "marked bad": bad = [], ...gaps } = Object.groupBy(shown.rows, ({ status }) => status);
  const total = (rows) => duration(rows.reduce((sum, { ts, until_ts }) => sum + until_ts - ts, 0));
  return [
    h(
      ".row.spread",
      h(
        ".chart-key",
        h("span", h("i.dot", { style: { background: SERIES[0] } }), count(measured.length, "reading")),
        bad.length > 0 && h("span", `${bad.length} marked bad, and not drawn`),
        Object.entries(gaps).map(([status, rows]) => h("span", h(`i.band.${BANDS[status]}`), `${status} for ${total(rows)}`)),
      ),
      h("button.link", { onclick: () => attempt(() => download(pathOf(station, shown, "csv"))) }, "CSV"),
    ),
    fetchView(station, gaps.unknown ?? []),
  ];
}
