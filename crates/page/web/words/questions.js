// What needs a yes, or a secret.

import { count, deviceName, roleName, sentence, size } from "../lib/format.js";
import { match } from "../lib/variants.js";
import { bullets, warning } from "../parts/blocks.js";
import { KEEPER_PRICE } from "./keeper.js";
import { lastSeen } from "./people.js";
import { showGoing } from "./revoke.js";

/** @import { Confirmation, Secret } from "#api" */
/** @typedef {{ text: import("../lib/dom.js").Leaf[], yes: string, no?: string, isGrave?: boolean }} Asked */

/** @type {Record<Secret, string>} */
export const SECRETS = {
  ToUnlock: "Passphrase for this device",
  Present: "Present passphrase",
  New: "New passphrase (five or more random words)",
  NewAgain: "The same again",
  CheckInWords: "Your five check-in words",
};

/** @type {(yes: string, ...text: Asked["text"]) => Asked} */
const plain = (yes, ...text) => ({ text, yes });

/** @type {typeof plain} */
const grave = (yes, ...text) => ({ text, yes, isGrave: true });

/** @type {(what: Confirmation) => Asked} */
export const confirmation = (what) =>
  match(what, {
    AdminStays: (it) => ({
      ...plain(
        "It stays",
        `Does ${deviceName(it)} (${it.id.slice(0, 8)}, last seen ${lastSeen(it)}) stay? Revoke it if it is lost, or was ever revoked.`,
      ),
      no: "Revoke it",
    }),
    Adopt: (folder) => plain("Share all of it", `${folder} is not empty. Share all of it with everyone in the space?`),
    DeleteUnsynced: ({ folder, left }) => ({
      ...grave("Delete them", `These are left in ${folder}, and may be nowhere else:`, bullets(left)),
      no: "Keep them",
    }),
    EmptyVault: ({ bytes }) => plain("Move it", `This is the last keeper. Move ${size(bytes)} out of the vault?`),
    FetchAll: () => ({
      ...plain(
        "Download everything",
        "Download every file to this computer? On a borrowed one, do not: names are enough to revoke a device.",
      ),
      no: "Names only",
    }),
    FirstUseOfKit: ({ unheard }) => ({
      ...plain(
        "It is the first time",
        `${unheard} does not answer, and may be the only store that remembers an earlier recovery. Is this the first time that this kit is used?`,
      ),
      no: "Wait for that store",
    }),
    Forget: ({ folder, is_unchecked }) =>
      grave(
        "Stop syncing",
        `Stop syncing ${folder}? Its files stay.`,
        is_unchecked
          ? warning("Nothing has checked that anything but the recovery kit can let it back in.")
          : "Coming back takes a new invite.",
      ),
    GiveBack: ({ device, role, folders }) => ({
      ...plain(
        "Give it my spaces",
        `Spaces can also go from here to ${device}, as ${roleName(role)}:`,
        bullets([...folders, "every space that this device creates or joins later"]),
        `Is ${device} your own device, and should it get them?`,
      ),
      no: "Keep them here",
    }),
    Lend: () =>
      grave(
        "Make it a keeper",
        `${KEEPER_PRICE} Other devices open older files that they do not hold only while a keeper runs. If every keeper and the recovery kit are lost, so are those files.`,
      ),
    ListsNoMore: (url) =>
      grave(
        "It was narrowed",
        `${url} no longer lists for this device. If a proxy on this network is the cause, a yes makes revocations end too soon. Was its key narrowed at the store?`,
      ),
    MakeCard: () => ({
      ...plain("Make a card", "Some spaces stay on this device. Print a card that cuts it off if it is taken?"),
      no: "Not now",
    }),
    OutdateCards: () => grave("Go ahead", "Those cards must then be made again."),
    Pair: ({ device, offers }) =>
      plain(
        "It is mine, and the words match",
        `${device} will get these spaces, and every later one:`,
        bullets(
          offers.map(
            (it) =>
              `${it.folder} (${it.kept ? `it is in already, and stays ${roleName(it.kept)}` : roleName(it.role)})`,
          ),
        ),
        `Is ${device} your own device, and does it show exactly these words?`,
      ),
    RecoverWithout: ({ url, refuses }) =>
      grave(
        "It is gone for good",
        refuses ? `${url} refuses this device. It may only need another key.` : `${url} does not answer.`,
        "To go on without it cannot be undone. Is everything on it gone for good?",
      ),
    Remove: ({ files, first }) =>
      grave(
        "Delete them",
        `This deletes ${count(files, "file")} for everyone. They can be restored under Deleted.`,
        bullets(files > first.length ? [...first, `and ${count(files - first.length, "other")}`] : first),
      ),
    RemoveStore: (url) => grave("Move everything off it", `This space can never use ${url} again.`),
    Replace: ({ paths }) => ({
      ...grave("Replace", "The space has these already. History keeps what you replace.", bullets(paths)),
      no: "Keep what is there",
    }),
    ReplaceDevice: ({ damage }) =>
      grave("Replace it", sentence(damage), "If you replace it, your files stay, and you join each space again."),
    Revoke: (going) => grave("Revoke for good", showGoing(going)),
    SameWords: () => plain("The words match", "Does the new device show the same six words?"),
    StoreDestroyed: (url) =>
      grave("It is gone for good", `This cannot be undone. Is everything on ${url} gone for good?`),
    StoreWiped: (url) =>
      grave(
        "It was wiped",
        `With that key, ${url} shows nothing of the space. If the space lies in another user’s folder there, a yes makes revocations miss it. Was the store wiped, with nothing of it left?`,
      ),
    StrongLogin: () =>
      grave(
        "Use it all the same",
        "This key can list or undelete, so revoking this device will wait until you have cancelled the key.",
      ),
    Travel: ({ folders, is_unchecked }) =>
      grave(
        "Remove them",
        "This removes from this device, and from no other:",
        bullets(folders),
        is_unchecked &&
          warning("Nothing has checked that the stores still hold the files, or that you can get back in."),
      ),
    Undo: ({ changes, device, folder }) =>
      grave("Take them back", `Take back ${count(changes, "change")} that ${device} made in ${folder}?`),
    OrderOut: ({ who, is_person }) =>
      grave(
        "Revoke for good",
        `This asks every attached space to revoke ${who}${is_person ? ", with every device," : ""} and cannot be undone.`,
      ),
    UseCards: (devices) =>
      grave("Revoke for good", "This revokes in every space, and cannot be undone:", bullets(devices)),
  });
