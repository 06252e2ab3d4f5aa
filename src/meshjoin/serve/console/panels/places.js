// Where it is flooding, since when, and who has seen it: the open alarms, worst first, as the base ranks them.
//
// That order changes with each window. So a row has no button that could acknowledge its neighbour by mistake.

import {
  acknowledge,
  catchmentOfAlarm,
  isEasing,
  isOfWeather,
  isUnacknowledged,
  sinceOf,
  toneOf,
  valueOf,
} from "../alarms.js";
import { h } from "../dom.js";
import { catchmentName, catchmentOf, count, lastKnown, minute, number, stationName } from "../format.js";
import { showAlarm, showStation } from "../route.js";
import { shown, state, update } from "../state.js";
import { matchesByNode } from "../windows.js";
import { outlook } from "./header.js";
import { fold, notice, operatorButton, toggle } from "./parts.js";

const WORST_ROWS = 7; // of each rule, so that a long list does not push the next rule out of sight
const FOLDED_ROWS = 100; // the rest are found by searching

const plain = (text) => text.toLowerCase().normalize("NFD").replace(/\p{M}/gu, "");

function isSought(...texts) {
  const [words, text] = [plain(state.search).split(/\s+/), plain(texts.flat().join(" "))];
  return words.every((word) => text.includes(word));
}

const isSoughtAlarm = (alarm) =>
  isSought(
    alarm.place.name,
    catchmentOfAlarm(alarm),
    alarm.title,
    alarm.place.nodes.length === 1 ? alarm.place.nodes : [],
  );
const isSoughtStation = (station) =>
  isSought(stationName(station), catchmentName(catchmentOf(station)), station.kind, station.node);

export const searchedAlarms = () => shown().alarms.filter(isSoughtAlarm);

export function placeList() {
  const groups = [...Map.groupBy(searchedAlarms(), ({ rule }) => rule).values()];
  const weather = groups.filter(([first]) => isOfWeather(first));
  const oninput = (event) => update({ search: event.target.value });
  const label = "Search places and catchments";
  return h(
    ".panel",
    { "data-key": "places" },
    h(
      ".heading",
      h("input.search", {
        type: "search",
        "aria-label": label,
        placeholder: label,
        value: state.search,
        oninput,
      }),
    ),
    h(
      ".list",
      catchments(),
      hiddenBySearch(),
      weather.length ? weather.map(weatherGroup) : noAlarms(),
      groups.filter(([first]) => !isOfWeather(first)).map(healthGroup),
      matching(),
      ended(),
      state.search.trim() && found(),
    ),
  );
}

// Each catchment that has an alarm, in the order of its worst. Choosing one searches for it.
function catchments() {
  const placed = shown().alarms.filter((alarm) => isOfWeather(alarm) && alarm.place.catchment !== null);
  const chip = ([name, alarms]) => {
    const isChosen = state.search === name;
    const onclick = () => update({ search: isChosen ? "" : name });
    const places = new Set(alarms.map(({ place }) => place.name)).size;
    return h("button.chip", { "aria-pressed": isChosen, onclick }, name, " ", h("b", number(places)));
  };
  return placed.length > 0 && h(".chips.catchments", [...Map.groupBy(placed, catchmentOfAlarm)].map(chip));
}

// A search that has been forgotten must not pass for a quiet night.
function hiddenBySearch() {
  const hidden = shown().alarms.filter((alarm) => isOfWeather(alarm) && !isSoughtAlarm(alarm)).length;
  const showAll = h("button.link", { onclick: () => update({ search: "" }) }, "Show all places");
  return hidden > 0 && h("p.padded", `The search hides ${count(hidden, "alarm")}. `, showAll);
}

function noAlarms() {
  const say = (kind, title, text) => h(".padded", notice(kind, h("b", title), text));
  if (shown().alarms.some(isOfWeather)) return null;
  if (state.past) return say("nodata", `No alarm stood at ${minute(state.past.at_ms)}`);
  const { kind, title, advice } = outlook();
  return say(kind, title, advice);
}

function groupHeading(alarms) {
  const waiting = alarms.filter(isUnacknowledged);
  const label = waiting.length === 1 ? "Acknowledge" : `Acknowledge all ${number(waiting.length)}`;
  return waiting.length > 0 && !state.past && operatorButton("", label, () => acknowledge(waiting));
}

