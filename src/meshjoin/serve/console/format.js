// Numbers and times in words.

import { state } from "./state.js";

export const number = (value) => Math.round(value).toLocaleString("en");
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const days = (value) => number(Math.floor(value));
export const seconds = (spanMs) => `${+(spanMs / 1000).toFixed(1)} s`;
export const percent = (share) => `${Math.floor(share * 1000) / 10}%`; // never rounded up to 100
export const amount = (value) => `${+value.toPrecision(10)}`;
export const valueOf = ({ value, measure }) => (value === null ? "" : `${amount(value)} ${measure}`);
export const quoted = (name) => `"${name.replaceAll('"', '""')}"`; // for SQL

// Batteries differ in size, so a share alone does not say which has least left.
export function charge({ node, battery_j }) {
  const fullJ = state.stations.get(node).battery_j;
  return `${percent(battery_j / fullJ)} of ${+(fullJ / 1000).toPrecision(3)}\u00a0kJ`;
}

export function duration(spanMs) {
  const [unit, unitMs] = spanMs < 90_000 ? ["s", 1_000] : spanMs < 5_400_000 ? ["min", 60_000] : ["h", 3_600_000];
  return `${+(spanMs / unitMs).toPrecision(2)} ${unit}`;
}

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

export const date = (timeMs) => new Date(timeMs + Date.parse(state.deployment.start)).toISOString().slice(0, 10);

// With its date, unless it is within half a day of now.
export function moment(timeMs) {
  const { start } = state.deployment;
  if (!start || Math.abs(timeMs - state.status.now_ms) < 43_200_000) return clock(timeMs);
  return `${clock(timeMs)} on ${date(timeMs)}`;
}

export const span = (report) => `${clock(report.window_start_ms)} – ${clock(report.window_end_ms)}`;

function registered(station, column) {
  const value = station?.static[Object.keys(station.static).find((name) => name.toLowerCase() === column)];
  return cell(value ?? "");
}

export const givenName = (station) => registered(station, "name") || registered(station, "station");
export const stationName = (node) => givenName(state.stations.get(node)) || `Node ${node}`;

export function nodeName(node) {
  const name = givenName(state.stations.get(node));
  return name ? `${node} (${name})` : `${node}`;
}

// Of a station, or of an alarm.
export function catchmentOf(place) {
  const name = place.static ? registered(place, "catchment") : place.catchment;
  return name ? `catchment ${name}` : "";
}

const folded = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

const wordsOf = (text) => folded(`${text ?? ""}`).match(/\d+|[^\d\s\p{P}]+/gu) ?? [];
const isNumber = (word) => /^\d/.test(word);
const isLetter = (word) => /^[a-z]$/.test(word);

export const plainly = (name) => wordsOf(name).join(" ");

// Tells whether a text has all the words of a search, whatever their case and accents. A number must be whole,
// and stays with its word: `catchment 1` is neither in `catchment 12` nor in `gauge 1, catchment 2`.
// So it is with a catchment's letter.
export function finderOf(search) {
  const sought = wordsOf(search);
  return (text) => {
    const words = wordsOf(text);
    if (!sought.length) return text.includes(search.trim());
    return sought.every((word, at) => {
      const its = words.filter((each, place) => at && words[place - 1]?.includes(sought[at - 1]));
      if (isNumber(word)) return (its.some(isNumber) ? its : words).includes(word);
      if (isLetter(word) && sought[at - 1]?.length > 2 && "catchment".startsWith(sought[at - 1])) return its.includes(word);
      return words.some((each) => (at && isLetter(word) ? each.startsWith(word) : each.includes(word)));
    });
  };
}
