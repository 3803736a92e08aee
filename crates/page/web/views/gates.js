// The screens that stand before a device's spaces.

import { host } from "../host.js";
import { h } from "../lib/dom.js";
import { arrival } from "../lib/route.js";
import { aside, button, spinner, warning } from "../parts/blocks.js";
import { field, form, input, NAME } from "../parts/form.js";
import { gate } from "../parts/gate.js";
import { task } from "../parts/task.js";
import { forgetRevocation, hasDirectories, isLockedByRevocation, live, watch } from "../service/live.js";
import { showFailure } from "../words/failure.js";
import { arrive, isInvite, spaceNameField } from "./add-space.js";
import { useCard } from "./cards.js";

/** @type {() => HTMLElement} */
export const connecting = () =>
  gate(
    "Cranny",
    watch(
      () => live.failure,
      (failure) => (failure ? showFailure(failure) : spinner("Starting")),
    ),
  );

const usualDeviceName = () => (matchMedia("(pointer: coarse)").matches ? "phone" : "browser");

/** @type {() => HTMLElement} */
export const setUp = () => {
  const member = input({ ...NAME, placeholder: "ana" });
  const device = input(hasDirectories() ? { ...NAME, placeholder: "laptop" } : { ...NAME, value: usualDeviceName() });
  const [{ code }, space] = [arrival, spaceNameField()];
  const isInvited = isInvite(code);
  const submit = async () => {
    arrival.code = "";
    const Init = { device: device.value, member: member.value };
    if (!(await task("Setting up", { Init }, { leadsOn: true }))) arrival.code = code;
    else if (code) arrive(code, space.value());
  };
  return gate(
    isInvited ? "You are invited" : "Welcome to Cranny",
    aside(
      code
        ? "This browser becomes a device of yours. Only members can read the files, and a lost device is cut off in seconds."
        : "It keeps encrypted folders in step, and cuts off a lost device in seconds.",
    ),
    host.beforeJoining(),
    form(
      [
        field("Your name", member, "Colleagues see it beside your changes."),
        field("This device’s name", device, "You will pick it from a list if it is ever lost."),
        isInvited && space.element,
      ],
      (isInvited && "Join") || (code ? "Pair" : "Continue"),
      submit,
    ),
    cardOffer(),
  );
};

/** @type {() => HTMLElement} */
export const locked = () => {
  const secret = input({ type: "password" });
  const unlock = () => {
    forgetRevocation();
    task("Unlocking", "Unlock", { env: { CRANNY_PASSPHRASE: secret.value }, leadsOn: true });
    secret.value = "";
  };
  return gate(
    "Cranny is locked",
    isLockedByRevocation() && warning("This device has been revoked from a space. Unlock it to see which."),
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
