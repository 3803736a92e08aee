// What every view is made of.

import { fill, focus, h } from "../lib/dom.js";
import { advice } from "../words/advice.js";
import { icon } from "./icons.js";

/** @import { Attributes, Child } from "../lib/dom.js" */
/** @import { Icon } from "./icons.js" */
/** @typedef {"good" | "busy" | "warn" | "bad" | "plain"} Tone */

const ROWS_AT_ONCE = 50;

/** @type {(label: Child, click: () => unknown, attributes?: Attributes) => HTMLButtonElement} */
export const button = (label, click, attributes = {}) =>
  h("button", { type: "button", click: () => click(), ...attributes }, label);

/** @type {(...children: Child[]) => HTMLElement} */
export const actions = (...children) => h("div", { class: "actions" }, ...children);

/** @type {(...children: Child[]) => HTMLElement} */
export const stack = (...children) => h("div", { class: "stack" }, ...children);

/** @type {(...children: Child[]) => HTMLElement} */
export const p = (...children) => h("p", {}, ...children);

/** @type {(...children: Child[]) => HTMLElement} */
export const aside = (...children) => h("p", { class: "muted" }, ...children);

/** @type {(text: string, tone?: Tone) => HTMLElement} */
export const badge = (text, tone = "plain") => h("span", { class: `badge ${tone}` }, text);

/** @type {(text?: string) => HTMLElement} */
export const spinner = (text = "Loading") => h("p", { class: "spinner" }, advice(text));

/** @type {(title: string, tools: Child, ...children: Child[]) => HTMLElement} */
export const section = (title, tools, ...children) =>
  h("section", { class: "stack" }, h("div", { class: "heading" }, h("h2", {}, title), actions(tools)), ...children);

/** @type {(tone: Tone, ...children: Child[]) => HTMLElement} */
export const note = (tone, ...children) =>
  h("div", { class: `note ${tone}` }, icon(tone === "warn" || tone === "bad" ? "alert" : "info"), stack(...children));

/** @type {(...children: Child[]) => HTMLElement} */
export const warning = (...children) => note("warn", p(...children));

/** @type {(picture: Icon, title: string, text: string) => HTMLElement} */
export const empty = (picture, title, text) =>
  h("div", { class: "empty" }, icon(picture), h("strong", {}, title), aside(text));

/** @type {(...rows: Child[]) => HTMLElement} */
export const list = (...rows) => h("ul", { class: "rows" }, ...rows);

/** @type {(picture: Icon, title: Child, detail: Child, ...tools: Child[]) => HTMLElement} */
export const row = (picture, title, detail, ...tools) =>
  h(
    "li",
    {},
    icon(picture),
    h("div", { class: "what" }, h("div", {}, title), detail && aside(detail)),
    actions(...tools),
  );

/**
 * A list of any length, of which only as much is drawn as the user asks for.
 * @type {<T>(all: T[], draw: (one: T) => HTMLElement, atOnce?: number, into?: HTMLElement) => HTMLElement}
 */
export const longList = (all, draw, atOnce = ROWS_AT_ONCE, into = list()) => {
  const foot = actions();
  /** @type {(number: number) => HTMLElement} */
  const add = (number) => {
    const rows = all.slice(into.children.length, into.children.length + number).map(draw);
    into.append(...rows);
    const left = all.length - into.children.length;
    fill(foot, left > 0 && button(`Show more (${left.toLocaleString()} left)`, () => focus(add(4 * ROWS_AT_ONCE))));
    return rows[0];
  };
  add(atOnce);
  return stack(into, foot);
};

/** @type {(lines: string[]) => HTMLElement} */
export const bullets = (lines) => longList(lines, (line) => h("li", {}, line), 12, h("ul", { class: "bullets" }));

/**
 * The service's own words, as they read on a page. Backticks mark its terms.
 * @type {(text: string) => Array<Node | string>}
 */
export const prose = (text) =>
  advice(text)
    .split("`")
    .map((part, index) => (index % 2 ? h("code", {}, part) : part));
