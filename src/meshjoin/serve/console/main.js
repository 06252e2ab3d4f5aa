// Signs in, and ties each view to its place on the page.

import { token } from "./api.js";
import { patch } from "./dom.js";
import { drafts } from "./drafts.js";
import { connect } from "./live.js";
import { startMap } from "./map/canvas.js";
import { overlay } from "./map/overlay.js";
import { presentScene } from "./map/scene.js";
import { followAddress } from "./pages.js";
import { edit, editorPanel } from "./panels/editor.js";
import { emulatorBar } from "./panels/emulator.js";
import { banner, header } from "./panels/header.js";
import { healthPanel } from "./panels/health.js";
import { layersPage } from "./panels/layers.js";
import { followHistory, hasPlaces, placeList } from "./panels/places.js";
import { queryPanel } from "./panels/query.js";
import { queryList } from "./panels/query-list.js";
import { followStation, stationPage } from "./panels/station.js";
import { followSummary } from "./panels/summary-chart.js";
import { onUpdate, selectedQuery, state, update } from "./state.js";

const RETRY_MS = 1_000;

let retry = null;

const byId = (id) => document.getElementById(id);

function sidePanel() {
  if (state.page === "station") return stationPage(state.stations.get(state.station));
  if (state.page === "layers") return layersPage();
  if (state.editor) return editorPanel(state.editor);
  return selectedQuery() ? queryPanel(selectedQuery()) : healthPanel();
}

async function start() {
  clearTimeout(retry);
  try {
    await connect([followSummary, followStation, followHistory]);
  } catch (error) {
    byId("sign-in").hidden = false;
    byId("sign-in-problem").textContent = error.status === 401
      ? "That token is not valid. After a run is resumed, sign in again."
      : `The base did not answer. ${token.isSafeToRepeat() ? "Trying again…" : "Sign in again."}`;
    if (error.status !== 401 && token.isSafeToRepeat()) retry = setTimeout(start, RETRY_MS);
    return;
  }
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  document.title = `${state.deployment.name} · meshjoin`;
  const drawMap = startMap(document.querySelector("canvas"));
  const places = () => hasPlaces() && placeList();
  const views = { header, banner, places, queries: queryList, emulator: emulatorBar, panel: sidePanel };
  let shown = null;
  onUpdate((onlyMap) => {
    const scene = presentScene();
    drawMap(scene);
    patch(byId("map-overlay"), overlay(scene));
    if (onlyMap) return;
    byId("console").classList.toggle("offline", !state.connected);
    byId("console").classList.toggle("has-places", hasPlaces());
    for (const [id, view] of Object.entries(views)) patch(byId(id), view());
    drafts.noteOpen(state.editor?.key);
    if (state.selected) sessionStorage.setItem("selected", state.selected);
    else sessionStorage.removeItem("selected");
    // On a phone the panel lies far from the list in which it is opened.
    if (state.page) return;
    const { key } = byId("panel").firstChild.dataset;
    if (key !== shown && (state.editor || state.selected)) byId("panel").scrollIntoView();
    shown = key;
  });
  const selected = sessionStorage.getItem("selected");
  if (drafts.wasOpen()) edit(drafts.wasOpen());
  else update({ selected, tab: drafts.rules.of(selected) ? "alarm" : state.tab });
  addEventListener("popstate", followAddress);
  followAddress();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim());
  byId("token").value = "";
  start();
};

// The address that a resumed run prints differs only in its token, so the browser would load nothing.
addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());

const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  token.set(given);
  history.replaceState(null, "", "/"); // keeps it out of the address bar, and of screenshots
}
if (token.get()) start();
else byId("sign-in").hidden = false;
