// The map's canvas: its size, and dragging, zooming and pointing.

import { state, update, updateMap } from "../state.js";
import { paint } from "./paint.js";
import { view } from "./view.js";

const HOVER_PX = 14;
const PICK_PX = 40;
const DRAG_PX = 4; // a click that moves further is a drag

// Returns the function that draws a scene on it.
export function startMap(canvas) {
  new ResizeObserver(() => update()).observe(canvas);
  listen(canvas);
  return (scene) => {
    const { clientWidth: width, clientHeight: height } = canvas;
    if (width !== view.width || height !== view.height) {
      Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
      Object.assign(view, { width, height });
      if (view.isFitted) view.fit(state.deployment.stations);
    }
    const context = canvas.getContext("2d");
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    paint(context, scene);
  };
}

function listen(canvas) {
  let draggedPx = 0;
  canvas.onpointerdown = (event) => {
    draggedPx = 0;
    canvas.setPointerCapture(event.pointerId);
  };
  canvas.onpointermove = (event) => {
    if (event.buttons) {
      draggedPx += Math.hypot(event.movementX, event.movementY);
      if (draggedPx > DRAG_PX) view.pan(event.movementX, event.movementY);
      updateMap({ hovered: null });
    } else {
      const hovered = nearest(event, HOVER_PX);
      if (hovered !== state.hovered) updateMap({ hovered });
    }
  };
  canvas.onpointerleave = () => updateMap({ hovered: null });
  canvas.onclick = (event) => {
    if (draggedPx <= DRAG_PX) update({ picked: nearest(event, PICK_PX) });
  };
  canvas.onwheel = (event) => {
    event.preventDefault();
    view.zoom(Math.exp(-event.deltaY / 500), event.offsetX, event.offsetY);
    updateMap();
  };
}

function nearest({ offsetX, offsetY }, withinPx) {
  let found = null;
  for (const station of state.deployment.stations) {
    const [x, y] = view.pixelOf(station);
    const distancePx = Math.hypot(x - offsetX, y - offsetY);
    if (distancePx < withinPx) [found, withinPx] = [station.node, distancePx];
  }
  return found;
}
