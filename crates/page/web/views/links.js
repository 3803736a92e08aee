// Links to single files, for people outside a space.

import { baseName, join } from "../lib/format.js";
import { badge, button, empty, longList, p, row } from "../parts/blocks.js";
import { formDialog } from "../parts/dialog.js";
import { tick } from "../parts/form.js";
import { task } from "../parts/task.js";
import { detailsOf, watch } from "../service/live.js";

/** @import * as api from "#api" */

/** @type {(folder: string, path: string) => void} */
export const share = (folder, path) => {
  const follow = tick("Show later edits too");
  formDialog(
    `Share ${baseName(path)}`,
    [p("Anyone who has the link can read this one file, until you end it."), follow.element],
    "Make the link",
    () => task("Sharing", { Share: { file: join(folder, path), follow: follow.box.checked, redundant: false } }),
  );
};

/** @type {(folder: string) => HTMLElement} */
export const links = (folder) =>
  watch(
    () => detailsOf(folder)?.links,
    (all) => {
      if (!all) return empty("link", "Not known yet", "Links show here while the space is open.");
      return all.length > 0
        ? longList(all, (it) => linkRow(folder, it))
        : empty("link", "No links", "To let an outsider read one file, choose Share under Files.");
    },
  );

/** @type {(folder: string, link: api.links.Link) => HTMLElement} */
const linkRow = (folder, { path, is_ending, follows, showing }) => {
  const file = join(folder, path);
  /** @type {Record<api.links.Showing, string>} */
  const shows = {
    Present: follows ? "Shows whatever is saved there." : "Shows the file as it is now.",
    Earlier: "The file has changed since it was shared.",
    LastWhole: "Shows it as it was when its program last closed it.",
    Nothing: follows
      ? "No file now. It will show the next that is saved there."
      : "Stopped, since the file is deleted.",
    Unknown: "",
  };
  return row(
    "link",
    [path, is_ending && badge("Being ended; it may still open", "warn")],
    shows[showing],
    showing === "Earlier" &&
      !is_ending &&
      button("Update", () => task("Sharing", { Share: { file, follow: follows, redundant: false } })),
    button("End the link", () => task("Ending the link", { Unshare: { file } })),
  );
};
