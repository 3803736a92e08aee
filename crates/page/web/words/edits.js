// Changes that are made on the page itself.

import { count } from "../lib/format.js";
import { bullets, stack, warning } from "../parts/blocks.js";

/** @typedef {import("#api").edits.Aftermath} Aftermath */

export const BOTH_KEPT = "Both versions are kept: compare them on the Overview.";
export const UNCHECKED =
  "The stores did not answer afterwards, so it may have met a colleague’s change. Look again later.";

/** @type {(paths: string[], words: (what: string) => string) => HTMLElement | false} */
const warnOf = (paths, words) =>
  paths.length > 0 &&
  stack(
    warning(words(paths.length === 1 ? paths[0] : count(paths.length, "file"))),
    paths.length > 1 && bullets(paths),
  );

/**
 * What to say in place of a plain success, if anything.
 * @type {(verb: string, aftermath: Aftermath) => HTMLElement | null}
 */
const showAftermath = (verb, { conflicts, stayed, is_complete }) => {
  const warnings = [
    warnOf(conflicts, (what) => `${verb} with a conflict: ${what}. ${BOTH_KEPT}`),
    warnOf(stayed, (what) => `Still there: ${what}. What was changed or added meanwhile is not ${verb.toLowerCase()}.`),
    !is_complete && warning(`Your change is saved. ${UNCHECKED}`),
  ];
  return warnings.some(Boolean) ? stack(warnings) : null;
};

/** @type {import("./replies.js").Words<import("#api").edits.Reply>} */
export const edits = {
  Bytes: () => null,
  Downloading: () => null,
  MadeFolder: (path) => `Made ${path}.`,
  Moved: ({ from, to, aftermath }) => showAftermath("Moved", aftermath) ?? `Moved ${from} to ${to}.`,
  NotSaved: ({ path, why }) => warning(`${path} is not saved: ${why}.`),
  Removed: ({ files, aftermath }) =>
    showAftermath("Deleted", aftermath) ?? (files > 0 ? `Deleted ${count(files, "file")}.` : "Deleted the folder."),
  Saved: ({ path, conflict }) =>
    conflict ? warning(`Saved with a conflict: ${path}. ${BOTH_KEPT}`) : `Saved ${path}.`,
  Uploaded: (aftermath) => showAftermath("Saved", aftermath),
};
