// Numbers and times in words.

import { state } from "./state.js";

export const number = (value) => Math.round(value).toLocaleString("en");
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const days = (value) => number(Math.floor(value));
export const seconds = (spanMs) => `${+(spanMs / 1000).toFixed(1)} s`;
export const percent = (share) => `${Math.floor(share * 1000) / 10}%`; // never rounded up to 100

// Any value of a row, with all its digits.
export function cell(value) {
  if (value === null) return "NULL";
  return typeof value === "string" ? value : JSON.stringify(value).replace(/\{"":"([^"]*)"\}/g, "$1");
}

// The time of day in UTC if the scenario says when it began, and otherwise the time since it did.
export function clock(timeMs) {
  const { start } = state.deployment;
  const time = new Date(timeMs + (start ? Date.parse(start) : 0)).toISOString().slice(11, 19);
  const days = start ? 0 : Math.floor(timeMs / 86_400_000);
  return days ? `${days}d ${time}` : time;
}

// With its date, unless it is within half a day of now.
export function moment(timeMs) {
  const { start } = state.deployment;
  if (!start || Math.abs(timeMs - state.status.now_ms) < 43_200_000) return clock(timeMs);
  return `${clock(timeMs)} on ${new Date(timeMs + Date.parse(start)).toISOString().slice(0, 10)}`;
}

export const span = (report) => `${clock(report.window_start_ms)} – ${clock(report.window_end_ms)}`;

export function nodeName(node) {
  const { station, name } = state.stations.get(node).static;
  return station || name ? `${node} (${cell(station || name)})` : `${node}`;
}
