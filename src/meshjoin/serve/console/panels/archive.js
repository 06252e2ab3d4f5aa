// The archive: each table's schedule, and how much of each station is home. A schedule shows its cost first.

import { get, send } from "../api.js";
import { h } from "../dom.js";
import { count, days, duration, moment, stationName } from "../format.js";
import { attempt, state, update } from "../state.js";
import { bar, field, figure, menu, nodeChip, notice, operatorButton, section, table } from "./parts.js";

const FRESH_MS = 5_000;
const BEHIND_SHOWN = 10;
const MINUTE_MS = 60_000;
const EVERY = { "15 min": 15, "1 h": 60, "6 h": 360, "24 h": 1440 };
const STEPS = { "whole readings": 0, "totals of 5 min": 5, "totals of 15 min": 15, "totals of 1 h": 60 };

let archives = [];
let dueMs = 0;
let form = null; // { name, every, keep, decision }

// Rounded down, so that 100% is all.
const share = (part) => `${Math.floor(1000 * part) / 10}%`;

async function refresh() {
  dueMs = Date.now() + FRESH_MS;
  archives = await get("/archives");
  update();
}

// The header tells of a base that does not answer.
const follow = () => Date.now() >= dueMs && refresh().catch(() => {});

export function archiveSection() {
  follow();
  const entry = (name) => {
    const archive = archives.find((each) => each.table === name);
    return h(".stack.tight", { role: "region", "aria-label": `Archive of ${name}` }, form?.name === name ? formView() : summary(name, archive));
  };
  return section("Archive", Object.keys(state.deployment.tables).map(entry));
}

// For a station's page.
export function archivedShare({ node, kind }) {
  follow();
  const own = archives.find((each) => each.table === kind)?.stations.find((each) => each.node === node);
  return own && own.home !== null && `${share(own.home)} home${own.lost ? `, ${share(own.lost)} lost` : ""}`;
}

function summary(name, archive) {
  const begin = () => {
    const chosen = (labels, ms, usual) => Object.keys(labels).find((label) => labels[label] * MINUTE_MS === ms) ?? usual;
    form = { name, every: chosen(EVERY, archive?.every_ms, "6 h"), keep: chosen(STEPS, archive?.step_ms, "whole readings") };
    price();
  };
  if (!archive) return h(".row.spread", h("span.faint", `${name} stays in the nodes' logs.`), operatorButton("", "Archive it…", begin));
  const stop = async () => {
    if (!confirm(`Fetch no more of ${name}? Its files stay.`)) return;
    await send("DELETE", `/archives/${name}`);
    await refresh();
  };
  const behind = archive.stations.filter(({ home }) => home !== null && home < 1);
  const row = ({ node, home, lost, wraps_ms }) => [nodeChip(node), share(home), share(lost), wraps_ms === null ? "" : moment(wraps_ms)];
  return [
    h(
      ".row.spread",
      h("span", h("b", name), ` every ${duration(archive.every_ms)}: `, archive.home === null ? "nothing is due yet" : `${share(archive.home)} home`),
      h(".row", operatorButton("", "Change…", begin), operatorButton("", "Stop", () => attempt(stop))),
    ),
    archive.home !== null && bar(archive.home),
    archive.failure && notice("problem", archive.failure, ". The base's store keeps the readings meanwhile."),
    behind.length > 0 && table(["station", "home", "lost", "log may wrap"], behind.slice(0, BEHIND_SHOWN).map(row)),
    behind.length > BEHIND_SHOWN && h("p.faint", `and ${behind.length - BEHIND_SHOWN} more`),
  ];
}

const put = ({ name, every, keep }, more) =>
  send("PUT", `/archives/${name}`, { every_ms: EVERY[every] * MINUTE_MS, step_ms: STEPS[keep] * MINUTE_MS, ...more });

function price(changes = {}) {
  const asked = (form = { ...form, ...changes, decision: null });
  update();
  attempt(async () => (asked.decision = await put(asked, { dry_run: true })));
}

function formView() {
  const { admitted, reason, warning, can_override, cost } = form.decision ?? {};
  const save = (override_energy) =>
    attempt(async () => {
      await put(form, { override_energy });
      form = null;
      await refresh();
    });
  const close = () => {
    form = null;
    update();
  };
  return [
    h("b", form.name),
    field(menu("Fetch every", Object.keys(EVERY), form.every, (every) => price({ every }))),
    field(menu("Keep", Object.keys(STEPS), form.keep, (keep) => price({ keep }))),
    cost &&
      h(
        ".figures",
        figure(`${+cost.daily_radio_j.toPrecision(2)} J a day`, `for ${count(cost.daily_readings, "reading")}`),
        cost.hottest_node !== null && figure(`${+cost.daily_hottest_j.toPrecision(2)} J`, `of that at ${stationName(cost.hottest_node)}`),
        cost.days_left !== null && figure(`${days(cost.days_left)} days`, `of battery, against ${days(cost.days_left_without)}`),
      ),
    admitted ? warning && notice("incomplete", warning) : reason && notice("problem", h("b", "It would be refused"), reason),
    h(
      ".row",
      admitted && operatorButton(".primary", "Archive", () => save(false)),
      can_override && operatorButton(".danger", "Override the energy budget", () => confirm(`${reason}. Archive it all the same?`) && save(true)),
      h("button", { onclick: close }, "Not now"),
    ),
  ];
}
