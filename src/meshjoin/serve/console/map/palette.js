// What each colour and shape on the map means. Red is always a match, and amber always something missing.

import { state } from "../state.js";

export const COLOURS = {
  ground: "#0a1017",
  land: "#5b7189",
  boundary: "#46586c",
  water: "#2f6ea8",
  route: "#6f93b8",
  idle: "#5b7189",
  bystander: "#2b3948",
  match: "#ff5468",
  missing: "#ffb224",
  path: "#3ddbc4",
  sources: ["#4aa8ff", "#a5d46a"], // of a plan's operands, in turn
  base: "#ffffff",
  emulator: "#b79bff",
};

export const NODE_STATES = {
  sending: { colour: "#8fe3ff", meaning: "its readings go to the base" },
  quiet: { colour: "#3484d6", meaning: "speaks, but its readings stay in the mesh" },
  dormant: { colour: "#4a5b6e", meaning: "its partners prove it cannot match" },
  doubted: { colour: "#d8cfae", meaning: "missed its turn, and is being asked" },
  unreachable: { colour: COLOURS.missing, meaning: "no route to it works" },
};

// Each table's stations have a shape, given by its corners. With none it is a disc.
// prettier-ignore
const SHAPES = [
  { glyph: "▲", corners: [[0, -1.3], [1.2, 1], [-1.2, 1]] },
  { glyph: "●", corners: null },
  { glyph: "■", corners: [[-0.9, -0.9], [0.9, -0.9], [0.9, 0.9], [-0.9, 0.9]] },
  { glyph: "▼", corners: [[0, 1.3], [1.2, -1], [-1.2, -1]] },
  { glyph: "◀", corners: [[-1.3, 0], [1, 1.2], [1, -1.2]] },
  { glyph: "▶", corners: [[1.3, 0], [-1, 1.2], [-1, -1.2]] },
];
// prettier-ignore
const RELAY = { glyph: "◆", corners: [[0, -1], [0.8, 0], [0, 1], [-0.8, 0]] };

export function shapeOfKind(kind) {
  if (kind === "base") return { glyph: "◉", corners: null };
  return SHAPES[Object.keys(state.deployment.tables).indexOf(kind) % SHAPES.length] ?? RELAY;
}

// Brightness changes steadily along both, so that they read without colour vision.
export const HEAT = ["#fff3b0", "#ffb86b", "#e8708a", "#9a4fb5", "#3f4a9e"]; // from the shortest life
export const AMOUNTS = ["#14202e", "#17406e", "#1f66ad", "#4aa8ff"]; // from a summary's least value

export const heatColour = (share) => along(HEAT, share);
export const amountColour = (value, { least, most }) => along(AMOUNTS, (value - least) / (most - least || 1));

function along(ramp, share) {
  const place = Math.max(0, Math.min(0.999, share)) * (ramp.length - 1);
  const [from, to] = ramp.slice(Math.floor(place));
  const channel = (hex, at) => parseInt(hex.slice(at, at + 2), 16);
  const mixed = [1, 3, 5].map(
    (at) => channel(from, at) + (channel(to, at) - channel(from, at)) * (place % 1),
  );
  return `rgb(${mixed.map(Math.round)})`;
}

export function hatching(context, colour, scale = 1) {
  const sizePx = Math.round(6 * scale);
  const tile = new OffscreenCanvas(sizePx, sizePx);
  const pen = Object.assign(tile.getContext("2d"), { strokeStyle: colour, lineWidth: 1.2 * scale });
  pen.stroke(new Path2D(`M0 ${sizePx}L${sizePx} 0`));
  return context.createPattern(tile, "repeat");
}
