// Choosing a folder on this computer. A browser's own chooser does not tell the path.

import { baseName, join, parent } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { hasDirectories, live } from "../service/live.js";
import { actions, aside, button, longList, row } from "./blocks.js";
import { dialog } from "./dialog.js";
import { field, input } from "./form.js";
import { query } from "./query.js";

const home = () => live.about?.user_home ?? "/";

/**
 * A path as its user would say it.
 * @type {(path: string) => string}
 */
export const shortPath = (path) => (path.startsWith(`${home()}/`) ? `~${path.slice(home().length)}` : path);

/**
 * A message to show. A device with no directories has only the names of its spaces, and no place for them.
 * @type {<T>(message: T) => T}
 */
export const withSpaceNames = (message) => {
  /** @type {(key: string, value: unknown) => unknown} */
  const shorten = (_, it) => (typeof it === "string" && it.startsWith(`${home()}/`) ? it.slice(home().length + 1) : it);
  return hasDirectories() ? message : JSON.parse(JSON.stringify(message), shorten);
};

/** @type {(label: string, hint: string, initial?: string) => { element: HTMLElement, value: () => string }} */
export const folderField = (label, hint, initial = "") => {
  const typed = input({ value: initial, placeholder: "~/Newsroom", pattern: ".*\\S.*" });
  const value = () => {
    const path = typed.value.trim();
    return path.startsWith("/") ? path : join(home(), path.replace(/^~(\/|$)/, ""));
  };
  const browse = () =>
    choose((folder) => {
      typed.value = shortPath(folder);
    });
  return { element: field(label, typed, hint, button("Browse…", browse)), value };
};

/** @type {(onChoice: (folder: string) => void) => void} */
const choose = (onChoice) => {
  let folder = home();
  /** @type {(path: string) => void} */
  const enter = (path) => {
    folder = path || "/";
    listing.reload();
  };
  const take = () => {
    onChoice(folder);
    element.close();
  };
  const listing = query(
    () => ({ Subfolders: { folder } }),
    (replies) => {
      const shown = only(only(replies, "Desktop"), "Subfolders")
        .flat()
        .filter((it) => !baseName(`${it}`).startsWith(".") && typeof it === "string");
      return [
        aside(folder),
        longList(shown, (it) =>
          row(
            "folder",
            button(baseName(it), () => enter(it), { class: "name" }),
            null,
          ),
        ),
      ];
    },
  );
  const tools = actions(
    button("Up", () => enter(parent(folder))),
    button("Choose this folder", take, { class: "primary" }),
  );
  const element = dialog("Choose a folder", [listing.element, tools]);
};
