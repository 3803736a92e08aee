// Setting a device up, and the ways into a space.

import { h } from "../lib/dom.js";
import { count, roleName, span } from "../lib/format.js";
import { aside, p, prose, stack, warning } from "../parts/blocks.js";
import { codeToKeep, codeToSend, linkToScan } from "../parts/code.js";

/** @import * as api from "#api" */
/** @import { Words } from "./replies.js" */

/** @type {Words<api.device.Reply>} */
export const device = {
  Locked: () => null,
  Named: (it) => `This device is ${it.member}/${it.device}.`,
  OldCopiesOpen: (folder) => warning(`What is read back from this disk can still open ${folder}.`),
  Passphrase: ({ is_set }) =>
    is_set
      ? p("The passphrase is set. If you forget it, this device must start anew and join again.")
      : "This device has no passphrase now.",
  Unasked: () => null,
  Unlocked: () => null,
};

/** @type {Words<api.spaces.Reply>} */
export const spaces = {
  AdminsNotCutOff: (why) => warning(prose(`They are not cut off: ${why.message}. Revoke each of them.`)),
  Attached: (folder) => `${folder} is in step again.`,
  CarryingOnRevocation: () =>
    "This device cannot call every revocation done yet, and carries on with that. You need not wait.",
  Created: (folder) => `${folder} is now a space.`,
  EarlierSignpost: () =>
    warning(
      "The stores have no trace of the latest signpost, so the kit starts from an earlier one. If they went back to a backup, later changes may be missing.",
    ),
  EarlierTryRevoked: () => "An earlier recovery on this device was stopped. The entry that it left is being revoked.",
  Joined: ({ folder, role }) => `${folder} has joined the space (${roleName(role)}).`,
  Kit: (code) =>
    codeToKeep(
      code,
      "recovery kit",
      p(
        "It restores the space if every device is lost, and whoever holds it can read everything. Keep it on paper, away from this device. ",
        h("strong", {}, "It is not shown again."),
      ),
    ),
  KitFile: (path) => `Its recovery kit is in ${path}.`,
  KitHandedOver: () => null,
  KitWorks: ({ folder, needs_login }) =>
    needs_login
      ? warning(`The kit would restore ${folder ?? "its space"}, but not by itself.`)
      : p(`The kit works, and would restore ${folder ?? "its space"}.`),
  Namesake: (name) =>
    warning(
      `Someone else here is called ${name} too. Devices that were invited apart count as different people’s, and cannot revoke each other. Add your own by pairing.`,
    ),
  NothingFetchesYet: () => warning("Cranny is not syncing, so nothing is fetched yet."),
  NothingSavesYet: () => warning("Cranny is not syncing, so nothing is saved yet."),
  OtherAdmins: () =>
    "The space has other admins. If its stores went back to a backup, they may have forgotten that one was revoked.",
  Recovered: ({ folder, is_whole }) =>
    (is_whole ? p : warning)(
      `${folder} is ${is_whole ? "restored" : "not fully restored yet"}, and this device is an admin. Any old device that is not revoked is still in it: revoke those that are lost. If one was stolen, its thief may have erased the last saves of any device, and nothing here would show that. Keep the old devices’ folders until you have compared them with this one.`,
    ),
  Signpost: ({ code, is_owed }) =>
    codeToKeep(
      code,
      "signpost",
      is_owed && warning("The recovery kit needs this signpost from now on."),
      p("Keep it with the kit. To recover, enter it after the kit."),
    ),
};

/** @type {Words<api.invites.Reply>} */
export const invites = {
  Cancelled: ({ id, by, effect }) =>
    ({
      Ended: `The invite ${id} has ended.`,
      EndsAtMakersSync: warning(`The invite ${id} ends when ${by} next syncs.`),
      NotAwaited: warning(
        `The revocation of ${by} no longer waits for the invite ${id}. Its thief can still answer that, so tell its holder not to use it.`,
      ),
    })[effect],
  HeldUp: ({ by, why }) =>
    warning(
      `The new device must wait until this one can read its other space ${by}, which may have revoked it: ${why}. Mend that, or leave that space if it is gone for good.`,
    ),
  Invited: (it) =>
    stack(
      p(`This lets in one device (${roleName(it.role)}) within ${span(it.valid_for.secs)}. Send it privately.`),
      it.code.includes("#") ? linkToScan(it.code) : codeToSend(it.code),
      p(`Under People it is listed as ${it.id}.`),
      aside(
        it.code.includes("#") ? "They open it, and press Join." : "They choose “Join with an invite”.",
        " Cranny must be open and online here to let them in",
        it.needs_an_admin && ", and so must an admin’s",
        ".",
      ),
      it.is_admin_unasked && warning("Keep admin rights off a device that travels."),
    ),
  ShutsBrowsersOut: ({ url, why }) =>
    warning(prose(`A browser cannot use ${url}, so it may fail to open or save some files. ${why}`)),
  Unused: () => null,
};

/** @type {Words<api.pairing.Reply>} */
export const pairing = {
  Code: (code) =>
    code.includes("#")
      ? stack(p("Scan or open this on the new device."), linkToScan(code))
      : stack(p("On the new device, choose “Bring my spaces”, and enter this code."), codeToSend(code)),
  Joined: ({ folder, role }) => `Joined ${folder} (${roleName(role)}).`,
  NoAdmin: (name) =>
    `It is no admin, which is safer for a device that travels. If ${name} is the one that stays behind, change its role under People.`,
  Paired: ({ device, gives }) =>
    `Paired with ${device}. ${gives ? "Later spaces go both ways." : "No space goes from here to it."}`,
  RoleKept: ({ device, folder, role }) =>
    warning(`${device} is still ${roleName(role)} in ${folder}. Change that under People.`),
  Welcomed: ({ device, spaces, role }) =>
    `Paired with ${device}, which joined ${count(spaces, "space")} (${roleName(role)}).`,
  Words: ({ words, is_confirmed_here }) =>
    stack(
      h("p", { class: "words" }, words),
      !is_confirmed_here &&
        p(
          "Confirm on the other device, only if it shows exactly these words. If it is no longer waiting, this code is spent: start again there.",
        ),
    ),
};
