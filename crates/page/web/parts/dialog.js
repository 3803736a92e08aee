// What comes in front of the page.

import { focus, h } from "../lib/dom.js";
import { safe } from "../lib/format.js";
import { button, stack } from "./blocks.js";
import { form } from "./form.js";
import { icon } from "./icons.js";

/** @import { Child } from "../lib/dom.js" */

const TOAST_MS = 5000;

/** @type {(title: string, content: Child, width?: "narrow" | "wide") => HTMLDialogElement} */
export const dialog = (title, content, width = "narrow") => {
  const heading = h("h2", {}, title);
  const dismiss = () => element.dispatchEvent(new Event("cancel", { cancelable: true })) && element.close();
  /** @type {HTMLDialogElement} */
  const element = h(
    "dialog",
    { class: width, "aria-label": safe(title), close: () => element.remove() },
    h(
      "div",
      { class: "heading" },
      heading,
      button(icon("close"), dismiss, { class: "quiet", "aria-label": "Dismiss" }),
    ),
    stack(content),
  );
  document.body.append(element);
  element.showModal();
  focus(element.querySelector("input:not([type=checkbox]), select, textarea") ?? heading);
  return element;
};

/**
 * A form in front of the page. It stays, with what was typed, until `submit` succeeds.
 * @type {(title: string, fields: Child, label: string, submit: () => Promise<boolean>, manner?: "danger") => void}
 */
export const formDialog = (title, fields, label, submit, manner) => {
  const element = dialog(
    title,
    form(fields, label, async () => (await submit()) && element.close(), manner),
  );
};

/** @typedef {[picture: import("./icons.js").Icon, label: string, click: () => unknown, whom?: "for-writers"]} Choice */

/** @type {(title: string, choices: Choice[]) => void} */
export const menu = (title, choices) => {
  const buttons = choices.map(([picture, label, click, whom]) => {
    const choose = () => {
      element.close();
      element.remove();
      click();
    };
    return button([icon(picture), label], choose, { class: whom });
  });
  const element = dialog(title, h("div", { class: "menu" }, buttons));
};

/** @type {(text: string) => void} */
export const toast = (text) => {
  const element = h("p", {}, icon("check"), text);
  document.getElementById("toasts")?.replaceChildren(element);
  setTimeout(() => element.remove(), TOAST_MS);
};

/**
 * Clears the screen of everything but what cannot be shown again, and says whether that left nothing.
 * @type {() => boolean}
 */
export const closeDialogs = () => {
  document.getElementById("toasts")?.replaceChildren();
  for (const it of document.querySelectorAll("dialog")) {
    if (it.querySelector(".shown-once")) {
      dropNames(it);
      continue;
    }
    it.close();
    it.remove();
  }
  return !document.querySelector("dialog[open]");
};

/** @type {(element: HTMLDialogElement) => void} */
const dropNames = (element) => {
  for (const it of element.querySelectorAll("[role=log] > :not(.shown-once), .named")) it.remove();
  element.ariaLabel = "This is not shown again";
  element.querySelector("h2")?.replaceChildren(element.ariaLabel);
};
