// What needs the user in a space, and what waits.

import { count, sentence, size } from "../lib/format.js";
import { go } from "../lib/route.js";
import { only } from "../lib/variants.js";
import { actions, button, longList, p, prose, row, section } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { query } from "../parts/query.js";
import { STAGES } from "../parts/stages.js";
import { task } from "../parts/task.js";
import { detailsOf, hasDirectories, watch } from "../service/live.js";
import { CHORES, noticeWords } from "../words/people.js";
import { compare } from "./conflict.js";
import { history } from "./history.js";
import { heldOrder } from "./org.js";
import { testKit } from "./settings.js";

/** @import { status } from "#api" */

const ROWS_AT_ONCE = 6;

/** @type {(folder: string) => HTMLElement} */
export const attention = (folder) =>
  watch(
    () => {
      const details = detailsOf(folder);
      return details && { ...details, transfer: null, moving: null, stores: [] };
    },
    (it) =>
      it && [group("Needs you", questions(folder, it)), group("Waiting", waits(it)), group("Warnings", warnings(it))],
  );

/**
 * How many things need the user in a space.
 * @type {(folder: string) => number}
 */
export const needs = (folder) => {
  const details = detailsOf(folder);
  return details ? questions(folder, details).filter(Boolean).length : 0;
};

/** @type {(title: string, rows: Array<HTMLElement | false>) => HTMLElement | false} */
const group = (title, rows) => {
  const present = rows.filter((it) => it !== false);
  return (
    present.length > 0 &&
    section(
      title,
      null,
      longList(present, (it) => it, ROWS_AT_ONCE),
    )
  );
};

/** @type {(folder: string, it: status.Details) => Array<HTMLElement | false>} */
const questions = (folder, it) => {
  const held = it.held_deletions + it.held_overwrites;
  return [
    ...it.revocations
      .filter(({ stage }) => stage !== "Done")
      .map(({ device, stage, waiting_for }) =>
        row(
          "alert",
          `Revoking ${device}: ${STAGES[stage].name.toLowerCase()}`,
          waiting_for && prose(`Waiting for ${waiting_for}.`),
          button("Follow", () => go("taken")),
        ),
      ),
    ...(it.attached?.held ?? []).map((order) => heldOrder(folder, order)),
    held > 0 &&
      row(
        "alert",
        `${count(held, "change is", "changes are")} held back`,
        "They may be an accident, so nobody else gets them until you say.",
        button("Review…", () => reviewHeld(folder)),
      ),
    it.notices.devices.length > 0 &&
      row(
        "shield",
        `${count(it.notices.devices.length, "device")} to look at`,
        noticeWords(it.notices.devices[0]),
        button("Review…", () => reviewDevices(folder, it)),
      ),
    ...it.notices.chores.map((chore) =>
      row(
        "key",
        ...CHORES[chore],
        chore === "Kit" && [
          button("Test my copy…", () => testKit(folder)),
          button("I have none…", () => task("Stop syncing", { Forget: { folder, force: true } })),
        ],
        chore === "Signpost" &&
          hasDirectories() &&
          button("Print a signpost…", () => task("Signpost", { Signpost: { folder } })),
      ),
    ),
    it.vault.needs_kit &&
      row(
        "alert",
        "No keeper is left",
        "Older files open again once an admin’s device becomes one, with the recovery kit.",
      ),
    it.unread_bytes > 0 &&
      row(
        "info",
        `${size(it.unread_bytes)} of files look unchanged, and were not read`,
        "This disk can hide an edit that keeps a file’s size and time.",
        button("Read them all", () => task("Reading every file", { SyncOnce: { folder, verify: true } })),
      ),
    ...it.conflicts.map(({ path, other, author, reason }) =>
      other
        ? row(
            "alert",
            `Two versions of ${other}`,
            `${author ?? "Someone"} changed it at the same time as another. Both were kept.`,
            button("Compare…", () => compare(folder, other, path)),
          )
        : row(
            "alert",
            path,
            sentence(reason.text),
            button("History…", () => history(folder, path)),
          ),
    ),
    ...it.skipped.map(([path, why]) => row("alert", `Not synced: ${path}`, prose(sentence(why.text)))),
  ];
};

/** @type {(it: status.Details) => HTMLElement[]} */
const warnings = (it) =>
  [...new Set([...it.space_warnings, ...it.folder_warnings])].map((text) => row("alert", prose(sentence(text)), null));

/** @type {(it: status.Details) => HTMLElement[]} */
const waits = (it) => {
  const reasons = new Map(it.waiting);
  return [
    ...it.joining.map((name) =>
      row("laptop", `${name} is joining`, "An admin’s device lets it in when it is next online."),
    ),
    ...it.waiting.map(([path, why]) => row("clock", path, prose(sentence(why.text)))),
    ...it.queued_paths
      .filter((path) => !reasons.has(path))
      .map((path) => row("clock", path, "Only on this device so far.")),
  ];
};

/** @type {(folder: string, it: status.Details) => void} */
const reviewDevices = (folder, { notices }) => {
  let shown = notices.devices;
  const accept = async () =>
    (await task("Noting that", { Devices: { folder, checked: true, shown, is_hasty: false } })) && element.close();
  const revoke = () => {
    element.close();
    go("taken");
  };
  const element = dialog("Do these belong here?", [
    watch(
      () => detailsOf(folder)?.notices ?? notices,
      (it) => {
        shown = it.devices;
        return longList(shown, (notice) => row("laptop", noticeWords(notice), null));
      },
    ),
    actions(button("Revoke one…", revoke), button("They all belong", accept, { class: "primary" })),
  ]);
};

/** @type {(folder: string) => void} */
const reviewHeld = (folder) => {
  /** @type {(title: string, verdict: import("#api").files.Verdict, digest: string) => Promise<unknown>} */
  const settle = async (title, verdict, digest) =>
    (await task(title, { Deletions: { folder, verdict, shown: null, digest } })) ? element.close() : held.reload();
  const held = query(
    () => ({ Deletions: { folder, verdict: null, shown: null, digest: null } }),
    (replies) =>
      only(only(replies, "Files"), "Held").map(({ deletions, overwrites, holds, digest }) => [
        p(`${count(deletions, "deleted file")} and ${count(overwrites, "overwritten file")} wait for your word.`),
        longList(holds, (it) => row("file", it.path, prose(sentence(it.reason.text))), ROWS_AT_ONCE),
        actions(
          button("I meant it, for everyone", () => settle("Confirming", "Confirm", digest), {
            class: "danger",
          }),
          button("Bring them back", () => settle("Bringing them back", "Undo", digest), {
            class: "primary",
          }),
        ),
      ]),
  );
  const element = dialog("Held changes", held.element);
};
