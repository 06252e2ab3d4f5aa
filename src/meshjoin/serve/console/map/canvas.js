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

// One finger scrolls the page, unless the map fills it. Two move and zoom the map.
function listen(canvas) {
  let draggedPx = 0;
  let grip = null;
  for (const kind of ["touchend", "touchcancel"]) canvas.addEventListener(kind, () => (grip = null));
  const pinch = (event) => {
    if (event.targetTouches.length !== 2) return;
    if (event.cancelable) event.preventDefault();
    const [before, now] = [grip, (grip = gripOf(event.targetTouches, canvas))];
    draggedPx = Infinity;
    if (!before) return;
    view.pan(now.x - before.x, now.y - before.y);
    view.zoom(now.spanPx / before.spanPx, now.x, now.y);
    updateMap();
  };
  for (const kind of ["touchstart", "touchmove"]) canvas.addEventListener(kind, pinch, { passive: false });
  canvas.onpointerdown = (event) => {
    draggedPx = 0;
    canvas.setPointerCapture(event.pointerId);
  };
  canvas.onpointermove = (event) => {
    if (event.pointerType === "touch" && (grip || getComputedStyle(canvas).touchAction !== "none")) return;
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

function gripOf([one, other], canvas) {
  const { left, top } = canvas.getBoundingClientRect();
  return {
    x: (one.clientX + other.clientX) / 2 - left,
    y: (one.clientY + other.clientY) / 2 - top,
    spanPx: Math.max(1, Math.hypot(one.clientX - other.clientX, one.clientY - other.clientY)),
  };
}

function nearest({ offsetX, offsetY }, withinPx) {
  let found = null;
  for (const station of state.deployment.stations.filter(({ retired }) => !retired)) {
    const [x, y] = view.pixelOf(station);
    const distancePx = Math.hypot(x - offsetX, y - offsetY);
    if (distancePx < withinPx) [found, withinPx] = [station.node, distancePx];
  }
  return found;
}
