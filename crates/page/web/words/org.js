// An organisation.

import { count } from "../lib/format.js";
import { bullets, note, p, stack, warning } from "../parts/blocks.js";
import { codeToSend } from "../parts/code.js";
import { STAGES } from "../parts/stages.js";

/** @import * as api from "#api" */

export const REPORTED =
  "The operator sees this device’s name and version, whether it runs, saves and has a card or a passphrase, and who is in its attached spaces. They see no file, title or folder’s name.";

/** @type {import("./replies.js").Words<api.org.Reply>} */
export const org = {
  Added: ({ person, code }) =>
    stack(
      p(`Send this to ${person} privately. It enrols each of their devices, and is not shown again.`),
      codeToSend(code),
    ),
  Attached: ({ space, is_attached }) =>
    is_attached
      ? `It is attached. The operator knows it only as ${space}.`
      : "It is detached. For 14 days its admins still heed an order that names this device.",
  CardUsed: ({ device, cut_off, pending }) =>
    `The card of ${device} has cut it off from ${count(cut_off, "space")}, and ${pending} are pending.`,
  Devices: () => null,
  Enrolled: ({ person }) => `This device is enrolled as ${person}’s.`,
  Founded: () => null,
  InSpace: () => null,
  Membership: () => null,
  Rekeyed: () => null,
  Spaces: () => null,
  Summary: () => null,
};

/** @type {(it: api.org.InSpace) => string} */
export const waitWords = ({ why, admins, has_exceptions }) => {
  const asked = new Intl.ListFormat("en", { type: "disjunction" }).format(admins) || "an admin";
  const words = {
    "no-answer": `No answer yet from ${asked}.`,
    working: "It is under way.",
    "needs-word": `It waits under “Needs you” on ${asked}.`,
    "needs-kit": "It has no other admin, so someone must recover it with its kit.",
    unvouched: `Only a lost device vouches for ${asked}, so ask in person.`,
    detached: "It has left the organisation.",
  };
  return `${why ? words[why] : ""}${has_exceptions ? " There are exceptions, which its admins see." : ""}`;
};

/** @type {(it: api.org.Summary) => HTMLElement} */
export const summaryWords = ({ stage, spaces, outside, unnamed }) => {
  const gaps = [
    `any space that is not attached${outside === null ? "" : `: it had ${outside} when it last reported`}`,
    unnamed > 0 && `members who have not enrolled, in ${count(unnamed, "space")}`,
    "any space that it enters later by an unused invite, which only that space’s admins see",
  ].filter((it) => it !== false);
  const headline =
    spaces === 0
      ? "No attached space is known to have let it in."
      : `${STAGES[stage].name} in ${count(spaces, "attached space")}.`;
  return stack(
    note(STAGES[stage].tone, p(headline)),
    stage !== "Pending" && [warning("That leaves out:"), bullets(gaps)],
  );
};
