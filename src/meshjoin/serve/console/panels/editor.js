// Writes a query. Whenever the typing stops, the base says what it would do with the text, and only
// text that it would admit can be submitted. A refusal for energy alone can be overridden, by its own button.

import { send } from "../api.js";
import { h } from "../dom.js";
import { drafts } from "../drafts.js";
import { moment } from "../format.js";
import { refresh } from "../live.js";
import { closePage } from "../pages.js";
import { select } from "../selection.js";
import { attempt, state, update } from "../state.js";
import { examplesFor } from "./examples.js";
import { disorderOf, levelInWords, ruleUnder, wider } from "./levels.js";
import { notice } from "./parts.js";
import { planView } from "./plan.js";
import { rehearsalView } from "./rehearsal.js";
import { ruleAsRead, warnings } from "./rule.js";
import { firstThreshold, ruleFor, textFor, thresholdForm } from "./threshold.js";

const TYPING_PAUSE_MS = 700; // a preview takes the base's time, so not one for each key
const RETRY_MS = 2_000;

let pause = null;

// For a new query, or on the text of this one. A draft that was left there comes back.
export function openEditor(query = null, isReplacing = false) {
  const key = query ? `${isReplacing ? "replace" : "copy"} ${query.name}` : "new";
  const sql = query?.sql ?? Object.values(examplesFor(state.deployment.tables))[0];
  const replacing = isReplacing ? query.name : null;
  closePage();
  edit(drafts.of(key) ?? { key, original: sql, sql, replacing, version: query?.version });
}

export function openNewAlarm() {
  const [key, alarm] = ["new alarm", firstThreshold()];
  closePage();
  edit(drafts.of(key) ?? { key, original: textFor(alarm), sql: textFor(alarm), replacing: null, alarm });
}

export function edit(draft) {
  update({ editor: { ...draft, busy: false } });
  setText(state.editor, draft.sql, 0);
}

function setText(editor, sql, waitMs) {
  Object.assign(editor, { sql, explanation: null, problem: null });
  drafts.keep(editor);
  askLater(editor, waitMs);
  update();
}

function askLater(editor, waitMs) {
  clearTimeout(pause);
  if (editor.sql.trim()) pause = setTimeout(() => preview(editor, editor.sql), waitMs);
}

// The rule that is sent with the text, if an edit of its filter has moved one of that rule's levels.
const movedRule = ({ sql, original, replacing, alarm }) =>
  alarm ? ruleUnder(sql, textFor(alarm), ruleFor(alarm)) : replacing && ruleUnder(sql, original, ruleAsRead(replacing));

// A text that the base has turned away is not sent again. One that it could not answer is.
async function preview(editor, sql) {
  const isCurrent = () => state.editor === editor && editor.sql === sql;
  try {
    // The base judges it under the rule that it still has, so a filter that has been raised is priced as it was.
    const asked = editor.replacing ? wider(sql, editor.original, ruleAsRead(editor.replacing)) : sql;
    const explanation = await send("POST", "/preview", { sql: asked });
    if (isCurrent()) Object.assign(editor, { explanation, problem: null });
  } catch ({ status, message }) {
    if (!isCurrent()) return;
    editor.problem = status < 500 ? message : "The base station did not answer. Trying again…";
    if (!(status < 500)) askLater(editor, RETRY_MS);
  }
  update();
}

function discard(editor) {
  drafts.drop(editor.key);
  update({ editor: null });
}

export const confirmOverride = (reason) =>
  confirm(`${reason}.\n\nAdmit it all the same? The override goes on the record.`);

async function submit(editor, override_energy = false) {
  const { sql, replacing, version, alarm } = editor;
  const name = editor.explanation?.query;
  editor.busy = true;
  const rule = movedRule(editor) || (alarm && ruleFor(alarm));
  const answer = rule
    ? send("PUT", `/alarm-rules/${name}`, { ...rule, sql, version, override_energy, replaces: ruleAsRead(name) })
    : replacing
      ? send("PUT", `/queries/${replacing}`, { sql, override_energy }, { "If-Match": `"${version}"` })
      : send("POST", "/queries", { sql, override_energy });
  try {
    const { query, warning } = await answer;
    drafts.drop(editor.key);
    await refresh();
    warnings.set(query, warning);
    select(query, rule || (warning && ruleAsRead(query)) ? "alarm" : undefined);
  } finally {
    editor.busy = false;
  }
}

