// The commonest alarm, without SQL: each station's total, mean or extreme against a threshold.
// The form writes the editor's text, so it is priced and admitted as any other is.

import { h } from "../dom.js";
import { quoted } from "../format.js";
import { SEVERITIES } from "../map/palette.js";
import { state } from "../state.js";
import { field, menu, numberField } from "./parts.js";
import { gradeFields, severityField } from "./rule.js";

const STATISTICS = { highest: "max", total: "sum", mean: "avg", lowest: "min" };
const SIDES = { "at or above": [">=", "highest"], "at or below": ["<=", "lowest"] };
const WINDOWS = {
  "1 minute": "TUMBLING (SIZE 1 MINUTES)",
  "5 minutes": "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTES)",
  "15 minutes": "HOPPING (SIZE 15 MINUTES, ADVANCE BY 5 MINUTES)",
  "1 hour": "HOPPING (SIZE 1 HOURS, ADVANCE BY 5 MINUTES)",
  "6 hours": "HOPPING (SIZE 6 HOURS, ADVANCE BY 15 MINUTES)",
  "24 hours": "HOPPING (SIZE 24 HOURS, ADVANCE BY 15 MINUTES)",
};

const measures = () =>
  new Map(Object.entries(state.deployment.tables).flatMap(([table, columns]) => columns.map((column) => [`${table} ${column}`, [table, column]])));

export function firstThreshold() {
  const [[measure, [table]]] = measures();
  const form = { statistic: "highest", over: "1 minute", side: "at or above", threshold: 10, severity: "warning" };
  return { name: `${table}_alarm`, measure, ...form };
}

const valueName = ({ statistic, measure }) => `${statistic}_${measures().get(measure)[1]}`;

const worseThan = ({ severity }) => Object.keys(SEVERITIES).slice(Object.keys(SEVERITIES).indexOf(severity) + 1);

export function ruleFor(form) {
  const { severity, clear_at = null } = form;
  const worse = Object.entries(form.thresholds ?? {}).filter(([each]) => worseThan(form).includes(each));
  const thresholds = worse.length || clear_at !== null ? Object.fromEntries([[severity, form.threshold], ...worse]) : {};
  return { place: ["node"], value: valueName(form), worst: SIDES[form.side][1], severity, thresholds, clear_at };
}

// Where one reading decides it, the test goes into WHERE, and a node that passes none need send none.
export function textFor(form) {
  const [table, column] = measures().get(form.measure).map(quoted);
  const [[sign, worst], value] = [SIDES[form.side], `${STATISTICS[form.statistic]}(${column})`];
  const test = `${sign} ${form.clear_at ?? form.threshold}`;
  return `CREATE QUERY ${form.name.trim().replace(/[\s-]+/g, "_")} AS
SELECT node, ${value} AS ${quoted(valueName(form))}
FROM ${table}
${form.statistic === worst ? `WHERE ${column} ${test}\nGROUP BY node` : `GROUP BY node\nHAVING ${value} ${test}`}
WINDOW ${WINDOWS[form.over]}`;
}

// Once the text has been edited by hand, the form is off, so that it cannot undo that.
export function thresholdForm({ alarm: form, sql }, change) {
  const choice = (label, name, options) => field(menu(label, options, form[name], (value) => change({ [name]: value })));
  return h(
    "fieldset.form",
    { disabled: sql !== textFor(form) },
    field(h("input", { "aria-label": "Name", value: form.name, oninput: (event) => change({ name: event.target.value }) })),
    severityField(form, change),
    choice("When a station's", "statistic", Object.keys(STATISTICS)),
    choice("Of", "measure", [...measures().keys()]),
    choice("Is", "side", Object.keys(SIDES)),
    numberField("Threshold", form.threshold, (threshold) => change({ threshold }), { step: "any" }),
    choice("Over the last", "over", Object.keys(WINDOWS)),
    gradeFields(form, worseThan(form), change),
  );
}
