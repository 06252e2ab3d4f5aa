// A summary over time: a line for each group. A provisional value is a ring, and is never part of a line.

import { timeChart } from "../chart.js";
import { h } from "../dom.js";
import { number } from "../format.js";
import { state, update } from "../state.js";
import { answerOf, groupsOf, shapeOf } from "../summary.js";
import { choices } from "./parts.js";

const LINES = ["#8fe3ff", "#4a8dff", "#a5d46a", "#3ddbc4", "#e3eaf2", "#d9a6ff", "#5f9e7a", "#9aa7b8"];

export function summaryChart(allWindows) {
  const shape = shapeOf(state.opened);
  if (!shape) return null;
  const windows = allWindows.filter(({ query_id }) => query_id === state.opened.report.query_id);
  if (!windows.length) return null;
  const groups = groupsOf(windows, shape);
  const charted = groups.slice(0, LINES.length).sort((a, b) => a.label.localeCompare(b.label));
  const measures = Object.fromEntries(shape.measures.map((name) => [name, name]));
  const doubtful = windows.filter(({ status }) => status !== "complete");
  const shade = (report) => ({
    fromMs: report.window_start_ms,
    toMs: report.window_end_ms,
    colour: "#ffb22450",
    isHatched: true,
  });
  const isCut = windows.some((report) => answerOf(report)?.next_offset);
  return h(
    "section",
    h(
      ".row.spread",
      h("h3", "Over time"),
      choices(measures, shape.measure, (measure) => update({ measure })),
    ),
    timeChart({
      label: `${shape.measure} over time`,
      range: [windows[0].window_start_ms, windows.at(-1).window_end_ms],
      timesMs: windows.map(({ window_end_ms }) => window_end_ms),
      series: charted.flatMap((group, index) => seriesOf(group, windows, shape.measure, LINES[index])),
      shades: doubtful.map(shade),
    }),
    h(
      "p.faint",
      groups.length > charted.length && `The highest ${charted.length} of ${number(groups.length)} groups. `,
      isCut && "Only the first rows of each window are charted and mapped. ",
      doubtful.length > 0 && "Hatched windows are incomplete, and a ring is a value that may change.",
    ),
  );
}

function seriesOf({ label, records }, windows, measure, colour) {
  const values = (provisional) =>
    windows.map((_, index) => (records[index]?.provisional === provisional ? records[index][measure] : null));
  return [
    { label, colour, values: values(false) },
    { label, colour, values: values(true), hollow: true },
  ];
}
