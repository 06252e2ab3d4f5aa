// A summary's answers over time: which columns name a group, which measure it, and where each group lies.

import { get } from "./api.js";
import { catchmentName, cell, nodeName } from "./format.js";
import { areaProperties } from "./map/ground.js";
import { state, update } from "./state.js";
import { isSummary, shownWindowsOf } from "./windows.js";

const CHARTED_ROWS = 200; // of each window
const FETCHED_AT_ONCE = 4; // of the browser's six connections

let answers = new Map(); // by report number. A report's rows never change.
let isFetching = false;

export const answerOf = (report) => answers.get(report.report);

// The newest first, so that the chart grows backwards from what matters most.
export async function followSummary() {
  if (isFetching) return;
  const [name, windows] = [state.selected, shownWindowsOf(state.selected).filter(isSummary)];
  answers = new Map(windows.filter(answerOf).map((report) => [report.report, answerOf(report)]));
  const lacking = windows.filter((report) => !answerOf(report));
  const fetchOne = async ({ report }) =>
    answers.set(report, await get(`/reports/${report}/rows?limit=${CHARTED_ROWS}`));
  isFetching = true;
  try {
    while (lacking.length && name === state.selected) {
      await Promise.all(lacking.splice(-FETCHED_AT_ONCE).map(fetchOne));
      update();
    }
  } finally {
    isFetching = false;
  }
}

// The columns that the query selects, without those that the API adds beside them.
export function ownColumns({ report, columns, node_columns, time_columns }) {
  const added = [
    ...time_columns.map((name) => `${name}_utc`),
    ...node_columns.flatMap((name) => [`${name}_latitude`, `${name}_longitude`]),
    ...(isSummary(report) ? ["provisional"] : []),
  ];
  return columns.filter((name) => !added.includes(name));
}

export const recordsOf = ({ columns, rows }) =>
  rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]])));

const isStatic = (name) => name in state.deployment.stations[0].static;

// How to read the answers like the one on show, or null if they have nothing to chart.
export function shapeOf(opened) {
  if (!opened || !isSummary(opened.report)) return null;
  const pages = [...answers.values()].filter(({ report }) => report.query_id === opened.report.query_id);
  const records = pages.flatMap(recordsOf);
  const holds = (type) => (name) => records.some((record) => typeof record[name] === type);
  const { node_columns, time_columns } = opened.page;
  const columns = ownColumns(opened.page).filter((name) => !time_columns.includes(name));
  const isPlace = (name) => node_columns.includes(name) || areaProperties.has(name) || isStatic(name);
  const keys = columns.filter((name) => isPlace(name) || holds("string")(name));
  const numbers = columns.filter((name) => !keys.includes(name) && holds("number")(name));
  const isAmbiguous = (page) => new Set(recordsOf(page).map((r) => keyOf(r, keys))).size < page.rows.length;
  while (numbers.length > 1 && pages.some(isAmbiguous)) keys.push(numbers.shift());
  if (!numbers.length) return null;
  const measure = numbers.includes(state.measure) ? state.measure : numbers[0];
  const area = keys.find((name) => areaProperties.has(name)) ?? keys.find(isPlace);
  return { keys, measures: numbers, measure, area, node_columns };
}

const keyOf = (record, keys) => JSON.stringify(keys.map((name) => record[name]));

function labelOf(record, { keys, measure, node_columns }) {
  const word = (name) => {
    if (node_columns.includes(name)) return nodeName(record[name]);
    const station =
      name === "catchment" && state.deployment.stations.find((s) => s.static[name] === record[name]);
    return station ? catchmentName(station.static.catchment_name ?? record[name]) : cell(record[name]);
  };
  return [...new Set(keys.map(word))].join(", ") || measure;
}

// For each group, its row in each window. Those with the highest value in the last window come first.
export function groupsOf(windows, shape) {
  const groups = new Map();
  windows.forEach((report, index) => {
    for (const record of answerOf(report) ? recordsOf(answerOf(report)) : []) {
      const key = keyOf(record, shape.keys);
      if (!groups.has(key)) groups.set(key, { label: labelOf(record, shape), records: [] });
      groups.get(key).records[index] = record;
    }
  });
  const last = ({ records }) => records.at(-1)[shape.measure] ?? -Infinity;
  return [...groups.values()].sort((a, b) => b.records.length - a.records.length || last(b) - last(a));
}

// The value of each area in the window on show: the highest, where an area has several rows.
export function areasOf(opened) {
  const [shape, page] = [shapeOf(opened), opened && answerOf(opened.report)];
  if (!shape?.area || !page) return null;
  const measured = recordsOf(page).filter((record) => record[shape.measure] !== null);
  const values = new Map(
    measured
      .sort((a, b) => a[shape.measure] - b[shape.measure])
      .map((record) => [
        `${record[shape.area]}`,
        { value: record[shape.measure], provisional: record.provisional },
      ]),
  );
  const all = [...values.values()].map(({ value }) => value);
  const [least, most] = [Math.min(0, ...all), Math.max(0, ...all)];
  const column = shape.area;
  const ofStation = (station) =>
    values.get(`${shape.node_columns.includes(column) ? station.node : station.static[column]}`);
  return { column, measure: shape.measure, values, least, most, ofStation };
}
