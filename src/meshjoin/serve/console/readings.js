// The readings of the station on show, and fetching those that stayed in its log.

import { get, send } from "./api.js";
import { attempt, shownMs, state, update } from "./state.js";

const FRESH_MS = 3_000;
const POINTS = 1_000;

// `errand` is a fetch from one node's log: { node, span, preview } at first, and then also its `question`.
export const chart = { spanMs: 3_600_000, errand: null };

let asked = { key: null, atMs: 0 };

export const byNode = (items) => new Map(items.map((item) => [item.node, item]));
export const isUnfinished = (question) => question?.state === "waiting" || question?.state === "fetching";

// The sensor on show, or else the one at which the alarm on show is.
export function chartedNode() {
  const nodes = state.station === null ? (state.history?.alarm.place.nodes ?? []) : [state.station];
  return nodes.length === 1 && state.stations.get(nodes[0])?.kind in state.deployment.tables
    ? nodes[0]
    : null;
}

export function showSpan(spanMs) {
  Object.assign(chart, { spanMs, errand: chart.errand?.question ? chart.errand : null });
  attempt(followStation);
}

export async function followStation() {
  const { errand } = chart;
  if (isUnfinished(errand?.question)) errand.question = await get(`/questions/${errand.question.id}`);
  const node = chartedNode();
  if (node === null) return;
  const key = `${node}/${chart.spanMs}/${state.past?.at_ms}/${errand?.question?.state}`;
  if (state.readings?.node === node && asked.key === key && Date.now() - asked.atMs < FRESH_MS) return;
  asked = { key, atMs: Date.now() };
  const toMs = Math.max(1, shownMs());
  const span = `from_ms=${Math.max(0, toMs - chart.spanMs)}&to_ms=${toMs}`;
  const readings = await get(`/stations/${node}/readings?${span}&points=${POINTS}`);
  if (asked.key === key && node === chartedNode()) update({ readings });
}

export async function priceFetch({ node, from_ms, to_ms }) {
  const span = { from_ms, to_ms };
  chart.errand = { node, span, preview: await send("POST", `/preview/stations/${node}/fetch`, span) };
}

// It asks for the very span that was priced, although the chart has moved on since.
export async function startFetch(errand, override_energy) {
  const body = { ...errand.span, override_energy };
  errand.question = await send("POST", `/stations/${errand.node}/fetch`, body);
}

export async function cancelFetch(errand) {
  errand.question = await send("POST", `/questions/${errand.question.id}/cancel`);
}
