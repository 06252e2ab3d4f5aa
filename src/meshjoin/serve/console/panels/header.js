// The three things to know at a glance: is it flooding, is the picture whole, and will the batteries last.

import { h } from "../dom.js";
import { clock, count, moment, number, stationName } from "../format.js";
import { matchesByNode } from "../map/scene.js";
import { isNarrow } from "../pages.js";
import { deadSensors, dismiss, ruleOf, runningQueries, state, unreachableNodes, update } from "../state.js";
import { findsMatches, knownUntilMs, presentOf, wasInAlarmAt } from "../windows.js";
import { once } from "./parts.js";
import { hasPlaces } from "./places.js";

const tile = (label, kind, value, detail) =>
  h(
    `.tile.${kind}`,
    { role: "status", "aria-label": label },
    h("small", label),
    h("b", value),
    h("span", detail),
  );

// An alarm whose query does not run proves no calm.
const watched = () => state.queries.filter((query) => query.state === "running" || ruleOf(query));

// The base knows of these up to a minute before a report names them.
function unreachable() {
  const { length } = unreachableNodes();
  return length > 0 && `${count(length, "node")} cannot be reached now`;
}

export function header() {
  const { deployment, status } = state;
  const present = watched().map(presentOf);
  return [
    h(
      ".brand",
      h("img", { src: "/console/icon.svg", alt: "" }),
      h("div", h("h1", deployment.name), h("span", `${count(status.nodes.length, "node")} · ${state.role}`)),
    ),
    h(".tiles", matchesTile(present), tile("Picture", ...pictureOf(present)), batteryTile()),
    h(".clock", h("b", clock(status.now_ms)), h("span", phase())),
  ];
}

export function banner() {
  const away = `No contact with the base station since ${clock(state.status.now_ms)}.`;
  const remedy = state.isSignedOut
    ? "If the run has been resumed, sign in again at the address that it printed. If not, another program has its port."
    : "Reconnecting…";
  const [kind, verdict, detail] = pictureOf(watched().map(presentOf)); // on a phone, places push its tile out of sight
  return [
    !state.connected && h(".alarm", h("b", away), ` What you see is old. ${remedy}`),
    state.isDemoted && h(".warning", "The base has started again. To change anything, open the address that it printed."),
    state.status.now_ms >= state.deployment.finish_ms &&
      h(".warning", "The run has ended. These are its last results, and nothing can be changed."),
    state.problem &&
      h(".alarm", state.problem, h("button", { onclick: () => update({ problem: null }) }, "Dismiss")),
    state.connected && kind !== "clear" && isNarrow() && hasPlaces() && h(".warning", `Picture: ${verdict.toLowerCase()}, ${detail}.`),
    state.status.warnings.map((warning) => h(".warning", warning)),
    runningQueries()
      .map((query) => presentOf(query).report)
      .filter((report) => report?.failure)
      .map(({ query, failure }) => h(".warning", `The newest window of ${query} has no answer: ${failure}`)),
    unreadNotices(),
  ];
}

// All of them stay in the health panel.
function unreadNotices() {
  const lost = state.epoch && `The base has lost reports. Windows that end after ${clock(state.epoch.resumes_ms)} are reported anew. Earlier ones that are not shown can be fetched with a question.`;
  return [...state.status.notices, ...(lost ? [{ text: lost, at_ms: state.epoch.epoch }] : [])]
    .map(({ text, at_ms }) => ({ text, key: `${state.deployment.run_id} ${at_ms} ${text}` }))
    .filter(({ key }) => !state.dismissed.has(key))
    .slice(-2)
    .map(({ text, key }) => h(".warning", text, h("button", { onclick: once(() => dismiss(key)) }, "Dismiss")));
}

function phase() {
  const { deployment, status } = state;
  if (!state.connected) return "last contact";
  if (status.now_ms < deployment.warmup_ms) return `mesh forming until ${clock(deployment.warmup_ms)}`;
  if (status.now_ms >= deployment.finish_ms) return "the run has ended";
  if (status.now_ms > deployment.duration_ms) return "the last window has ended";
  return deployment.start
    ? `${new Date(Date.parse(deployment.start) + status.now_ms).toISOString().slice(0, 10)} UTC`
    : "mesh time";
}

