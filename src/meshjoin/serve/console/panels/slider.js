// The time slider. Behind it, a bar for each stretch of time shows how many alarms stood then.

import { isOfWeather } from "../alarms.js";
import { h } from "../dom.js";
import { clock, minute } from "../format.js";
import { replay, replayAt, replayRange, togglePlaying } from "../replay.js";
import { state, update } from "../state.js";

const BARS = 96;
const SPANS = { 3_600_000: "1 h", 43_200_000: "12 h", 604_800_000: "7 days" };

export function slider() {
  const [fromMs, toMs] = replayRange();
  const [atMs, isLive] = [state.replayMs ?? toMs, state.replayMs === null];
  const stepMs = state.status.round_ms || 1000;
  const steps = Math.max(1, Math.ceil((toMs - fromMs) / stepMs));
  const firstMs = Math.floor(fromMs / stepMs) * stepMs; // so that each step is the end of a round
  const oninput = ({ target }) => {
    replay.isPlaying = false;
    replayAt(target.value === target.max ? null : firstMs + target.value * stepMs);
  };
  const onchange = ({ target }) => {
    replay.spanMs = Number(target.value);
    update();
  };
  const range = {
    type: "range",
    min: 0,
    max: steps,
    value: isLive ? steps : Math.round((atMs - firstMs) / stepMs),
  };
  const option = ([value, label]) => h("option", { value, selected: Number(value) === replay.spanMs }, label);
  return [
    h(
      "button.play",
      {
        "aria-label": replay.isPlaying ? "Stop the replay" : "Replay",
        disabled: fromMs === toMs,
        onclick: togglePlaying,
      },
      h(`i.${replay.isPlaying ? "stop" : "start"}`),
    ),
    h(
      ".track",
      h(".bars", bars(fromMs, toMs)),
      h("input", { ...range, "aria-label": "Time", "aria-valuetext": isLive ? "now" : clock(atMs), oninput }),
      h(
        ".row.spread.faint",
        h("span", minute(fromMs)),
        h("span", isLive ? "Drag to replay" : h("b", clock(atMs))),
        h("span", "now"),
      ),
    ),
    h("select", { "aria-label": "How far back", onchange }, Object.entries(SPANS).map(option)),
  ];
}

function bars(fromMs, toMs) {
  const alarms = [...state.alarms, ...state.endedAlarms].filter(isOfWeather);
  const widthMs = (toMs - fromMs) / BARS;
  const standing = Array.from({ length: BARS }, (_, index) => {
    const startMs = fromMs + index * widthMs;
    return alarms.filter(
      ({ raised_ms, ended_ms }) => raised_ms <= startMs + widthMs && (ended_ms ?? Infinity) > startMs,
    ).length;
  });
  const most = Math.max(1, ...standing);
  return standing.map((alarms) => h("i", { style: { height: `${Math.ceil((100 * alarms) / most)}%` } }));
}
