// Signs in, and ties each view to its place on the page.

import { send, token } from "./api.js";
import { patch } from "./dom.js";
import { capitalised } from "./format.js";
import { connect } from "./live.js";
import { startMap } from "./map/canvas.js";
import { overlay } from "./map/overlay.js";
import { buildScene } from "./map/scene.js";
import { alarmPanel } from "./panels/alarm.js";
import { editorPanel } from "./panels/editor.js";
import { emulatorBar } from "./panels/emulator.js";
import { banner, header, tabs, title } from "./panels/header.js";
import { healthPanel } from "./panels/health.js";
import { placeList } from "./panels/places.js";
import { queryPanel } from "./panels/query.js";
import { queryList } from "./panels/query-list.js";
import { slider } from "./panels/slider.js";
import { stationPanel } from "./panels/station.js";
import { followAddress } from "./route.js";
import { onUpdate, selectedQuery, state } from "./state.js";

const LISTS = { places: placeList, map: placeList, queries: queryList, mesh: healthPanel };

const RETRY_MS = 3_000;
const TITLE_MS = 1_000;

let retry = null;

const byId = (id) => document.getElementById(id);
const list = () => LISTS[state.view]();

// Closing one shows the one that it was opened from.
function panel() {
  if (state.stations.has(state.station)) return stationPanel(state.stations.get(state.station));
  if (state.editor) return editorPanel(state.editor);
  if (state.alarm !== null) return alarmPanel();
  return selectedQuery() ? queryPanel(selectedQuery()) : null;
}

function askToSignIn(problem) {
  byId("sign-in").hidden = false;
  byId("sign-in-problem").textContent = problem;
}

async function start() {
  try {
    await connect();
  } catch (error) {
    if (error.status === 401) return askToSignIn("That token is not valid, or has expired.");
    askToSignIn("The base did not answer. Trying again…");
    return (retry = setTimeout(start, RETRY_MS));
  }
  byId("sign-in").reset();
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  const drawMap = startMap(byId("ground"), byId("stations"));
  const views = { header, banner, tabs, list, slider, emulator: emulatorBar, panel };
  onUpdate((onlyMap) => {
    if (!onlyMap) {
      byId("console").dataset.view = state.view;
      byId("console").classList.toggle("offline", !state.connected);
      for (const [id, view] of Object.entries(views)) patch(byId(id), view());
    }
    const scene = buildScene();
    drawMap(scene);
    patch(byId("map-overlay"), overlay(scene));
  });
  setInterval(() => (document.title = title()), TITLE_MS); // a hidden tab draws no frames
  followAddress();
}

// Takes it out of the address bar, and so out of screenshots.
function takeTokenFromAddress() {
  const parts = new URLSearchParams(location.hash.slice(1));
  if (!parts.has("token")) return false;
  token.set(parts.get("token"));
  parts.delete("token");
  history.replaceState(null, "", parts.size ? `#${parts}` : "/");
  return true;
}

byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const [name, password, given] = ["name", "password", "token"].map((id) => byId(id).value);
  if (!given && !(name && password)) return askToSignIn("Give your name and password, or a token.");
  try {
    token.set(given.trim() || (await send("POST", "/session", { name: name.trim(), password })).secret);
  } catch (error) {
    return askToSignIn(error.status ? capitalised(error.message) : "The base did not answer.");
  }
  clearTimeout(retry);
  start();
};

window.onhashchange = () => {
  if (takeTokenFromAddress()) location.reload();
  else if (state.status) followAddress();
};

takeTokenFromAddress();
if (token.get()) start();
else askToSignIn("");
