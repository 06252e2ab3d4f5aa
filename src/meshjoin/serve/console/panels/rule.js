// Makes a query an alarm, or changes its rule. What has been changed and not saved is kept, for each query.

import { send } from "../api.js";
import { h } from "../dom.js";
import { drafts } from "../drafts.js";
import { count } from "../format.js";
import { refresh } from "../live.js";
import { SEVERITIES } from "../map/palette.js";
import { attempt, columnsOf, isOperator, ruleOf, state, update } from "../state.js";
import { textUnder } from "./levels.js";
import { field, menu, notice, numberField, operatorButton } from "./parts.js";
import { rehearsalView } from "./rehearsal.js";

export const USUAL_RULE = { worst: "highest", severity: "warning", severity_column: null, raise_after: 1, clear_after: 2, thresholds: {}, clear_at: null, covered_by: [], covers: null };
const FIELDS = ["place", "value", ...Object.keys(USUAL_RULE)];

const edits = drafts.rules;
export const warnings = new Map(); // by query: from the last change of its rule or text

const inOrder = (fields, names) => Object.fromEntries(names.map((name) => [name, fields[name]]));
const textOf = (rule) => JSON.stringify(rule && { ...inOrder(rule, FIELDS), thresholds: inOrder(rule.thresholds, Object.keys(SEVERITIES)) });

export const ruleAsRead = (name) => JSON.parse(textOf(ruleOf({ name })) ?? null);

export function ruleView(query, lackOfData, openEditor) {
  const [columns, saved, edit] = [columnsOf(query), ruleOf(query), edits.of(query.name)];
  if (!columns) return h("p.faint", "Reading its columns…");
  const names = (...kinds) => columns.filter(({ kind }) => kinds.includes(kind)).map(({ name }) => name);
  const guess = { place: [...names("node"), ...names("key")].slice(0, 1), value: names("number")[0] ?? null, ...USUAL_RULE };
  const rule = edit?.rule ?? JSON.parse(textOf(saved ?? guess));
  const sql = edit ? textUnder(rule, saved, query.sql) : query.sql;
  const change = (changes) => {
    const original = edit ? edit.original : textOf(saved); // undefined for a first rule, and so not kept
    edits.keep(query.name, { original, rule: { ...rule, ...edits.of(query.name)?.rule, ...changes } });
    update();
  };
  const discard = () => {
    edits.drop(query.name);
    update();
  };
  const toggle = (name) => {
    const isChosen = rule.place.includes(name);
    const onclick = () => change({ place: isChosen ? rule.place.filter((each) => each !== name) : [...rule.place, name] });
    return h("button", { type: "button", "aria-pressed": isChosen, onclick }, name);
  };
  const isOvertaken = Boolean(edit) && ![edit.original, textOf(rule)].includes(textOf(saved));
  const open = state.alarms.filter((alarm) => alarm.rule === saved?.query).length;
  const onsubmit = (event) => {
    event.preventDefault();
    attempt(() => save(query, edits.of(query.name)?.rule ?? rule));
  };
  const seen = new URLSearchParams({ event: state.alarms.reduce((last, { event }) => Math.max(last, event), 0), replaces: textOf(saved) });
  const remove = () =>
    confirm(`Stop ${query.name} being an alarm? That withdraws ${count(open, "open alarm")}. The query goes on.`) &&
    attempt(() => settle(query.name, send("DELETE", `/alarm-rules/${query.name}?${seen}`)));
  return h(
    "form.stack",
    { "aria-label": "Alarm", onsubmit },
    h(
      ".stack.tight",
      saved
        ? notice(open ? "matches" : "summary", h("b", "It is an alarm"), open > 0 && `${count(open, "place")} in alarm now.`)
        : notice("nodata", h("b", "It is not an alarm"), "As one, it would raise an alarm at each place that has a row."),
      lackOfData,
    ),
    h(
      "fieldset.form",
      { disabled: !isOperator() },
      h(
        ".wide",
        { role: "group", "aria-label": "A place is named by" },
        h("span", rule.place.length ? "A place is named by" : "With no column, the mesh is one place"),
        h(".chips.toggles", columns.map(({ name }) => toggle(name))),
      ),
      field(menu("Ranked by", [null, ...new Set([...names("number"), rule.value].filter(Boolean))], rule.value, (value) => change({ value }))),
      field(menu("The worst is the", ["highest", "lowest"], rule.worst, (worst) => change({ worst }))),
      severityField(rule, change),
      field(
        menu("Or as this column says", [null, ...names("key", "other")], rule.severity_column, (severity_column) =>
          change({ severity_column }),
        ),
      ),
      gradeFields(rule, Object.keys(SEVERITIES), change, !rule.value || Boolean(rule.severity_column)),
      numberField("Windows to raise it", rule.raise_after, (raise_after) => change({ raise_after }), { min: 1, max: 60 }),
      numberField("Quiet windows to clear it", rule.clear_after, (clear_after) => change({ clear_after }), { min: 1, max: 60 }),
      h(".wide", coversField(rule, change)),
    ),
    h(
      ".row",
      h("button.primary", { disabled: !isOperator() || isOvertaken || Boolean(saved && !edit) }, saved ? "Save the alarm" : "Make it an alarm"),
      h("button", { type: "button", hidden: !edit, onclick: discard }, "Discard"),
      saved && operatorButton(".danger", "Remove the alarm", remove),
    ),
    isOvertaken && notice("problem", h("b", "Its rule has been changed since you began"), "Discard your changes to see it."),
    warnings.get(query.name) && notice("incomplete", h("b", "Warning"), warnings.get(query.name)),
    rehearsalView(sql === query.sql ? query.name : sql, rule),
    h("pre.sql", sql),
    query.state !== "dropped" && h(".row", operatorButton("", "Change its threshold or text", () => openEditor(query, true))),
  );
}

