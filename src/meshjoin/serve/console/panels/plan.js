// A plan: where the query is joined, what that costs, and what the other places would have cost.

import { h } from "../dom.js";
import { count, number, percent, seconds } from "../format.js";
import { bar, figure, section, table } from "./parts.js";

const PLACES = {
  bounds: "At the base, behind bands: a source stays quiet until its readings could match.",
  path: "Along paths: one operand is spread over each, and the other is routed through it.",
  centroid: "At single nodes, where the two operands meet.",
  region: "In regions: neighbours share one operand, and the other is broadcast to them.",
  "filter-only": "At the base, from every reading that passes its own table's filter.",
  "ship-all": "At the base, from every reading.",
};

export function planView(plan) {
  const costDays = plan.season_days_without - plan.season_days_with;
  return [
    h(
      ".figures",
      figure(Math.max(0, costDays).toFixed(1), "days of battery it costs"),
      figure(number(plan.season_days_with), "days with it"),
      figure(number(plan.season_days_without), "days without"),
    ),
    plan.place !== "bounds" && h("p.faint", "These days suppose that every query is joined behind bands instead."),
    costDays < 0.05 &&
      h("p.faint", "It adds nothing at the weakest node: queries share the readings that they need."),
    section(
      `Place: ${plan.place}`,
      h("p", PLACES[plan.place]),
      h(
        "p.faint",
        `${count(plan.pairs, "pair")} of sources, in rounds of ${seconds(plan.round_ms)}`,
        plan.cells.length > 0 && `, cut into ${count(plan.cells.length, "cell")}`,
        ".",
      ),
    ),
    section("Expected over the season, for this query alone", costs(plan, plan.place)),
    plan.measured && section("Measured in the recent weather", costs(plan.measured, plan.place)),
  ];
}

function costs({ operands, places }, chosen) {
  const mostDays = Math.max(...places.map(({ days }) => days));
  const placeRow = ({ place, radio_j_per_hour, days }) => [
    place === chosen ? h("b", `${place} ✓`) : place,
    radio_j_per_hour.toFixed(1),
    number(days),
    bar(days / mostDays, place === chosen ? "chosen" : ""),
  ];
  const operandRow = (operand) => [
    operand.table,
    number(operand.sources.length),
    ...[operand.passing, operand.matching, operand.sent].map(percent),
  ];
  return [
    table(["place", "radio J/h", "days", ""], places.map(placeRow)),
    table(["operand", "sources", "pass filter", "match", "sent"], operands.map(operandRow)),
  ];
}
