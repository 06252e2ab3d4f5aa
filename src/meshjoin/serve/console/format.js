// Numbers, times and stations in words.

import { state } from "./state.js";

const [MINUTE_MS, HOUR_MS, DAY_MS] = [60_000, 3_600_000, 86_400_000];

export const number = (value) => Math.round(value).toLocaleString("en");
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const days = (value) => number(Math.floor(value));
export const seconds = (spanMs) => `${+(spanMs / 1000).toFixed(1)} s`;
export const percent = (share) => `${Math.floor(share * 1000) / 10}%`; // never rounded up to 100
export const rounded = (value) => `${+value.toPrecision(Math.abs(value) < 1000 ? 4 : 15)}`;
export const capitalised = (text) => text[0].toUpperCase() + text.slice(1);

export function duration(spanMs) {
  if (spanMs < MINUTE_MS) return `${Math.max(0, Math.round(spanMs / 1000))} s`;
  const minutes = Math.floor(spanMs / MINUTE_MS);
  if (spanMs < HOUR_MS) return `${minutes} min`;
  if (spanMs >= 2 * DAY_MS) return count(Math.floor(spanMs / DAY_MS), "day");
  return `${Math.floor(minutes / 60)} h${minutes % 60 ? ` ${minutes % 60} min` : ""}`;
}

// Any value of a row. Doubles are cut to what a person can read: downloads have all their digits.
export function cell(value) {
  if (value === null) return "NULL";
  if (typeof value === "number") return `${Number.isInteger(value) ? value : +value.toPrecision(10)}`;
  return typeof value === "string" ? value : JSON.stringify(value);
}

// Times are those of the deployment's zone, wherever the browser is. With no start, they count from 00:00:00.
export function timeZone() {
  const { start, time_zone } = state.deployment;
  return (start && (time_zone ?? start.match(/[+-]\d\d:\d\d$/)?.[0])) || "UTC";
}

export const unixMs = (timeMs) => timeMs + (state.deployment.start ? Date.parse(state.deployment.start) : 0);

const FORMATS = {
  seconds: { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" },
  minutes: { hour: "2-digit", minute: "2-digit", hourCycle: "h23" },
  day: { day: "numeric", month: "short" },
  today: { weekday: "short", day: "numeric", month: "short", timeZoneName: "short" },
};
const formatters = {};

export function formatted(timeMs, format) {
  formatters[format] ??= new Intl.DateTimeFormat("en-GB", { ...FORMATS[format], timeZone: timeZone() });
  return formatters[format].format(unixMs(timeMs));
}

// The time of day, with the day unless that is plain: within half a day of now, it is.
export function clock(timeMs, format = "seconds") {
  const time = formatted(timeMs, format);
  if (!state.deployment.start) return timeMs < DAY_MS ? time : `${Math.floor(timeMs / DAY_MS)}d ${time}`;
  return Math.abs(state.status.now_ms - timeMs) > DAY_MS / 2 ? `${formatted(timeMs, "day")} ${time}` : time;
}

export const minute = (timeMs) => clock(timeMs, "minutes");
export const span = (report) => `${clock(report.window_start_ms)} – ${clock(report.window_end_ms)}`;

const givenName = (station) => station?.static.name ?? station?.static.station;

export const nodeName = (node) => `${givenName(state.stations.get(node)) ?? node}`;
export const stationName = (station) => `${givenName(station) ?? `${station.kind} ${station.node}`}`;
export const catchmentOf = (station) => station.static.catchment_name ?? station.static.catchment ?? null;

export function catchmentName(catchment) {
  if (catchment === null) return null;
  return /^\d+$/.test(catchment) ? `Catchment ${catchment}` : `${catchment}`;
}

// A band of one column, whose ends are inclusive, or null where it is open.
export function band({ low, high }) {
  if (low === null) return high === null ? "any value" : `at most ${high}`;
  if (high === null) return `at least ${low}`;
  return low === high ? `${low}` : `${low} to ${high}`;
}

// The newest that the base knows of a sensor: a reading, or else a band, and when that was.
export function lastKnown(latest) {
  const listed = (columns, text) =>
    Object.entries(columns)
      .map(([column, value]) => `${column}: ${text(value)}`)
      .join(", ");
  if (latest?.bounded) return { text: listed(latest.bounded.bounds, band), atMs: latest.bounded.to_ms };
  return latest?.reading ? { text: listed(latest.reading.values, cell), atMs: latest.reading.ts_ms } : null;
}