function coversField({ covers }, change) {
  const oninput = ({ target }) => change({ covers: target.value.trim() ? target.value : null });
  return field(h("input", { "aria-label": "Its tables cover the readings where", placeholder: "as their joins show", value: covers ?? "", oninput }));
}

export const severityField = ({ severity, severity_column, thresholds = {} }, change) => [
  field(menu("Severity", Object.keys(SEVERITIES), severity, (chosen) => change({ severity: chosen }))),
  h(
    "p.faint.wide",
    { hidden: Boolean(severity_column) || Object.keys(thresholds).length > 0 },
    "It has one severity. Once acknowledged it will not ask again, however bad it gets, unless you give a value for a worse one.",
  ),
];

// The value from which a place has each of those severities, and that to which it must come back. All may be left empty.
export function gradeFields(rule, severities, change, disabled = false) {
  const optional = { step: "any", required: false, disabled };
  let { thresholds = {} } = rule;
  const grade = (severity) => (level) => {
    thresholds = Object.fromEntries(Object.entries({ ...thresholds, [severity]: level }).filter(([, each]) => each !== ""));
    change({ thresholds });
  };
  return [
    severities.map((each) => numberField(`${each[0].toUpperCase()}${each.slice(1)} at`, thresholds[each] ?? "", grade(each), optional)),
    numberField("Clears at", rule.clear_at ?? "", (level) => change({ clear_at: level === "" ? null : level }), optional),
  ];
}

function save({ name, sql: before, version }, rule) {
  const replaces = edits.of(name) ? JSON.parse(edits.of(name).original ?? null) : ruleAsRead(name);
  const sql = textUnder(rule, replaces, before);
  return settle(name, send("PUT", `/alarm-rules/${name}`, { ...rule, replaces, ...(sql !== before && { sql, version }) }));
}

async function settle(name, answer) {
  const { warning } = await answer;
  warnings.set(name, warning);
  await refresh();
  edits.drop(name);
}
