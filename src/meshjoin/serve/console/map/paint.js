// Paints a scene over the ground. Shapes of one colour share one path, which keeps it quick.

import { toneOf } from "../alarms.js";
import { aimedArea } from "../panels/emulator.js";
import { state, stationsInService } from "../state.js";
import { areaProperties } from "./ground.js";
import { paintLabels } from "./labels.js";
import { COLOURS, hatching, shapeOfKind } from "./palette.js";
import { view } from "./view.js";

const BASE = 0;
const HALO_RANGES = 0.4; // of the radio's range: about the ground that one node speaks for

const isKnown = (node) => state.stations.has(node); // an old window may name one that has since been removed
const at = (node) => view.pixelOf(state.stations.get(node));
const haloPx = () => HALO_RANGES * state.deployment.range_m * view.scale;
const nodePx = () => Math.max(1.6, Math.min(5.5, haloPx() / 8));

export function paint(context, scene) {
  context.lineJoin = context.lineCap = "round";
  context.clearRect(0, 0, view.width, view.height);
  if (scene.layer === "battery") paintHeat(context, scene);
  if (scene.areas && !areaProperties.has(scene.areas.column)) paintAmounts(context, scene);
  paintMatches(context, scene);
  fill(context, discs(scene.missing, haloPx()), hatching(context, COLOURS.missing), 0.5);
  if (scene.showsRoutes) paintRoutes(context);
  if (state.showPaths) paintPaths(context, scene);
  paintNodes(context, scene);
  paintMissing(context, scene);
  paintAlarms(context, scene);
  paintMarks(context, scene);
  paintLabels(context, scene);
}

function fill(context, path, fillStyle, globalAlpha = 1) {
  Object.assign(context, { fillStyle, globalAlpha }).fill(path);
}

function stroke(context, path, strokeStyle, lineWidth, globalAlpha = 1) {
  Object.assign(context, { strokeStyle, lineWidth, globalAlpha }).stroke(path);
}

function addDisc(path, [x, y], radiusPx) {
  path.moveTo(x + radiusPx, y);
  path.arc(x, y, radiusPx, 0, 2 * Math.PI);
  return path;
}

function addLine(path, from, to) {
  path.moveTo(...from);
  path.lineTo(...to);
  return path;
}

const discs = (nodes, radiusPx) =>
  [...nodes].filter(isKnown).reduce((path, node) => addDisc(path, at(node), radiusPx), new Path2D());

// Deeper where more queries match.
function paintMatches(context, { matches }) {
  const most = Math.max(...[...matches.values()].map(({ length }) => length));
  for (const share of [0, 1 / 3, 2 / 3]) {
    const nodes = [...matches].filter(([, queries]) => queries.length > share * most).map(([node]) => node);
    fill(context, discs(nodes, haloPx() * (1 - share / 2)), COLOURS.match, 0.11);
  }
}

function paintHeat(context, { colourOf }) {
  for (const node of state.status.nodes.toSorted((a, b) => b.days_left - a.days_left)) {
    fill(context, discs([node.node], haloPx() * 0.8), colourOf(node), 0.25);
  }
}

// Where a summary's areas have no polygons, each of their stations colours the ground round it.
function paintAmounts(context, { areas, colourOf }) {
  const measured = stationsInService().filter(areas.ofStation);
  for (const [colour, stations] of Map.groupBy(measured, colourOf))
    fill(
      context,
      discs(
        stations.map(({ node }) => node),
        haloPx(),
      ),
      colour,
      0.5,
    );
}

// Thicker where more nodes depend on the link.
function paintRoutes(context) {
  const behind = new Map();
  for (let node of state.nodes.values()) {
    for (let hops = 0; node && node.parent !== null && hops < state.nodes.size; hops++) {
      behind.set(node, (behind.get(node) ?? 0) + 1);
      node = state.nodes.get(node.parent);
    }
  }
  for (const [weight, links] of Map.groupBy(behind, ([, nodes]) =>
    Math.floor(Math.log(nodes) / Math.log(4)),
  )) {
    const path = links.reduce(
      (path, [{ node, parent }]) => addLine(path, at(node), at(parent)),
      new Path2D(),
    );
    stroke(context, path, COLOURS.route, 0.7 + 0.45 * weight, 0.24 + 0.1 * weight);
  }
}

// Thicker where more tuples enter.
function paintPaths(context, { paths }) {
  for (const [weight, alike] of Map.groupBy(paths, ({ tuples_in }) => Math.floor(Math.log2(tuples_in + 1)))) {
    const lines = new Path2D();
    for (const { nodes } of alike)
      nodes.slice(1).forEach((node, hop) => addLine(lines, at(nodes[hop]), at(node)));
    stroke(context, lines, COLOURS.path, 0.4 + 0.55 * weight, Math.min(0.95, 0.3 + 0.14 * weight));
  }
}

function paintNodes(context, { colourOf }) {
  const size = nodePx();
  for (const [colour, nodes] of Map.groupBy(state.nodes.values(), colourOf)) {
    const path = new Path2D();
    for (const { node } of nodes) {
      const [[x, y], { corners }] = [at(node), shapeOfKind(state.stations.get(node).kind)];
      if (!corners) addDisc(path, [x, y], size * 0.85);
      corners?.forEach(([right, down], index) =>
        path[index ? "lineTo" : "moveTo"](x + right * size, y + down * size),
      );
    }
    fill(context, path, colour);
  }
}

// The worst lie on top, and lesser ones are hollow. One whose state is unknown is inside an amber ring.
function paintAlarms(context, { alarms }) {
  for (const alarm of alarms.toReversed()) {
    const [centre, isLesser] = [view.pixelOf(alarm.place), toneOf(alarm) === "lesser"];
    const disc = addDisc(new Path2D(), centre, nodePx() + (isLesser ? 1 : 3));
    if (alarm.state === "unknown")
      fill(context, addDisc(new Path2D(), centre, nodePx() + 6), COLOURS.missing);
    fill(context, disc, isLesser ? COLOURS.ground : COLOURS.match);
    stroke(context, disc, isLesser ? COLOURS.match : COLOURS.ground, 1.5);
  }
}

function paintMissing(context, { missing }) {
  const [crosses, arm] = [new Path2D(), nodePx() + 0.5];
  for (const [x, y] of [...missing].filter(isKnown).map(at)) {
    addLine(addLine(crosses, [x - arm, y - arm], [x + arm, y + arm]), [x - arm, y + arm], [x + arm, y - arm]);
  }
  stroke(context, crosses, COLOURS.ground, 4.5);
  stroke(context, crosses, COLOURS.missing, 1.8);
}

function paintMarks(context, { focus }) {
  fill(context, discs([BASE], 9), COLOURS.ground);
  fill(context, discs([BASE], 4), COLOURS.base);
  stroke(context, discs([BASE], 8), COLOURS.base, 1.8);
  for (const place of [state.stations.get(state.hovered), focus].filter(Boolean))
    stroke(context, addDisc(new Path2D(), view.pixelOf(place), nodePx() + 8), COLOURS.base, 1.5);
  const aim = aimedArea();
  if (aim) {
    const radiusPx = Math.max(aim.radiusM * view.scale, 14);
    context.setLineDash([6, 6]);
    stroke(context, addDisc(new Path2D(), view.pixelOf(aim), radiusPx), COLOURS.emulator, 2);
    context.setLineDash([]);
  }
}
