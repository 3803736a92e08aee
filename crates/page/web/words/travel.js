// Taking spaces off this device.

import { count } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { bullets, note, p, stack, warning } from "../parts/blocks.js";
import { showFailure } from "./failure.js";

/** @import * as api from "#api" */

/** @type {Record<api.travel.KeysLeft, string>} */
const KEYS_LEFT = {
  Unrecorded:
    "No store took word that this device has left, so restoring a store’s backup could bring its keys back. Revoke it from another device.",
  Restorable:
    "Its stores can bring back deleted objects, so an older backup of this device can still open the space. If one may be in other hands, revoke this device and cancel the store’s key.",
  LeftToRevoker: "This device is being revoked. Older backups of it may open the space until it is cut off.",
  Unknown:
    "This device’s keys were gone already, so older backups of it may still open the space. Revoke it from another device.",
};

/** @type {Record<api.travel.Errand, string>} */
const ERRANDS = { Unshare: "the end of a link", Role: "a change of role", Store: "a change of store" };

/** @type {(obstacle: api.travel.Obstacle) => string} */
const obstacleWords = (obstacle) =>
  match(obstacle, {
    AnotherHome: () => "another Cranny on this computer syncs it now",
    HoldsSpace: (inner) => `it holds the space ${inner}. Remove that first`,
    NotMounted: (place) => `its drive is not mounted at ${place}. Mount it`,
    WasAway: () => "it was away when its space moved, and has not come back. Mount its drive",
  });

/** @type {import("./replies.js").Words<api.travel.Reply>} */
export const travel = {
  Abandoned: (folder) =>
    warning(`What is read back from this disk can open ${folder} until you revoke this device from another.`),
  EmptyFolderStays: (folder) => warning(`Still here: the empty folder ${folder}.`),
  ErrandDropped: ([folder, what]) =>
    warning(`This drops ${ERRANDS[what]} in ${folder}. Ask for it again on another device.`),
  Forgotten: (folder) => `${folder} is an ordinary folder now.`,
  HasLaterFiles: (folder) =>
    warning(`${folder} has files from after its space was shut. They stay, unless you go ahead despite any risk.`),
  KeysLeft: (why) => warning(KEYS_LEFT[why]),
  KeysStay: (why) => warning(`Its keys stay in the stores until it is revoked: ${why.message}.`),
  Namesakes: ({ folder, ids }) =>
    warning(
      `${folder} lists another device with this one’s names. If that was this one before it was set up anew, backups from then still open it, until an admin revokes ${ids.join(", ")}.`,
    ),
  NotCleared: ([folder, why]) => warning(`Cannot clear ${folder}: ${obstacleWords(why)}.`),
  NotEmptied: ({ folder, why }) => warning(`Cannot empty ${folder}: ${why}.`),
  NothingToRemove: () => "This device has no spaces, so there is nothing to remove.",
  Overridden: showFailure,
  Removed: ({ folder, removed, left }) =>
    stack(
      p(`Removed from ${folder}: ${count(removed, "file")}, its names and its keys.`),
      left.length > 0 && note("warn", p("Still here:"), bullets(left)),
    ),
  RevocationDropped: ({ folder, who }) => warning(`${who} is not revoked in ${folder}. Have an admin revoke it.`),
  RevocationUnfinished: ({ folder, who }) =>
    warning(`Revoking ${who} in ${folder} is not done. Have an admin revoke it.`),
  SignpostOwed: (folder) => warning(`The recovery kit of ${folder} may not work until an admin prints a signpost.`),
  Travelled: () =>
    note(
      "plain",
      p("Deleted files can often be read back from a disk that is not encrypted. Close this browser too."),
      p("To come back, pair with another of your devices, or ask an admin for an invite."),
    ),
  Unread: ({ folder, changes }) =>
    warning(
      `${folder} has ${count(changes, "saved change")} that no other device is known to have read. Until one has, a thief with any device’s keys could erase that from the stores.`,
    ),
};
