// A plan: where the query is joined, along which paths, and what each strategy would cost.

import { h } from "../dom.js";
import { count, number, percent, seconds } from "../format.js";
import { gatewayAt } from "../state.js";
import { bar, figure, nodeChip, section, table } from "./parts.js";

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
    h("p.faint", "These are for a whole season of usual weather. The header goes by what the nodes have spent lately."),
    costDays < 0.05 &&
      h("p.faint", "It adds nothing at the weakest node: queries share the readings that they need."),
    section(
      `Place: ${PLACES[plan.place]}, in rounds of ${seconds(plan.round_ms)}`,
      plan.blocks.map(({ tables, pairs, how }) =>
        h("p", h("b", tables.join(" and ")), pairs !== null && `, ${count(pairs, "pair")}`, `. ${how}`),
      ),
      plan.notes.map((note) => h("p.faint", note)),
    ),
    plan.paths.length > 0 && paths(plan),
    section("Expected over the season, for this query alone", prices(plan), operands(plan)),
    plan.measured && section("Measured in the latest round", operands(plan.measured)),
  ];
}

function paths({ paths, paths_are_laid }) {
  const sum = (some, tuples) => some.reduce((total, path) => total + tuples(path), 0);
  const finished = sum(paths, (path) => path.tuples_in - path.tuples_out);
  const unjoined = sum(paths, (path) => (gatewayAt(path.nodes.at(-1))?.parent === null ? path.tuples_out : 0));
  const row = ({ nodes, tuples_in, tuples_out }) => [
    nodeChip(nodes[0]),
    nodes.at(-1) === 0 ? "base" : nodeChip(nodes.at(-1)),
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
