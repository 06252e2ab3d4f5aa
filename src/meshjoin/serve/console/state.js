// Everything that the console shows. Whoever changes it calls `update`, and all views are redrawn
// together in the next frame.

export const state = {
  // As the API last gave it.
  identity: null, // { user, role }
  deployment: null,
  stations: new Map(),
  status: null,
  nodes: new Map(),
  queries: [],
  matches: [],
  alarms: [], // the open ones, worst first
  endedAlarms: [],
  rules: [],
  latest: new Map(), // what is known of each sensor's newest reading
  emulated: null, // null on a real mesh
  mapProblems: [],
  connected: true,

  // As the address bar has it: see route.js.
  view: "places",
  selected: null, // a query's name
  alarm: null, // an alarm's id
  station: null, // a node's id

  // As the operator has chosen.
  search: "",
  toggled: new Set(), // the folds that are not as they start
  replayMs: null, // where the slider stands, or null for the present
  past: null, // what was fetched for it: { at_ms, alarms, matches, latest, query, windows }
  layer: "activity", // of the view "mesh"
  showRoutes: true,
  showPaths: true,
  tab: "windows",
  explanation: null, // of the selected query
  pinned: null, // one of its windows: { key, offset }. Otherwise the newest is followed.
  opened: null, // that window: { number, offset, report, page, revisions, nodes }
  measure: null, // the column of a summary that is charted
  history: null, // of the chosen alarm: { alarm, events, told }
  isAlarmGone: false,
  readings: null, // of the chosen station
  editor: null, // { sql, replacing, explanation, busy }
  hovered: null, // a node's id
  dismissed: new Set(), // the texts of notices
  problem: null, // why the last action failed
};

let redraw = () => {};
let frame = null;
let onlyMap = true;

export const onUpdate = (draw) => (redraw = draw);

export function update(changes = {}) {
  onlyMap = false;
  updateMap(changes);
}

// For dragging, zooming and pointing, which happen in every frame and change no panel.
export function updateMap(changes = {}) {
  Object.assign(state, changes);
  frame ??= requestAnimationFrame(() => {
    const wasOnlyMap = onlyMap;
    [frame, onlyMap] = [null, true];
    redraw(wasOnlyMap);
  });
}

export const isOperator = () => state.identity.role !== "viewer";
export const hasEnded = () => state.status.now_ms >= (state.deployment.finish_ms ?? Infinity);
export const selectedQuery = () => state.queries.find((query) => query.name === state.selected);
export const runningQueries = () => state.queries.filter((query) => query.state === "running");
export const stationsInService = () => state.deployment.stations.filter(({ retired }) => !retired);
export const deadSensors = () =>
  state.status.nodes.filter(({ sensor }) => sensor === "no readings").map(({ node }) => node);

// The alarms, matches and newest readings of the time on show. The header alone always tells of the present.
export const shown = () => state.past ?? state;
export const shownMs = () => state.past?.at_ms ?? state.status.now_ms;

// Does something on the operator's behalf. If it fails, the banner says why.
export async function attempt(action) {
  update({ problem: null });
  try {
    await action();
  } catch (error) {
    if (!error.status) console.error(error);
    update({
      problem: error.status ? error.message : "The base station did not answer. Check what took effect.",
    });
  }
  update();
}
