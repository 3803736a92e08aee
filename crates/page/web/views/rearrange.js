// Renaming, moving and deleting. Each acts only on the version that its user saw.

import { baseName, join, parent } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, button, longList, row } from "../parts/blocks.js";
import { dialog, formDialog } from "../parts/dialog.js";
import { field, input, NAME } from "../parts/form.js";
import { query } from "../parts/query.js";
import { task } from "../parts/task.js";
import { noteUnsaved } from "../service/live.js";

/** @import { Request, browse, edits } from "#api" */

const CHILDREN_AT_ONCE = 2000;

/**
 * A task that changes a space, and counts as unsaved work until it ends.
 * @type {(folder: string, title: string, request: Request, options?: import("../parts/task.js").Options) => Promise<boolean>}
 */
export const change = (folder, title, request, options) => {
  const work = {};
  noteUnsaved(work, folder);
  return task(title, request, { ...options, onEnd: () => noteUnsaved(work, null) }).finally(() =>
    noteUnsaved(work, null),
  );
};

/** @type {(folder: string, entry: browse.Entry) => edits.Seen} */
const seen = (folder, { path, file }) => ({ path: join(folder, path), version: file?.version ?? null });

/** @type {(folder: string, entry: browse.Entry) => void} */
export const rename = (folder, entry) => {
  const old = baseName(entry.path);
  const name = input({ ...NAME, maxlength: 255, value: old });
  formDialog(`Rename ${old}`, field("New name", name), "Rename", async () => {
    const to = join(folder, join(parent(entry.path), name.value.trim()));
    return name.value === old || change(folder, "Renaming", { Move: { from: seen(folder, entry), to } });
  });
  name.setSelectionRange(0, entry.file && old.lastIndexOf(".") > 0 ? old.lastIndexOf(".") : old.length);
};

/** @type {(folder: string, entry: browse.Entry) => void} */
export const move = (folder, entry) => {
  let within = parent(entry.path);
  /** @type {(path: string) => void} */
  const enter = (path) => {
    within = path;
    listing.reload();
  };
  /** @type {(path: string) => HTMLElement} */
  const folderRow = (path) =>
    row(
      "folder",
      button(baseName(path), () => enter(path), { class: "name" }),
      null,
    );
  /** @type {(replies: browse.Reply[], into: string) => import("../lib/dom.js").Child} */
  const draw = (replies, into) => {
    const folders = only(replies, "Entry").filter((it) => !it.file && it.path !== entry.path);
    const Move = { from: seen(folder, entry), to: join(folder, join(into, baseName(entry.path))) };
    const take = async () => (await change(folder, "Moving", { Move })) && element.close();
    return [
      aside(join(baseName(folder), into)),
      longList(folders, (it) => folderRow(it.path)),
      only(replies, "More").length > 0 && aside("This folder is very large, and may hold more folders than these."),
      actions(
        into && button("Up", () => enter(parent(into))),
        button("Move it here", take, { class: "primary", disabled: into === parent(entry.path) }),
      ),
    ];
  };
  const listing = query(
    () => ({ Children: { folder: join(folder, within), after: null, limit: CHILDREN_AT_ONCE } }),
    (replies) => draw(only(replies, "Browse"), within),
  );
  const element = dialog(`Move ${baseName(entry.path)}`, listing.element);
};

/** @type {(folder: string, entry: browse.Entry) => Promise<unknown>} */
export const remove = async (folder, entry) => {
  const go = () => change(folder, "Deleting", { Remove: { paths: [seen(folder, entry)] } });
  // The service asks about a folder's files, once it has counted them.
  if (!entry.file) return go();
  const text = aside("It goes for everyone, and can be restored under Deleted.");
  return formDialog(`Delete ${baseName(entry.path)}?`, text, "Delete", go, "danger");
};
