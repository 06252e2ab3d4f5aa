// Writes names on the map, the most important first. One that would cover an earlier one tries other places
// round its anchor, and otherwise waits for the operator to zoom in.

import { valueOf } from "../alarms.js";
import { stationName } from "../format.js";
import { state, stationsInService } from "../state.js";
import { groundLabels } from "./ground.js";
import { COLOURS } from "./palette.js";
import { STRIP_PX, view } from "./view.js";

const WORST_LABELLED = 3; // these always get a label, on a line if there is no room beside them
const ALARMS_NAMED_FROM_PX = 110; // of the radio's range: further out, a name would seem to be a neighbour's
const MOST_STATIONS_NAMED = 50; // on the screen. More names than this would only hide the alarms
const LEGEND_PX = 40;
const HEIGHT_PX = 17;
const DIRECTIONS = [0, 4, 7, 1, 5, 3, 6, 2].map((eighth) => (eighth * Math.PI) / 4);

// `distancesPx` from the anchor are tried in turn. At 0, the label is centred on it.
const STYLES = {
  worst: { font: "600 13px", colour: COLOURS.ground, distancesPx: [16, 36, 60, 90, 130], isBoxed: true },
  alarm: { font: "12px", colour: "#ffd9de", distancesPx: [10] },
  path: { font: "600 11px", colour: COLOURS.path, distancesPx: [0] },
  amount: { font: "600 13px", colour: "#ffffff", distancesPx: [0, 12] },
  area: { font: "600 12px", colour: "#8fa0b4", distancesPx: [0, 16] },
  water: { font: "italic 11px", colour: "#6aa9e0", distancesPx: [6] },
  station: { font: "11px", colour: "#9fb0c3", distancesPx: [7] },
};

export function paintLabels(context, scene) {
  const taken = scene.alarms.map(({ place }) => boxAt(view.pixelOf(place), 0, 0, 14));
  if (view.height > STRIP_PX)
    taken.push({ x: view.width / 2, y: view.height - LEGEND_PX / 2, width: view.width });
  Object.assign(context, { textAlign: "center", textBaseline: "middle", globalAlpha: 1 });
  for (const { text, at, style: name } of labelsOf(scene).filter(({ at }) => isOnScreen(at))) {
    const style = STYLES[name];
    context.font = `${style.font} system-ui`;
    const widthPx = context.measureText(text).width + (style.isBoxed ? 14 : 6);
    const box = style.distancesPx
      .flatMap((px) => (px ? DIRECTIONS : [0]).map((angle) => boxAt(at, angle, px, widthPx)))
      .find((box) => fitsOnScreen(box) && !taken.some((other) => overlap(box, other)));
    if (!box) continue;
    taken.push(box);
    paintLabel(context, text, at, box, style);
  }
}

function labelsOf({ alarms, focus, paths, areas }) {
  const label = (text, place, style) => ({ text, at: view.pixelOf(place), style });
  const boxed = focus
    ? [label(focus.name ?? stationName(focus), focus, "worst")]
    : alarms
        .slice(0, WORST_LABELLED)
        .map((alarm) =>
          label([alarm.place.name, valueOf(alarm)].filter(Boolean).join(" · "), alarm.place, "worst"),
        );
  const isClose = state.deployment.range_m * view.scale >= ALARMS_NAMED_FROM_PX;
  const onScreen = stationsInService().filter((station) => isOnScreen(view.pixelOf(station)));
  const names = [
    ...(isClose || onScreen.length <= MOST_STATIONS_NAMED ? alarms : []).map(({ place }) =>
      label(place.name, place, "alarm"),
    ),
    ...(onScreen.length > MOST_STATIONS_NAMED ? [] : onScreen).map((station) =>
      label(stationName(station), station, "station"),
    ),
  ];
  const isBoxed = ({ at }) => boxed.some((other) => `${other.at}` === `${at}`);
  const once = [...Map.groupBy(names, ({ text }) => text).values()].map(([first]) => first);
  return [
    ...boxed,
    ...(state.showPaths ? paths.filter((path) => path.tuples_in > 1).map(pathLabel) : []),
    ...groundLabels(areas),
    ...once.filter((name) => !isBoxed(name)),
  ];
}

function pathLabel({ nodes, tuples_in, tuples_out }) {
  const middle = Math.floor((nodes.length - 1) / 2);
  const [from, to] = nodes.slice(middle, middle + 2).map((node) => view.pixelOf(state.stations.get(node)));
  return {
    text: `${tuples_in} → ${tuples_out}`,
    at: from.map((px, axis) => (px + to[axis]) / 2),
    style: "path",
  };
}

// A box whose near edge is that far from the anchor, by its centre and its size.
function boxAt([x, y], angle, distancePx, width) {
  const [east, south] = [Math.cos(angle), Math.sin(angle)];
  const reach = (towards, sizePx) => distancePx && distancePx * towards + (Math.round(towards) * sizePx) / 2;
  return { x: x + reach(east, width), y: y + reach(south, HEIGHT_PX), width };
}

const overlap = (a, b) =>
  Math.abs(a.x - b.x) < (a.width + b.width) / 2 && Math.abs(a.y - b.y) < HEIGHT_PX + 4;
const nearest = (toPx, centrePx, sizePx) =>
  Math.max(centrePx - sizePx / 2, Math.min(centrePx + sizePx / 2, toPx));
const isOnScreen = ([x, y]) => x >= 0 && x <= view.width && y >= 0 && y <= view.height;
const fitsOnScreen = ({ x, y, width }) =>
  [-1, 1].every((side) => isOnScreen([x + (side * width) / 2, y + (side * HEIGHT_PX) / 2]));

function paintLabel(context, text, [anchorX, anchorY], { x, y, width }, { colour, isBoxed }) {
  if (isBoxed) {
    const box = new Path2D();
    box.roundRect(x - width / 2, y - 10, width, 20, 4);
    const [nearestX, nearestY] = [nearest(anchorX, x, width), nearest(anchorY, y, 20)];
    Object.assign(context, { strokeStyle: "#ffffff", lineWidth: 1, fillStyle: "#ffffff" });
    context.stroke(new Path2D(`M${anchorX} ${anchorY}L${nearestX} ${nearestY}`));
    context.fillRect(anchorX - 2, anchorY - 2, 4, 4);
    context.fill(box);
  } else {
    Object.assign(context, { strokeStyle: `${COLOURS.ground}d0`, lineWidth: 3 }).strokeText(text, x, y);
  }
  Object.assign(context, { fillStyle: colour }).fillText(text, x, y + 0.5);
}