export function editorPanel(editor) {
  const { explanation, replacing, alarm } = editor;
  const { tables } = state.deployment;
  const query = state.queries.find(({ name }) => name === replacing);
  const conflict = query && conflictWith(query, editor);
  const moved = movedRule(editor);
  const rule = moved || (alarm && ruleFor(alarm));
  const disorder = rule && disorderOf(rule);
  const objection = disorder ? notice("problem", h("b", "It would be refused"), disorder) : explanation && objectionTo(explanation, replacing);
  const example = ([label, sql]) => h("button.chip", { onclick: () => setText(editor, sql, 0) }, label);
  const disabled = !explanation || Boolean(objection || conflict) || editor.busy;
  return h(
    ".panel",
    { "data-key": "editor" },
    h(
      ".heading",
      h("h2", replacing ? `Replace ${replacing}` : alarm ? "New alarm" : "New query"),
      h("button.close", { "aria-label": "Close", onclick: () => update({ editor: null }) }, "×"),
    ),
    h(
      ".body",
      alarm && thresholdForm(editor, (changes) => setText(editor, textFor(Object.assign(alarm, changes)), TYPING_PAUSE_MS)),
      !replacing &&
        !alarm &&
        h(".chips", h("span.faint", "Examples"), Object.entries(examplesFor(tables)).map(example)),
      textBox(editor),
      h(
        ".row.spread",
        h(
          "span.faint",
          Object.entries(tables)
            .map(([name, columns]) => `${name}(${columns.join(", ")})`)
            .join(" · "),
        ),
        h(
          ".row",
          // Only hidden: `patch` goes by position, and would make it of the next button in mid-click.
          h("button", { hidden: editor.sql === editor.original, onclick: () => discard(editor) }, "Discard"),
          h(
            "button.primary",
            { disabled, onclick: () => attempt(() => submit(editor)) },
            replacing ? "Replace" : "Submit",
          ),
        ),
      ),
      conflict,
      moved && notice("summary", h("b", "Its rule changes with it"), levelInWords(moved)),
      query?.state === "paused" && notice("nodata", h("b", "It is paused"), "It stays so until it is resumed."),
      editor.problem && notice("problem", editor.problem),
      explanation
        ? (objection ?? consent(explanation))
        : !editor.problem && editor.sql.trim() && h("p.faint", "Asking the planner…"),
      explanation?.blind_until_ms && blindness(explanation.blind_until_ms),
      explanation?.can_override && !conflict && !disorder && !nameProblem(explanation, replacing) && overrideButton(editor),
      explanation && !explanation.error && rehearsalView(editor.sql, rule),
      explanation?.plan && planView(explanation.plan),
    ),
  );
}

// What a colleague has done to the query since its text was opened.
function conflictWith(query, editor) {
  if (query.state === "dropped") {
    const asNew = () => edit({ ...editor, original: null, replacing: null });
    const button = h("button", { onclick: asNew }, "Submit it as a new query");
    return notice("problem", h("b", "It has been dropped"), h(".row", button));
  }
  if (query.version === editor.version || editor.busy) return null;
  const goOn = () => edit({ ...editor, original: query.sql, version: query.version });
  return notice(
    "problem",
    h("b", "Its text has been changed since you opened it"),
    h("pre.sql", query.sql),
    h(".row", h("button", { onclick: goOn }, "I have read it: go on with mine")),
  );
}

function overrideButton(editor) {
  const onclick = () => confirmOverride(editor.explanation.reason) && attempt(() => submit(editor, true));
  return h(".row", h("button.danger", { disabled: editor.busy, onclick }, "Override the energy budget"));
}

function objectionTo(explanation, replacing) {
  const { admitted, reason, error } = explanation;
  if (error) return notice("problem", h("b", `Line ${error.line}, column ${error.column}`), error.problem);
  if (!admitted) return notice("problem", h("b", "It would be refused"), reason);
  return nameProblem(explanation, replacing);
}

function nameProblem({ query }, replacing) {
  const isSame = (name) => name.toLowerCase() === query.toLowerCase();
  if (replacing && !isSame(replacing))
    return notice("problem", h("b", "The name must stay"), `Call it ${replacing}.`);
  const other = state.queries.find((each) => ["running", "paused"].includes(each.state) && isSame(each.name));
  if (!replacing && other) {
    return notice(
      "problem",
      h("b", "The name is taken"),
      `${query} is ${other.state}. Choose another name, or replace it.`,
    );
  }
  return null;
}

const blindness = (untilMs) =>
  notice(
    "incomplete",
    h("b", `It sees nothing until ${moment(untilMs)}`),
    "The mesh is younger than its window. Until then, watch a shorter one too.",
  );

function consent({ warning }) {
  return warning
    ? notice("incomplete", h("b", "It would be admitted, with a warning"), warning)
    : notice("clear", h("b", "It would be admitted"), "It fits every node's memory and battery.");
}

// The text area is transparent, and lies over a copy of its text that carries the line numbers and the mark.
function textBox(editor) {
  const error = editor.explanation?.error;
  const lines = editor.sql.split("\n").map((line, index) => {
    if (error?.line !== index + 1) return h("div", line || " ");
    const [, word, rest] = line.slice(error.column - 1).match(/^([\w.]+|.?)(.*)$/s);
    return h("div.wrong", line.slice(0, error.column - 1), h("mark", word || " "), rest);
  });
  const oninput = (event) => setText(editor, event.target.value, TYPING_PAUSE_MS);
  return h(
    ".text-box",
    h(".copy", { "aria-hidden": true }, lines),
    h("textarea", { "aria-label": "SQL", spellcheck: "false", oninput }, editor.sql),
  );
}
