// Cards, which cut a lost device off with no other device.

import { h } from "../lib/dom.js";
import { count, span } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { aside, bullets, note, p, prose, warning } from "../parts/blocks.js";
import { codeToKeep, named } from "../parts/code.js";
import { tick } from "../parts/form.js";
import { advice } from "./advice.js";
import { cardUse } from "./card-use.js";

/** @import * as api from "#api" */

/** @type {(health: api.cards.Health) => string} */
export const healthWords = (health) =>
  match(health, {
    Works: () => "This device’s card works.",
    Used: () => "This device’s card has been used.",
    Broken: (why) => `This device’s card no longer works: ${advice(why)}. Make a new one.`,
    Unknown: () => "This device’s card may not work: its stores do not answer.",
  });

/** @type {import("./replies.js").Words<api.cards.Reply>} */
export const cards = {
  ...cardUse,
  Cancelled: () =>
    warning(
      "This device’s earlier card is cancelled. Admins still heed it for 14 days, so destroy it, and tell anyone who waits for your check-ins.",
    ),
  CheckedIn: () => "Checked in.",
  Dropped: ({ device }) => `Let go of the card of ${device}.`,
  Ended: () => warning("This device’s card has ended with its last space. Make a new one when you are back."),
  Held: () => null,
  Holding: ({ device, words, period }) => {
    if (!words || !period) return `Holding the card of ${device}.`;
    return h(
      "div",
      { class: "stack shown-once" },
      p("Give the owner", named(` of ${device}`), " these words to learn by heart. They are not shown again."),
      h("p", { class: "words" }, words),
      p(`This device uses the card once ${span(period.secs)} pass without a check-in. Keep it awake and unlocked.`),
      tick("The owner has these words", { required: true }).element,
    );
  },
  Made: ({ card, device, stores, page }) =>
    codeToKeep(
      page ? `${page}#${card}` : card,
      "card",
      p(
        "It cuts this device",
        named(`, ${device},`),
        " off from all its spaces, and opens no file. Give it to someone whom you can call, and ",
        h("strong", {}, "never keep it with this device."),
        " It is not shown again.",
      ),
      p("It is switched on once you tick the box. Rely on it only when Cards says that it works."),
      page && p("On a phone, scan it", named(`, or enter it on ${page}`)),
      aside(named(`It carries the keys of ${stores.join(", ")}, and works while those do.`)),
    ),
  NoCard: () => "This device has no card.",
  Own: (health) => (health === "Works" ? null : warning(healthWords(health))),
  PrintAgain: ({ url, devices }) =>
    note(
      "warn",
      p(`The cards of these devices carry the present key of ${url}. Before you cancel that, make a new card on each:`),
      bullets(devices),
    ),
  Stays: () =>
    warning(
      "This device’s card still works, and destroys the keys that stay in the stores. " +
        "Until you cancel it, this device keeps the addresses and credentials of the card’s stores.",
    ),
  StillHeld: (held) =>
    warning(`This device still holds ${count(held, "card")} of other people’s, which a thief could use.`),
  Uncovered: ({ folder, why }) => warning(prose(`This device’s card may not cover ${folder}: ${why}.`)),
  Unwatched: (held) => warning(`Check-ins for ${count(held, "held card")} are not watched until you unlock.`),
};
