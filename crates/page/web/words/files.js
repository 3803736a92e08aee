// Files, their past and their links.

import { baseName, count, moment } from "../lib/format.js";
import { aside, bullets, note, p, prose, stack, warning } from "../parts/blocks.js";
import { codeToSend } from "../parts/code.js";

/** @import * as api from "#api" */
/** @import { Words } from "./replies.js" */

/** @type {Record<api.past.Fate, string>} */
const FATES = {
  Standing: "it can be taken back",
  Undone: "taken back",
  BuiltOn: "someone has changed it since; look at its history",
  InDoubt: "dated before the loss, but first seen here after it",
  Unsigned: "in a colleague's name, but only by the lost admin's word; ask, or look at its history",
  Permanent: "the earlier version is no longer kept",
};

/** @type {(change: api.past.Change) => string} */
const deed = ({ before, after }) => {
  if (!after) return before ? `Deleted ${before}` : "Wrote a file and deleted it";
  if (!before) return `Wrote ${after}`;
  return before === after ? `Edited ${after}` : `Moved ${before} to ${after}`;
};

/** @type {(change: api.past.Change) => string} */
export const changeWords = (change) => `${deed(change)}, ${moment(change.claimed_at)} (${FATES[change.fate]})`;

/** @type {Words<api.files.Reply>} */
export const files = {
  BroughtBack: (it) => `Brought back ${count(it.files, "file")}.`,
  Confirmed: ({ deleted, overwritten }) =>
    `Deleted ${count(deleted, "file")}${overwritten ? ` and overwrote ${overwritten}` : ""} everywhere.`,
  Document: () => null,
  Evicted: ({ removed, kept }) => {
    const done = `Removed ${count(removed, "file")} from this device.`;
    return kept.length > 0
      ? note("warn", p(`${done} These stay, since they are not saved or cannot be removed:`), bullets(kept))
      : done;
  },
  Fetched: ({ path }) => `Fetched ${path}.`,
  Following: ({ typed }) => `${typed} is now kept on this device.`,
  Held: () => null,
  NothingAt: (path) => warning(`The space has nothing at ${path} so far.`),
  StaysRenamed: (path) => warning(`Still here, under a new name: ${path}`),
  StaysUnsynced: (path) => warning(`Still here, with what never synced: ${path}`),
};

/** @type {Words<api.past.Reply>} */
export const past = {
  Exposed: () => null,
  ExposureEnds: () =>
    aside(
      "A device states what it fetches before it does. Whoever used it before its revocation was done could have fetched more.",
    ),
  Ignored: (path) => warning(`The ignore rules leave ${path} out, so it changes only on other devices.`),
  InDoubt: (change) => `In doubt: ${changeWords(change)}`,
  LeftAlone: (change) => warning(`Left alone: ${changeWords(change)}`),
  LostEarlier: ({ device, lost, missed }) =>
    warning(
      `${device} was revoked as lost since ${moment(lost)}. The later time that you chose leaves out ${count(missed, "change")} that it made.`,
    ),
  NotCovered: (folder) => warning(`${folder} could not be read, and is not covered.`),
  NotRestored: ([path, why]) => warning(`Could not restore ${path}: `, prose(`${why.text}.`)),
  NotUndone: (folder) => warning(`Nothing was taken back in ${folder}.`),
  Removed: (path) => `Removed ${path}.`,
  Restored: (path) => `Restored ${path}.`,
  StillWrites: ({ device, folder }) => warning(`${device} can still write to ${folder}, until it is revoked.`),
  Unchanged: () => "Nothing had to change.",
  Undoing: ({ device, folder }) => `${device} in ${folder}:`,
  Version: () => null,
};

/** @type {Words<api.links.Reply>} */
export const links = {
  EarlierReleaseFollows: () =>
    warning(
      "An earlier release goes on showing its own edits through the links that it made, until an admin upgrades the space.",
    ),
  Ended: (path) => `No link opens ${path} now.`,
  Ending: () => "The link may still open until this has finished.",
  HiddenLeftOut: (paths) => warning(`The link leaves out what is hidden: ${paths.join(", ")}.`),
  EndWithStore: (paths) =>
    warning(`The links to these end with that store. Share them again afterwards: ${paths.join(", ")}.`),
  InnerLinksStay: () => warning("Other links, to what lies in it, stay."),
  Lost: ({ folder, paths }) =>
    warning(
      `In ${baseName(folder)}, these links end with the revocation or demotion of a device that knew them: ${paths.join(", ")}. Share them again, and send the new links.`,
    ),
  NoLink: ({ path }) => `${path} has no link.`,
  OneEnded: (path) => `That link to ${path} has ended.`,
  Opened: ({ outfile }) => `Fetched ${outfile}.`,
  OthersStay: () => "Another link to this file stays as it is.",
  Page: ({ url }) => url && `Links open on ${url}`,
  PageWritten: (file) => `Wrote ${file}.`,
  ShareAgain: (paths) =>
    warning(
      `Links for browsers stop working when the key that made them is cancelled. Share these again: ${paths.join(", ")}.`,
    ),
  Shared: ({ link, path, follows, credentials_for }) =>
    stack(
      p(
        `Anyone with this link can read ${follows ? `whatever is saved as ${path}, now and later` : `${path} as it is now`}.`,
      ),
      codeToSend(link),
      credentials_for.length > 0 &&
        warning(
          `The link holds this space’s own key for ${credentials_for.join(", ")}. That opens no other file, but its holder can fill that store, even after the link has ended.`,
        ),
      aside("They open it with the Cranny program. You can end it under Links."),
    ),
  SharedOnWeb: ({ link, path, files, expires, credential_for }) =>
    stack(
      p(
        `Until ${moment(expires)}, anyone with this link can read ${path}${files ? ` (${count(files, "file")})` : ""} as it is now.`,
      ),
      codeToSend(link),
      credential_for &&
        warning(`The link holds this space’s own key for ${credential_for}, so its holder can fill that store.`),
      aside("It opens in any browser, and is not shown again. You can end it sooner under Links."),
    ),
  SiteMatches: ({ url }) => `${url} has this release’s site.`,
  SiteServed: (url) => `The site is at ${url}`,
  Updated: ({ sharer }) => `${sharer} made this link earlier, and all who hold it now get this version.`,
};
