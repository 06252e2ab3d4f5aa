// Writes a query. Whenever the typing stops, the base says what it would do with the text, and only
// text that it would admit can be submitted. A refusal for energy alone can be overridden, by its own button.

import { send } from "../api.js";
import { h } from "../dom.js";
import { refresh } from "../live.js";
import { showQuery, showStation } from "../route.js";
import { attempt, state, update } from "../state.js";
import { examplesFor } from "./examples.js";
import { notice, panel } from "./parts.js";
import { planView } from "./plan.js";

const TYPING_PAUSE_MS = 700; // a preview takes the base's time, so not one for each key

let pause = null;

export function openEditor(sql = Object.values(examplesFor(state.deployment.tables))[0], replacing = null) {
  update({ editor: { replacing, busy: false } });
  showStation(null);
  setText(state.editor, sql, 0);
}

function setText(editor, sql, waitMs) {
  Object.assign(editor, { sql, explanation: null });
  clearTimeout(pause);
  if (sql.trim()) pause = setTimeout(() => attempt(() => preview(editor, sql)), waitMs);
  update();
}

async function preview(editor, sql) {
  const explanation = await send("POST", "/preview", { sql });
  if (editor.sql === sql) editor.explanation = explanation;
}

export const confirmOverride = (reason) =>
  confirm(`${reason}.\n\nAdmit it all the same? The override goes on the record.`);

async function submit(editor, override_energy = false) {
  const { sql, replacing } = editor;
  editor.busy = true;
  const answer = replacing
    ? send("PUT", `/queries/${replacing}`, { sql, override_energy })
    : send("POST", "/queries", { sql, override_energy });
  const { query } = await answer.finally(() => (editor.busy = false));
  await refresh();
  showQuery(query);
}

export function editorPanel(editor) {
  const { explanation, replacing } = editor;
  const { tables } = state.deployment;
  const objection = explanation && objectionTo(explanation, replacing);
  const example = ([label, sql]) => h("button.chip", { onclick: () => setText(editor, sql, 0) }, label);
  const disabled = !explanation || Boolean(objection) || editor.busy;
  const title = replacing ? `Replace ${replacing}` : "New query";
  return panel(
    { key: "editor", title, close: () => update({ editor: null }) },
    !replacing && h(".chips", h("span.faint", "Examples"), Object.entries(examplesFor(tables)).map(example)),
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
        "button.primary",
        { disabled, onclick: () => attempt(() => submit(editor)) },
        replacing ? "Replace" : "Submit",
      ),
    ),
    explanation
      ? (objection ?? consent(explanation))
      : editor.sql.trim() && h("p.faint", "Asking the planner…"),
    explanation?.can_override && !nameProblem(explanation, replacing) && overrideButton(editor),
    explanation?.plan && planView(explanation.plan),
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
  if (!replacing && state.queries.some((other) => other.state === "running" && isSame(other.name))) {
    return notice(
      "problem",
      h("b", "The name is taken"),
      `${query} is running. Choose another name, or replace it.`,
    );
  }
  return null;
}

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
