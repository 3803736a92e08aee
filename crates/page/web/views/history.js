// A file's kept versions.

import { baseName, join, moment, size } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { badge, button, longList, row } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { preview } from "./preview.js";

/** @type {(folder: string, path: string) => void} */
export const history = (folder, path) => {
  const file = join(folder, path);
  /** @type {(it: import("#api").past.Version, over: string[]) => HTMLElement} */
  const draw = (it, over) => {
    if (it.path === null) return row("close", moment(it.time), `Deleted by ${it.author}`);
    const restore = () =>
      task("Restoring", { Restore: { path: file, version: it.id, at: null, remove_newer: false, over } }).then(
        versions.reload,
      );
    return row(
      "clock",
      [moment(it.time), it.is_current && badge("Current", "good")],
      [it.author, it.size !== null && size(it.size), it.is_renamed && `as ${it.path}`].filter(Boolean).join(" · "),
      it.size !== null && button("View", () => preview(file, it.id)),
      !it.is_current && button("Restore", restore, { class: "for-writers" }),
    );
  };
  const versions = query(
    () => ({ History: { file, all: true } }),
    (replies) => {
      const all = only(only(replies, "Past"), "Version");
      const current = all.filter((it) => it.is_current).map((it) => it.id);
      return longList(all, (it) => draw(it, current));
    },
  );
  dialog(`History of ${baseName(path)}`, versions.element);
};
