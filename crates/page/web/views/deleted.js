// Deleted files that can be brought back.

import { h } from "../lib/dom.js";
import { ago, join, safe, size } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { aside, badge, button, empty, longList, row, stack } from "../parts/blocks.js";
import { searchBox } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { whileShown } from "../service/live.js";
import { history, preview } from "./history.js";

const LIMIT = 1000;

/** @type {(folder: string) => HTMLElement} */
export const deleted = (folder) => {
  const search = searchBox("Search deleted files", () => listing.reload());
  /** @type {(it: import("#api").browse.Deleted) => HTMLElement} */
  const draw = (it) => {
    const path = join(folder, it.path);
    const restore = () =>
      task("Restoring", { Restore: { path, version: it.version, at: null, remove_newer: false, over: [] } }).then(
        listing.reload,
      );
    return row(
      "file",
      [
        button(it.path, () => preview(path, it.version), { class: "name" }),
        it.is_name_taken && badge("Its name is in use again"),
      ],
      `${size(it.size)} · deleted ${ago(it.time)} by ${it.by}`,
      it.is_name_taken
        ? button("History…", () => history(folder, it.path), { "aria-label": `History: ${safe(it.path)}` })
        : button("Restore", restore, { "aria-label": `Restore: ${safe(it.path)}` }),
    );
  };
  const listing = query(
    () => ({ ListDeleted: { folder, words: search.value, limit: LIMIT, all: true } }),
    (replies) => {
      const all = only(only(replies, "Browse"), "Deleted");
      if (all.length === 0 && search.value.trim())
        return empty("file", "Nothing found", "No deleted file’s path has all of those words.");
      if (all.length === 0)
        return empty("file", "No deleted files", "Whatever anyone deletes shows here, until its history ends.");
      return [
        longList(all, draw),
        only(only(replies, "Browse"), "More").length > 0 && aside("These are the latest. Search to find earlier ones."),
      ];
    },
  );
  whileShown(listing.element, listing.freshen);
  return stack(
    h("div", { class: "heading" }, aside("Restoring a file brings it back for everyone."), search),
    listing.element,
  );
};
