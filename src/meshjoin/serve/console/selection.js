// Fetches the details of what the operator is looking at: a query's plan, and one window's rows.
// An answer that comes after they have moved on is thrown away.

import { get } from "./api.js";
import { closePage } from "./pages.js";
import { attempt, columnsOf, selectedQuery, state, update } from "./state.js";
import { keyOf, windowsOf } from "./windows.js";

export const PAGE_ROWS = 50;
const PLAN_FRESH_MS = 15_000;
const WINDOW_MS = 15_000; // for which an older window may stay on show

let explainedAtMs = 0;

const followSelection = () => Promise.all([followWindow(), followPlan()]);

export function select(name, tab = "windows") {
  closePage();
  update({ selected: name, explanation: null, opened: null, isUnread: false, pinned: null, editor: null, pointedMs: null, tab });
  attempt(followSelection);
}

export function showTab(tab) {
  update({ tab });
  attempt(followSelection);
}

// With no report, goes back to following the newest window.
export function pin(report, offset = 0) {
  update({ pinned: report && { key: keyOf(report), number: report.report, offset } });
  attempt(followSelection);
}

// The pinned window may have left the timeline long ago.
export function noteRevision(report) {
  if (state.pinned?.key === keyOf(report)) state.pinned.number = report.report;
}

// Rows that have been overtaken must not stay on show.
export async function followWindow() {
  const query = selectedQuery();
  if (!query || query.state === "refused") return;
  const read = state.tab !== "plan" && fetchWindow().catch(() => update({ opened: null, isUnread: true }));
  await Promise.all([read, columnsOf(query) || fetchColumns(query)]);
}

export async function followPlan() {
  const query = selectedQuery();
  if (query && query.state !== "refused" && state.tab === "plan") await fetchPlan(query);
}

export const isPlanOld = ({ sql }) => state.explanation.plan.sql !== sql || Date.now() > state.explanation.oldFromMs;

async function fetchColumns({ name }) {
  const { version, columns } = await get(`/queries/${name}/columns`, AbortSignal.timeout(WINDOW_MS));
  if (state.selected === name) update({ columns: { version, list: columns } });
}

function wanted() {
  const windows = windowsOf(state.selected);
  if (!state.pinned) return { number: windows.at(-1)?.report, offset: 0 };
  const pinned = windows.find((report) => keyOf(report) === state.pinned.key); // unless it has scrolled away
  return { number: pinned?.report ?? state.pinned.number, offset: state.pinned.offset };
}

async function fetchWindow() {
  const { number, offset } = wanted();
  const isSame = (other) => other?.number === number && other?.offset === offset;
  if (!number || isSame(state.opened)) return;
  const [page, revisions, { nodes }] = await Promise.all(
    [`rows?offset=${offset}&limit=${PAGE_ROWS}`, "revisions", "matches"].map((part) =>
      get(`/reports/${number}/${part}`, AbortSignal.timeout(WINDOW_MS)),
    ),
  );
  const isStillWanted = state.pinned ? isSame(wanted()) : page.report.query === state.selected;
  if (isStillWanted) update({ isUnread: false, opened: { number, offset, report: page.report, page, revisions, nodes } });
}

async function fetchPlan({ name, sql }) {
  if (state.explanation?.plan.sql === sql && Date.now() - explainedAtMs < PLAN_FRESH_MS) return;
  explainedAtMs = Date.now();
  const explanation = await get(`/queries/${name}/plan`);
  const age = { readMs: state.status.now_ms, oldFromMs: Date.now() + 2 * PLAN_FRESH_MS };
  if (state.selected === name) update({ explanation: { ...explanation, ...age } });
}
