// What to know at a glance: is it flooding, is the picture whole, and will the batteries last.
// It always tells of the present, so that a replay can never hide a new alarm.

import { isOfWeather, isUnacknowledged, placeKey, toneOf } from "../alarms.js";
import { h } from "../dom.js";
import { clock, count, formatted, minute, number } from "../format.js";
import { signOut } from "../live.js";
import { replayAt } from "../replay.js";
import { VIEWS, showView } from "../route.js";
import { deadSensors, hasEnded, runningQueries, state, update } from "../state.js";
import { isSummary, matchesByNode, presentOf } from "../windows.js";

const tile = (label, kind, value, detail) =>
  h(
    `.tile.${kind}`,
    { role: "status", "aria-label": label, title: detail },
    h("small", label),
    h("b", value),
    h("span", detail),
  );

const unacknowledged = () =>
  state.alarms.filter((alarm) => isOfWeather(alarm) && isUnacknowledged(alarm)).length;

export const title = () =>
  `${unacknowledged() ? `(${unacknowledged()}) ` : ""}${state.deployment.name} · meshjoin`;

export function header() {
  const { deployment, status, identity } = state;
  const present = runningQueries().map(presentOf);
  const user = identity.user === identity.role ? identity.user : `${identity.user}, ${identity.role}`;
  return [
    h(
      ".brand",
      h("img", { src: "/console/icon.svg", alt: "" }),
      h(
        "div",
        h("h1", deployment.name),
        h("span", user, " · ", h("button.link", { onclick: signOut }, "Sign out")),
      ),
    ),
    h(".tiles", alarmsTile(), matchesTile(present), pictureTile(present), batteryTile()),
    h(".clock", h("b", clock(status.now_ms)), h("span", phase())),
  ];
}

export function tabs() {
  const tab = ([view, label]) =>
    h(
      `button.${view}`,
      { "aria-label": label, "aria-pressed": view === state.view, onclick: () => showView(view) },
      label,
      view === "places" && unacknowledged() > 0 && h("span.badge", number(unacknowledged())),
    );
  return Object.entries(VIEWS).map(tab);
}

export function banner() {
  const away = `No contact with the base station since ${clock(state.status.now_ms)}.`;
  const button = (label, onclick) => h("button", { onclick }, label);
  return [
    !state.connected && h(".alarm", h("span", h("b", away), " What you see is old. Reconnecting…")),
    state.replayMs !== null &&
      h(
        ".replay",
        h(
          "span",
          h("b", `Replay of ${clock(state.past?.at_ms ?? state.replayMs)}.`),
          " This is not the present.",
        ),
        button("Back to now", () => replayAt(null)),
      ),
    hasEnded() && h(".note", "The run has ended. These are its last results, and nothing can be changed."),
    state.problem &&
      h(
        ".alarm",
        state.problem,
        button("Dismiss", () => update({ problem: null })),
      ),
    state.status.warnings.map((warning) => h(".warning", warning)),
    state.queries
      .filter((query) => query.state === "suspended")
      .map(({ name, suspended }) => h(".warning", `${name} is suspended: ${suspended}`)),
    unreadNotices(),
  ];
}

const NOTICE_SHOWN_MS = 86_400_000;

// Those of the store can still be read afterwards, in the health panel.
function unreadNotices() {
  const dismiss = (text) => () => update({ dismissed: new Set([...state.dismissed, text]) });
  const recent = state.status.notices.filter(({ at_ms }) => state.status.now_ms - at_ms < NOTICE_SHOWN_MS);
  return [...state.mapProblems, ...recent.map(({ text }) => text)]
    .filter((text) => !state.dismissed.has(text))
    .slice(-2)
    .reverse()
    .map((text) => h(".warning", h("button", { onclick: dismiss(text) }, "Dismiss"), text));
}

function phase() {
  const { deployment, status } = state;
  if (!state.connected) return "last contact";
  if (status.now_ms < deployment.warmup_ms) return `mesh forming until ${clock(deployment.warmup_ms)}`;
  if (hasEnded()) return "the run has ended";
  if (status.now_ms > (deployment.duration_ms ?? Infinity)) return "the last window has ended";
  return deployment.start ? formatted(status.now_ms, "today") : "mesh time";
}

