// Deleted files that can be brought back.

import { fill, h } from "../lib/dom.js";
import { ago, count, join, parent, safe, size } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, badge, button, empty, longList, p, row, spinner, stack } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { searchBox } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { call } from "../service/call.js";
import { whileShown } from "../service/live.js";
import { showFailure } from "../words/failure.js";
import { history } from "./history.js";
import { preview } from "./preview.js";

/** @typedef {import("#api").browse.Deleted} Deleted */

const LIMIT = 1000;
/** One person's deletions in a folder count as one if no longer pause parts them. */
const PAUSE_S_MAX = 60;

/** @type {(folder: string) => HTMLElement} */
export const deleted = (folder) => {
  const search = searchBox("Search deleted files", () => listing.reload());
  /** @type {(it: Deleted) => HTMLElement} */
  const draw = (it) => {
    const path = join(folder, it.path);
    const restore = () => task("Restoring", restoring(folder, it)).then(listing.reload);
    return row(
      "file",
      [
        button(it.path, () => preview(path, it.version), { class: "name" }),
        it.is_name_taken && badge("Its name is in use again"),
      ],
      `${size(it.size)} · deleted ${ago(it.time)} by ${it.by}`,
      it.is_name_taken
        ? button("History…", () => history(folder, it.path), { "aria-label": `History: ${safe(it.path)}` })
        : button("Restore", restore, { class: "for-writers", "aria-label": `Restore: ${safe(it.path)}` }),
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
        folders(folder, all, listing.reload),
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

/** @type {(folder: string, it: Deleted) => import("#api").Request} */
const restoring = (folder, { path, version }) => ({
  Restore: { path: join(folder, path), version, at: null, remove_newer: false, over: [] },
});

/**
 * A row for each folder from which several files went together.
 * @type {(folder: string, latestFirst: Deleted[], reload: () => unknown) => HTMLElement | false}
 */
const folders = (folder, latestFirst, reload) => {
  /** @type {Deleted[][]} */
  const runs = [];
  for (const it of latestFirst.filter((it) => !it.is_name_taken)) {
    const last = runs.at(-1)?.at(-1);
    if (last?.by === it.by && last.time - it.time <= PAUSE_S_MAX) runs.at(-1)?.push(it);
    else runs.push([it]);
  }
  const groups = runs
    .flatMap((run) => [...Map.groupBy(run, (it) => it.path.match(/^[^/]*\//)?.[0])])
    .flatMap(([top, files]) => (top && files.length > 1 ? [files] : []));
  /** @type {(files: Deleted[]) => HTMLElement} */
  const draw = (files) => {
    let name = parent(files[0].path);
    while (!files.every((it) => it.path.startsWith(`${name}/`))) name = parent(name);
    const restore = () => restoreAll(folder, name, files).then(reload);
    return row(
      "folder",
      name,
      `${count(files.length, "file")} · deleted ${ago(files[0].time)} by ${files[0].by}`,
      button("Restore all", restore, { class: "for-writers", "aria-label": `Restore all: ${safe(name)}` }),
    );
  };
  return groups.length > 0 && longList(groups, draw, 5);
};

/** @type {(folder: string, name: string, files: Deleted[]) => Promise<void>} */
const restoreAll = async (folder, name, files) => {
  const [state, stop] = [h("div", { class: "stack", role: "status" }), new AbortController()];
  const leave = button("Stop", () => element.close());
  const element = dialog(`Restoring ${name}`, [state, actions(leave)]);
  element.addEventListener("close", () => stop.abort());
  let [done, trouble] = [0, /** @type {HTMLElement | null} */ (null)];
  for (; done < files.length && !stop.signal.aborted; done++) {
    fill(state, spinner(`${done} of ${count(files.length, "file")}`));
    const { failure } = await call(restoring(folder, files[done]), { signal: stop.signal });
    trouble = failure && showFailure(failure);
    if (trouble) break;
  }
  fill(state, p(`Restored ${done} of ${count(files.length, "file")}.`), trouble);
  fill(leave, trouble ? "Close" : "OK");
};
