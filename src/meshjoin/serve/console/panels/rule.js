// The rules that make a query an alarm, and the form for a new one.

import { SEVERITIES } from "../alarms.js";
import { send } from "../api.js";
import { h } from "../dom.js";
import { capitalised, count } from "../format.js";
import { refresh } from "../live.js";
import { attempt, state, update } from "../state.js";
import { ownColumns } from "../summary.js";
import { notice, operatorButton, section } from "./parts.js";

let draft = null;

export function rulesView(query) {
  const rules = state.rules.filter((rule) => rule.query === query.name);
  if (draft?.rule.query === query.name) return form(draft);
  return [
    rules.length ? rules.map(ruleView) : h("p.faint", "This query raises no alarm."),
    state.opened
      ? h(
          ".row",
          operatorButton("", rules.length ? "Add another alarm" : "Make it an alarm", () => begin(query)),
        )
      : h("p.faint", "It can be made one here once it has reported a window."),
  ];
}

function ruleView({ name, title, severity, place, raise_after, clear_after, problem, open }) {
  const remove = () =>
    confirm(
      `Remove ${name}, which has ${count(open, "open alarm")}? Nobody will be warned by it any more.`,
    ) && attempt(() => send("DELETE", `/alarm-rules/${name}`).then(refresh));
  return section(
    `${title || name} · ${severity}`,
    h(
      "p",
      `Raised for ${place.length ? `each ${place.join(" and ")}` : "the whole mesh"} after ${count(raise_after, "window")} with rows,`,
      ` and cleared after ${count(clear_after, "window")} proved to have none.`,
    ),
    problem && notice("problem", problem),
    h(".row", operatorButton(".danger", "Remove", remove)),
  );
}

function begin(query) {
  const { page } = state.opened;
  const title = capitalised(query.name.replaceAll("_", " "));
  const rule = {
    query: query.name,
    title,
    place: page.node_columns.slice(0, 1),
    value: null,
    worst: "highest",
  };
  Object.assign(rule, { unit: "", severity: "severe", raise_after: 1, clear_after: 3, instruction: "" });
  draft = { rule, columns: ownColumns(page) };
  update();
}

function form({ rule, columns }) {
  const set = (name, parse) => (event) => {
    rule[name] = parse(event.target.value);
    update();
  };
  const text = (label, name) =>
    h("label", label, h("input", { value: rule[name], oninput: set(name, String) }));
  const windows = (label, name) =>
    h("label", label, h("input", { type: "number", min: 1, value: rule[name], oninput: set(name, Number) }));
  const choice = (label, name, options) => {
    const option = (value) =>
      h("option", { value: value ?? "", selected: value === rule[name] }, value ?? "the number of rows");
    return h(
      "label",
      label,
      h("select", { onchange: set(name, (value) => value || null) }, options.map(option)),
    );
  };
  return [
    section(
      "Columns that identify a place",
      h(
        ".chips",
        columns.map((column) => placeChip(rule, column)),
      ),
    ),
    h(
      ".fields",
      text("Title", "title"),
      choice("Severity", "severity", SEVERITIES),
      choice("Rank places by", "value", [null, ...columns]),
      choice("The worst is the", "worst", ["highest", "lowest"]),
      windows("Windows to raise", "raise_after"),
      windows("Windows to clear", "clear_after"),
      text("Unit", "unit"),
      text("What to do", "instruction"),
    ),
    h(
      ".row",
      operatorButton(".primary", "Save", () => attempt(() => save(rule))),
      h("button", { onclick: close }, "Cancel"),
    ),
  ];
}

function placeChip(rule, column) {
  const isChosen = rule.place.includes(column);
  const onclick = () => {
    rule.place = isChosen ? rule.place.filter((other) => other !== column) : [...rule.place, column];
    update();
  };
  return h("button.chip", { "aria-pressed": isChosen, onclick }, column);
}

function close() {
  draft = null;
  update();
}

// A rule takes its query's name, with a number if that is taken.
async function save(rule) {
  let name = rule.query;
  for (let n = 2; state.rules.some((other) => other.name === name); n++) name = `${rule.query}_${n}`;
  await send("PUT", `/alarm-rules/${name}`, rule);
  await refresh();
  close();
}
