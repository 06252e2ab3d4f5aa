// Tries a rule, or a text, on the archive. What was found is shown only while the form is as it was tried.

import { get } from "../api.js";
import { h } from "../dom.js";
import { amount, count, duration, moment, number } from "../format.js";
import { update } from "../state.js";
import { notice, operatorButton, table } from "./parts.js";

const LONGEST_MS = 660_000;
const ALARMS_SHOWN = 200;

let last = null; // { path, rehearsal, problem }

export function rehearsalView(query, rule) {
  const path = `/rehearsal?${new URLSearchParams({ query, rule: JSON.stringify(rule ?? {}) })}`;
  const { rehearsal, problem } = last?.path === path ? last : {};
  const isUnderWay = last?.path === path && !rehearsal && !problem;
  return h(
    ".stack.tight",
    { role: "region", "aria-label": "Rehearsal" },
    h(".row", operatorButton("", isUnderWay ? "Trying it…" : "Try it on the archive", () => ask(path), isUnderWay)),
    problem && notice("problem", h("b", "It cannot be tried"), problem),
    rehearsal && found(rehearsal),
  );
}

async function ask(path) {
  const asked = (last = { path });
  update();
  try {
    asked.rehearsal = await get(path, AbortSignal.timeout(LONGEST_MS));
  } catch ({ status, message }) {
    asked.problem = status ? message : "The base station did not answer.";
  }
  update();
}

function found({ from_ms, to_ms, tried, running }) {
  const alarms = [
    ...tried.alarms.map((alarm) => ({ ...alarm, rule: running && (alarm.in_both ? "this" : "only this") })),
    ...(running?.alarms ?? []).map((alarm) => ({ ...alarm, rule: alarm.in_both ? "the running one" : "only the running one" })),
  ].sort((one, other) => other.since_ms - one.since_ms);
  const row = ({ name, severity, since_ms, cleared_ms, peak, rule, unknown_because }) => [
    name,
    moment(since_ms),
    h("span", { title: unknown_because }, cleared_ms === null ? "still open" : duration(cleared_ms - since_ms)),
    peak === null ? severity : `${severity}, ${amount(peak)}`,
    ...(running ? [rule] : []),
  ];
  return [
    notice(
      "summary",
      h("b", `It would have had ${count(tried.alarms.length, "alarm")}`),
      `From ${moment(from_ms)} to ${moment(to_ms)}.`,
      running && ` The running rule would have had ${number(running.alarms.length)}.`,
    ),
    tried.failed_windows > 0 && notice("problem", h("b", `${count(tried.failed_windows, "window")} failed`), tried.failure),
    tried.warning && notice("incomplete", h("b", "Warning"), tried.warning),
    alarms.length > 0 && table(["Place", "Since", "Lasted", "At worst", ...(running ? ["Rule"] : [])], alarms.slice(0, ALARMS_SHOWN).map(row)),
    alarms.length > ALARMS_SHOWN && h("p.faint", `These are the latest ${ALARMS_SHOWN}. The command alarm try lists them all.`),
  ];
}