function matchesTile(present) {
  const alarms = state.alarms.filter(({ rule }) => !rule.startsWith("mesh."));
  if (alarms.length) {
    const waiting = alarms.filter((alarm) => alarm.state === "raised").length;
    return tile("Matches", "matches", count(alarms.length, "alarm"), `${number(waiting)} not acknowledged`);
  }
  const matching = present.filter(({ report }) => report?.total_rows && findsMatches(report)).length;
  if (matching) {
    const nodes = matchesByNode().size; // which the next poll brings, a moment after the reports
    const where = nodes ? `at ${count(nodes, "node")} ` : "";
    return tile(
      "Matches",
      "matches",
      `${matching} of ${count(present.length, "query", "queries")}`,
      `${where}in the newest windows`,
    );
  }
  if (present.length && present.every(({ kind }) => kind === "clear")) {
    if (unreachable()) return tile("Matches", "nodata", "None seen", `but ${unreachable()}`);
    const knownMs = knownUntilMs(present.map(({ report }) => report));
    const proof = wasInAlarmAt(knownMs) ? `in the newest windows, the oldest to ${moment(knownMs)}` : `proved up to ${moment(knownMs)}`;
    return tile("Matches", "clear", "None", proof);
  }
  const summaries = present.filter(({ kind, report }) => kind === "summary" && !report.no_reading.length);
  if (summaries.length && present.every((each) => each.kind === "clear" || summaries.includes(each))) {
    const rows = `rows in ${count(summaries.length, "summary", "summaries")}`;
    return tile("Matches", "summary", "See summaries", `${rows}, and in no other query`);
  }
  return tile("Matches", "nodata", "Unknown", unwatched() || "matches cannot be ruled out");
}

function pictureOf(present) {
  const missing = new Set(present.flatMap(({ report }) => report?.missing.map(({ node }) => node) ?? []));
  const silent = present.filter(({ kind }) => kind === "nodata").length;
  const waiting = state.status.incomplete_windows;
  if (missing.size) {
    const lacking = present.filter(({ kind }) => kind === "incomplete").length;
    return ["incomplete", "Incomplete", `${count(missing.size, "node")} missing from ${count(lacking, "query", "queries")}`];
  }
  const failed = present.filter(({ report }) => report?.failure).length;
  if (failed) return ["incomplete", "Incomplete", `no answer to ${count(failed, "query", "queries")}`];
  const blind = new Set([...present.flatMap(({ report }) => report?.no_reading ?? []), ...deadSensors()]);
  if (blind.size) return ["blind", "Blind spots", `no reading from ${count(blind.size, "sensor")}`];
  if (!present.length) return ["nodata", "No data", "no query is running"];
  if (silent) {
    const value = silent < present.length ? "Partly no data" : "No data";
    return ["nodata", value, unwatched() || `no recent window for ${count(silent, "query", "queries")}`];
  }
  if (unreachable()) return ["incomplete", "Cut off", unreachable()];
  return ["clear", "Complete", waiting ? `${count(waiting, "earlier window")} still incomplete` : "no source is missing"];
}

const unwatched = () =>
  watched().flatMap((query) => (query.state === "running" ? [] : `the alarm ${query.name} is ${query.state}`)).join(", ");

function batteryTile() {
  const { status, deployment } = state;
  if (status.now_ms < deployment.warmup_ms)
    return tile("Batteries", "nodata", "Measuring", "no forecast until the mesh has formed");
  const isShort = status.days_left < status.season_left_days;
  const detail = `${stationName(status.weakest_node)} goes first · season is ${number(deployment.season_days)}`;
  return tile(
    "Batteries",
    isShort ? "incomplete" : "clear",
    count(Math.floor(status.days_left), "day"),
    detail,
  );
}
