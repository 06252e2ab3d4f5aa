// Stolen nodes: reporting one, and who has yet to get the key that shuts it out.

import { get, send } from "../api.js";
import { h } from "../dom.js";
import { count, moment, stationName } from "../format.js";
import { attempt, state, update } from "../state.js";
import { nodeChip, notice, operatorButton, section } from "./parts.js";

const FOR_EVER_MS = 1e12; // a deployment's duration. A run keeps its fleet
const LACKING_SHOWN = 60;
const CHANGING_MS = 5_000;
const SETTLED_MS = 60_000;

let keys = null;
let asked = { atMs: 0, fleet: null };

const isDeployment = () => state.deployment.duration_ms >= FOR_EVER_MS;

function follow() {
  const fleet = state.status.fleet_version;
  const freshMs = keys?.lacking.length ? CHANGING_MS : SETTLED_MS;
  if (!isDeployment() || (fleet === asked.fleet && Date.now() < asked.atMs + freshMs)) return;
  asked = { atMs: Date.now(), fleet };
  get("/fleet/keys").then(hold, () => {}); // the header tells of a base that does not answer
}

function hold(answer) {
  keys = answer;
  update();
}

export function keySection() {
  follow();
  if (!keys?.serial) return null;
  const { stolen, lacking, useless_from_ms, heard_from_ms } = keys;
  const more = lacking.length - LACKING_SHOWN;
  const isKnown = heard_from_ms !== null && state.status.now_ms >= heard_from_ms;
  return section(
    "Stolen nodes",
    h(".chips", stolen.map((node) => (state.stations.has(node) ? nodeChip(node) : h("span", `${node}`)))),
    useless_from_ms === null
      ? notice("problem", "No gateway has the new key yet, so the stolen keys still work.")
      : h("p.faint", `From ${moment(useless_from_ms)} their keys are useless wherever the new key has come.`),
    !lacking.length && h("p.faint", "Every node has the new key."),
    lacking.length > 0 && heard_from_ms !== null && !isKnown && h("p.faint", `Who has it is known from ${moment(heard_from_ms)}.`),
    lacking.length > 0 &&
      isKnown && [
        h("p.faint", `Yet to show the new key: ${count(lacking.length, "node")}`),
        h(".chips", lacking.slice(0, LACKING_SHOWN).map((node) => nodeChip(node, "incomplete")), more > 0 && `and ${more} more`),
      ],
  );
}

export function theftControl({ node }) {
  follow();
  if (!keys || node === 0) return null;
  if (keys.stolen.includes(node)) return h("p.faint", "It was stolen, and is shut out.");
  const report = async () => {
    if (!confirm(`Retire ${stationName(node)} as stolen? It can never join the mesh again.`)) return;
    hold((await send("POST", "/fleet/changes", { steps: [{ do: "retire", node, stolen: true }] })).keys);
  };
  return h(".row", operatorButton(".danger", "Retire as stolen", () => attempt(report)));
}
