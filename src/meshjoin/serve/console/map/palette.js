// What each colour on the map means. Red is always a match, and amber always something missing.

export const COLOURS = {
  ground: "#0a1017",
  grid: "#ffffff0a",
  route: "#6f93b8",
  idle: "#5b7189",
  bystander: "#2b3948",
  match: "#ff5468",
  missing: "#ffb224",
  path: "#3ddbc4",
  sources: ["#4aa8ff", "#a5d46a"], // of a plan's operands, in turn
  base: "#ffffff",
  emulator: "#b79bff",
  name: "#a9b8c9",
  shapes: { Point: "#d5dde6", LineString: "#4f9fe0", Polygon: "#6fae8f" }, // of the user's layers
};

export const SEVERITIES = { advisory: COLOURS.missing, warning: "#ff9a85", severe: COLOURS.match, extreme: COLOURS.match };

// Of a chart's lines.
export const SERIES = ["#4aa8ff", "#3ddbc4", "#e3eaf2", "#a5d46a", "#e58fd8"];

export const NODE_STATES = {
  sending: { colour: "#8fe3ff", meaning: "its readings go to the base" },
  quiet: { colour: "#3484d6", meaning: "speaks, but its readings stay in the mesh" },
  dormant: { colour: "#4a5b6e", meaning: "its partners prove it cannot match" },
  unheard: { colour: "#8a8f98", meaning: "no node has reported for two rounds" },
  doubted: { colour: "#d8cfae", meaning: "missed its turn, and is being asked" },
  unreachable: { colour: COLOURS.missing, meaning: "no route to it works" },
};

// From the shortest life to the longest. Brightness falls steadily, so it reads without colour vision.
export const HEAT = ["#fff3b0", "#ffb86b", "#e8708a", "#9a4fb5", "#3f4a9e"];
const HEAT_STEPS = 24;

export function heatColour(share) {
  const place = Math.max(0, Math.min(0.999, Math.round(share * HEAT_STEPS) / HEAT_STEPS)) * (HEAT.length - 1);
  const [from, to] = HEAT.slice(Math.floor(place));
  const channel = (hex, at) => parseInt(hex.slice(at, at + 2), 16);
  const mixed = [1, 3, 5].map(
    (at) => channel(from, at) + (channel(to, at) - channel(from, at)) * (place % 1),
  );
  return `rgb(${mixed.map(Math.round)})`;
}
