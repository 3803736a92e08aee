// The ways to put something in a folder.

import { h } from "../lib/dom.js";
import { join } from "../lib/format.js";
import { dialog, formDialog, menu, toast } from "../parts/dialog.js";
import { field, input, NAME } from "../parts/form.js";
import { showFailure } from "../words/failure.js";
import { edit } from "./editor.js";
import { change } from "./rearrange.js";
import { upload } from "./transfers.js";

/** @import { Chosen } from "./transfers.js" */

/** @type {(folder: string, within: string) => void} */
export const add = (folder, within) => {
  /** @type {(attributes: import("../lib/dom.js").Attributes, name?: (file: File) => string) => () => void} */
  const chooser =
    (attributes, name = (file) => file.webkitRelativePath || file.name) =>
    () =>
      choose(attributes, (files) =>
        upload(
          folder,
          files.map((file) => ({ path: join(within, name(file)), file })),
        ),
      );
  menu("Add", [
    ["up", "Upload files", chooser({ multiple: true })],
    ["folder", "Upload a folder", chooser({ webkitdirectory: true })],
    ["camera", "Take a photo", chooser({ accept: "image/*", capture: "environment" }, photoName)],
    ["pen", "New text file", () => edit({ folder, path: within, version: null, text: "" })],
    ["plus", "New folder", () => makeFolder(folder, within)],
  ]);
};

/** @type {(attributes: import("../lib/dom.js").Attributes, take: (files: File[]) => void) => void} */
const choose = (attributes, take) => {
  /** @type {HTMLInputElement} */
  const chooser = h("input", { type: "file", hidden: true, ...attributes, cancel: () => chooser.remove() });
  chooser.onchange = () => {
    const files = [...(chooser.files ?? [])];
    chooser.remove();
    if (files.length > 0) take(files);
    else toast("That folder has no files.");
  };
  // It must outlast the view, which is drawn anew if the page sleeps meanwhile.
  document.body.append(chooser);
  chooser.click();
};

/**
 * A camera may give every photo the same name.
 * @type {(file: File) => string}
 */
const photoName = ({ name }) => {
  const local = new Date(Date.now() - new Date().getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
  return `Photo ${local.replace("T", " ").replaceAll(":", ".")}${name.match(/\.\w+$/)?.[0] ?? ".jpg"}`;
};

/** @type {(folder: string, within: string) => void} */
const makeFolder = (folder, within) => {
  const name = input({ ...NAME, maxlength: 255 });
  formDialog("New folder", field("Name", name), "Make the folder", () =>
    change(folder, "Making the folder", { MakeFolder: { path: join(folder, join(within, name.value.trim())) } }),
  );
};

/**
 * Uploads the files and folders that are dropped on an element.
 * @type {(element: HTMLElement, folder: string, within: string) => void}
 */
export const takeDrops = (element, folder, within) => {
  element.ondragover = (event) =>
    element.classList.toggle("dropping", event.dataTransfer?.types.includes("Files")) || null;
  element.ondragleave = () => element.classList.remove("dropping");
  element.ondrop = async ({ dataTransfer }) => {
    element.classList.remove("dropping");
    const items = [...(dataTransfer?.items ?? [])].filter((it) => it.kind === "file");
    const found = items.map((item) => {
      const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
      if (entry?.isDirectory) return filesIn(entry, within);
      return file ? [{ path: join(within, file.name), file }] : [];
    });
    await Promise.all(found).then(
      (all) => void (all.flat().length > 0 && upload(folder, all.flat())),
      ({ message }) => dialog("Nothing was uploaded", showFailure({ kind: "Error", message, hint: null, cure: null })),
    );
  };
};

/** @type {(entry: FileSystemEntry, within: string) => Promise<Chosen[]>} */
const filesIn = async (entry, within) => {
  const path = join(within, entry.name);
  if (entry.isFile) {
    /** @type {File} */
    const file = await new Promise((take, fail) => /** @type {FileSystemFileEntry} */ (entry).file(take, fail));
    return [{ path, file }];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {Chosen[][]} */
  const found = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const some = await new Promise((take, fail) => reader.readEntries(take, fail));
    if (some.length === 0) return found.flat();
    for (const it of some) found.push(await filesIn(it, path));
  }
};
