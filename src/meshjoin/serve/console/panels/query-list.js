// Every query, with what it says now and its recent windows. The order never changes under the pointer.

import { h } from "../dom.js";
import { count } from "../format.js";
import { showQuery } from "../route.js";
import { state } from "../state.js";
import { shownOf, shownWindowsOf } from "../windows.js";
import { openEditor } from "./editor.js";
import { operatorButton, timeline } from "./parts.js";

const WINDOWS_SHOWN = 40;
const STATES = ["suspended", "running", "paused", "dropped", "refused"];

export function queryList() {
  const queries = state.queries.toSorted((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state));
  return h(
    ".panel",
    { "data-key": "queries" },
    h(
      ".heading",
      h("h2", "Queries"),
      operatorButton(".primary", "New query", () => openEditor()),
    ),
    h(".list", queries.length ? queries.map(entry) : h("p.faint", "There are no queries yet.")),
    h(
      ".key",
      [
        ["clear", "no matches"],
        ["matches", "matches"],
        ["summary", "summary"],
        ["incomplete.partial", "incomplete"],
        ["matches.partial", "matches, and incomplete"],
        ["blind", "no reading"],
        ["clear.revised", "revised"],
        ["nodata", "no data"],
      ].map(([kind, label]) => h("span", h(`i.window.${kind}`), label)),
    ),
  );
}

function entry(query) {
  const { kind, text, report } = shownOf(query);
  const isPartialMatch = kind === "matches" && report.status !== "complete";
  const short = isPartialMatch
    ? [`≥ ${count(report.total_rows, "row")} `, h("span.verdict.incomplete", "· incomplete")]
    : ({ incomplete: "Incomplete", blind: "No reading" }[kind] ?? text);
  const isSelected = query.name === state.selected;
  const onclick = () => showQuery(isSelected ? null : query.name);
  return h(
    "button.query",
    { "data-key": query.name, "aria-pressed": isSelected, onclick },
    h("span.name", { title: query.name }, query.name),
    h(`span.verdict.${kind}`, { title: text }, short),
    h(".timeline", timeline(shownWindowsOf(query.name).slice(-WINDOWS_SHOWN))),
  );
}
