// Uploads and downloads, each with its slip in the tray.

import { host } from "../host.js";
import { fill, h } from "../lib/dom.js";
import { baseName, count, join, safe, sentence } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, bullets, button, prose } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { putQuestion } from "../parts/question.js";
import { Slip } from "../parts/tray.js";
import { BROKEN_OFF, call } from "../service/call.js";
import { read } from "../service/content.js";
import { noteUnsaved, refresh, thisDevice } from "../service/live.js";
import { advice } from "../words/advice.js";
import { BOTH_KEPT, UNCHECKED } from "../words/edits.js";
import { nextStep } from "../words/failure.js";
import { progressWords } from "../words/progress.js";

/** @import { Answer, Failure, Progress } from "#api" */
/** @typedef {{ path: string, file: File }} Chosen With its path in the space. */

/** @type {(failure: Failure) => HTMLElement} */
const trouble = (failure) => aside(prose(`${sentence(failure.message)} ${nextStep(failure)}`));

/**
 * A long name would push the tray's buttons out of sight.
 * @type {(name: string) => string}
 */
const clipped = (name) => name.replace(/^(.{30}).{2,}(.{20})$/su, "$1…$2");

/** @type {(files: Chosen[]) => string} */
const named = (files) => (files.length === 1 ? clipped(baseName(files[0].path)) : count(files.length, "file"));

/**
 * Each saved path accounts for one file: of several with that name, the first.
 * @type {(files: Chosen[], saved: string[]) => Chosen[]}
 */
const unsaved = (files, saved) => {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const name of saved.map((it) => it.normalize())) counts.set(name, (counts.get(name) ?? 0) + 1);
  return files.filter(({ path }) => {
    const unclaimed = counts.get(path.normalize()) ?? 0;
    counts.set(path.normalize(), unclaimed - 1);
    return unclaimed <= 0;
  });
};

/**
 * Saves files in a space. What the stores have not taken stays in the tray until the user gives it up.
 * @type {(folder: string, files: Chosen[], slip?: Slip, mayRepeat?: boolean) => Promise<void>}
 */
export const upload = async (folder, files, slip = new Slip(), mayRepeat = true) => {
  const stop = new AbortController();
  noteUnsaved(slip, folder);
  slip.begin(
    "up",
    `Saving ${named(files)}`,
    button("Cancel", () => stop.abort()),
  );
  const { saved, conflicts, refused, isChecked, failure } = await send(folder, files, slip, stop.signal);
  const left = unsaved(files, saved);
  if (conflicts.length > 0) warnOfConflicts(conflicts);
  await refresh();
  // A phone puts the page to sleep while its user chooses a file or takes a photo.
  if (failure === BROKEN_OFF && !stop.signal.aborted && mayRepeat && left.length > 0 && thisDevice())
    return upload(folder, left, slip, false);
  const unchecked = !isChecked && aside(stop.signal.aborted ? "Look at the Overview for any conflict." : UNCHECKED);
  if (left.length === 0) {
    if (conflicts.length > 0) return slip.remove();
    if (isChecked) return slip.succeed(`Saved ${named(files)}`);
    noteUnsaved(slip, null);
    return slip.show(
      "plain",
      "info",
      `Saved ${named(files)}`,
      unchecked,
      button("Dismiss", () => slip.remove()),
    );
  }
  const rest = saved.length > 0 && [aside(`${count(saved.length, "other is", "others are")} saved.`), unchecked];
  const dismiss = button(failure && !stop.signal.aborted ? "Give up" : "Dismiss", () => slip.remove());
  if (stop.signal.aborted) {
    noteUnsaved(slip, null);
    const doubt = aside("A file that was all but saved may still arrive.");
    return slip.show("plain", "close", `Cancelled saving ${named(left)}`, [rest, doubt], dismiss);
  }
  if (!failure) {
    noteUnsaved(slip, null);
    return slip.show("plain", "info", `Skipped ${named(left)}`, [bullets(refused), rest], dismiss);
  }
  const again = button("Try again", () => upload(folder, left, slip), { class: "primary" });
  const why = refused.length > 0 ? bullets(refused) : aside(prose(sentence(failure.message)));
  slip.show("bad", "alert", `Not saved: ${named(left)}`, [why, rest], dismiss, again);
};

