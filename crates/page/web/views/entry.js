// One file or folder in a listing, and what can be done with it.

import { h } from "../lib/dom.js";
import { baseName, join, moment, safe, size } from "../lib/format.js";
import { href, route } from "../lib/route.js";
import { badge, button, row } from "../parts/blocks.js";
import { menu } from "../parts/dialog.js";
import { icon } from "../parts/icons.js";
import { task } from "../parts/task.js";
import { hasDirectories } from "../service/live.js";
import { edit } from "./editor.js";
import { history } from "./history.js";
import { share } from "./links.js";
import { pictureType, preview } from "./preview.js";
import { move, remove, rename } from "./rearrange.js";
import { download } from "./transfers.js";

/** @import { Request, browse } from "#api" */
/** @import { Choice } from "../parts/dialog.js" */

/** A wide screen has these in the row too. */
const IN_ROW = ["History", "Share", "Free up", "Fetch", "Keep here"];

/** @type {(folder: string, entry: browse.Entry, name: string, reload: () => unknown) => HTMLElement} */
export const entryRow = (folder, entry, name, reload) => {
  const [{ path, file, is_here }, all] = [entry, choices(folder, entry, reload)];
  /** @type {(choice: Choice) => HTMLElement} */
  const tool = ([, label, click, whom = ""]) =>
    button(label, click, { class: `quiet when-wide ${whom}`, "aria-label": `${label}: ${safe(name)}` });
  const tools = [
    ...all.filter(([, label]) => IN_ROW.includes(label) || (label === "Download" && !hasDirectories())).map(tool),
    button(icon("more"), () => menu(baseName(path), all), { class: "quiet", "aria-label": `More: ${safe(name)}` }),
  ];
  const isAway = hasDirectories() && !is_here;
  if (!file) {
    const link = h("a", { class: "name", href: href("files", route().space, path) }, name);
    return row("folder", [link, isAway && badge("Not kept here")], null, tools);
  }
  return row(
    pictureType(path) ? "picture" : "file",
    [
      button(name, () => open(folder, path), { class: "name" }),
      file.is_conflict_copy && badge("Conflict", "warn"),
      isAway && badge("Not fetched"),
    ],
    `${size(file.size)} · ${moment(file.modified)}`,
    tools,
  );
};

/** @type {(folder: string, path: string) => void} */
const open = (folder, path) =>
  preview(join(folder, path), null, ({ text, version }, close) => {
    const begin = () => {
      close();
      edit({ folder, path, version, text: text ?? "" });
    };
    return text !== null && button("Edit", begin, { class: "for-writers" });
  });

/** @type {(folder: string, entry: browse.Entry, reload: () => unknown) => Choice[]} */
const choices = (folder, entry, reload) => {
  const [{ path, file, is_here }, full] = [entry, join(folder, entry.path)];
  /** @type {(label: string, title: string, request: Request) => Choice} */
  const keeping = (label, title, request) => ["laptop", label, () => task(title, request).then(reload)];
  const fetch = file
    ? keeping("Fetch", "Fetching", { Get: { file: full } })
    : keeping("Keep here", "Fetching", { Follow: { path: full } });
  /** @type {Array<Choice | false | null>} */
  const all = [
    ["down", "Download", () => download(full, file?.version ?? null)],
    file && ["clock", "History", () => history(folder, path)],
    ["link", "Share", () => share(folder, path, file?.version ?? null), "for-writers"],
    hasDirectories() &&
      (is_here ? keeping("Free up", "Removing the copy from this device", { Evict: { path: full } }) : fetch),
    ["pen", "Rename", () => rename(folder, entry), "for-writers"],
    ["folder", "Move", () => move(folder, entry), "for-writers"],
    ["bin", "Delete", () => remove(folder, entry), "for-writers"],
  ];
  return all.filter((it) => it !== false && it !== null);
};
