// One alarm: where and since when, what to do, who has been told, and all that has happened to it.

import {
  acknowledge,
  catchmentOfAlarm,
  isOfWeather,
  isOpen,
  isUnacknowledged,
  sinceOf,
  toneOf,
  valueOf,
  withdraw,
} from "../alarms.js";
import { h } from "../dom.js";
import { capitalised, clock, count, minute } from "../format.js";
import { showAlarm, showQuery } from "../route.js";
import { state } from "../state.js";
import { figure, nodeChips, notice, operatorButton, panel, section } from "./parts.js";
import { readingsView } from "./station.js";

const EVENTS = {
  raised: "Raised",
  unknown: "Became unknown",
  known: "Known again",
  acknowledged: "Acknowledged",
  cleared: "Cleared",
  withdrawn: "Withdrawn",
};

const draft = { alarm: null, note: "" };

export function alarmPanel() {
  const frame = { key: `alarm ${state.alarm}`, close: () => showAlarm(null) };
  const gone =
    state.isAlarmGone &&
    notice("nodata", "The base has no record of it. That does not mean that it cleared.");
  if (!state.history) return panel({ ...frame, title: `Alarm ${state.alarm}` }, gone);
  const { alarm, events, told } = state.history;
  if (draft.alarm !== alarm.id) Object.assign(draft, { alarm: alarm.id, note: "" });
  return panel(
    { ...frame, title: alarm.place.name, subtitle: catchmentOfAlarm(alarm) },
    state.past && h("p.faint", "This is the alarm as it stands now, and not at the time being replayed."),
    notice(
      toneOf(alarm),
      h("b", `${alarm.title} · ${alarm.severity}`),
      capitalised(sinceOf(alarm, state.status.now_ms)),
      alarm.instruction && h("p", alarm.instruction),
    ),
    alarm.state === "unknown" && unknown(alarm),
    alarm.late &&
      notice(
        "incomplete",
        `It was raised late, at ${minute(alarm.raised_ms)}, by readings that were delayed.`,
      ),
    alarm.value !== null &&
      h(
        ".figures",
        figure(valueOf(alarm), isOfWeather(alarm) ? `at ${clock(alarm.last_match_ms)}` : "now"),
        figure(valueOf(alarm, alarm.peak), "at its worst"),
      ),
    acknowledgement(alarm),
    section(
      "Who has been told",
      told.length ? deliveries(told) : h("p.faint", "Nobody: no message about it has been sent."),
    ),
    alarm.place.nodes.length > 0 && section("Readings", nodeChips(alarm.place.nodes), readingsView()),
    section("History", h("ol.events", events.toReversed().map(eventLine))),
    h(
      ".row.spread",
      alarm.query && h("button.link", { onclick: () => showQuery(alarm.query) }, `Query ${alarm.query}`),
      isOpen(alarm) && operatorButton(".link.danger", "Withdraw…", () => askToWithdraw(alarm)),
    ),
  );
}

function unknown({ unknown_since_ms, waiting_for }) {
  const why = waiting_for.length
    ? `There is no data from ${count(waiting_for.length, "station")}.`
    : "There is no data.";
  return notice(
    "incomplete",
    h("b", `Unknown since ${minute(unknown_since_ms)}`),
    `${why} It may be better or worse there, so the alarm will not clear.`,
    nodeChips(waiting_for, "incomplete"),
  );
}

function acknowledgement(alarm) {
  if (alarm.acknowledged_by)
    return h("p", `✓ Acknowledged by ${alarm.acknowledged_by} at ${minute(alarm.acknowledged_ms)}`);
  if (!isUnacknowledged(alarm)) return h("p.faint", "Nobody acknowledged it.");
  const oninput = (event) => (draft.note = event.target.value);
  return h(
    ".row.acknowledge",
    h("input", {
      "aria-label": "Note",
      placeholder: "Note (optional)",
      maxlength: 500,
      value: draft.note,
      oninput,
    }),
    operatorButton(".primary", "Acknowledge", () => acknowledge([alarm], draft.note)),
  );
}

function askToWithdraw(alarm) {
  const why = prompt(
    "This ends the alarm without proof that the place is safe, and goes on the record. Why?",
  );
  if (why?.trim()) withdraw(alarm, why);
}

function deliveries(told) {
  const line = ([channel, messages]) => {
    const delivered = messages.filter(({ delivered_ms }) => delivered_ms !== null);
    const waiting = messages.length - delivered.length;
    const firstMs = Math.min(...delivered.map(({ delivered_ms }) => delivered_ms));
    return h(
      "li",
      h("time", delivered.length ? clock(firstMs) : "not yet"),
      h(
        "span",
        h("b", channel),
        delivered.length > 0 && ` · ${count(delivered.length, "message")}`,
        waiting > 0 && h("span.verdict.incomplete", ` · ${waiting} waiting to be delivered`),
      ),
    );
  };
  return h("ol.events", [...Map.groupBy(told, ({ channel }) => channel)].map(line));
}

function eventLine({ at_ms, type, by, note }) {
  const what = `${EVENTS[type] ?? capitalised(type)}${by ? ` by ${by}` : ""}`;
  return h("li", h("time", clock(at_ms)), h("span", what, note && h("span.faint", ` · ${note}`)));
}
