// What lies over the map: its title, the choice of layer, the legend, the scale and a node's card.

import { h } from "../dom.js";
import { clock, count, days, nodeName, percent } from "../format.js";
import { aimedArea } from "../panels/emulator.js";
import { choices } from "../panels/parts.js";
import { gatewayAt, state, update } from "../state.js";
import { COLOURS, HEAT, NODE_STATES } from "./palette.js";
import { daysRange } from "./scene.js";
import { view } from "./view.js";

const LAYERS = { matches: "Matches", activity: "Activity", battery: "Battery" };
const CARD_PX = [230, 205];

export function overlay(scene) {
  const toggle = (label, key) =>
    h("button", { "aria-pressed": state[key], onclick: () => update({ [key]: !state[key] }) }, label);
  const move = (label, name, action) => {
    const onclick = () => {
      action();
      update();
    };
    return h("button", { "aria-label": name, onclick }, label);
  };
  const length = view.stepM < 1000 ? `${view.stepM} m` : `${view.stepM / 1000} km`;
  return [
    h(
      ".top",
      h("h2", scene.title),
      h(
        ".row",
        choices(scene.plan ? { ...LAYERS, matches: "Sources" } : LAYERS, state.layer, (layer) =>
          update({ layer }),
        ),
        h(".choices", toggle("Routes", "showRoutes"), toggle("Join paths", "showPaths")),
      ),
    ),
    h(
      ".bottom",
      h(".legend", legend(scene)),
      h(
        ".row",
        h(".scale", { style: { width: `${view.stepM * view.scale}px` } }, length),
        h(
          ".choices",
          move("+", "Zoom in", () => view.zoom(1.5)),
          move("−", "Zoom out", () => view.zoom(1 / 1.5)),
          move("Fit", "Fit", () => view.fit(state.deployment.stations)),
        ),
      ),
    ),
    card(state.stations.get(state.hovered ?? (aimedArea() ? null : state.picked)), scene),
  ];
}

function legend(scene) {
  const key = (glyph, color, label) => h("span", h("i", { style: { color } }, glyph), label);
  const [first, ...others] = Object.keys(state.deployment.tables);
  const [least, most] = daysRange();
  const ofLayer = {
    matches: scene.plan
      ? scene.plan.operands.map(({ table }, side) => key("■", COLOURS.sources[side % COLOURS.sources.length], `${table} source`))
      : key("■", COLOURS.match, "match"),
    activity: Object.entries(NODE_STATES)
      .slice(0, -1)
      .map(([name, { colour }]) => key("■", colour, name)),
    battery: h(
      "span",
      days(least),
      h("i.ramp", { style: { background: `linear-gradient(90deg, ${HEAT})` } }),
      `${days(most)} days left`,
    ),
  };
  return [
    ofLayer[state.layer],
    key("✕", COLOURS.missing, "no data"),
    scene.paths.length > 0 && key("━", COLOURS.path, "path: tuples in → out"),
    key("▲", COLOURS.idle, first),
    others.length > 0 && key("●", COLOURS.idle, others.join(", ")),
    key("◉", COLOURS.base, state.status.gateways.length > 1 ? "gateway" : "base"),
    state.status.gateways.some((gateway) => gateway.state !== "working") &&
      key("◉", COLOURS.missing, "gateway lost"),
  ];
}

function card(station, scene) {
  if (!station) return null;
  const [node, gateway] = [state.nodes.get(station.node), gatewayAt(station.node)];
  const [x, y] = view.pixelOf(station);
  const beside = (atPx, cardPx, roomPx) =>
    `${Math.max(0, atPx + 16 + cardPx > roomPx ? Math.min(atPx - 16, roomPx) - cardPx : atPx + 16)}px`;
  const style = { left: beside(x, CARD_PX[0], view.width), top: beside(y, CARD_PX[1], view.height) };
  const matches = scene.matches.get(station.node);
  const facts = {
    Place:
      station.latitude === null
        ? `${station.x} m, ${station.y} m`
        : `${station.latitude}, ${station.longitude}`,
    State: (node ?? gateway)?.state,
    Serves: gateway && count(gateway.nodes, "node"),
    Matches: matches && count(matches, "query", "queries"),
    Heard: node && (node.heard_ms === null ? "never" : clock(node.heard_ms)),
    Sensor: node?.sensor,
    Reading: node?.last_reading_ms && clock(node.last_reading_ms),
    Battery: node && `${percent(node.battery_j / station.battery_j)}, ${days(node.days_left)} days`,
    Radio: node && `${node.radio_mw.toFixed(3)} mW`,
  };
  const lines = Object.entries(facts).filter(([, value]) => value);
  return h(
    ".card",
    { style },
    h("b", `Node ${nodeName(station.node)} · ${station.kind}`),
    h(
      "dl",
      lines.map(([name, value]) => [h("dt", name), h("dd", value)]),
    ),
  );
}
