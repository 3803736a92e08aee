// The screens that stand before a device's spaces.

import { h } from "../lib/dom.js";
import { aside, button, prose, spinner, stack } from "../parts/blocks.js";
import { field, form, input } from "../parts/form.js";
import { task } from "../parts/task.js";
import { live, watch } from "../service/live.js";
import { showFailure } from "../words/failure.js";
import { useCard } from "./cards.js";

/** @type {(title: string, ...children: import("../lib/dom.js").Child[]) => HTMLElement} */
const gate = (title, ...children) => {
  const element = h(
    "main",
    { class: "gate" },
    stack(h("img", { src: "icon.svg", alt: "" }), h("h1", {}, title), ...children),
  );
  queueMicrotask(() => element.querySelector("input")?.focus());
  return element;
};

/** @type {() => HTMLElement} */
export const connecting = () =>
  gate(
    "Cranny",
    watch(
      () => live.failure,
      (failure) => (failure ? showFailure(failure) : spinner("Connecting")),
    ),
  );

/** @type {() => HTMLElement} */
export const refused = () =>
  gate("This address does not open Cranny", aside(prose("Open Cranny from your applications, or run `cranny ui`.")));

/** @type {() => HTMLElement} */
export const stopped = () =>
  gate(
    "Cranny is not running",
    aside(prose("Nothing is saved or fetched until it is. Open Cranny from your applications, or run `cranny ui`.")),
    spinner("This page carries on by itself"),
  );

/** @type {() => HTMLElement} */
export const setUp = () => {
  const name = { maxlength: 64, pattern: "[^\\/]*[^\\/\\s][^\\/]*", title: "A name with no “/” in it" };
  const [member, device] = [input({ ...name, placeholder: "ana" }), input({ ...name, placeholder: "laptop" })];
  return gate(
    "Welcome to Cranny",
    aside("It keeps encrypted folders in step, and cuts off a lost device in seconds."),
    form(
      [
        field("Your name", member, "Colleagues see it beside your changes."),
        field("This device’s name", device, "You will pick it from a list if it is ever lost."),
      ],
      "Continue",
      () => task("Setting up", { Init: { device: device.value, member: member.value } }, { leadsOn: true }),
    ),
    cardOffer(),
  );
};

/** @type {() => HTMLElement} */
export const locked = () => {
  const secret = input({ type: "password" });
  const unlock = () => {
    task("Unlocking", "Unlock", { env: { CRANNY_PASSPHRASE: secret.value }, leadsOn: true });
    secret.value = "";
  };
  return gate(
    "Cranny is locked",
    aside("Its keys are out of memory. Nothing syncs, and no check-ins are watched."),
    form(
      live.about?.has_passphrase
        ? field("Passphrase", secret)
        : aside("Anyone at this device can unlock it, until you set a passphrase."),
      "Unlock",
      unlock,
    ),
    cardOffer(),
  );
};

/** A card needs no device, and no key of this one. */
const cardOffer = () =>
  h(
    "div",
    { class: "heading offer" },
    aside("Was a device taken?"),
    button("Use a card…", useCard, { class: "quiet" }),
  );
