// What is in alarm, the worst first. While the pointer moves over the list its order stands still, so that no
// click lands on another place. A pointer that is left there must not keep worse news at the bottom.

import { get, send } from "../api.js";
import { h } from "../dom.js";
import { amount, catchmentOf, count, finderOf, moment, number, plainly, stationName } from "../format.js";
import { refreshAlarms } from "../live.js";
import { SEVERITIES } from "../map/palette.js";
import { isNarrow, openStation } from "../pages.js";
import { select } from "../selection.js";
import { attempt, deadSensors, dismiss, isOperator, state, update } from "../state.js";
import { knownUntilMs, presentOf, wasInAlarmAt } from "../windows.js";
import { choices, once, operatorButton, stationsFound } from "./parts.js";

const MOST_SHOWN = 100;
const MOST_AT_ONCE = 5_000;
const SHELF_S = 3_600;
const UNSEEN_MS = 86_400_000;
const STEADY_MS = 3_000;

let shownOrder = [];
let steadyUntilMs = 0;
let history = []; // of one alarm

export const hasPlaces = () => state.rules.length > 0 || state.alarms.length > 0;

export function placeList() {
  const isOpen = state.placesTab === "open";
  const found = searched(isOpen ? state.alarms : state.ended);
  const cards = isOpen ? byPlace(steady(found)) : found.map((alarm) => [alarm]);
  const shown = cards.slice(0, MOST_SHOWN);
  const afterFloods = shown.findLastIndex(([worst]) => isOfQuery(worst) && worst.state !== "shelved") + 1;
  const waiting = found.filter((alarm) => alarm.state === "raised").slice(0, MOST_AT_ONCE);
  const tabs = { open: `In alarm: ${number(byPlace(state.alarms).length)}`, ended: "Ended" };
  return [
    h(
      ".tools",
      h(".row.spread", h("h2", "Places"), isNarrow() && ["Map", "Queries"].map(jump), choices(tabs, state.placesTab, (placesTab) => update({ placesTab }))),
      field("Search places", "search", "Search by name, catchment or query"),
      isOperator() &&
        h(
          ".row",
          signatureField(),
          operatorButton("", `Acknowledge all ${number(waiting.length)}`, () => act("acknowledge", waiting), !waiting.length),
        ),
    ),
    h(
      "ol",
      { "data-key": `${state.placesTab} ${state.search}`, onpointermove: () => (steadyUntilMs = Date.now() + STEADY_MS) },
      !found.length && h("p.faint", nothingFound(isOpen)),
      shown.slice(0, afterFloods).map(placeCard),
      isOpen && lateFloods(),
      shown.slice(afterFloods).map(placeCard),
      cards.length > MOST_SHOWN && h("p.faint", `${count(cards.length - MOST_SHOWN, "more place")}: search for them.`),
      stationsFound(state.search),
    ),
  ];
}

const isOfQuery = ({ rule }) => !rule.startsWith("mesh.");

// Each place stands where its worst alarm does. The mesh's own alarms are another person's job.
function byPlace(alarms) {
  const placeOf = (alarm) => JSON.stringify([isOfQuery(alarm), alarm.name, alarm.nodes]);
  return [...Map.groupBy(alarms, placeOf).values()];
}

// A flood that was over when it was learnt of has called nobody to the list. It stays until it is seen.
const isUnseen = (alarm) =>
  alarm.late && alarm.state === "cleared" && !alarm.acknowledged_by && state.status.now_ms < alarm.ended_ms + UNSEEN_MS && !state.dismissed.has(keyOf(alarm));
const keyOf = (alarm) => `${alarm.id} ${alarm.event}`;
const see = (alarms) => once(() => dismiss(...alarms.map(keyOf)));

function lateFloods() {
  const rank = ({ severity }) => Object.keys(SEVERITIES).indexOf(severity);
  const badness = (alarm) => (alarm.worst === "lowest" ? -1 : 1) * (peakOf(alarm) ?? 0);
  const floods = searched(state.ended.filter(isUnseen)).sort((a, b) => rank(b) - rank(a) || badness(b) - badness(a));
  const cards = byPlace(floods);
  const heading = h("h3", `Over when learnt of: ${count(cards.length, "place")}`);
  return cards.length > 0 && [h("li.row.spread.late", heading, h("button", { onclick: see(floods) }, "All seen")), cards.map(placeCard)];
}

// An early release did not record it.
const peakOf = (alarm) => alarm.peak ?? alarm.severity_value ?? alarm.value;

