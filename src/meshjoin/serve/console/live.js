// Keeps the state in step with the base: reports by stream, and the rest by asking once a second.
// Both carry on by themselves after the base has been away.

import { get, reportsAfter, token } from "./api.js";
import { followSelection } from "./selection.js";
import { state, update } from "./state.js";
import { KEPT_WINDOWS, forgetBetween, remember } from "./windows.js";

const POLL_MS = 1_000;
const PATIENCE_MS = 15_000; // a frozen base accepts a connection and then says nothing

const rest = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));

export async function connect() {
  const { role, temporary_token } = await get("/identity");
  token.set(temporary_token); // whoever takes the port after the run will be sent it
  const [deployment, [last]] = await Promise.all(["/deployment", "/latest?limit=1"].map((path) => get(path)));
  update({ role, deployment, stations: new Map(deployment.stations.map((s) => [s.node, s])) });
  await refresh();
  const histories = state.queries.map(({ name }) => get(`/latest?query=${name}&limit=${KEPT_WINDOWS}`));
  for (const report of (await Promise.all(histories)).flat()) remember(report);
  keepPolling();
  keepStreaming(last?.report ?? 0);
}

export async function refresh() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const [status, queries, matches, emulated] = await Promise.all(
    ["/status", "/queries", "/matches", "/emulator"].map((path) => get(path, signal)),
  );
  for (const { latest } of queries) if (latest) remember(latest, true);
  const nodes = new Map(status.nodes.map((node) => [node.node, node]));
  update({ status, nodes, queries, matches, emulated, connected: true });
  await followSelection();
}

async function keepPolling() {
  for (;;) {
    await rest();
    // A run that has been resumed wants a new token, and a fresh page asks for one.
    await refresh().catch(({ status }) => (status === 401 ? location.reload() : update({ connected: false })));
  }
}

async function keepStreaming(after) {
  for (;;) {
    try {
      for await (const report of reportsAfter(after)) {
        if (report.follows < after) forgetBetween(report.follows, report.report);
        remember(report);
        after = report.report;
        update();
      }
    } catch {
      // The poll is what tells the operator that the base is away.
    }
    await rest();
  }
}
