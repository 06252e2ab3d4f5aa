// One query: its controls, its timeline of windows, its plan and its text.

import { send } from "../api.js";
import { h } from "../dom.js";
import { clock, moment, seconds } from "../format.js";
import { refresh } from "../live.js";
import { isPlanOld, pin, select, showTab } from "../selection.js";
import { attempt, state } from "../state.js";
import { presentOf, windowsOf } from "../windows.js";
import { confirmOverride, openEditor } from "./editor.js";
import { choices, notice, operatorButton, timeline } from "./parts.js";
import { planView } from "./plan.js";
import { ruleView } from "./rule.js";
import { summaryChart } from "./summary-chart.js";
import { windowView } from "./window.js";

const TABS = { windows: "Windows", alarm: "Alarm", plan: "Plan", sql: "SQL" };

export function queryPanel(query) {
  const heading = h(
    ".heading",
    h("h2", query.name),
    h(`span.state.${query.state}`, query.state),
    h("button.close", { "aria-label": "Close", onclick: () => select(null) }, "×"),
  );
  return h(
    ".panel",
    { "data-key": `query ${query.name}` },
    heading,
    h(
      ".body",
      query.state === "refused"
        ? [notice("problem", h("b", "Refused"), query.reason), sqlView(query), h(".row", controls(query))]
        : [
            h(".row.spread", choices(TABS, state.tab, showTab), h(".row", controls(query))),
            query.overridden && notice("incomplete", h("b", "An operator overrode its refusal"), query.overridden),
            { windows: windowsView, alarm: alarmView, plan: runningPlanView, sql: sqlView }[state.tab](query),
          ],
    ),
  );
}

function controls(query) {
  const change = (method, suffix, headers) => () =>
    attempt(() => send(method, `/queries/${query.name}${suffix}`, undefined, headers).then(refresh));
  if (["dropped", "refused"].includes(query.state))
    return operatorButton("", "Edit and submit", () => openEditor(query));
  const drop = () =>
    confirm(`Drop ${query.name}? It will watch no more windows.`) && change("DELETE", "", { "If-Match": `"${query.version}"` })();
  return [
    query.state === "running"
      ? operatorButton("", "Pause", change("POST", "/pause"))
      : operatorButton("", "Resume", () => attempt(() => resume(query))),
    operatorButton("", "Replace", () => openEditor(query, true)),
    operatorButton(".danger", "Drop", drop),
  ];
}

// It is admitted anew. If only energy stands in the way, the operator is asked whether to override that.
async function resume({ name, sql }) {
  const { can_override, reason } = await send("POST", "/preview", { sql });
  const override_energy = can_override && confirmOverride(reason);
  await send("POST", `/queries/${name}/resume`, { override_energy });
  await refresh();
}

function lackOfData(query) {
  const { kind, text } = presentOf(query);
  const dueMs = query.first_window_end_ms + state.deployment.deadline_ms;
  const explained =
    query.state === "running" && state.status.now_ms < dueMs
      ? `Its first window ends at ${moment(query.first_window_end_ms)}, and is reported by ${moment(dueMs)}.`
      : "Nothing is known about the present.";
  return kind === "nodata" && notice("nodata", h("b", text), `${explained} This does not mean that nothing matches.`);
}

const alarmView = (query) => ruleView(query, lackOfData(query), openEditor);

function windowsView(query) {
  const windows = windowsOf(query.name);
  return [
    lackOfData(query),
    windows.length > 0 &&
      h(
        "section",
        h(
          ".row.spread",
          h("h3", `Windows of ${seconds(query.size_ms)} since ${clock(windows[0].window_start_ms)}`),
          state.pinned
            ? h("button.link", { onclick: () => pin(null) }, "Follow the newest")
            : h("span.faint", "following the newest"),
        ),
        h(".timeline.large", timeline(windows, { chosen: state.opened?.report, choose: pin })),
      ),
    summaryChart(query) ?? h("section", { hidden: true }),
    state.opened ? windowView(state.opened) : state.isUnread && notice("problem", "This window could not be read. Trying again…"),
  ];
}

function runningPlanView(query) {
  if (!state.explanation) return h("p.faint", "Asking the planner…");
  return [
    query.warning && !query.overridden && notice("incomplete", h("b", "Warning"), query.warning),
    isPlanOld(query) && notice("nodata", `These figures are from ${clock(state.explanation.readMs)}. Asking for newer ones…`),
    planView(state.explanation.plan),
  ];
}

const sqlView = (query) => h("pre.sql", query.sql);
