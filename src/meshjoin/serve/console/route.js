// The address bar says what is on show, as in `#view=queries&query=flash_flood`, `#alarm=17` or `#station=6`.
// So Back works, and a link can lead straight to an alarm.

import { followDetails } from "./live.js";
import { attempt, state, update } from "./state.js";

export const VIEWS = { places: "Places", map: "Map", queries: "Queries", mesh: "Mesh" };

// Whatever is not named stays as it is, and null closes it.
export function go(changes) {
  const { view, selected: query, alarm, station } = state;
  const parts = Object.entries({ view, query, alarm, station, ...changes });
  const hash = `#${new URLSearchParams(parts.filter(([, value]) => value !== null))}`;
  if (hash !== location.hash) history.pushState(null, "", hash);
  followAddress();
}

const NOTHING = { query: null, alarm: null, station: null };

export function showView(view) {
  update({ editor: null });
  go({ ...NOTHING, view });
}

export function showQuery(query) {
  update({ editor: null });
  go({ ...NOTHING, view: "queries", query });
}

export const showAlarm = (alarm) => go({ station: null, alarm });
export const showStation = (station) => go({ station });

export function followAddress() {
  const parts = new URLSearchParams(location.hash.slice(1));
  const id = (name) => (/^\d+$/.test(parts.get(name)) ? Number(parts.get(name)) : null);
  const [selected, alarm, station] = [parts.get("query"), id("alarm"), id("station")];
  if (selected !== state.selected)
    update({ explanation: null, opened: null, pinned: null, measure: null, tab: "windows" });
  if (alarm !== state.alarm) update({ history: null, isAlarmGone: false });
  const view = Object.hasOwn(VIEWS, parts.get("view")) ? parts.get("view") : "places";
  update({ view, selected, alarm, station: state.stations.has(station) ? station : null });
  attempt(followDetails);
}
