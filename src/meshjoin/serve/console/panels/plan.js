// A plan: where the query is joined and why, along which paths, and what each strategy would cost.

import { h } from "../dom.js";
import { count, number, percent, seconds } from "../format.js";
import { bar, figure, nodeChip, section, table } from "./parts.js";

const BASE = 0;
const PATHS_SHOWN = 6;
const PLACES = { mesh: "in the mesh", base: "at the base", both: "partly in the mesh" };

export function planView(plan) {
  const costDays = plan.season_days_without - plan.season_days_with;
  return [
    h(
      ".figures",
      figure(Math.max(0, costDays).toFixed(1), "days of battery it costs"),
      figure(number(plan.season_days_with), "days with it"),
      figure(number(plan.season_days_without), "days without"),
    ),
    costDays < 0.05 &&
      h("p.faint", "It adds nothing at the weakest node: queries share the readings that they need."),
    section(
      `Place: ${PLACES[plan.place]}, in rounds of ${seconds(plan.round_ms)}`,
      plan.blocks.map(block),
      plan.notes.map((note) => h("p.faint", note)),
    ),
    plan.paths.length > 0 && paths(plan),
    section("Expected over the season, for this query alone", prices(plan), operands(plan)),
    plan.measured && measured(plan.measured),
  ];
}

function block({ tables, pairs, how, why, alternatives }) {
  const row = ({ where, bits, verdict }) =>
    verdict === "chosen" ? [h("b", where), number(bits), "✓"] : [where, number(bits), verdict];
  return [
    h("p", h("b", tables.join(" and ")), pairs !== null && `, ${count(pairs, "pair")}`, `. ${how}`),
    h("p", h("b", "Why. "), why),
    alternatives.length > 1 && table(["it could run", "bits a round", ""], alternatives.map(row)),
  ];
}

function measured({ branches }) {
  const row = ({ node, covered, readings, digests, results }) => [
    node === null ? "?" : nodeChip(node),
    ...[covered, readings, digests, results].map((figure) => number(figure)),
  ];
  return section(
    "Measured at the base, in the query's latest round",
    h(
      "p.faint",
      "Through each of the base's neighbours: the sources that the batches covered, those whose readings ",
      "(for any query) or digests came out, and the results. No node reports on the paths within a branch.",
    ),
    table(["through", "covered", "readings", "digests", "results"], branches.map(row)),
  );
}

function paths({ paths, paths_are_laid }) {
  const sum = (some, tuples) => some.reduce((total, path) => total + tuples(path), 0);
  const finished = sum(paths, (path) => path.tuples_in - path.tuples_out);
  const unjoined = sum(paths, (path) => (path.nodes.at(-1) === BASE ? path.tuples_out : 0));
  const row = ({ nodes, tuples_in, tuples_out }) => [
    nodeChip(nodes[0]),
    nodes.at(-1) === BASE ? "base" : nodeChip(nodes.at(-1)),
    ...[nodes.length - 1, tuples_in, tuples_out].map((figure) => number(figure)),
  ];
  return section(
    `${count(paths.length, "path")}, ${paths_are_laid ? "as laid" : "sketched on the map"}`,
    h(
      "p.faint",
      `If every source has a tuple, ${number(finished)} are finished on the way, `,
      `and ${number(unjoined)} go on to the base.`,
    ),
    table(["from", "to", "hops", "tuples in", "out"], paths.slice(0, PATHS_SHOWN).map(row)),
  );
}

function prices({ prices, strategy: chosen }) {
  const mostDays = Math.max(...prices.map(({ days }) => days));
  const priceRow = ({ strategy, radio_j_per_hour, days }) => [
    strategy === chosen ? h("b", `${strategy} ✓`) : strategy,
    radio_j_per_hour.toFixed(1),
    number(days),
    bar(days / mostDays, strategy === chosen ? "chosen" : ""),
  ];
  return table(["strategy", "radio J/h", "days", ""], prices.map(priceRow));
}

function operands({ operands }) {
  const row = (operand) => [
    operand.table,
    number(operand.sources.length),
    ...[operand.passing, operand.matching, operand.sent].map(percent),
  ];
  return table(["operand", "sources", "pass filter", "match", "sent"], operands.map(row));
}
