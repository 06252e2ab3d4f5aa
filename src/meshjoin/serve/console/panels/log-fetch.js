// Fetches what the base lacks of a station from the station's own log, as a question about the past.
// Nothing goes on the air until the operator has seen the cost of that very question.

import { get, send } from "../api.js";
import { h } from "../dom.js";
import { count, duration, moment, quoted, stationName } from "../format.js";
import { attempt, state, update } from "../state.js";
import { confirmOverride } from "./editor.js";
import { figure, notice, operatorButton } from "./parts.js";

const LACKS = {
  unreachable: "It could not be reached. Its log keeps the readings for when it can.",
  late: "It did not answer in time. Try again later.",
  hole: "Its log does not cover the rest, and never will.",
  marked: "Some of its readings are marked as bad.",
  retired: "It has been retired.",
};

const fetches = new Map(); // by node: { asking, preview, question }

const isUnfinished = (question) => ["waiting", "fetching"].includes(question?.state);

// Returns whether it may have brought readings.
export async function followFetch(node) {
  const fetch = fetches.get(node);
  if (!isUnfinished(fetch?.question)) return false;
  const before = fetch.question.readings;
  try {
    fetch.question = await get(`/questions/${fetch.question.id}`);
  } catch (error) {
    if (error.status !== 404) throw error;
    fetch.question = { state: "failed", failure: "The base has lost the request." };
  }
  return !isUnfinished(fetch.question) || fetch.question.readings !== before;
}

export function fetchView(station, unknown) {
  const fetch = fetches.get(station.node);
  if (fetch && !fetch.question) return fetch.preview ? offer(station, fetch) : h("p.faint", "Working out the cost…");
  if (isUnfinished(fetch?.question)) return progress(fetch);
  return h(
    ".stack.tight",
    fetch && outcome(fetch.question, unknown),
    unknown.length > 0 && [
      h("p.faint", "Unknown is not dry: a node sends only what queries need, and logs the rest."),
      h(".row", operatorButton("", "Fetch the rest from its log…", () => attempt(() => price(station, unknown)))),
    ],
  );
}

async function price({ node, kind }, unknown) {
  const sql = `SELECT ts, ${state.deployment.tables[kind].map(quoted).join(", ")} FROM ${quoted(kind)} WHERE node = ${node}`;
  const fetch = { asking: { sql, from_ms: unknown[0].ts, to_ms: unknown.at(-1).until_ts } };
  fetches.set(node, fetch);
  try {
    fetch.preview = await send("POST", "/preview/question", fetch.asking);
  } finally {
    if (!fetch.preview) fetches.delete(node);
  }
}

function offer({ node }, fetch) {
  const { asking, preview } = fetch;
  const { admitted, reason, warning, can_override, cost } = preview;
  const ask = (override_energy) =>
    attempt(async () => (fetch.question = await send("POST", "/questions", { ...asking, override_energy })));
  return h(
    ".stack.tight",
    { role: "region", "aria-label": "Cost" },
    h("h3", `To fetch ${moment(asking.from_ms)} – ${moment(asking.to_ms)} would take about`),
    cost &&
      h(
        ".figures",
        figure(`${+cost.radio_j.toPrecision(2)} J`, `for ${count(cost.readings_to_fetch, "reading")}, over the whole route`),
        lifeSpent(cost),
      ),
    cost?.oldest_logged_ms > asking.from_ms && h("p.faint", `Its log reaches back only to ${moment(cost.oldest_logged_ms)}.`),
    admitted ? warning && notice("incomplete", warning) : notice("problem", h("b", "It would be refused"), reason),
    h(
      ".row",
      admitted && operatorButton(".primary", "Fetch", () => ask(false)),
      can_override && operatorButton(".danger", "Override the energy budget", () => confirmOverride(reason) && ask(true)),
      h("button", { onclick: () => fetches.delete(node) && update() }, "Not now"),
    ),
  );
}

function lifeSpent({ hottest_node, hottest_j }) {
  const node = state.nodes.get(hottest_node);
  if (!node?.battery_j) return null;
  const lifeMs = (hottest_j / node.battery_j) * node.days_left * 86_400_000;
  return figure(duration(lifeMs), `of battery life at ${stationName(hottest_node)}, which spends most`);
}

function progress(fetch) {
  const cancel = async () => (fetch.question = await send("POST", `/questions/${fetch.question.id}/cancel`));
  return notice(
    "nodata",
    h("b", "Fetching from its log…"),
    "Live windows go first.",
    h(".row", operatorButton("", "Stop fetching", () => attempt(cancel))),
  );
}

function outcome({ state: ended, from_ms, to_ms, missing, failure }, unknown) {
  if (ended === "cancelled") return null;
  if (ended === "complete") return notice("clear", `Fetched all that it measured from ${moment(from_ms)} to ${moment(to_ms)}.`);
  if (!unknown.some(({ ts, until_ts }) => ts < to_ms && from_ms < until_ts)) return null;
  return notice("incomplete", h("b", "Not all could be fetched"), failure ?? LACKS[missing[0].cause]);
}
