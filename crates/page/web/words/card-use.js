// What checking or using a card has found. The static page says the same.

import { h } from "../lib/dom.js";
import { count } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { note, p, prose, warning } from "../parts/blocks.js";

/** @import * as api from "#api" */

/** @type {(told: api.cards.Told) => string} */
const toldWords = (told) =>
  match(told, {
    Admins: (admins) =>
      admins
        ? `A request is left for ${count(admins, "admin")}.`
        : "It has no other admin, so the recovery kit is needed.",
    Failed: (why) => `No admin is told: ${why}.`,
    Nobody: () => "No admin is told.",
  });

/**
 * What is said of a space, in place of what was said of it before.
 * @param {{ device: string | null, space: string, id: string }} subject
 * @param {import("../parts/blocks.js").Tone} tone
 * @param {string} state
 * @param {HTMLElement[]} more
 */
const inSpace = ({ device, space, id }, tone, state, ...more) => {
  const element = note(tone, h("strong", {}, `${device ? `${device} in ` : ""}${space}: ${state}.`), more);
  element.dataset.subject = `${device} ${id}`;
  return element;
};

/** @type {Pick<import("./replies.js").Words<api.cards.Reply>, "Awaited" | "Covers" | "Cutting" | "For" | "Outcome" | "Used" | "UsedBefore">} */
export const cardUse = {
  Awaited: (it) => inSpace(it, "warn", "not cut off yet", p("Its stores have not answered.")),
  Covers: ({ space, doubt, admins }) => {
    if (doubt) return warning(prose(`${space} is not covered: ${doubt}.`));
    if (admins === null) return warning(`${space} is covered, but no admin would be told.`);
    return p(`${space} is covered.`, admins === 0 && " With no other admin, the recovery kit must finish.");
  },
  Cutting: ({ device, spaces }) => `Cutting ${device ?? "the device"} off from ${count(spaces, "space")}.`,
  For: ({ device }) => `This is the card of ${device}.`,
  Outcome: (it) =>
    it.doubt
      ? inSpace(it, "bad", "pending", p(prose(`It may still fetch documents: ${it.doubt}.`)), p(toldWords(it.told)))
      : inSpace(it, "plain", "cut off", p(toldWords(it.told))),
  Used: () => p("Spaces that are not listed are not covered. Only an admin can tell you when the revocation is done."),
  UsedBefore: () => warning("This card has been used. Using it again is harmless, and shows the outcome."),
};
