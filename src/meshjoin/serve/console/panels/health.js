// The health of the mesh: batteries, silent nodes, sensors, delay and memory.

import { h } from "../dom.js";
import { charge, clock, count, date, days, number, percent, seconds } from "../format.js";
import { NODE_STATES } from "../map/palette.js";
import { deadSensors, state } from "../state.js";
import { archiveSection } from "./archive.js";
import { keySection } from "./keys.js";
import { bar, figure, nodeChip, section, table } from "./parts.js";
import { hasPlaces, stationSearch } from "./places.js";

const DAY_MS = 86_400_000;
const WEAKEST_SHOWN = 6;
const SILENT_SHOWN = 60;

export function healthPanel() {
  return h(
    ".panel",
    { "data-key": "health" },
    h(".heading", h("h2", "Mesh health"), h("span.faint", `strategy ${state.status.strategy}`)),
    h(".body", !hasPlaces() && stationSearch(), delivery(), silent(), keySection(), sensors(), activity(), weakest(), archiveSection(), notices(), memory()),
  );
}

function delivery() {
  const { windows, complete_at_first, incomplete_windows, delay } = state.status;
  if (!delay) return section("Windows", h("p.faint", "None has been reported yet."));
  return section(
    `${count(windows, "window")} reported`,
    h(
      ".figures",
      figure(percent(complete_at_first / windows), "complete at once"),
      figure(number(incomplete_windows), "awaiting a source"),
      figure(seconds(delay.p50_ms), "median delay"),
      figure(seconds(delay.max_ms), `worst; ${seconds(state.deployment.deadline_ms)} allowed`),
    ),
  );
}

function silent() {
  const { nodes, commissioned } = state.status;
  const group = (nodeState, kind) => {
    const found = nodes.filter((node) => node.state === nodeState);
    const heardMs = Math.max(-1, ...found.map((node) => node.heard_ms ?? -1));
    const more = found.length - SILENT_SHOWN;
    return (
      found.length > 0 && [
        h(
          "p.faint",
          `${number(found.length)} ${nodeState}, ${heardMs < 0 ? "never heard" : `none heard since ${clock(heardMs)}`}`,
        ),
        h(
          ".chips",
          found.slice(0, SILENT_SHOWN).map(({ node }) => nodeChip(node, kind)),
          more > 0 && `and ${more} more`,
        ),
      ]
    );
  };
  const groups = [group("unreachable", "incomplete"), group("doubted")].filter(Boolean);
  const none = commissioned
    ? "None: every node that was due to speak has done so."
    : "The mesh is still surveying its links.";
  return section("Silent nodes", commissioned && groups.length ? groups : h("p.faint", none));
}

function sensors() {
  const total = (health) => number(state.status.nodes.filter(({ sensor }) => sensor === health).length);
  return section(
    "Sensors",
    h("p.faint", `${total("ok")} ok, ${total("unknown")} unknown, ${total("no readings")} taking no readings`),
    h(
      ".chips",
      deadSensors()
        .slice(0, SILENT_SHOWN)
        .map((node) => nodeChip(node, "incomplete")),
    ),
  );
}

function notices() {
  const lines = state.status.notices.map(({ text }) => h("p.faint", text)).reverse();
  return lines.length > 0 && section("What the store may have lost", lines);
}

function activity() {
  const { nodes, round_ms } = state.status;
  const row = ([name, { colour, meaning }]) => [
    [h("i.dot", { style: { background: colour } }), name],
    number(nodes.filter((node) => node.state === name).length),
    h("span.faint", meaning),
  ];
  return section(
    `What nodes do, each round of ${seconds(round_ms)}`,
    h(".legend-table", table([], Object.entries(NODE_STATES).map(row))),
  );
}

function weakest() {
  const nodes = state.status.nodes.toSorted((a, b) => a.days_left - b.days_left).slice(0, WEAKEST_SHOWN);
  const row = (node) => [
    nodeChip(node.node),
    days(node.days_left),
    state.deployment.start ? h("time", date(state.status.now_ms + node.days_left * DAY_MS)) : "",
    charge(node),
    node.radio_mw.toFixed(3),
  ];
  return section("First to run out", table(["node", "days left", "empty on", "battery", "radio mW"], nodes.map(row)));
}

function memory() {
  if (!state.emulated) return null;
  const { ram_bytes } = state.deployment;
  const fullest = state.emulated.memory.reduce((a, b) => (b.peak_ram_bytes > a.peak_ram_bytes ? b : a));
  return h(
    "section.emulated",
    h("h3", "Memory · from the emulator"),
    h(
      "p",
      `At most ${number(fullest.peak_ram_bytes)} of ${number(ram_bytes)} bytes, at node `,
      nodeChip(fullest.node),
    ),
    bar(fullest.peak_ram_bytes / ram_bytes),
    h("p.faint", "Nodes do not report this: a real base would not know it."),
  );
}
