// Roles, and the devices that the user should look at.

import { ago, count, deviceName, roleName } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { prose, warning } from "../parts/blocks.js";

/** @import * as api from "#api" */

/** @type {import("./replies.js").Words<api.people.Reply>} */
export const people = {
  LinksEnded: (links) =>
    warning(`This ends ${count(links, "link")} whose keys a demoted admin knew. Share again what is still needed.`),
  LinksEnding: (links) =>
    warning(
      `${count(links, "link")} whose keys a demoted admin knew may still open, until the sharer or an admin syncs.`,
    ),
  RoleSet: ({ device, role }) => `${device} is now ${roleName(role)}.`,
  Roster: () => null,
  RosterUnknown: ([folder, why]) => warning(prose(`Who is in ${folder} is not known: ${why.message}.`)),
};

/** @type {(rosters: api.people.Roster[]) => HTMLElement | false} */
export const doubtOf = (rosters) =>
  rosters.some((it) => it.may_be_old) && warning("The stores have not answered, so this list may be out of date.");

/**
 * When a device was let in. A thief can choose the claimed time, so it never stands alone.
 * @type {(device: api.people.Device) => string}
 */
export const enrolled = (device) => byBothClocks(device.enrolled_at, device.claimed_enrolled_at);

/** @type {(seenAt: number, claimedAt: number | null) => string} */
const byBothClocks = (seenAt, claimedAt) => {
  const [seen, claimed] = [ago(seenAt), ago(Math.min(claimedAt ?? seenAt, seenAt))];
  return seen === claimed ? seen : `${claimed} by its own account, first seen here ${seen}`;
};

/**
 * When a device last wrote a record. This one may have read that much later.
 * @type {(device: api.people.Device) => string}
 */
export const lastSeen = (device) =>
  device.active_at ? byBothClocks(device.active_at, device.claimed_active_at) : enrolled(device);

/** @type {(notice: api.people.Notice) => string} */
export const noticeWords = ({ device, cause }) => {
  const name = `${deviceName(device)} (${roleName(device.role)})`;
  return match(cause, {
    LetInBy: (sponsor) => `New device: ${sponsor} let in ${name} ${enrolled(device)}.`,
    Recovered: () => `The recovery kit was used: it let in ${name} ${enrolled(device)}.`,
    RevokedBefore: (witness) => `${witness} knows ${name} as revoked, and it is still in this space.`,
    RevokedFrom: (folder) => `${name} is revoked from ${folder}, and is still in this space.`,
    Unchecked: (what) => `The lost ${deviceName(device)} ${what}.`,
    Unconfirmed: () => `${name} is from before the recovery, and you have not said that it stays.`,
    Undated: (lost) => `${lost} let in ${name} ${enrolled(device)}, by a date that its thief can forge.`,
  });
};

/** @type {Record<api.people.Chore, [string, string]>} */
export const CHORES = {
  Kit: [
    "You may have no recovery kit",
    "Its showing was broken off. Test your copy. With none, stop syncing this folder and make the space anew.",
  ],
  Signpost: [
    "The recovery kit may no longer work",
    "The stores have changed. Print a new signpost, which tells the kit where they are, and keep the two together.",
  ],
  OldCopies: [
    "This disk can still open the space without the passphrase",
    "A sync with every store up ends that, once any earlier entry of this device is revoked.",
  ],
  TemporaryKey: [
    "A store’s key is a temporary one",
    "Syncing stops when it expires. Have an admin replace it under Stores.",
  ],
};
