// Invites, links and kits: long codes to copy, scan or print.

import { h, svg } from "../lib/dom.js";
import { draw } from "../service/call.js";
import { actions, button, stack } from "./blocks.js";
import { tick } from "./form.js";

/** @import { Child } from "../lib/dom.js" */

/** A scanner needs this many white cells around the picture. */
const MARGIN = 4;

/** @type {(code: string) => HTMLElement} */
export const codeToSend = (code) => stack(h("pre", { class: "code" }, code), actions(copyButton(code)));

/** @type {(link: string) => HTMLElement} */
export const linkToScan = (link) =>
  stack(h("div", { class: "paper" }, picture(link), h("pre", { class: "code" }, link)), actions(copyButton(link)));

/**
 * A code that is never shown again. Its dialog stays until the user says that they have it.
 * @type {(code: string, name: string, ...about: Child[]) => HTMLElement}
 */
export const codeToKeep = (code, name, ...about) =>
  h(
    "div",
    { class: "stack shown-once" },
    h("h3", {}, `Your ${name}`),
    ...about,
    h("div", { class: "paper" }, picture(code), h("pre", { class: "code" }, inGroups(code))),
    actions(
      button("Print", () => print()),
      copyButton(code),
    ),
    tick(`I have printed the ${name} or written it down`, { required: true }).element,
  );

/**
 * Words beside such a code that go when the device locks.
 * @type {(text: string) => HTMLElement}
 */
export const named = (text) => h("span", { class: "named" }, text);

/** @type {(code: string) => string} */
const inGroups = (code) => code.replace(/[^-]*$/, (body) => body.replace(/.{1,5}/g, " $&"));

/** @type {(code: string) => HTMLElement} */
const copyButton = (code) => {
  const copy = button("Copy", async () => {
    copy.textContent = await navigator.clipboard.writeText(code).then(
      () => "Copied",
      () => "Select it, and press Ctrl+C",
    );
  });
  return copy;
};

/** @type {(code: string) => SVGElement} */
const picture = (code) => {
  const element = svg("svg", { class: "qr", role: "img", "aria-label": "The same, as a QR code" });
  // Capitals make the picture a third smaller, and parsing ignores case.
  draw(code.replace(/[^#]*$/, (afterAddress) => afterAddress.toUpperCase())).then((rows) => {
    const cells = rows.flatMap((row, y) => [...row].map((cell, x) => (cell === "#" ? `M${x} ${y}h1v1h-1z` : "")));
    const side = rows.length + 2 * MARGIN;
    element.setAttribute("viewBox", `${-MARGIN} ${-MARGIN} ${side} ${side}`);
    element.append(svg("path", { d: cells.join("") }));
    if (rows.length === 0) element.remove();
  });
  return element;
};
