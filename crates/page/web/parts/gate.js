// A screen with one panel, and no side bar.

import { h } from "../lib/dom.js";
import { stack } from "./blocks.js";

/** @type {(title: string, ...children: import("../lib/dom.js").Child[]) => HTMLElement} */
export const gate = (title, ...children) => {
  const element = h(
    "main",
    { class: "gate" },
    stack(h("img", { src: "icon.svg", alt: "" }), h("h1", {}, title), ...children),
  );
  queueMicrotask(() => element.querySelector("input")?.focus());
  return element;
};
