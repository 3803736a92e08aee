// How the spaces stand, and their upkeep.

import { baseName, count, size, span } from "../lib/format.js";
import { bullets, note, p, stack, warning } from "../parts/blocks.js";
import { CHORES, noticeWords } from "./people.js";
import { showRemembered } from "./revoke.js";
import { verdict } from "./verdict.js";

/** @import * as api from "#api" */
/** @import { Words } from "./replies.js" */

/** @type {(report: api.status.Report) => Node | string} */
const showReport = (report) => {
  const { name, text, tone } = verdict(report);
  const line = `${baseName(report.folder)}: ${name.toLowerCase()}. ${text}`;
  return tone === "good" ? line : warning(line);
};

/** @type {Words<api.status.Reply>} */
export const status = {
  Glanced: () => null,
  LinkOutgrown: (path) => warning(`The link to ${path} keeps its last version. Share it again to show the new one.`),
  MaySwap: () => "Keys in memory may be swapped to this device’s disk. Encrypt that, and its swap.",
  NoSpaces: () => null,
  Notices: ([folder, it]) =>
    note(
      "warn",
      p(folder),
      bullets([...it.devices.map(noticeWords), ...it.chores.map((chore) => CHORES[chore].join(". "))]),
    ),
  NotRunning: () => warning("Cranny is not syncing, so nothing is saved or fetched."),
  Offered: (folder) => `${folder} is new, from a paired device. It arrives after that one’s next sync.`,
  Remembered: showRemembered,
  SleepUnguarded: ({ why }) => `Keys stay in memory while this computer sleeps: ${why}.`,
  Status: showReport,
  Synced: showReport,
  Usage: () => null,
};

/** @type {(it: api.upkeep.HeldGarbage) => string} */
export const heldWords = ({ device, bytes }) =>
  `${size(bytes)} of old versions cannot be freed until ${device} syncs or is revoked.`;

/** @type {(rate: number | null) => string} */
const paceWords = (rate) => (rate ? `at up to ${size(rate)} a second` : "at full speed");

/** @type {Words<api.upkeep.Reply>} */
export const upkeep = {
  Checked: (it) =>
    stack(
      p(
        `Checked ${count(it.objects, "object")}: ${count(it.bad_copies, "bad copy", "bad copies")}, ${it.repaired} repaired.`,
      ),
      it.unchecked > 0 && warning(`${count(it.unchecked, "copy", "copies")} could not be checked.`),
      it.in_vault > 0 && p(`Only a keeper can check ${count(it.in_vault, "more object")}.`),
      it.records_lost > 0 && warning(`The stores have lost ${count(it.records_lost, "record")}.`),
      it.lapsed > 0 && p(`The content of ${count(it.lapsed, "version")} past the history period is gone.`),
      it.damaged.length > 0 && note("bad", p("These have no good copy:"), bullets(it.damaged)),
      it.other_issuers.length > 0 &&
        p(`The keys that ${it.other_issuers.join(", ")} handed out can be checked only there.`),
    ),
  Compacted: (it) =>
    stack(
      p(`Freed ${size(it.bytes_freed)}, and dropped ${count(it.versions_dropped, "old version")}.`),
      it.role !== "Admin" && p("Only an admin’s device frees anything."),
      bullets(it.held.map(heldWords)),
    ),
  Format: ({ folder, format, is_new, awaits_admin }) =>
    awaits_admin
      ? `${folder} has stored format ${format} until an admin’s device syncs with this version.`
      : `${folder} has stored format ${format}${is_new ? " now" : " already"}.`,
  Lending: ({ after }) =>
    after ? `This device vaults what is older than ${span(after.secs)}.` : "This device does not lend.",
  Limit: ({ up, down }) => `Files are sent ${paceWords(up)}, and fetched ${paceWords(down)}.`,
  Paused: ({ folder, is_paused }) =>
    `${baseName(folder)} is ${is_paused ? "paused. Your changes there are not saved until you resume" : "no longer paused"}.`,
  SavedAgain: (path) => `Saved again from this device: ${path}`,
};
