// The canvas that lies over the ground and shows the stations: its size, and pointing at them.

import { aimAt, isAiming } from "../panels/emulator.js";
import { showStation } from "../route.js";
import { state, stationsInService, update, updateMap } from "../state.js";
import { loadGround, shadeGround } from "./ground.js";
import { paint } from "./paint.js";
import { STRIP_PX, view } from "./view.js";

const HOVER_PX = 12;
const PICK_PX = 24; // a fingertip

let clicked = null;

// Returns the function that draws a scene on it.
export function startMap(ground, canvas) {
  let followed = null;
  view.start(ground);
  loadGround();
  listen(view.map);
  new ResizeObserver(() => update()).observe(canvas);
  return (scene) => {
    const { clientWidth: width, clientHeight: height } = canvas;
    if (!width || !height) return;
    if (width !== view.width || height !== view.height) {
      Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
      view.resize(width, height);
      followed = null;
    }
    const focus = `${scene.focus?.x} ${scene.focus?.y}`;
    if (focus !== followed)
      view.follow(scene.focus, height < STRIP_PX || state.station !== clicked || clicked === null);
    followed = focus;
    shadeGround(scene.areas);
    const context = canvas.getContext("2d");
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    paint(context, scene);
  };
}

function listen(map) {
  map.on("move zoom mouseout", () => updateMap({ hovered: null }));
  map.on("mousemove", ({ containerPoint, originalEvent }) => {
    const hovered = originalEvent.buttons ? null : nearest(containerPoint, HOVER_PX);
    if (hovered !== state.hovered) updateMap({ hovered });
  });
  map.on("click", ({ containerPoint }) => {
    if (isAiming()) return aimAt(nearest(containerPoint, Infinity));
    clicked = nearest(containerPoint, PICK_PX);
    if (clicked !== null) showStation(clicked);
  });
}

function nearest(point, withinPx) {
  let found = null;
  for (const station of stationsInService()) {
    const distancePx = point.distanceTo(view.pixelOf(station));
    if (distancePx < withinPx) [found, withinPx] = [station.node, distancePx];
  }
  return found;
}
