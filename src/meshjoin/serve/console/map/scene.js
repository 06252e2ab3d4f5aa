// Decides what the map shows, from the state alone. Painting it is another module's business.

import { clock, span } from "../format.js";
import { deadSensors, keptWhile, runningQueries, state, unreachableNodes } from "../state.js";
import { findsMatches, presentOf } from "../windows.js";
import { COLOURS, NODE_STATES, heatColour } from "./palette.js";

const currentQueries = () => runningQueries().filter((query) => presentOf(query).report);

// How many queries each node matches, in their newest windows. With the base away, the last that was
// known stays on the map: an empty one would look like a dry night.
export function matchesByNode() {
  const current = new Set(currentQueries().map(({ name }) => name));
  const counts = new Map();
  for (const { report, nodes } of state.matches) {
    if (findsMatches(report) && (!state.connected || current.has(report.query)))
      for (const node of nodes) counts.set(node, (counts.get(node) ?? 0) + 1);
  }
  return counts;
}

export function daysRange() {
  const days = state.status.nodes.map((node) => node.days_left);
  return [Math.min(...days), Math.max(...days)];
}

// `matches` and `missing` are of one window, or of the present. `plan` is there if a plan is on show.
export const presentScene = keptWhile(
  (s) => [s.status, s.rules, s.alarms, s.connected, s.layer, s.showRoutes, s.showPaths, s.selected, s.tab, s.opened, s.explanation, s.editor, s.editor?.explanation],
  () => {
    const subject = chooseSubject();
    return { matches: new Map(), missing: new Set(), paths: [], alarms: [], ...subject, colourOf: nodeColours(subject) };
  },
);

function chooseSubject() {
  const { editor, selected, opened, explanation, status } = state;
  const unreachable = unreachableNodes();
  const planned = (title, plan) => ({ title, plan, paths: plan?.paths ?? [], missing: new Set(unreachable) });
  const nodesOf = (report) => [...report.missing.map(({ node }) => node), ...report.no_reading];
  if (editor) return planned("Plan of the query being written", editor.explanation?.plan);
  if (selected && state.tab === "plan") return planned(`Plan of ${selected}`, explanation?.plan);
  if (selected && !opened) return { title: `${selected} · no data` };
  if (selected) {
    return {
      title: `${selected} · ${span(opened.report)}`,
      matches: new Map(findsMatches(opened.report) ? opened.nodes.map((node) => [node, 1]) : []),
      missing: new Set(nodesOf(opened.report)),
      alarms: state.pinned ? [] : state.alarms.filter(({ rule }) => rule === selected),
    };
  }
  return {
    title: `All queries · as the base knew it at ${clock(status.now_ms)}`,
    matches: matchesByNode(),
    alarms: state.alarms,
    missing: new Set([
      ...unreachable,
      ...deadSensors(),
      ...currentQueries().flatMap((query) => nodesOf(presentOf(query).report)),
    ]),
  };
}

function nodeColours({ plan, matches }) {
  if (state.layer === "battery") {
    const [least, most] = daysRange();
    return (node) => heatColour((node.days_left - least) / (most - least || 1));
  }
  if (state.layer === "activity") return (node) => NODE_STATES[node.state]?.colour ?? COLOURS.idle;
  if (plan) {
    const operands = plan.operands.map(({ sources }) => new Set(sources));
    return ({ node }) =>
      COLOURS.sources[operands.findIndex((sources) => sources.has(node)) % COLOURS.sources.length] ?? COLOURS.bystander;
  }
  return ({ node }) => (matches?.has(node) ? COLOURS.match : COLOURS.idle);
}
