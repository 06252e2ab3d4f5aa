// Paints a scene, from the ground up. Shapes of one colour share one path, which keeps it quick.

import { aimedArea } from "../panels/emulator.js";
import { gatewayAt, state } from "../state.js";
import { COLOURS } from "./palette.js";
import { view } from "./view.js";

const LABEL_PX = [64, 26]; // the room that the numbers of one path need
const HALO_RANGES = 0.4; // of the radio's range: about the ground that one node speaks for

const at = (node) => view.pixelOf(state.stations.get(node));
const haloPx = () => HALO_RANGES * state.deployment.range_m * view.scale;
const nodePx = () => Math.max(2.2, Math.min(6, haloPx() / 5));

export function paint(context, scene) {
  context.lineJoin = context.lineCap = "round";
  paintGround(context);
  if (state.layer === "battery") paintHeat(context, scene);
  if (state.layer === "matches") paintMatches(context, scene);
  fill(context, discs(scene.missing, haloPx()), hatching(context), 0.5);
  if (state.showRoutes) paintRoutes(context);
  if (state.showPaths) paintPaths(context, scene);
  paintNodes(context, scene);
  if (state.showPaths) labelPaths(context, scene);
  paintMarks(context, scene);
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
  [...nodes].reduce((path, node) => addDisc(path, at(node), radiusPx), new Path2D());

function hatching(context) {
  const tile = new OffscreenCanvas(6, 6);
  stroke(tile.getContext("2d"), addLine(new Path2D(), [0, 6], [6, 0]), COLOURS.missing, 1.2);
  return context.createPattern(tile, "repeat");
}

function paintGround(context) {
  Object.assign(context, { fillStyle: COLOURS.ground, globalAlpha: 1 }).fillRect(
    0,
    0,
    view.width,
    view.height,
  );
  const grid = new Path2D();
  const stepPx = view.stepM * view.scale;
  const [originX, originY] = view.pixelOf({ x: 0, y: 0 });
  for (let x = originX % stepPx; x < view.width; x += stepPx) addLine(grid, [x, 0], [x, view.height]);
  for (let y = originY % stepPx; y < view.height; y += stepPx) addLine(grid, [0, y], [view.width, y]);
  stroke(context, grid, COLOURS.grid, 1);
}

// Deeper where more queries match.
function paintMatches(context, { matches }) {
  const most = Math.max(...matches.values());
  for (const share of [0, 1 / 3, 2 / 3]) {
    const nodes = [...matches].filter(([, queries]) => queries > share * most).map(([node]) => node);
    fill(context, discs(nodes, haloPx() * (1 - share / 2)), COLOURS.match, 0.17);
  }
}

function paintHeat(context, { colourOf }) {
  for (const node of state.status.nodes.toSorted((a, b) => b.days_left - a.days_left)) {
    fill(context, discs([node.node], haloPx() * 0.8), colourOf(node), 0.25);
  }
}

// Thicker where more nodes depend on the link.
function paintRoutes(context) {
  const behind = new Map();
  for (let node of state.nodes.values()) {
    for (let hops = 0; node && node.parent !== null && hops < state.nodes.size; hops++) {
      behind.set(node, (behind.get(node) ?? 0) + 1);
      node = state.nodes.get(node.parent) ?? gatewayAt(node.parent);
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
    for (const { nodes } of alike) nodes.slice(1).forEach((node, hop) => addLine(lines, at(nodes[hop]), at(node)));
    stroke(context, lines, COLOURS.path, 0.4 + 0.55 * weight, Math.min(0.95, 0.3 + 0.14 * weight));
  }
}

// The busiest come first, and a label that would cover an earlier one waits for the operator to zoom in.
function labelPaths(context, { paths }) {
  const taken = [];
  Object.assign(context, { font: "600 11px system-ui", textAlign: "center", textBaseline: "middle" });
  Object.assign(context, { strokeStyle: COLOURS.ground, fillStyle: COLOURS.path, lineWidth: 4, globalAlpha: 1 });
  for (const { nodes, tuples_in, tuples_out } of paths.filter((path) => path.tuples_in > 1)) {
    const middle = Math.floor((nodes.length - 1) / 2);
    const [from, to] = [at(nodes[middle]), at(nodes[middle + 1])];
    const place = from.map((px, axis) => (px + to[axis]) / 2);
    if (taken.some((other) => other.every((px, axis) => Math.abs(px - place[axis]) < LABEL_PX[axis]))) continue;
    taken.push(place);
    context.strokeText(`${tuples_in} → ${tuples_out}`, ...place);
    context.fillText(`${tuples_in} → ${tuples_out}`, ...place);
  }
}

// The first table's nodes are triangles, and all others are discs.
function paintNodes(context, { colourOf }) {
  const [firstTable] = Object.keys(state.deployment.tables);
  const size = nodePx();
  for (const [colour, nodes] of Map.groupBy(state.nodes.values(), colourOf)) {
    const path = new Path2D();
    for (const { node } of nodes) {
      const [x, y] = at(node);
      if (state.stations.get(node).kind !== firstTable) addDisc(path, [x, y], size * 0.85);
      else addLine(path, [x, y - size * 1.3], [x + size * 1.2, y + size]).lineTo(x - size * 1.2, y + size);
    }
    fill(context, path, colour);
  }
}

function paintMarks(context, { missing }) {
  const [crosses, arm] = [new Path2D(), nodePx() + 0.5];
  for (const [x, y] of [...missing].map(at)) {
    addLine(addLine(crosses, [x - arm, y - arm], [x + arm, y + arm]), [x - arm, y + arm], [x + arm, y - arm]);
  }
  stroke(context, crosses, COLOURS.ground, 4.5);
  stroke(context, crosses, COLOURS.missing, 1.8);
  for (const gateway of state.status.gateways) {
    const colour = gateway.state === "working" ? COLOURS.base : COLOURS.missing;
    fill(context, discs([gateway.node], 9), COLOURS.ground);
    fill(context, discs([gateway.node], 4), colour);
    stroke(context, discs([gateway.node], 8), colour, 1.8);
  }
  const pointed = [state.hovered, state.picked].filter((node) => state.stations.has(node));
  stroke(context, discs(pointed, nodePx() + 5), COLOURS.base, 1.5);
  const aim = aimedArea();
  if (aim) {
    context.setLineDash([6, 6]);
    stroke(
      context,
      addDisc(new Path2D(), view.pixelOf(aim), Math.max(aim.radiusM * view.scale, 14)),
      COLOURS.emulator,
      2,
    );
    context.setLineDash([]);
  }
}
