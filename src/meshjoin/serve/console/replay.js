// Replays the past. Alarms are shown as they stood at the time, and windows by the last word on each.
//
// One request is in flight at once, for wherever the slider then stands. So dragging costs the base little.

import { get } from "./api.js";
import { followDetails } from "./live.js";
import { byNode } from "./readings.js";
import { attempt, state, update } from "./state.js";
import { KEPT_WINDOWS } from "./windows.js";

const STEP_PAUSE_MS = 400;
const STEPS_PER_SPAN = 120;

export const replay = { spanMs: 12 * 3_600_000, isPlaying: false };

let fetching = null;
let player = null;

export function replayRange() {
  const toMs = state.status.now_ms;
  return [
    Math.min(toMs, Math.max(state.deployment.warmup_ms, state.status.round_ms, toMs - replay.spanMs)),
    toMs,
  ];
}

// With null, goes back to the present.
export function replayAt(replayMs) {
  if (replayMs === null) replay.isPlaying = false;
  update({ replayMs, pinned: null, past: replayMs === null ? null : state.past });
  return attempt(followDetails);
}

export async function togglePlaying() {
  replay.isPlaying = !replay.isPlaying;
  const mine = (player = {});
  const [fromMs, toMs] = replayRange();
  const stepMs = Math.max(state.status.round_ms, Math.round((toMs - fromMs) / STEPS_PER_SPAN));
  for (
    let atMs = state.replayMs ?? fromMs;
    replay.isPlaying && player === mine;
    atMs = state.replayMs + stepMs
  ) {
    await replayAt(atMs < state.status.now_ms ? atMs : null);
    await new Promise((resolve) => setTimeout(resolve, STEP_PAUSE_MS));
  }
  update();
}

export function followReplay() {
  return (fetching ??= catchUp().finally(() => (fetching = null)));
}

async function catchUp() {
  const isFetched = () => state.past?.at_ms === state.replayMs && state.past.query === state.selected;
  while (state.replayMs !== null && !isFetched()) {
    const [at_ms, query] = [state.replayMs, state.selected];
    const [alarms, matches, latest, windows] = await Promise.all([
      ...["/alarms?limit=10000&", "/matches?", "/readings/latest?"].map((path) =>
        get(`${path}at_ms=${at_ms}`),
      ),
      query ? get(`/windows?query=${query}&to_ms=${at_ms}&limit=${KEPT_WINDOWS}`) : [],
    ]);
    const past = { at_ms, alarms, matches, latest: byNode(latest), query, windows };
    if (state.replayMs !== null) update({ past });
  }
}
