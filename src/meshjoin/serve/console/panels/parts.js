// Pieces that several panels use.

import { h } from "../dom.js";
import { clock, nodeName, span } from "../format.js";
import { isOperator, update } from "../state.js";
import { isOutdated, isSummary, keyOf, verdictOf } from "../windows.js";

export const section = (title, ...children) => h("section", h("h3", title), children);
export const notice = (kind, ...children) => h(`.notice.${kind}`, children);
export const figure = (value, label) => h(".figure", h("b", value), h("span", label));

export function table(header, rows, classOf = () => "") {
  const cells = (tag, row) => row.map((cell) => h(tag, cell));
  return h(
    "table",
    h("thead", h("tr", cells("th", header))),
    h(
      "tbody",
      rows.map((row, index) => h(`tr.${classOf(index)}`, cells("td", row))),
    ),
  );
}

export const bar = (share, kind = "") =>
  h(".bar", h(`i.${kind}`, { style: { width: `${Math.min(1, share) * 100}%` } }));

// The second click of a double click is ignored: by then the button may do the opposite.
export function operatorButton(selector, label, action, disabled = false) {
  const onclick = (event) => event.detail > 1 || action();
  const title = isOperator() ? null : "This token is read-only";
  return h(
    `button${selector}`,
    { type: "button", onclick, title, disabled: disabled || !isOperator() },
    label,
  );
}

export function choices(labels, chosen, choose) {
  const button = ([value, label]) =>
    h("button", { type: "button", "aria-pressed": value === chosen, onclick: () => choose(value) }, label);
  return h(".choices", Object.entries(labels).map(button));
}

export const nodeChip = (node, kind = "") =>
  h(
    `button.chip.${kind}`,
    { title: "Show on the map", onclick: () => update({ picked: node }) },
    nodeName(node),
  );

// A block for each window. Where the query was paused there is a gap, which is not a quiet window.
export function timeline(windows, { chosen, choose } = {}) {
  return windows.map((report, index) => {
    const { kind, text } = verdictOf(report);
    const lastEndMs = windows[index - 1]?.window_end_ms;
    const hasMatches = report.total_rows > 0 && !isSummary(report);
    const marks = [report.revision && "revised", hasMatches && "has-rows", isOutdated(report) && "outdated"];
    const classes = ["window", kind, ...marks.filter(Boolean)].join(".");
    const remarks = [report.revision && `revision ${report.revision}`, isOutdated(report) && "of an earlier text"];
    const title = `${span(report)}: ${[text, ...remarks.filter(Boolean)].join(", ")}`;
    const isChosen = Boolean(chosen) && keyOf(report) === keyOf(chosen);
    return [
      lastEndMs < report.window_start_ms &&
        h("i.window.nodata", { title: `No data from ${clock(lastEndMs)}` }),
      choose
        ? h(`button.${classes}`, { title, "aria-pressed": isChosen, onclick: () => choose(report) })
        : h(`i.${classes}`, { title }),
    ];
  });
}
