// Decides what the map shows, from the state alone. Painting it is another module's business.

import { isOfWeather, placeKey } from "../alarms.js";
import { clock, span } from "../format.js";
import { searchedAlarms } from "../panels/places.js";
import { deadSensors, shown, shownMs, state } from "../state.js";
import { areasOf } from "../summary.js";
import { currentMatches, matchesByNode } from "../windows.js";
import { areaProperties } from "./ground.js";
import { COLOURS, NODE_STATES, amountColour, heatColour } from "./palette.js";

export function daysRange() {
  const days = state.status.nodes.map((node) => node.days_left);
  return [Math.min(...days), Math.max(...days)];
}

// `layer` says what a station's colour means. `plan` and `areas` are there if a plan or a summary is on show.
export function buildScene() {
  const scene = {
    layer: "matches",
    matches: new Map(),
    missing: new Set(),
    paths: [],
    alarms: [],
    areas: null,
  };
  Object.assign(scene, chooseSubject());
  const place = state.history?.alarm.place;
  const focus = state.stations.get(state.station) ?? (place && place.x !== null ? place : null);
  return { ...scene, focus, colourOf: nodeColours(scene) };
}

const unseenIn = (report) => [...report.missing.map(({ node }) => node), ...report.no_reading];

function unreachable() {
  const { nodes, commissioned } = state.status;
  return nodes.filter((node) => commissioned && node.state === "unreachable").map(({ node }) => node);
}

function chooseSubject() {
  const { editor, selected, opened, explanation } = state;
  const planned = (title, plan) => {
    const showsRoutes = state.showRoutes;
    return {
      title,
      layer: "plan",
      plan,
      paths: plan?.paths ?? [],
      missing: new Set(unreachable()),
      showsRoutes,
    };
  };
  if (editor) return planned("Plan of the query being written", editor.explanation?.plan);
  if (selected && state.tab === "plan") return planned(`Plan of ${selected}`, explanation?.plan);
  if (selected) return opened ? windowSubject(opened) : { title: `${selected} · no data` };
  if (state.view === "mesh") {
    const title = `The mesh, as the base knew it at ${clock(state.status.now_ms)}`;
    const missing = new Set([...unreachable(), ...deadSensors()]);
    return { title, layer: state.layer, missing, showsRoutes: state.showRoutes };
  }
  const missing = new Set([
    ...(state.past ? [] : [...unreachable(), ...deadSensors()]),
    ...currentMatches(shown()).flatMap(({ report }) => unseenIn(report)),
  ]);
  const [matches, at] = [matchesByNode(), clock(shownMs())];
  if (state.view === "queries") return { title: `All queries at ${at}`, matches, missing };
  return {
    title: titleOfAlarms(at),
    layer: "alarms",
    matches,
    missing,
    alarms: placedAlarms(),
  };
}

function titleOfAlarms(at) {
  const [when, which] = [
    state.past && `at ${at}`,
    state.search.trim() && `that fit “${state.search.trim()}”`,
  ];
  return (when || which) && ["Alarms", when, which].filter(Boolean).join(" ");
}

function windowSubject(opened) {
  const { report, nodes } = opened;
  const areas = areasOf(opened);
  return {
    title: `${report.query} · ${span(report)}`,
    layer: areas ? "areas" : "matches",
    areas,
    matches: new Map(areas ? [] : nodes.map((node) => [node, [report.query]])),
    missing: new Set(unseenIn(report)),
  };
}

// The worst alarm of each place, worst first.
function placedAlarms() {
  const placed = searchedAlarms().filter((alarm) => isOfWeather(alarm) && alarm.place.x !== null);
  return [...Map.groupBy(placed, placeKey).values()].map(([worst]) => worst);
}

function nodeColours({ layer, plan, matches, areas }) {
  if (layer === "battery") {
    const [least, most] = daysRange();
    return (node) => heatColour((node.days_left - least) / (most - least || 1));
  }
  if (layer === "activity") return (node) => NODE_STATES[node.state]?.colour ?? COLOURS.idle;
  if (areas && areaProperties.has(areas.column)) return () => COLOURS.idle;
  if (areas) {
    return ({ node }) => {
      const amount = areas.ofStation(state.stations.get(node));
      return amount ? amountColour(amount.value, areas) : COLOURS.bystander;
    };
  }
  if (plan) {
    const operands = plan.operands.map(({ sources }) => new Set(sources));
    const sideOf = (node) => operands.findIndex((sources) => sources.has(node));
    return ({ node }) => COLOURS.sources[sideOf(node) % COLOURS.sources.length] ?? COLOURS.bystander;
  }
  return ({ node }) => (matches.has(node) ? COLOURS.match : COLOURS.idle);
}
