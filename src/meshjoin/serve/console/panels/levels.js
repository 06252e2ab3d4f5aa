// A text that the form has written filters at its rule's mildest level. So whoever edits the one moves the other.

import { quoted } from "../format.js";
import { SEVERITIES } from "../map/palette.js";

const WRITTEN =
  /^(?<head>CREATE QUERY \S+ AS\nSELECT node, (?<call>\w+\((?<column>".+")\)) AS (?<value>".+")\nFROM ".+"\n(?:WHERE \k<column>|GROUP BY node\nHAVING \k<call>) (?<side>[<>])= *)(?<level>-?[\d.]+(?:e[-+]?\d+)?)(?<tail>\s+(?:GROUP BY node\n)?WINDOW .+\s*)$/;

const signOf = ({ worst }) => (worst === "lowest" ? -1 : 1);

function filterOf(sql, rule) {
  const parts = WRITTEN.exec(sql)?.groups;
  const isItsOwn = parts && rule?.value && parts.value === quoted(rule.value) && (parts.side === ">") === signOf(rule) > 0;
  return isItsOwn && Object.keys(rule.thresholds).length ? { ...parts, level: Number(parts.level) } : null;
}

const firstGrade = (rule) => Object.entries(rule.thresholds).sort(([, one], [, other]) => signOf(rule) * (one - other))[0];
const mildest = (rule) => rule.clear_at ?? firstGrade(rule)?.[1];

// The text that goes with a rule which has been edited from the `saved` one.
export function textUnder(rule, saved, sql) {
  const filter = filterOf(sql, rule);
  const mustMove = filter && (signOf(rule) * filter.level > signOf(rule) * mildest(rule) || (saved && filter.level === mildest(saved)));
  return mustMove && filter.level !== mildest(rule) ? `${filter.head}${mildest(rule)}${filter.tail}` : sql;
}

// The rule that goes with a text which has been edited from the `original`, or null if the rule stays as it is.
export function ruleUnder(sql, original, rule) {
  const [before, { level } = {}] = [filterOf(original, rule), filterOf(sql, rule) ?? undefined];
  if (!before || level === undefined || level === before.level || before.level !== mildest(rule)) return null;
  return rule.clear_at === null ? { ...rule, thresholds: { ...rule.thresholds, [firstGrade(rule)[0]]: level } } : { ...rule, clear_at: level };
}

// Says which of its levels are out of order, as the base would on being sent the rule.
export function disorderOf(rule) {
  const grades = Object.keys(SEVERITIES).map((severity) => [`The threshold of ${severity}`, rule.thresholds[severity]]);
  const levels = [["The level at which it clears", rule.clear_at], ...grades].filter(([, level]) => Number.isFinite(level));
  const at = levels.findIndex(([, level], index) => index && signOf(rule) * levels[index - 1][1] >= signOf(rule) * level);
  return at > 0 && `${levels[at].join(", ")}, must lie ${signOf(rule) > 0 ? "above" : "below"} ${levels[at - 1].join(", ").toLowerCase()}.`;
}

export const levelInWords = (rule) =>
  rule.clear_at === null ? `It will be ${firstGrade(rule)[0]} from ${mildest(rule)}.` : `It will clear at ${mildest(rule)}.`;

// Of a text and the one that it was edited from, the one whose filter lets more through.
export function wider(sql, original, rule) {
  const moved = ruleUnder(sql, original, rule);
  return moved && signOf(rule) * mildest(moved) > signOf(rule) * mildest(rule) ? textUnder(rule, null, sql) : sql;
}