/** @type {(paths: string[]) => void} */
const warnOfConflicts = (paths) => {
  const [slip, what] = [new Slip(), paths.length === 1 ? baseName(paths[0]) : count(paths.length, "file")];
  const dismiss = button("Dismiss", () => slip.remove());
  slip.show("warn", "alert", `Saved with a conflict: ${what}`, aside(BOTH_KEPT), dismiss);
};

/** @type {(folder: string, chosen: Chosen[], slip: Slip, signal: AbortSignal) => Promise<{ saved: string[], conflicts: string[], refused: string[], isChecked: boolean, failure: Failure | null }>} */
const send = async (folder, chosen, slip, signal) => {
  const [saved, conflicts, refused] = /** @type {string[][]} */ ([[], [], []]);
  let isChecked = false;
  const files = chosen.map(({ path, file }) => ({
    path: join(folder, path),
    size: file.size,
    modified: Math.max(Math.floor(file.lastModified / 1000), 0),
    over: null,
  }));
  const { failure } = await call(
    { Upload: { files } },
    {
      files: chosen.map((it) => it.file),
      signal,
      ask: askApart,
      onProgress: (progress) => showProgress(slip, progress),
      onReply: (reply) => {
        const edits = only([reply], "Edits");
        for (const { path, conflict } of only(edits, "Saved")) {
          saved.push(path);
          if (conflict) conflicts.push(path);
        }
        for (const it of only(edits, "Uploaded")) {
          conflicts.push(...it.conflicts);
          isChecked = it.is_complete;
        }
        for (const { path, why } of only(edits, "NotSaved"))
          refused.push(`${path}: ${advice(why)}`.split(baseName(path)).join(clipped(baseName(path))));
      },
    },
  );
  return { saved, conflicts, refused, isChecked, failure };
};

/** @type {(slip: Slip, progress: Progress) => void} */
const showProgress = (slip, progress) => {
  const activities = only([progress], "Space").map(([, activity]) => activity);
  const [it] = only(activities, "Transferring");
  if (it) slip.advance(it.bytes_done, it.bytes_total);
  else fill(slip.detail, prose(progressWords(progress)));
};

/** @type {NonNullable<import("../service/call.js").Options["ask"]>} */
const askApart = async (question) => {
  if ("File" in question) return "No";
  const place = h("div", { class: "stack question" });
  const element = dialog("Uploading", place);
  /** @type {Promise<Answer>} */
  const dismissed = new Promise((answer) => element.addEventListener("close", () => answer("No")));
  return Promise.race([putQuestion(question, place), dismissed]).finally(() => element.close());
};

/**
 * Hands a file, or a folder as a ZIP file, to the browser's downloads.
 * @type {(path: string, version: string | null, slip?: Slip) => Promise<void>}
 */
export const download = async (path, version, slip = new Slip()) => {
  const [stop, name] = [new AbortController(), baseName(path)];
  let total = 0;
  slip.begin(
    "down",
    `Downloading ${name}`,
    button("Cancel", () => stop.abort()),
  );
  const staying = new AbortController();
  addEventListener("beforeunload", (event) => event.preventDefault(), { signal: staying.signal });
  const failure = await read(
    { path, version },
    (it) => {
      total = it.size;
      return host.download(safe(it.name), it.is_zip ? null : it.size);
    },
    stop,
    (bytes) => slip.advance(bytes, total),
  );
  staying.abort();
  if (!stop.signal.aborted) return slip.succeed(`Downloaded ${name}. That copy is not protected.`);
  if (!failure || stop.signal.reason !== failure) return slip.remove();
  slip.show(
    "bad",
    "alert",
    `Not downloaded: ${name}`,
    trouble(failure),
    button("Dismiss", () => slip.remove()),
    button("Try again", () => download(path, version, slip)),
  );
};
