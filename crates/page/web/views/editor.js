// Writing a text file. An edit that is not saved waits in the tray, whatever has closed its dialog.

import { h } from "../lib/dom.js";
import { baseName, join } from "../lib/format.js";
import { withLineEnds } from "../lib/line-ends.js";
import { only } from "../lib/variants.js";
import { button } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { field, form, input, NAME, select } from "../parts/form.js";
import { task } from "../parts/task.js";
import { Slip } from "../parts/tray.js";
import { noteUnsaved, reportOf, spaces, watch } from "../service/live.js";

/**
 * @typedef {object} Original
 * @property {string} folder The space's.
 * @property {string} path The file's in the space. For a new file, its folder's.
 * @property {string | null} version A new file has none.
 * @property {string} text
 */

/**
 * If this device has lost a space, the ones that it has. It may have joined the same one again, under any name.
 * @type {(folder: string) => string[]}
 */
const inPlaceOf = (folder) => {
  const own = spaces().filter((it) => reportOf(it)?.state !== "revoked");
  return own.includes(folder) ? [] : own;
};

/** @type {(original: Original) => void} */
export const edit = ({ folder, path, version, text }) => {
  const name = version === null ? input({ ...NAME, maxlength: 255, value: "Note.txt" }) : null;
  const area = h("textarea", { class: "editor", "aria-label": "Text", autocomplete: "off" });
  area.value = text;
  const unchanged = area.value;
  /** @type {HTMLSelectElement | null} */
  let elsewhere = null;
  /** @type {(others: string[]) => HTMLElement | null} */
  const offer = (others) => {
    const names = Object.fromEntries(others.map((it) => [it, baseName(it)]));
    elsewhere = others.length > 0 ? Object.assign(select({ "": "Choose…", ...names }, ""), { required: true }) : null;
    return elsewhere && field("Save it in", elsewhere, `This device is no longer in ${baseName(folder)}.`);
  };
  const target = () => (name ? join(path, name.value.trim()) : path);
  let isSaved = false;
  /** @type {Slip | undefined} */
  let waiting;
  const hasChanges = () => !isSaved && area.value !== unchanged;
  const noteChanges = () => noteUnsaved(area, hasChanges() ? folder : null);
  area.oninput = noteChanges;

  const save = async () => {
    if (area.readOnly) return;
    const blob = new Blob([withLineEnds(area.value, text)]);
    const files = [
      { path: join(elsewhere?.value ?? folder, target()), size: blob.size, modified: null, over: version },
    ];
    /** @type {(reply: import("#api").Reply) => boolean} */
    const takes = (reply) => {
      isSaved ||= only(only([reply], "Edits"), "Saved").length > 0;
      // The dialog may have been closed meanwhile.
      if (isSaved) waiting?.remove();
      return false;
    };
    // What was typed from now on would go with the dialog.
    area.readOnly = true;
    await task("Saving", { Upload: { files } }, { files: [blob], takes, onEnd: noteChanges });
    area.readOnly = false;
    if (isSaved) element.close();
  };

  const putAside = () => {
    noteUnsaved(area, null);
    if (!hasChanges()) return;
    const slip = new Slip();
    waiting = slip;
    noteUnsaved(slip, folder);
    const resume = () => {
      slip.remove();
      noteUnsaved(area, folder);
      element = open();
    };
    const tools = [button("Discard", () => slip.remove()), button("Go on editing", resume, { class: "primary" })];
    slip.show("warn", "pen", `Your edit of ${baseName(target())} is not saved`, null, tools);
  };
  const open = () => {
    const content = form([name && field("Name", name), area, watch(() => inPlaceOf(folder), offer)], "Save", save);
    const opened = dialog(name ? "New text file" : baseName(path), content, "wide");
    opened.addEventListener("close", putAside);
    return opened;
  };
  let element = open();
};
