// Keeps the state in step with the base: reports by stream, and the rest by asking once a second.
// Both carry on by themselves after the base has been away.

import { followAlarm } from "./alarms.js";
import { get, reportsAfter, send, token } from "./api.js";
import { byNode, followStation } from "./readings.js";
import { followReplay } from "./replay.js";
import { followSelection } from "./selection.js";
import { state, update } from "./state.js";
import { KEPT_WINDOWS, forgetBetween, remember } from "./windows.js";

const POLL_MS = 1_000;
const POLLS_PER_SLOW_POLL = 5;
const KEPT_ENDED_ALARMS = 1_000;

const rest = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));

export async function connect() {
  const [identity, [last]] = await Promise.all([get("/identity"), get("/latest?limit=1"), loadDeployment()]);
  update({ identity });
  await refresh();
  const histories = state.queries.map(({ name }) => get(`/latest?query=${name}&limit=${KEPT_WINDOWS}`));
  for (const report of (await Promise.all(histories)).flat()) remember(report);
  keepPolling();
  keepStreaming(last?.report ?? 0);
}

export async function signOut() {
  await send("DELETE", "/session").catch(() => null); // with the base away, this tab still forgets the token
  token.forget();
  location.reload();
}

async function loadDeployment() {
  const deployment = await get("/deployment");
  update({ deployment, stations: byNode(deployment.stations) });
}

export async function refresh() {
  const [status, queries, matches, alarms, rules] = await Promise.all(
    ["/status", "/queries", "/matches", "/alarms?limit=10000", "/alarm-rules"].map(get),
  );
  const emulated = state.deployment.emulated ? await get("/emulator") : null;
  if (status.fleet_version !== state.deployment.fleet_version) await loadDeployment();
  for (const { latest } of queries) if (latest) remember(latest, true);
  update({ status, nodes: byNode(status.nodes), queries, matches, alarms, rules, emulated, connected: true });
}

async function refreshSlowly() {
  const [identity, latest, endedAlarms] = await Promise.all(
    ["/identity", "/readings/latest", `/alarms?state=ended&limit=${KEPT_ENDED_ALARMS}`].map(get),
  );
  update({ identity, latest: byNode(latest), endedAlarms });
}

export async function followDetails() {
  await followReplay();
  await Promise.all([followSelection(), followAlarm().then(followStation)]);
}

// Details are fetched beside the polls, so that a slow or failed one never holds up an alarm.
async function keepPolling() {
  let details = null;
  for (let polls = 0; ; polls++) {
    const wanted = polls % POLLS_PER_SLOW_POLL ? [followDetails] : [followDetails, refreshSlowly];
    details ??= Promise.allSettled(wanted.map((fetch) => fetch())).then(() => (details = null));
    await rest();
    await refresh().catch((error) =>
      error.status === 401 ? location.reload() : update({ connected: false }),
    );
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
