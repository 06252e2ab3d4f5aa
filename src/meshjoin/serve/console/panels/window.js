// One window: whether it is complete, who is missing and why, how it was revised, and its rows.

import { download } from "../api.js";
import { h } from "../dom.js";
import { clock, count, number, seconds, span } from "../format.js";
import { PAGE_ROWS, pin } from "../selection.js";
import { attempt } from "../state.js";
import { verdictOf } from "../windows.js";
import { nodeChip, notice, section, table } from "./parts.js";

const FORMATS = { csv: "CSV", geojson: "GeoJSON", parquet: "Parquet" };
const CAUSES = {
  unreachable: "Unreachable: no route works. A revision follows if they return.",
  late: "Late: the air did not bring their readings in time. A revision follows.",
  hole: "Hole: their logs do not cover this window, and never will.",
};

export function windowView({ report, page, offset, revisions }) {
  return h(
    ".stack",
    { role: "region", "aria-label": "Window" },
    verdict(report),
    report.missing.length > 0 && section("Missing nodes", missing(report)),
    report.no_reading.length > 0 && section("Sources that took no reading", blind(report)),
    section(
      "Reports",
      table(["revision", "at", "delay", "status", "rows added"], revisions.map(revisionRow)),
    ),
    page.total > 0 && rows(report, page, offset),
  );
}

function verdict(report) {
  const { kind, text } = verdictOf(report);
  const accounted = report.no_reading.length
    ? "Nothing is known of the places where no reading was taken."
    : "Every source is accounted for.";
  const [title, meaning] =
    kind === "incomplete"
      ? [text, `${count(report.missing.length, "node")} missing: there may be matches that are not shown.`]
      : [kind === "blind" ? text : `Complete · ${text.toLowerCase()}`, accounted];
  return notice(kind, h("b", title), `${span(report)}. ${meaning}`);
}

function missing(report) {
  return [...Map.groupBy(report.missing, ({ cause }) => cause)].map(([cause, sources]) => [
    h("p.faint", CAUSES[cause] ?? cause),
    h(
      ".chips",
      sources.map(({ node }) => nodeChip(node, "incomplete")),
    ),
  ]);
}

function blind(report) {
  return [
    h("p.faint", "Their radios work, but their sensors gave nothing in this window."),
    h(
      ".chips",
      report.no_reading.map((node) => nodeChip(node, "incomplete")),
    ),
  ];
}

function revisionRow(report) {
  const status = report.missing.length
    ? h("span.verdict.incomplete", `${number(report.missing.length)} missing`)
    : report.no_reading.length
      ? h("span.verdict.blind", `${number(report.no_reading.length)} without a reading`)
      : h("span.verdict.clear", "complete");
  const delay = seconds(report.reported_at_ms - report.window_end_ms);
  return [report.revision || "first", clock(report.reported_at_ms), delay, status, number(report.rows)];
}

function rows(report, page, offset) {
  const turn = (label, to, name) =>
    h(
      "button",
      { "aria-label": name, disabled: to === null || to < 0, onclick: () => pin(report, to) },
      label,
    );
  const save = ([format, label]) =>
    h("button.link", { onclick: () => attempt(() => download(report.report, format)) }, label);
  const shown = `${number(offset + 1)}–${number(offset + page.rows.length)} of ${number(page.total)}`;
  return h(
    "section",
    h(
      ".row.spread",
      h("h3", report.missing.length ? "Rows so far" : "Rows"),
      h(".row", Object.entries(FORMATS).map(save)),
    ),
    h(".rows", table(page.columns, page.rows)),
    h(
      ".row.spread",
      h("span.faint", shown),
      h(".row", turn("‹", offset - PAGE_ROWS, "Previous rows"), turn("›", page.next_offset, "Next rows")),
    ),
  );
}
