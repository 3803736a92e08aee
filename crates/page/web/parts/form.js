// Forms. Nothing that is typed is remembered by the browser, or sent anywhere but to the service.

import { h } from "../lib/dom.js";
import { now } from "../lib/format.js";
import { actions, stack } from "./blocks.js";

/** @import { When } from "#api" */
/** @import { Attributes, Child } from "../lib/dom.js" */

/** For the input of a person's, a device's or a file's name. */
export const NAME = {
  maxlength: 64,
  pattern: "[^\\/]*[^\\/\\s][^\\/]*",
  title: "A name with no “/” in it",
  autocapitalize: "off",
};

/** @type {(attributes?: Attributes) => HTMLInputElement} */
export const input = (attributes) => h("input", { required: true, autocomplete: "off", ...attributes });

/** @type {(placeholder: string) => HTMLTextAreaElement} */
export const codeInput = (placeholder) => h("textarea", { required: true, autocomplete: "off", rows: 4, placeholder });

/** @type {(label: string, onInput: () => unknown) => HTMLInputElement} */
export const searchBox = (label, onInput) =>
  input({
    type: "search",
    required: false,
    placeholder: label,
    "aria-label": label,
    "aria-keyshortcuts": "/",
    input: () => onInput(),
  });

/** @type {<K extends string>(options: Record<K, string>, chosen: NoInfer<K>) => HTMLSelectElement & { value: K }} */
export const select = (options, chosen) =>
  /** @type {never} */ (
    h(
      "select",
      {},
      Object.entries(options).map(([value, label]) => h("option", { value, selected: value === chosen }, `${label}`)),
    )
  );

/** @type {(label: string, control: HTMLElement, hint?: Child, beside?: Child) => HTMLElement} */
export const field = (label, control, hint, beside) => {
  control.id = crypto.randomUUID();
  if (hint) control.setAttribute("aria-describedby", `${control.id}-hint`);
  return h(
    "div",
    { class: "field" },
    h("label", { for: control.id }, label),
    h("div", { class: "control" }, control, beside),
    hint && h("p", { class: "muted", id: `${control.id}-hint` }, hint),
  );
};

/** @type {(label: Child, attributes?: Attributes) => { element: HTMLElement, box: HTMLInputElement }} */
export const tick = (label, attributes) => {
  const box = h("input", { type: "checkbox", ...attributes });
  return { element: h("label", { class: "tick" }, box, h("span", {}, label)), box };
};

/** @type {(summary: string, ...children: Child[]) => HTMLElement} */
export const folded = (summary, ...children) => h("details", {}, h("summary", {}, summary), stack(...children));

/** @type {(fields: Child, label: string, submit: () => unknown, manner?: "primary" | "danger") => HTMLFormElement} */
export const form = (fields, label, submit, manner = "primary") => {
  /** @type {(event: Event) => void} */
  const onSubmit = (event) => {
    event.preventDefault();
    submit();
  };
  return h("form", { class: "stack", submit: onSubmit }, fields, actions(h("button", { class: manner }, label)));
};

/** @type {(label: string, hint: string) => { element: HTMLElement, value: () => When }} */
export const momentField = (label, hint) => {
  const choice = select(
    {
      "": "Choose…",
      now: "Just now",
      h1: "An hour ago",
      h6: "6 hours ago",
      h24: "A day ago",
      h168: "A week ago",
      at: "At a certain time",
    },
    "",
  );
  const exact = input({ type: "datetime-local", "aria-label": "Date and time", hidden: true, disabled: true });
  choice.required = true;
  choice.onchange = () => {
    exact.hidden = exact.disabled = choice.value !== "at";
    exact.max = new Date(Date.now() - new Date().getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
  };
  const value = () => {
    if (choice.value === "now") return /** @type {const} */ ("Now");
    if (choice.value === "at") return { At: Math.max(Math.floor(Date.parse(exact.value) / 1000), 0) };
    return { Ago: now() - 3600 * Number(choice.value.slice(1)) };
  };
  return { element: field(label, choice, hint, exact), value };
};

/**
 * The same moment, for a request that is sent later or again.
 * @type {(when: When) => When}
 */
export const pinned = (when) => (when === "Now" ? { At: now() } : when);