function weatherGroup(alarms) {
  const [{ rule, title, severity }] = alarms;
  const [key, isLong] = [`all of ${rule}`, alarms.length > WORST_ROWS + 1];
  const isWhole = !isLong || state.toggled.has(key);
  const more = isWhole ? "Show only the worst" : `Show all ${number(alarms.length)}`;
  return h(
    `section.group.${toneOf(alarms[0])}`,
    { "data-key": rule, "aria-label": title },
    h(
      "header",
      h(
        "div",
        h("h2", title),
        h("span.faint", h("b.severity", severity), ` · ${count(alarms.length, "place")}`),
      ),
      groupHeading(alarms),
    ),
    h(
      "ol",
      (isWhole ? alarms : alarms.slice(0, WORST_ROWS)).map((alarm, index) =>
        h("li", alarmRow(alarm, index + 1)),
      ),
    ),
    isLong && h("button.link.more", { onclick: () => toggle(key) }, more),
  );
}

function healthGroup(alarms) {
  const [{ rule, title }] = alarms;
  const rows = () => [
    h(".padded", groupHeading(alarms)),
    alarms.slice(0, FOLDED_ROWS).map((alarm) => alarmRow(alarm)),
  ];
  return fold(`rule ${rule}`, h("span.verdict.incomplete", title), alarms.length, rows);
}

export function alarmRow(alarm, rank = null) {
  const where = [rank === null && isOfWeather(alarm) && alarm.title, catchmentOfAlarm(alarm), sinceOf(alarm)];
  const isNew = isUnacknowledged(alarm);
  return h(
    `button.place.${toneOf(alarm)}.${isNew ? "new" : ""}`,
    { "data-key": alarm.id, "aria-pressed": alarm.id === state.alarm, onclick: () => showAlarm(alarm.id) },
    h("span.rank", rank),
    h("b.name", alarm.place.name),
    h("b.value", valueOf(alarm, alarm.ended_ms === null ? alarm.value : alarm.peak)),
    h("span.where", where.filter(Boolean).join(" · ")),
    h("span.seen", isNew ? "New" : alarm.acknowledged_by && `✓ ${alarm.acknowledged_by}`),
    alarm.state === "unknown" && h("span.doubt", `Unknown since ${minute(alarm.unknown_since_ms)}`),
    isEasing(alarm) && h("span.where", `Easing: no match since ${minute(alarm.last_match_ms)}`),
    alarm.late && h("span.doubt", "Raised late, by readings that were delayed"),
  );
}

function stationRow(station, note = null) {
  const where = [
    catchmentName(catchmentOf(station)),
    station.kind,
    lastKnown(shown().latest.get(station.node))?.text,
  ];
  return h(
    "button.place",
    {
      "data-key": station.node,
      "aria-pressed": station.node === state.station,
      onclick: () => showStation(station.node),
    },
    h("span.rank"),
    h("b.name", stationName(station)),
    h("span.verdict.matches", note),
    h("span.where", where.filter(Boolean).join(" · ")),
  );
}

// Where no query is an alarm, this is all that there is to go by, so it starts open.
function matching() {
  const alarmed = new Set(shown().alarms.flatMap((alarm) => (isOfWeather(alarm) ? alarm.place.nodes : [])));
  const matches = [...matchesByNode()]
    .filter(
      ([node]) => !alarmed.has(node) && state.stations.has(node) && isSoughtStation(state.stations.get(node)),
    )
    .sort(([, a], [, b]) => b.length - a.length);
  const row = ([node, names]) =>
    stationRow(state.stations.get(node), names.length === 1 ? names[0] : `${names.length} queries`);
  const rows = () => matches.slice(0, FOLDED_ROWS).map(row);
  const startsOpen = !state.rules.some(isOfWeather);
  return (
    matches.length > 0 &&
    fold("matching", "Stations that match, with no alarm", matches.length, rows, startsOpen)
  );
}

function ended() {
  const alarms = state.past
    ? []
    : state.endedAlarms.filter((alarm) => isOfWeather(alarm) && isSoughtAlarm(alarm));
  const rows = () => alarms.slice(0, FOLDED_ROWS).map((alarm) => alarmRow(alarm));
  return alarms.length > 0 && fold("ended", "Ended alarms", alarms.length, rows);
}

function found() {
  const stations = state.deployment.stations.filter(isSoughtStation);
  const rows = () => stations.slice(0, FOLDED_ROWS).map((station) => stationRow(station));
  return fold("found", "Stations", stations.length, rows, true);
}
