// One window: whether it is complete, who is missing and why, how it was revised, and its rows.

import { download } from "../api.js";
import { h } from "../dom.js";
import { cell, clock, count, number, seconds, span } from "../format.js";
import { PAGE_ROWS, pin } from "../selection.js";
import { attempt } from "../state.js";
import { isOutdated, isSummary, verdictOf } from "../windows.js";
import { nodeChip, notice, section, table } from "./parts.js";

const FORMATS = { csv: "CSV", geojson: "GeoJSON", parquet: "Parquet" };
const CAUSES = {
  unreachable: "Unreachable: no route works. A revision follows if they return.",
  late: "Late: the air did not bring their readings in time. A revision follows.",
  hole: "Hole: their logs do not cover this window, and never will.",
  marked: "Marked as bad, or calibrated in a way that earlier reports cannot be corrected for. Those readings are left out.",
  retired: "Retired since this window began: some of what they measured until then is lacking. A revision follows if they are switched on again.",
};

const leavesOut = (report) => report.excluded.length + report.gaps.length > 0;

export function windowView({ report, page, offset, revisions }) {
  const rowsHeading = isSummary(report) ? "rows" : "rows added";
  return h(
    ".stack",
    { role: "region", "aria-label": "Window" },
    isOutdated(report) &&
      notice("nodata", h("b", "Of an earlier text"), "This window does not answer the query as it is written now."),
    verdict(report),
    report.missing.length > 0 && section("Missing nodes", missing(report)),
    leavesOut(report) && section("Left out of this answer", leftOut(report)),
    report.no_reading.length > 0 && section("Sources that took no reading", blind(report)),
    report.doubtful_time.length > 0 && section("Clocks in doubt", doubtful(report)),
    section(
      "Reports",
      table(["revision", "at", "delay", "status", rowsHeading], revisions.map(revisionRow)),
    ),
    page.total > 0 && rows(report, page, offset),
  );
}

function verdict(report) {
  const { kind, text } = verdictOf(report);
  if (report.failure) return notice(kind, h("b", text), `${span(report)}. The query failed here: ${report.failure}`);
  const accounted = report.no_reading.length
    ? "Nothing is known of the places where no reading was taken."
    : "Every source is accounted for.";
  const doubt = !isSummary(report)
    ? "there may be matches that are not shown."
    : leavesOut(report)
      ? "provisional rows may change or go, and others may come."
      : "all that they measured is counted.";
  const [title, meaning] =
    kind === "incomplete"
      ? [text, `${count(report.missing.length, "node")} missing: ${doubt}`]
      : [kind === "blind" ? text : `Complete · ${text.toLowerCase()}`, accounted];
  return notice(kind, h("b", title), `${span(report)}. ${meaning}`);
}

function missing(report) {
  return [...Map.groupBy(report.missing, ({ cause }) => cause)].map(([cause, sources]) => [
    h("p.faint", CAUSES[cause] ?? cause),
    h(
      ".chips",
      sources.map(({ node }) => nodeChip(node, "incomplete", report)),
    ),
  ]);
}

function leftOut(report) {
  const { excluded, gaps } = report;
  const gapRow = ({ node, start_ms, end_ms }) => [nodeChip(node, "incomplete", report), clock(start_ms), clock(end_ms)];
  return [
    excluded.length > 0 && [
      h("p.faint", "None of their readings count here. Each revision replaces the whole answer."),
      h(
        ".chips",
        excluded.map((node) => nodeChip(node, "incomplete", report)),
      ),
    ],
    gaps.length > 0 && [
      h("p.faint", "Only these spans are left out of these nodes. Their other readings count."),
      table(["node", "from", "until"], gaps.map(gapRow)),
    ],
  ];
}

function blind(report) {
  return [
    h("p.faint", "Their radios work, but their sensors gave nothing in this window."),
    h(
      ".chips",
      report.no_reading.map((node) => nodeChip(node, "incomplete", report)),
    ),
  ];
}

function doubtful(report) {
  const row = (each) => [nodeChip(each.node, "incomplete", report), clock(each.start_ms), clock(each.end_ms), seconds(each.bound_ms)];
  return [
    h("p.faint", "These nodes had long been cut off. A reading near the window's edge may belong to its neighbour."),
    table(["node", "from", "until", "out by at most"], report.doubtful_time.map(row)),
  ];
}

function revisionRow(report) {
  const status = report.status !== "complete"
    ? h("span.verdict.incomplete", report.failure ? "not answered" : `${number(report.missing.length)} missing`)
    : report.no_reading.length
      ? h("span.verdict.blind", `${number(report.no_reading.length)} without a reading`)
      : h("span.verdict.clear", "complete");
  const delay = seconds(report.reported_at_ms - report.window_end_ms);
  return [report.revision || "first", clock(report.reported_at_ms), delay, status, number(report.rows)];
}

// A summary's column `provisional` is shown only where it is true of some row.
function answer(report, { columns, rows }) {
  const flag = isSummary(report) ? columns.indexOf("provisional") : -1;
  const isShown = (_, column) => column !== flag || report.provisional_rows > 0;
  const text = (value, column) => (column === flag ? (value ? "may change" : "") : cell(value));
  return table(
    columns.filter(isShown),
    rows.map((row) => row.map(text).filter(isShown)),
    (index) => (rows[index][flag] ? "provisional" : ""),
  );
}

function rows(report, page, offset) {
  const turn = (label, to, name) =>
    h(
      "button",
      { "aria-label": name, disabled: to === null || to < 0, onclick: () => pin(report, to) },
      label,
    );
  const save = ([format, label]) =>
    h("button.link", { onclick: () => attempt(() => download(`/reports/${report.report}/download?format=${format}`)) }, label);
  const shown = `${number(offset + 1)}–${number(offset + page.rows.length)} of ${number(page.total)}`;
  return h(
    "section",
    h(
      ".row.spread",
      h("h3", report.status !== "complete" && !isSummary(report) ? "Rows so far" : "Rows"),
      h(".row", Object.entries(FORMATS).map(save)),
    ),
    h(".rows", answer(report, page)),
    h(
      ".row.spread",
      h("span.faint", shown),
      h(".row", turn("‹", offset - PAGE_ROWS, "Previous rows"), turn("›", page.next_offset, "Next rows")),
    ),
  );
}
