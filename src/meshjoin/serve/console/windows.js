// Each query's recent windows, and the one place that decides what may be said of a result.
//
// Only a complete window with no rows, in which every source took readings, is ever called "no matches".
// Anything less sure is "incomplete", "no reading" or "no data", in other words and other colours.
// A summary, such as a total for each catchment, may have rows on any day, so they are not red. More
// readings can take its rows away, so an incomplete one is never said to have "at least" so many.

import { count, number } from "./format.js";
import { ruleOf, state } from "./state.js";

export const KEPT_WINDOWS = 120;

const byQuery = new Map();
const replaced = new WeakMap(); // for a revision, the report that was held before it
const forgotten = new Set(); // the keys of windows of which a lost revision was all that was held

export const keyOf = (report) => `${report.query_id}/${report.window_start_ms}`;

// A revision of a window that is older than any held would leave a false gap, so it is ignored.
export function remember(report, isNewest = false) {
  if (!byQuery.has(report.query)) byQuery.set(report.query, new Map());
  const windows = byQuery.get(report.query);
  const known = windows.get(keyOf(report));
  if (known ? report.report > known.report : forgotten.delete(keyOf(report)) || report.revision === 0 || isNewest) {
    replaced.set(report, known);
    windows.set(keyOf(report), report);
  }
  if (windows.size > KEPT_WINDOWS) windows.delete(keyOf(windowsOf(report.query)[0]));
}

// The base has lost these reports with its store, and may report their windows again. It still has the earlier ones.
export function forgetAfter(after) {
  for (const windows of byQuery.values()) {
    for (let [key, report] of windows) {
      while (report && after < report.report) report = replaced.get(report);
      if (report) windows.set(key, report);
      else if (windows.delete(key)) forgotten.add(key);
    }
  }
}

// The last word on each, oldest first.
export function windowsOf(name) {
  return [...(byQuery.get(name)?.values() ?? [])].sort((a, b) => a.window_end_ms - b.window_end_ms || a.query_id - b.query_id);
}

// A text that has been replaced goes on reporting until its successor's first window.
export function isOutdated(report) {
  const query = state.queries.find(({ name }) => name === report.query);
  return Boolean(query) && query.version !== report.version;
}

// Whole as they are, they say nothing of any later time.
export const knownUntilMs = (reports) => Math.min(...reports.map((report) => report.window_end_ms));

// A faster rule may have been in alarm when a slower one's last window ended, and have cleared since.
export const wasInAlarmAt = (timeMs) =>
  state.ended.some(({ rule, since_ms, ended_ms }) => !rule.startsWith("mesh.") && since_ms <= timeMs && timeMs < ended_ms);

export const isSummary = (report) => report.kind === "summary";

// The rows of a summary are matches only if it has been made an alarm.
export const findsMatches = (report) => !isSummary(report) || Boolean(ruleOf({ name: report.query }));

export function verdictOf(report) {
  if (report.failure) return { kind: "incomplete", text: "Incomplete · not answered" };
  if (report.status !== "complete" && isSummary(report)) {
    const rows = `${count(report.total_rows, "row")}, ${number(report.provisional_rows)} provisional`;
    return { kind: "incomplete", text: `Incomplete · ${report.total_rows ? rows : "answer unknown"}` };
  }
  if (report.status !== "complete") {
    const rows = report.total_rows ? `at least ${count(report.total_rows, "row")}` : "matches unknown";
    return { kind: "incomplete", text: `Incomplete · ${rows}` };
  }
  const blind = report.no_reading.length && `No reading from ${count(report.no_reading.length, "source")}`;
  if (report.total_rows) {
    const rows = count(report.total_rows, "row");
    const kind = findsMatches(report) ? "matches" : "summary";
    return { kind, text: blind ? `${rows} · ${blind.toLowerCase()}` : rows };
  }
  return blind ? { kind: "blind", text: blind } : { kind: "clear", text: "No matches" };
}

// What is known of a query now, which is nothing unless its newest window is recent.
// Once the run has ended, its last windows stay on show.
export function presentOf(query) {
  const unknown = (text) => ({ kind: "nodata", text });
  if (query.state !== "running") return unknown(query.state[0].toUpperCase() + query.state.slice(1));
  if (!state.connected) return unknown("No data");
  const report = windowsOf(query.name).at(-1);
  const { duration_ms, finish_ms, deadline_ms } = state.deployment;
  const now_ms = state.status.now_ms < finish_ms ? state.status.now_ms : duration_ms;
  if (!report) return unknown("No data yet");
  const verdict = { ...verdictOf(report), report };
  const isWithin = (spanMs) => now_ms <= report.window_end_ms + spanMs + deadline_ms;
  const isOwn = report.version === query.version && report.window_end_ms >= query.first_window_end_ms;
  const waitMs = query.next_window_end_ms - report.window_end_ms; // 25 hours, when the clocks go back
  if (isOwn) return isWithin(query.latest?.window_end_ms === report.window_end_ms ? waitMs : query.advance_ms) ? verdict : unknown("No recent data");
  // An earlier text may still raise the alarm, but it cannot give the all clear for this one.
  const isFresh = isWithin(Math.min(query.advance_ms, report.window_end_ms - report.window_start_ms));
  if (!isFresh || verdict.kind === "clear") return unknown("No data yet");
  return isOutdated(report) ? { ...verdict, text: `${verdict.text} · earlier text` } : verdict;
}
