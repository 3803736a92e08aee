// Stacked bars, one for each minute of the last hour.

import { h, svg } from "../lib/dom.js";

const BARS = 60;
const HEIGHT = 100;

/** @typedef {{ parts: number[], label: string }} Bar */

/** @type {(name: string, bars: Bar[], say: (value: number) => string) => HTMLElement} */
export const plot = (name, bars, say) => {
  const highest = Math.max(...bars.map(({ parts }) => parts.reduce((sum, part) => sum + part)), 0);
  const top = roundUp(highest || 1);
  const shapes = bars.map(({ parts, label }, index) => {
    let y = HEIGHT;
    const blocks = parts.map((part, series) => {
      const height = (HEIGHT * part) / top;
      y -= height;
      return svg("rect", { class: `series-${series}`, x: BARS - bars.length + index + 0.12, width: 0.76, y, height });
    });
    return svg("g", {}, svg("title", {}, label), blocks);
  });
  return h(
    "div",
    { class: "plot muted" },
    h(
      "div",
      { class: "scale" },
      [top, top / 2, 0].map((value) => h("span", {}, say(value))),
    ),
    svg(
      "svg",
      {
        viewBox: `0 0 ${BARS} ${HEIGHT}`,
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": `${name}: at most ${say(highest)}`,
      },
      shapes,
    ),
    h(
      "div",
      { class: "times" },
      ["An hour ago", "Now"].map((time) => h("span", {}, time)),
    ),
  );
};

/** @type {(value: number) => number} */
const roundUp = (value) => {
  const unit = 2 * 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / unit) * unit;
};
