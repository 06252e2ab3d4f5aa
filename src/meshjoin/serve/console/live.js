// Keeps the state in step with the base: reports by stream, and the rest by asking once a second.
// Each carries on by itself after the base has been away. The poll is what notices that, so it waits for
// nothing but its own requests.

import { get, getIfChanged, getText, reportsAfter, token } from "./api.js";
import { followPlan, followWindow, noteRevision } from "./selection.js";
import { state, update } from "./state.js";
import { KEPT_WINDOWS, forgetAfter, remember } from "./windows.js";

const POLL_MS = 1_000;
const PATIENCE_MS = 15_000; // a frozen base accepts a connection and then says nothing
const POLL_MS_FOR_A_NODE = 0.4; // thousands take long to draw
const LAYERS_MS = 10_000;

let statusDueMs = 0;
let layersDueMs = 0;
let alarmsAsked = 0;
let identified = null; // the token whose role is shown

const rest = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));

async function identify(signal) {
  const { role, user, temporary_token, display_key } = await get("/identity?display=true", signal);
  // Whoever takes the port after the run will be sent it. With TLS nobody can, and it outlasts a restart.
  if (location.protocol !== "https:") token.exchange(temporary_token);
  token.keepDisplayKey(display_key);
  identified = token.get();
  return { role, user };
}

// Each of the `followers` keeps one panel's own data fresh.
export async function connect(followers) {
  const { role, user } = await identify();
  const [deployment, [last]] = await Promise.all(["/deployment", "/latest?limit=1"].map((path) => get(path)));
  update({ role, user, deployment, stations: new Map(deployment.stations.map((s) => [s.node, s])) });
  await refresh();
  const histories = state.queries.map(({ name }) => get(`/latest?query=${name}&limit=${KEPT_WINDOWS}&windows=true`));
  for (const report of (await Promise.all(histories)).flat()) remember(report, true);
  keepPolling();
  const followLayers = () => Date.now() >= layersDueMs && refreshLayers();
  [followWindow, followPlan, ...followers, followLayers].forEach(keepFollowing);
  keepStreaming(last?.report ?? 0);
}

export async function refresh() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const [[status, nodes], queries, matches, emulated] = await Promise.all([
    statusSince(state.status?.mark, state.nodes, signal),
    ...["/queries", "/matches"].map((path) => get(path, signal)),
    observeEmulator(signal),
    refreshAlarms(signal),
  ]);
  if (token.get() !== identified) {
    const { role, user } = await identify(signal);
    update({ role, user, isDemoted: state.isDemoted || role !== state.role });
  }
  statusDueMs = Date.now() + POLL_MS_FOR_A_NODE * status.nodes.length;
  // A run goes on for longer while a restore is being made good.
  if (status.now_ms >= state.deployment.finish_ms || status.fleet_version !== state.deployment.fleet_version) {
    state.deployment = await get("/deployment", signal);
    state.stations = new Map(state.deployment.stations.map((s) => [s.node, s]));
  }
  for (const { latest } of queries) if (latest) remember(latest, true);
  update({ status, nodes, queries, matches, emulated, connected: true, isSignedOut: false });
}

// The changes are laid over the very nodes that the mark stands for, though another poll may have ended since.
async function statusSince(mark, before, signal) {
  const status = await get(mark ? `/status?since=${mark}` : "/status", signal);
  const nodes = new Map(status.only_changes ? before : []);
  for (const node of status.nodes) nodes.set(node.node, node);
  // While no node reports, as after a start of the base, no partner proves that another cannot match.
  const isAnyHeard = [...nodes.values()].some((node) => node.state === "quiet" || node.state === "sending");
  const [wrong, right] = isAnyHeard ? ["unheard", "dormant"] : ["dormant", "unheard"];
  for (const node of nodes.values()) if (node.state === wrong) nodes.set(node.node, { ...node, state: right });
  return [{ ...status, nodes: [...nodes.values()] }, nodes];
}

// An answer that was on its way during an acknowledgement must not take that off the page again.
export async function refreshAlarms(signal) {
  const asked = ++alarmsAsked;
  const [rules, alarms, ended] = await Promise.all([
    get("/alarm-rules", signal),
    getIfChanged("/alarms", signal),
    get("/alarms/ended", signal),
  ]);
  if (asked === alarmsAsked) update({ rules, alarms, ended });
}

export async function refreshLayers() {
  const withShapes = async (layer) =>
    state.layers.find(({ name, version }) => name === layer.name && version === layer.version) ??
    { ...layer, geojson: await getText(`/map-layers/${layer.name}`) };
  const layers = await Promise.all((await get("/map-layers")).map(withShapes));
  layersDueMs = Date.now() + LAYERS_MS;
  if (layers.length !== state.layers.length || layers.some((layer, at) => layer !== state.layers[at])) update({ layers });
}

// A base that runs by itself has none, and is asked only once.
async function observeEmulator(signal) {
  if (state.status && !state.emulated) return null;
  return get("/emulator", signal).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
}

async function keepPolling() {
  for (;;) {
    await rest();
    const isDue = !state.connected || Date.now() >= statusDueMs;
    const asked = isDue ? refresh() : refreshAlarms(AbortSignal.timeout(PATIENCE_MS));
    // A 401 may come from whoever took the port after the run. It must get no page loaded, and no token typed.
    await asked.catch(({ status }) => update({ connected: false, isSignedOut: status === 401 }));
  }
}

async function keepFollowing(follow) {
  for (;;) {
    try {
      if (state.connected) await follow();
    } catch {
      // It is asked again, and the poll says if the base is away.
    }
    await rest();
  }
}

async function keepStreaming(after) {
  for (;;) {
    const rested = rest();
    try {
      for await (const report of reportsAfter(after)) {
        if ("resumes_ms" in report) {
          forgetAfter(report.follows);
          update({ epoch: report });
        } else {
          remember(report);
          noteRevision(report);
        }
        after = report.report ?? report.after;
        update();
      }
    } catch {
      // The poll is what tells the operator that the base is away.
    }
    await rested;
  }
}
