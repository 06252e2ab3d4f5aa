// Alarms in words, the history of the one on show, and what an operator can do to them.

import { get, send } from "./api.js";
import { catchmentName, duration, minute, rounded } from "./format.js";
import { refresh } from "./live.js";
import { attempt, shownMs, state, update } from "./state.js";

export const SEVERITIES = ["extreme", "severe", "moderate", "minor"];

export const isOpen = (alarm) => alarm.state === "active" || alarm.state === "unknown";
export const isOfWeather = (alarm) => alarm.kind === "query";
export const isUnacknowledged = (alarm) => isOpen(alarm) && alarm.acknowledged_by === null;
export const placeKey = ({ place }) => `${place.name}/${place.nodes}`;
export const catchmentOfAlarm = ({ place }) => catchmentName(place.catchment);

// Red is for the weather. A node that needs a visit is amber, like all else that is missing.
export function toneOf(alarm) {
  if (!isOpen(alarm)) return "nodata";
  if (!isOfWeather(alarm)) return "incomplete";
  return alarm.severity === "minor" || alarm.severity === "moderate" ? "lesser" : "matches";
}

export function valueOf(alarm, value = alarm.value) {
  return value === null ? "" : `${rounded(value)} ${alarm.unit || alarm.value_name}`.replace(" %", "%");
}

export function sinceOf(alarm, nowMs = shownMs()) {
  if (!isOpen(alarm)) return `${minute(alarm.since_ms)} – ${minute(alarm.ended_ms)}, ${alarm.state}`;
  return `since ${minute(alarm.since_ms)} (${duration(nowMs - alarm.since_ms).replaceAll(" ", "\u00a0")})`;
}

// It no longer matches, so its value is an old one. Alarms follow reports by a moment, hence the margin.
export function isEasing(alarm) {
  const query = state.queries.find(({ name }) => name === alarm.query);
  if (state.past || alarm.state !== "active" || !query?.latest) return false;
  const isRead = query.latest.reported_at_ms < state.status.now_ms - state.status.round_ms / 2;
  return alarm.last_match_ms < query.latest.window_end_ms - (isRead ? 0 : query.advance_ms);
}

export async function followAlarm() {
  const id = state.alarm;
  if (id === null) return;
  const history = await get(`/alarms/${id}`).catch((error) => {
    if (error.status === 404) return null; // the store has lost it, or no longer keeps it
    throw error;
  });
  if (id === state.alarm) update({ history, isAlarmGone: history === null });
}

const change = (path, body) =>
  attempt(async () => {
    await send("POST", path, body);
    await Promise.all([refresh(), followAlarm()]);
  });

// Only those that were on the screen: one that has been raised since still needs someone to see it.
export const acknowledge = (alarms, note = "") =>
  change("/alarms/acknowledge", { alarms: alarms.map(({ id }) => id), note });

export const withdraw = ({ id }, note) => change(`/alarms/${id}/withdraw`, { note });
