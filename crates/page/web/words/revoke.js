// Revocations, and what a person must do for one to hold.

import { baseName, deviceName, roleName } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { aside, bullets, p, prose, stack, warning } from "../parts/blocks.js";
import { STAGES } from "../parts/stages.js";
import { CHORES, enrolled, lastSeen } from "./people.js";

/** @import * as api from "#api" */

/** @type {import("./replies.js").Words<api.revoke.Reply>} */
export const revoke = {
  AlsoGoing: (leaver) => `This also revokes ${leaverWords(leaver)}.`,
  EntryStays: ([folder, it]) =>
    warning(`${deviceName(it)} has another entry, which stays in ${folder}: ${it.id.slice(0, 8)}.`),
  Going: (going) => showGoing(going),
  HeldUp: ({ folder, why }) => warning(prose(`Held up in ${folder}: ${why}.`)),
  Moved: ({ who }) => `${who} can no longer fetch again, or delete, what it had.`,
  NoSuchWitness: (name) => warning(`No device or invite is called ${name}.`),
  Reached: ({ who, stage }) => `${who}: ${STAGES[stage].name.toLowerCase()}. ${STAGES[stage].means}`,
  Refused: (it) => showRemembered(it),
  SavesStop: (folder) =>
    warning(
      `Saves in ${folder} wait until an admin’s device has changed the keys, which takes seconds if one is online. None is lost.`,
    ),
  SignpostOwed: (folder) => warning(`${folder}: ${CHORES.Signpost.join(". ")}`),
  SpaceReached: ([folder, stage]) => `${folder}: ${STAGES[stage].name.toLowerCase()}.`,
  Step: (step) => showStep(step),
  StillAwaited: ({ witness, why }) => warning(prose(`Not done without ${witness}: ${why}.`)),
  Uneven: () => null,
};

/** @type {Record<api.revoke.Matter, string>} */
export const MATTERS = {
  loans: "A thief may still get older files that only this keeper remembers having lent.",
  keys: "A thief may hide the new keys from that device, and read its new work.",
  "erased-saves": "A thief may still read saves whose records are gone.",
  invite: "A thief may answer that invite, and get the folder of whoever uses it.",
};

/** @type {(it: api.revoke.Remembered) => HTMLElement} */
export const showRemembered = ({ who, refusal }) =>
  warning(
    refusal
      ? prose(`${who} was not revoked: ${refusal}.`)
      : `Revoking ${who}: pending. It goes on when the stores can be reached.`,
  );

/** @type {(going: api.revoke.Going) => HTMLElement} */
export const showGoing = ({ leavers, unread, takes_unknown }) =>
  stack(
    p("This cannot be undone. It revokes:"),
    bullets([
      ...leavers.map(leaverWords),
      ...(unread ? [`whoever is called ${unread} in spaces that cannot be read now`] : []),
      ...(takes_unknown ? ["any device that those have let in, and that this one has not heard of"] : []),
    ]),
    leavers.some((it) => it.let_in_by) && aside("A later time keeps the devices that were let in before it."),
  );

/** @type {(leaver: api.revoke.Leaver) => string} */
const leaverWords = ({ device, folder, let_in_by }) => {
  const why = let_in_by ? `let in by ${let_in_by} ${enrolled(device)}` : `last seen ${lastSeen(device)}`;
  return `${deviceName(device)} (${device.id.slice(0, 8)}, ${roleName(device.role)}, ${why}) in ${baseName(folder)}`;
};

/** @type {(it: api.steps.Cancellation) => string} */
export const cancellationWords = ({ how, still_used_by }) => {
  const users = still_used_by.map((it) => it.folder).join(" and ");
  return users ? `replace it in ${users}, where it is still in use, and only then ${how}` : how;
};

/** @type {(step: api.steps.Step) => HTMLElement} */
export const showStep = (step) =>
  warning(
    prose(
      match(step, {
        Credential: credentialWords,
        LoginUntold: (folder) => `Until ${folder} has synced, revoking this device there does not wait for this key.`,
        RemovedStore: ({ url }) =>
          `Revocations still delete old keys from ${url}, and wait for it. Once it is wiped or gone for good, an admin must say so under Stores.`,
      }),
    ),
  );

/** @type {(it: api.steps.StrongCredential) => string} */
const credentialWords = ({ device, place, can_undelete, delays, remedy, cancellation }) => {
  const cancel = cancellationWords(cancellation);
  /** @type {string} */
  const cure = match(remedy, {
    Replace: (it) => `Make ${it.with}, have an admin replace the shared key under Stores, and then ${cancel}.`,
    Cancel: () => `Now ${cancel}. Cranny will notice, unless anyone can list the store, or read its deleted objects.`,
    CancelAndConfirm: () => `First ${cancel}. Then say so under Stores.`,
  });
  const power = can_undelete ? "bring back deleted objects" : "list objects";
  return `${device} can still ${power} on ${place.url}, so “${STAGES[delays].name}” waits for you. ${cure}`;
};
