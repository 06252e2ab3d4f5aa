// A station's marks: spans that are bad or need correcting. The form begins with the span that the chart shows.

import { get, send } from "../api.js";
import { h } from "../dom.js";
import { clock, date, moment } from "../format.js";
import { attempt, state, update } from "../state.js";
import { choices, field, menu, notice, numberField, operatorButton, section } from "./parts.js";

const FRESH_MS = 10_000;
const KINDS = { bad: "Bad", calibrate: "Calibrate" };

let marks = [];
let dueMs = 0;
let isBusy = false; // the base has yet to answer for a change
let form = null; // { node, kind, start, end, gain, offset, column, note, problem }

function follow() {
  if (Date.now() < dueMs) return;
  dueMs = Date.now() + FRESH_MS;
  const hold = (answer) => {
    marks = answer;
    update();
  };
  get("/marks").then(hold, () => {}); // the header tells of a base that does not answer
}

// `changed` is called once a mark has been made, ended or undone.
export function markSection(station, span, changed) {
  follow();
  const change = async (path, body) => {
    isBusy = true;
    update();
    try {
      await send("POST", path, body);
      marks = await get("/marks");
    } finally {
      isBusy = false;
    }
    changed();
  };
  const begin = () => {
    const [column] = state.deployment.tables[station.kind];
    const [start, end] = [written(span.fromMs), written(span.toMs)];
    form = { node: station.node, kind: "bad", start, end, gain: 1, offset: 0, column, note: "" };
    update();
  };
  return section(
    "Marks",
    h(
      ".stack.tight",
      { role: "region", "aria-label": "Marks" },
      marks.filter(({ node }) => node === station.node).map((mark) => entry(mark, change)),
      form?.node === station.node ? formView(station, change) : h(".row", operatorButton("", "Mark readings…", begin)),
      isBusy && h("p.faint", { "aria-live": "polite" }, "Waiting for the base…"),
    ),
  );
}

function entry({ id, bad, column, gain, offset, start_ms, end_ms, note, made_by, undone_ms, undone_by }, change) {
  const effect = bad ? "Bad" : `${column} × ${gain} ${offset < 0 ? "−" : "+"} ${Math.abs(offset)}`;
  const act = (label, verb) => operatorButton("", label, () => attempt(() => change(`/marks/${id}/${verb}`, {})), isBusy);
  const by = (name) => (name ? ` by ${name}` : "");
  return notice(
    undone_ms === null ? "incomplete" : "nodata",
    h("b", `${effect}, from ${moment(start_ms)} ${end_ms === null ? "on" : `to ${moment(end_ms)}`}`),
    `${note} (${id}${by(made_by)})`,
    undone_ms === null
      ? h(".row", end_ms === null && act("End it now", "end"), act("Undo", "undo"))
      : h("p.faint", `Undone at ${moment(undone_ms)}${by(undone_by)}.`),
  );
}

function formView(station, change) {
  const columns = state.deployment.tables[station.kind];
  const set = (changes) => {
    form = changes && form && Object.assign(form, changes);
    update();
  };
  const text = (label, name, more) =>
    field(h("input", { "aria-label": label, value: form[name], oninput: ({ target }) => set({ [name]: target.value }), ...more }));
  const onsubmit = async (event) => {
    event.preventDefault();
    if (isBusy) return;
    set({ problem: null });
    const { node, kind, start, end, gain, offset, column, note } = form;
    const effect = kind === "bad" ? { bad: true } : { gain, offset, column };
    try {
      await change("/marks", { station: node, start: start.trim(), end: end.trim() || null, note, ...effect });
      set(null);
    } catch ({ status, message }) {
      set({ problem: status ? message : "The base station did not answer." });
    }
  };
  return h(
    "form.stack.tight",
    { onsubmit },
    choices(KINDS, form.kind, (kind) => set({ kind })),
    text("From", "start", { required: true }),
    text("To", "end", { placeholder: "no end" }),
    form.kind === "calibrate" && [
      columns.length > 1 && field(menu("Column", columns, form.column, (column) => set({ column }))),
      numberField("Gain", form.gain, (gain) => set({ gain }), { step: "any" }),
      numberField("Offset", form.offset, (offset) => set({ offset }), { step: "any" }),
    ],
    text("Note", "note", { required: true, maxlength: 200 }),
    h("p.faint", "A time may also be “now” or “-30m”. Raw readings and published reports stay as they are."),
    form.problem && notice("problem", form.problem),
    h(".row", h("button.primary", { disabled: isBusy }, "Save the mark"), h("button", { type: "button", onclick: () => set(null) }, "Cancel")),
  );
}

// As the API reads it: in UTC, as the page has all times, or else on the mesh's clock.
function written(ms) {
  const two = (number) => `${Math.floor(number)}`.padStart(2, "0");
  if (!state.deployment.start) return `${Math.floor(ms / 3_600_000)}:${two((ms / 60_000) % 60)}:${two((ms / 1000) % 60)}`;
  return `${date(ms)} ${clock(ms)}+00:00`;
}
