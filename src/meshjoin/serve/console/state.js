// Everything that the console shows. Whoever changes it calls `update`, and all views are redrawn
// together in the next frame.

export const state = {
  // As the API last gave it.
  role: null,
  isDemoted: false, // to a viewer, by a restart of the base
  user: null, // unless the token is shared
  deployment: null,
  stations: new Map(),
  status: null,
  nodes: new Map(),
  queries: [],
  matches: [],
  rules: [],
  alarms: [],
  ended: [], // the latest alarms to end
  layers: [], // of the map, each with its GeoJSON as text
  emulated: null,
  connected: true,
  isSignedOut: false,

  // As the operator has chosen.
  placesTab: "open",
  search: "",
  signature: sessionStorage.getItem("signature") ?? "", // the name of whoever uses a shared token
  layer: "matches",
  showRoutes: true,
  showPaths: true,
  selected: null, // a query's name
  tab: "windows",
  explanation: null, // of the selected query
  columns: null, // of its answer: { version, list }
  pinned: null, // one of its windows: { key, number, offset }. Otherwise the newest is followed.
  opened: null, // that window: { number, offset, report, page, revisions, nodes }
  isUnread: false, // the base did not give it
  editor: null, // { key, original, sql, replacing, version, alarm, explanation, problem, busy }
  page: null, // "station" or "layers"
  station: null, // whose page it is
  pointedMs: null, // in a chart
  hovered: null, // a node's id
  picked: null,
  epoch: null, // the announcement of the latest loss of reports since this page was loaded
  dismissed: new Set(JSON.parse(localStorage.getItem("dismissed"))), // notices and late floods, in this browser
  acting: new Set(), // the numbers of the alarms whose acts the base has yet to answer
  problem: null, // why the last action failed
};

const MOST_DISMISSED = 500;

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

export function dismiss(...keys) {
  update({ dismissed: new Set([...state.dismissed, ...keys].slice(-MOST_DISMISSED)) });
  localStorage.setItem("dismissed", JSON.stringify([...state.dismissed]));
}

export const isOperator = () => state.role === "operator";
export const selectedQuery = () => state.queries.find((query) => query.name === state.selected);
export const columnsOf = (query) => (state.columns?.version === query.version ? state.columns.list : null);
export const ruleOf = ({ name }) => state.rules.find(({ query }) => query.toLowerCase() === name.toLowerCase());
export const runningQueries = () => state.queries.filter((query) => query.state === "running");
export const gatewayAt = (node) => state.status.gateways.find((gateway) => gateway.node === node);
export const unreachableNodes = () =>
  state.status.nodes.filter((node) => state.status.commissioned && node.state === "unreachable").map(({ node }) => node);
export const deadSensors = () =>
  state.status.nodes.filter(({ sensor }) => sensor === "no readings").map(({ node }) => node);

// Gives what `make` last gave, until one of these parts of the state is another.
export function keptWhile(partsOf, make) {
  let [last, made] = [null, null];
  return () => {
    const parts = partsOf(state);
    if (!last || parts.some((part, at) => part !== last[at])) [made, last] = [make(), parts];
    return made;
  };
}

// Does something on the operator's behalf. If it fails, the banner says why.
export async function attempt(action) {
  update({ problem: null });
  try {
    await action();
  } catch (error) {
    update({
      problem: error.status ? error.message : "The base station did not answer. Check what took effect.",
    });
  }
  update();
}