// What it means that no alarm is open. It is good news only if every rule has just seen all its places.
export function outlook() {
  const rules = state.rules.filter(isOfWeather);
  const say = (kind, word, title, advice) => ({ kind, word, title, advice });
  if (!rules.length)
    return say("nodata", "Not set up", "No query is an alarm", "To make one, open a query and choose Alarm.");
  const sees = (rule) => {
    const query = state.queries.find(({ name }) => name.toLowerCase() === rule.query.toLowerCase());
    const report = query && presentOf(query).report;
    return !rule.problem && report?.status === "complete" && !report.no_reading.length;
  };
  if (rules.every(sees))
    return say("clear", "None", "No place is in alarm", "Every place has been heard from.");
  const [{ warmup_ms }, problem] = [state.deployment, rules.find((rule) => rule.problem)];
  if (state.status.now_ms < warmup_ms)
    return say(
      "nodata",
      "Unknown",
      "No results yet",
      `The mesh is forming. The first window begins at ${minute(warmup_ms)}.`,
    );
  return say(
    "nodata",
    "Unknown",
    "No alarm has been raised",
    problem
      ? `But ${problem.name} is blind: ${problem.problem}`
      : "But some places have not been heard from.",
  );
}

function alarmsTile() {
  const alarms = state.alarms.filter(isOfWeather);
  if (!alarms.length) {
    const { kind, word, title } = outlook();
    const others = state.alarms.length && `but ${count(state.alarms.length, "fault")} to see to`;
    return tile("Alarms", kind, word, others || title.toLowerCase());
  }
  const detail = unacknowledged()
    ? `${count(unacknowledged(), "alarm")} not acknowledged`
    : "all acknowledged";
  return tile("Alarms", toneOf(alarms[0]), count(new Set(alarms.map(placeKey)).size, "place"), detail);
}

function matchesTile(present) {
  const matching = present.filter(({ report }) => report?.total_rows && !isSummary(report)).length;
  if (matching) {
    const nodes = matchesByNode(state).size; // which the next poll brings, a moment after the reports
    return tile(
      "Matches",
      "matches",
      `${matching} of ${count(present.length, "query", "queries")}`,
      nodes ? `now, at ${count(nodes, "station")}` : "in the newest windows",
    );
  }
  if (present.length && present.every(({ kind }) => kind === "clear")) {
    return tile("Matches", "clear", "None", "proved, in every query's newest window");
  }
  const summaries = present.filter(({ kind, report }) => kind === "summary" && !report.no_reading.length);
  if (summaries.length && present.every((each) => each.kind === "clear" || summaries.includes(each))) {
    const rows = `rows in ${count(summaries.length, "summary", "summaries")}`;
    return tile("Matches", "summary", "See summaries", `${rows}, and in no other query`);
  }
  return tile("Matches", "nodata", "Unknown", "matches cannot be ruled out");
}

function pictureTile(present) {
  const missing = new Set(present.flatMap(({ report }) => report?.missing.map(({ node }) => node) ?? []));
  const silent = present.filter(({ kind }) => kind === "nodata").length;
  const waiting = state.status.incomplete_windows;
  if (missing.size) {
    const lacking = present.filter(({ report }) => report?.status === "incomplete").length;
    return tile(
      "Picture",
      "incomplete",
      "Incomplete",
      `${count(missing.size, "node")} missing from ${count(lacking, "query", "queries")}`,
    );
  }
  const blind = new Set([...present.flatMap(({ report }) => report?.no_reading ?? []), ...deadSensors()]);
  if (blind.size)
    return tile("Picture", "blind", "Blind spots", `no reading from ${count(blind.size, "sensor")}`);
  if (!present.length) return tile("Picture", "nodata", "No data", "no query is running");
  if (silent) {
    const value = silent < present.length ? "Partly no data" : "No data";
    return tile("Picture", "nodata", value, `waiting for ${count(silent, "query", "queries")}`);
  }
  return tile(
    "Picture",
    "clear",
    "Complete",
    waiting ? `${count(waiting, "earlier window")} still incomplete` : "no source is missing",
  );
}

function batteryTile() {
  const { status, deployment } = state;
  if (status.now_ms < deployment.warmup_ms)
    return tile("Batteries", "nodata", "Measuring", "no forecast yet");
  const isShort = status.days_left + status.now_ms / 86_400_000 < deployment.season_days;
  const detail = `at the weakest · season is ${number(deployment.season_days)}`;
  return tile(
    "Batteries",
    isShort ? "incomplete" : "clear",
    count(Math.floor(status.days_left), "day"),
    detail,
  );
}