// A whole name finds only what has that name, even if that is in no alarm: `Mill` is not `Upper Mill`.
// So it does among other words, of which the longest run that is a name counts.
function searched(alarms) {
  if (!state.search.trim()) return alarms;
  const shownOf = (alarm) => [alarm.name, catchmentOf(alarm) || "", alarm.rule, severityOf(alarm)];
  const namesOf = new Map(alarms.map((alarm) => [alarm, [...shownOf(alarm), ...alarm.nodes.map((node) => stationName(node))].map(plainly)]));
  const ofStations = state.deployment.stations.flatMap((each) => [stationName(each.node), catchmentOf(each)]).map(plainly);
  const [names, rest] = namesIn(plainly(state.search), new Set([...[...namesOf.values()].flat(), ...ofStations]));
  const fits = finderOf(names.length ? rest : state.search);
  return alarms.filter((alarm) => names.every((name) => namesOf.get(alarm).includes(name)) && fits(shownOf(alarm).join(" ")));
}

// And the other words. A number or a letter stays with the word before it.
function namesIn(search, known) {
  const [words, names, rest] = [search.split(" ").filter(Boolean), [], []];
  while (words.length) {
    const length = words.findLastIndex((_, at) => known.has(words.slice(0, at + 1).join(" "))) + 1;
    if (!length || (rest.length && /^(\d+|.)$/.test(words[0]))) rest.push(words.shift());
    else names.push(words.splice(0, length).join(" "));
  }
  return [names, rest.join(" ")];
}

const severityOf = (alarm) => (alarm.ended_ms === null ? (alarm.last_severity ?? alarm.severity) : alarm.severity);

const jump = (name) =>
  h("button.link", { onclick: () => document.getElementById(name.toLowerCase()).scrollIntoView() }, name);

export const signatureField = () => isOperator() && !state.user && field("Your name", "signature", "Your name");

// For a mesh with no list of places.
export const stationSearch = () => h("section", field("Find a station", "search", "Find a station"), stationsFound(state.search));

const field = (label, name, placeholder) =>
  h("input", {
    "aria-label": label,
    placeholder,
    maxlength: 64,
    value: state[name],
    oninput: (event) => update({ [name]: event.target.value }),
  });

function steady(alarms) {
  const held = new Map(Date.now() < steadyUntilMs ? shownOrder.map((alarm, at) => [alarm, at]) : []);
  const sorted = alarms.toSorted((a, b) => (held.get(a.alarm) ?? held.size) - (held.get(b.alarm) ?? held.size));
  shownOrder = sorted.map(({ alarm }) => alarm);
  return sorted;
}

function nothingFound(isOpen) {
  if (state.search.trim()) return "No place fits the search.";
  if (!isOpen) return "No alarm has ended.";
  const reports = state.rules.map(({ query }) => {
    const found = state.queries.find(({ name }) => name === query);
    return found && presentOf(found).report;
  });
  const isWhole = (report) => report?.status === "complete" && !report.no_reading.length;
  const isSilent = deadSensors().length > 0 || state.status.nodes.some((node) => ["doubted", "unreachable"].includes(node.state));
  if (isSilent || !reports.length || !reports.every(isWhole)) return "Not every place is known: there may be a flood that has raised no alarm.";
  const knownMs = knownUntilMs(reports);
  if (wasInAlarmAt(knownMs)) return `Every alarm has ended. The time since ${moment(knownMs)} has yet to be reported in full.`;
  return `No place was in alarm at ${moment(knownMs)}. The time since has yet to be reported.`;
}

export const placeEntry = (alarm) => placeCard([alarm]);

// It has the colour of its worst alarm, and stands out while any waits to be acknowledged.
function placeCard(alarms) {
  const [worst] = alarms;
  const { state: shown } = alarms.find((each) => each.state === "raised") ?? alarms.find((each) => each.state !== "shelved") ?? worst;
  return h(
    `li.place.${severityOf(worst)}.${shown}`,
    { "data-key": worst.alarm },
    alarmView(worst, true, alarms.filter(isUnseen)),
    alarms.slice(1).map((alarm) => h(`.also.${severityOf(alarm)}${alarm.ended_ms === null ? "" : ".ended"}`, { "data-key": alarm.alarm }, alarmView(alarm, false, []))),
  );
}

