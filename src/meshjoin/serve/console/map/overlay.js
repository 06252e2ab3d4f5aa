// What lies over the map: its title, its controls, the legend, the scale and a station's card.

import { toneOf } from "../alarms.js";
import { h } from "../dom.js";
import { days, rounded, stationName } from "../format.js";
import { choices, facts } from "../panels/parts.js";
import { briefFacts, describe } from "../panels/station.js";
import { state, update } from "../state.js";
import { ground } from "./ground.js";
import { AMOUNTS, COLOURS, HEAT, NODE_STATES, shapeOfKind } from "./palette.js";
import { daysRange } from "./scene.js";
import { view } from "./view.js";

const LAYERS = { activity: "Activity", battery: "Battery" };
const CARD_PX = [260, 150];

export function overlay(scene) {
  if (!view.width) return null;
  const length = view.stepM < 1000 ? `${view.stepM} m` : `${view.stepM / 1000} km`;
  return [
    h(".top", h("h2", scene.title), h(".row", layerControls(scene), zoomControls(scene))),
    h(
      ".bottom",
      h(".legend", legend(scene)),
      h(
        ".row",
        h("small.faint", ground.attribution),
        h(".scale", { style: { width: `${view.stepM * view.scale}px` } }, length),
      ),
    ),
    card(state.stations.get(state.hovered)),
  ];
}

function layerControls({ layer }) {
  const toggle = (label, key) =>
    h("button", { "aria-pressed": state[key], onclick: () => update({ [key]: !state[key] }) }, label);
  if (layer === "plan")
    return h(".choices", toggle("Routes", "showRoutes"), toggle("Join paths", "showPaths"));
  if (!LAYERS[layer]) return null;
  return [
    choices(LAYERS, layer, (layer) => update({ layer })),
    h(".choices", toggle("Routes", "showRoutes")),
  ];
}

function zoomControls({ alarms }) {
  const move = (label, name, onclick) => h("button", { "aria-label": name, onclick }, label);
  return h(
    ".choices",
    move("+", "Zoom in", () => view.map.zoomIn(0.75)),
    move("−", "Zoom out", () => view.map.zoomOut(0.75)),
    move("All", "Zoom to all stations", () => view.fitAll()),
    alarms.length > 0 &&
      move("Alarms", "Zoom to the alarms", () => view.fit(alarms.map(({ place }) => place))),
  );
}

const key = (glyph, color, label) => h("span", h("i", { style: { color } }, glyph), label);
const ramp = (from, colours, to) =>
  h("span", from, h("i.ramp", { style: { background: `linear-gradient(90deg, ${colours})` } }), to);

const LEGENDS = {
  alarms: ({ alarms }) => [
    h("span", h("i.alarm.matches"), "alarm"),
    alarms.some((alarm) => toneOf(alarm) === "lesser") && h("span", h("i.alarm.lesser"), "lesser alarm"),
    alarms.some((alarm) => alarm.state === "unknown") &&
      h("span", h("i.alarm.matches.unknown"), "now unknown"),
    key("■", `${COLOURS.match}80`, "match"),
  ],
  matches: () => key("■", COLOURS.match, "match"),
  areas: ({ areas }) => ramp(rounded(areas.least), AMOUNTS, `${rounded(areas.most)} ${areas.measure}`),
  plan: ({ plan, paths }) => [
    plan?.operands.map(({ table }, side) =>
      key("■", COLOURS.sources[side % COLOURS.sources.length], `${table} source`),
    ),
    paths.length > 0 && key("━", COLOURS.path, "path: tuples in → out"),
  ],
  activity: () =>
    Object.entries(NODE_STATES)
      .slice(0, -1)
      .map(([name, { colour }]) => key("■", colour, name)),
  battery: () => ramp(days(daysRange()[0]), HEAT, `${days(daysRange()[1])} days left`),
};

function legend(scene) {
  const kinds = new Set(state.deployment.stations.map(({ kind }) => kind).reverse());
  return [
    LEGENDS[scene.layer](scene),
    key("✕", COLOURS.missing, "no data"),
    [...kinds].map((kind) =>
      key(shapeOfKind(kind).glyph, kind === "base" ? COLOURS.base : COLOURS.idle, kind),
    ),
  ];
}

function card(station) {
  if (!station) return null;
  const [x, y] = view.pixelOf(station);
  const beside = (atPx, cardPx, roomPx) =>
    `${atPx + 16 + cardPx > roomPx ? atPx - 16 - cardPx : atPx + 16}px`;
  const style = { left: beside(x, CARD_PX[0], view.width), top: beside(y, CARD_PX[1], view.height) };
  return h(
    ".card",
    { role: "tooltip", style },
    h("b", stationName(station)),
    h("p.faint", describe(station)),
    facts(briefFacts(station)),
  );
}
