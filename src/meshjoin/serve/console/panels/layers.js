// The user's own layers of the map. They are kept by the base, so every console shows the same.

import { send } from "../api.js";
import { h } from "../dom.js";
import { count } from "../format.js";
import { refreshLayers } from "../live.js";
import { attempt, isOperator, state } from "../state.js";
import { field, operatorButton, page } from "./parts.js";

const LONGEST_NAME = 64;
const FNV_PRIME = 16_777_619;

const change = (method, name, file) => attempt(() => send(method, `/map-layers/${name}`, file).then(refreshLayers));

export function layersPage() {
  const entry = ({ name, features }) =>
    h(
      ".row.spread",
      h("span.wraps", h("b", name), ` · ${count(features, "feature")}`),
      operatorButton(".danger", "Remove", () => confirm(`Take ${name} off everyone's map?`) && change("DELETE", name)),
    );
  return page(
    "layers",
    "Map layers",
    h("p.faint", "Rivers, catchments and towns, from GeoJSON files of up to 4 MiB. A feature is labelled with its name."),
    field(h("input", { type: "file", "aria-label": "Add a GeoJSON file", disabled: !isOperator(), onchange: add })),
    state.layers.map(entry),
  );
}

// A layer's name is short and in ASCII. If that leaves letters out, a hash of them all keeps two files apart.
function nameOf(stem) {
  const kept = (stem.match(/[A-Za-z0-9][\w-]*/g) ?? ["layer"]).join("_");
  if (kept.length <= LONGEST_NAME && !/[^ -~]/.test(stem)) return kept;
  const hash = [...stem].reduce((sum, letter) => Math.imul(sum ^ letter.codePointAt(0), FNV_PRIME) >>> 0, 1).toString(36);
  return `${kept.slice(0, LONGEST_NAME - hash.length - 1)}-${hash}`;
}

async function add({ target }) {
  const [file] = target.files;
  if (!file) return;
  const name = nameOf(file.name.replace(/\.[^.]*$/, "").normalize());
  const isTaken = state.layers.some((layer) => layer.name === name);
  if (!isTaken || confirm(`Replace the layer ${name}?`)) await change("PUT", name, file);
  target.value = "";
}