function alarmView(alarm, hasTitle, unseen) {
  const severity = severityOf(alarm);
  const hasHistory = history[0]?.alarm.alarm === alarm.alarm;
  const isShelved = alarm.state === "shelved";
  const [isOver, peak, [node]] = [alarm.ended_ms !== null, peakOf(alarm), alarm.nodes];
  const figure = isOver ? peak : alarm.value;
  const value = figure !== null && [isOver && !/peak/i.test(alarm.measure) && "peak ", h("b", amount(figure)), ` ${alarm.measure}`];
  const peakTime = alarm.peak_ms === null ? "" : ` at ${moment(alarm.peak_ms)}`;
  const peaked = isOver ? peakTime && `peaked${peakTime}` : peak !== figure && `peak ${amount(peak)}${peakTime}`;
  const open = () => (node === undefined ? isOfQuery(alarm) && select(alarm.rule) : openStation(node));
  const rule = isOfQuery(alarm) ? h("button.link", { title: "Its rule", onclick: () => select(alarm.rule, "alarm") }, alarm.rule) : alarm.rule;
  const facts = [hasTitle && catchmentOf(alarm), rule, `since ${moment(alarm.since_ms)}`, peaked];
  const caveats = [severity !== alarm.severity && `was ${alarm.severity}`, alarm.provisional && "provisional", alarm.late && "learnt of late"];
  return [
    hasTitle && h(".title", h("button.link", { onclick: open }, alarm.name), h("span", value)),
    h("p.faint", h("b", severity), [!hasTitle && value, ...facts, ...caveats].filter(Boolean).map((fact) => [" · ", fact])),
    alarm.unknown_because && h("p.unknown", `Unknown since ${moment(alarm.unknown_since_ms)}: ${alarm.unknown_because}`),
    h(
      ".row",
      alarm.state === "raised" ? operatorButton("", "Acknowledge", () => act("acknowledge", [alarm])) : h("span", stateOf(alarm)),
      state.acting.has(alarm.alarm) && h("span.faint", { "aria-live": "polite" }, "Waiting for the base…"),
      unseen.length > 0 && h("button", { onclick: see(unseen) }, "Seen"),
      alarm.ended_ms === null &&
        operatorButton("", isShelved ? "Unshelve" : "Shelve 1 h", () =>
          isShelved ? act("unshelve", [alarm]) : act("shelve", [alarm], { for_s: SHELF_S }),
        ),
      h("button.link", { "aria-expanded": hasHistory, onclick: () => attempt(() => showHistory(hasHistory ? null : alarm)) }, "History"),
    ),
    hasHistory && historyView(alarm),
  ];
}

async function showHistory(alarm) {
  history = alarm ? await get(`/alarms/${alarm.alarm}/history`) : [];
}

export async function followHistory() {
  const shown = history;
  const alarm = [...state.alarms, ...state.ended].find((each) => each.alarm === shown[0]?.alarm.alarm);
  if (!alarm || alarm.event <= shown.at(-1).event) return;
  const events = await get(`/alarms/${alarm.alarm}/history`);
  if (history === shown) history = events;
  update();
}

function historyView(alarm) {
  const line = ({ at_ms, change, user, note, alarm: then }) => {
    const reached = ["raised", "escalated"].includes(change) && `: ${then.severity}${peakOf(then) === null ? "" : `, peak ${amount(peakOf(then))}`}`;
    return h("p.faint", `${moment(at_ms)} ${change}`, reached, user && ` by ${user}`, note && `: ${note}`);
  };
  const withdraw = () => confirm(`End the alarm at ${alarm.name}, with no proof that it is over?`) && act("withdraw", [alarm]);
  const lag = alarm.event > history.at(-1).event && h("p.faint", "Reading what has happened since…");
  return [history.map(line), lag, alarm.unknown_because && alarm.ended_ms === null && h(".row", operatorButton(".danger", "Withdraw", withdraw))];
}

function stateOf(alarm) {
  if (alarm.state === "acknowledged") return `Acknowledged by ${alarm.acknowledged_by}`;
  if (alarm.state === "shelved") return `Shelved by ${alarm.shelved_by} until ${moment(alarm.shelved_until_ms)}`;
  return `${alarm.state === "cleared" ? "Cleared" : "Withdrawn"} at ${moment(alarm.ended_ms)}`;
}

function act(what, alarms, more = {}) {
  const user = state.user ?? state.signature.trim();
  if (!user) {
    [...document.querySelectorAll("[aria-label='Your name']")].at(-1).focus();
    return update({ problem: "Give your name first. It goes into the alarm's history." });
  }
  sessionStorage.setItem("signature", state.signature);
  attempt(async () => {
    const seen = alarms.map(({ alarm, event, last_severity }) => ({ alarm, event, last_severity }));
    const numbers = alarms.map(({ alarm }) => alarm);
    update({ acting: new Set([...state.acting, ...numbers]) });
    await send("POST", `/alarms/${what}`, { alarms: numbers, seen, user, ...more }).finally(() => numbers.forEach((each) => state.acting.delete(each)));
    await Promise.all([refreshAlarms(), showHistory(history[0]?.alarm)]);
  });
}
