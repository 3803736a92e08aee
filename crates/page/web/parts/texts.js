// What files hold: one text, or two side by side.

import { stretches } from "../lib/difference.js";
import { h } from "../lib/dom.js";
import { count, safe } from "../lib/format.js";
import { aside } from "./blocks.js";

/** Lines of what is the same that stay beside a difference. */
const CONTEXT = 3;

/** @type {(text: string) => string[]} */
const linesOf = (text) => text.replace(/\r?\n$/, "").split(/\r?\n/);

/** @type {(lines: string[]) => Text} */
const asText = (lines) => new Text(lines.map((line) => line.split("\t").map(safe).join("\t")).join("\n"));

/** @type {(text: string | null) => HTMLElement} */
export const oneText = (text) =>
  text === null
    ? aside("Only small text files and pictures can be shown here.")
    : h("pre", { class: "text", tabindex: 0 }, asText(linesOf(text)));

/** @type {(left: string, right: string) => HTMLElement} */
export const twoTexts = (left, right) =>
  h(
    "div",
    { class: "sides difference", tabindex: 0 },
    stretches(linesOf(left), linesOf(right)).map(({ left, right, isSame }) => {
      if (!isSame) return [left, right].map((lines) => h("pre", { class: "changed" }, h("mark", {}, asText(lines))));
      /** @type {(lines: string[]) => HTMLElement[]} */
      const both = (lines) => [h("pre", {}, asText(lines)), h("pre", {}, asText(lines))];
      const hidden = left.length - 2 * CONTEXT;
      if (hidden < 2) return both(left);
      return [
        ...both(left.slice(0, CONTEXT)),
        aside(`${count(hidden, "line")} are the same`),
        ...both(left.slice(-CONTEXT)),
      ];
    }),
  );
