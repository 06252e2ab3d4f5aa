// Pieces that several panels use.

import { h } from "../dom.js";
import { catchmentOf, clock, finderOf, nodeName, number, span } from "../format.js";
import { closePage, openStation } from "../pages.js";
import { isOperator, state } from "../state.js";
import { findsMatches, isOutdated, keyOf, verdictOf } from "../windows.js";

const STATIONS_SHOWN = 20;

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

// The second click of a double click is ignored: by then the button may do the opposite, or be another's.
export const once = (action) => (event) => event.detail > 1 || action();

export function operatorButton(selector, label, action, disabled = false) {
  const title = isOperator() ? null : "This token is read-only";
  return h(
    `button${selector}`,
    { type: "button", onclick: once(action), title, disabled: disabled || !isOperator() },
    label,
  );
}

export function choices(labels, chosen, choose) {
  const button = ([value, label]) =>
    h("button", { type: "button", "aria-pressed": value === chosen, onclick: () => choose(value) }, label);
  return h(".choices", Object.entries(labels).map(button));
}

// An option may be null, for none.
export function menu(label, options, chosen, choose) {
  const option = (value) => h("option", { value: value ?? "", selected: value === chosen }, value ?? "none");
  return h("select", { "aria-label": label, onchange: (event) => choose(event.target.value || null) }, options.map(option));
}

// A control, under its label.
export const field = (control) => h("label.field", h("span", control.ariaLabel), control);

export function numberField(label, value, set, limits) {
  const oninput = ({ target }) => set(target.value && Number(target.value));
  return field(h("input", { "aria-label": label, type: "number", required: true, value, oninput, ...limits }));
}

export const facts = (byName) =>
  h("dl", Object.entries(byName).map(([name, value]) => Boolean(value) && [h("dt", name), h("dd", value)]));

export const page = (key, title, ...children) =>
  h(
    ".panel.page",
    { "data-key": key },
    h(".heading", h("h2", title), h("button.close", { "aria-label": "Close", onclick: closePage }, "×")),
    h(".body", children),
  );

// What a node was called in that report's window, if it has been renamed since.
export const formerName = (node, report) =>
  state.deployment.renamings.find((each) => each.node === node && report?.window_end_ms < each.applies_from_ms)?.former_name;

export function nodeChip(node, kind = "", report = null) {
  const former = formerName(node, report);
  return h(`button.chip.${kind}`, { title: "Open its page", onclick: () => openStation(node) }, former ? `${node} (${former})` : nodeName(node));
}

export function stationsFound(search) {
  if (!search.trim()) return null;
  const fits = finderOf(search);
  const found = state.deployment.stations.filter((each) => fits(`${nodeName(each.node)} ${each.kind} ${catchmentOf(each)}`));
  const more = found.length - STATIONS_SHOWN;
  return h(
    ".chips",
    h("span.faint", found.length ? "Stations" : "No station fits it."),
    found.slice(0, STATIONS_SHOWN).map(({ node }) => nodeChip(node)),
    more > 0 && h("span.faint", `and ${number(more)} more`),
  );
}

// A block for each window. Where the query was paused there is a gap, which is not a quiet window.
export function timeline(windows, { chosen, choose } = {}) {
  return windows.map((report, index) => {
    const { kind, text } = verdictOf(report);
    const lastEndMs = windows[index - 1]?.window_end_ms;
    const hasMatches = report.total_rows > 0 && findsMatches(report);
    const marks = [report.revision && "revised", hasMatches && "has-rows", isOutdated(report) && "outdated"];
    const classes = ["window", kind, ...marks.filter(Boolean)].join(".");
    const remarks = [report.revision && `revision ${report.revision}`, isOutdated(report) && "of an earlier text"];
    const title = `${span(report)}: ${[text, ...remarks.filter(Boolean)].join(", ")}`;
    const isChosen = Boolean(chosen) && keyOf(report) === keyOf(chosen);
    const query = state.queries.find(({ name, version }) => name === report.query && version === report.version);
    const hasSkippedHops = report.window_end_ms - lastEndMs > 1.5 * query?.advance_ms;
    return [
      (lastEndMs < report.window_start_ms || hasSkippedHops) &&
        h("i.window.nodata", { title: `No data from ${clock(lastEndMs)}` }),
      choose
        ? h(`button.${classes}`, { title, "aria-pressed": isChosen, onclick: () => choose(report) })
        : h(`i.${classes}`, { title }),
    ];
  });
}
