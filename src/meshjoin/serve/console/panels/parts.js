// Pieces that several panels use.

import { h } from "../dom.js";
import { clock, nodeName, number, span } from "../format.js";
import { showStation } from "../route.js";
import { isOperator, state, update } from "../state.js";
import { keyOf, verdictOf } from "../windows.js";

const CHIPS_SHOWN = 60;

export const section = (title, ...children) => h("section", h("h3", title), children);
export const notice = (kind, ...children) => h(`.notice.${kind}`, children);
export const figure = (value, label) => h(".figure", h("b", value), h("span", label));

// The frame of whatever opens beside the map.
export function panel({ key, title, subtitle, badge, close }, ...children) {
  return h(
    ".panel",
    { "data-key": key },
    h(
      ".heading",
      h("div", h("h2", title), subtitle && h("span.faint", subtitle)),
      badge,
      h("button.close", { "aria-label": "Close", onclick: close }, "×"),
    ),
    h(".body", children),
  );
}

export function toggle(key) {
  if (!state.toggled.delete(key)) state.toggled.add(key);
  update();
}

// A heading that opens and shuts. `contents` is called only while it is open.
export function fold(key, title, total, contents, startsOpen = false) {
  const isOpen = state.toggled.has(key) !== startsOpen;
  const onclick = () => toggle(key);
  const heading = h(
    "button.fold",
    { "aria-expanded": isOpen, onclick },
    title,
    h("span.faint", number(total)),
  );
  return h("section", { "data-key": key }, heading, isOpen && contents());
}

// Those with no value are left out.
export const facts = (named) =>
  h(
    "dl",
    Object.entries(named).map(([name, value]) => value && [h("dt", name), h("dd", value)]),
  );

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

export function operatorButton(selector, label, onclick, disabled = false) {
  const title = isOperator() ? null : "A viewer can only read";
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
  h(`button.chip.${kind}`, { title: `Node ${node}`, onclick: () => showStation(node) }, nodeName(node));

export const nodeChips = (nodes, kind = "") =>
  h(
    ".chips",
    nodes.slice(0, CHIPS_SHOWN).map((node) => nodeChip(node, kind)),
    nodes.length > CHIPS_SHOWN && `and ${number(nodes.length - CHIPS_SHOWN)} more`,
  );

// A block for each window. Where the query was paused there is a gap, which is not a quiet window.
export function timeline(windows, { chosen, choose } = {}) {
  return windows.map((report, index) => {
    const { kind, text } = verdictOf(report);
    const lastEndMs = windows[index - 1]?.window_end_ms;
    const isPartial = report.status !== "complete";
    const classes = `window.${kind}.${report.revision ? "revised" : ""}.${isPartial ? "partial" : ""}`;
    const title = `${span(report)}: ${text}${report.revision ? `, revision ${report.revision}` : ""}`;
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
