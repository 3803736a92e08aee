// Making elements. A string always becomes text, and the content policy refuses any other way.

import { safe } from "./format.js";

/** @typedef {Node | string | false | null | undefined} Leaf */
/** @typedef {Leaf | Array<Leaf | Array<Leaf | Leaf[]>>} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} [attributes] A function listens for the event of its name.
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, attributes = {}, ...children) {
  return dress(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  dress(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/**
 * Replaces what an element holds. If the keyboard was in there, it stays as near as it can.
 * @type {(element: HTMLElement, ...children: Child[]) => void}
 */
export const fill = (element, ...children) => {
  const controls = () => [...element.querySelectorAll("a, button")];
  const focused = controls().find((it) => it === document.activeElement);
  element.replaceChildren(...nodes(children));
  if (!focused) return;
  /** @type {(control: Element) => string} */
  const identity = (control) => control.getAttribute("href") ?? control.ariaLabel ?? control.textContent;
  const same = controls().filter((it) => identity(it) === identity(focused));
  focus(same.length === 1 && same[0] instanceof HTMLElement ? same[0] : element);
};

/**
 * Moves the keyboard to any element, without making it a stop for Tab.
 * @type {(element: HTMLElement) => void}
 */
export const focus = (element) => {
  if (element.tabIndex < 0) element.tabIndex = -1;
  element.focus({ preventScroll: true });
};

/** @type {<E extends Element>(element: E, attributes: Attributes, children: Child[]) => E} */
const dress = (element, attributes, children) => {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : `${value}`);
  }
  for (const node of nodes(children)) element.append(node);
  return element;
};

/** @type {(children: Child[]) => Array<Node | string>} */
const nodes = (children) => children.flat(3).flatMap((it) => (it ? [typeof it === "string" ? safe(it) : it] : []));
