// Both sides of a conflict, and the choice between them.

import { fill, h } from "../lib/dom.js";
import { baseName, join, moment, parent, size } from "../lib/format.js";
import { only } from "../lib/variants.js";
import { actions, aside, button, spinner, stack } from "../parts/blocks.js";
import { dialog } from "../parts/dialog.js";
import { task } from "../parts/task.js";
import { twoTexts } from "../parts/texts.js";
import { call } from "../service/call.js";
import { hasDirectories } from "../service/live.js";
import { showFailure } from "../words/failure.js";
import { content } from "./preview.js";
import { download } from "./transfers.js";

/** @type {(folder: string, original: string, duplicate: string) => Promise<void>} */
export const compare = (folder, original, duplicate) => {
  const body = stack();
  const element = dialog(`Two versions of ${baseName(original)}`, body, "wide");
  const paths = [original, duplicate].map((path) => join(folder, path));
  return showSides(paths, body, () => element.close());
};

/** @type {(paths: string[], body: HTMLElement, close: () => void) => Promise<void>} */
const showSides = async (paths, body, close) => {
  fill(body, spinner());
  const outcomes = await Promise.all(paths.map((file) => call({ Preview: { file, version: null } })));
  const failure = outcomes.find((it) => it.failure)?.failure;
  if (failure) return fill(body, showFailure(failure));

  const sides = outcomes.flatMap(({ replies }) => only(only(replies, "Browse"), "Previewed"));
  const [file, copy] = sides.map(({ version }, index) => ({ path: paths[index], version }));
  /** @type {(keeps_copy: boolean) => Promise<unknown>} */
  const keep = async (keeps_copy) =>
    (await task("Settling the conflict", { Settle: { file, copy, keeps_copy } }))
      ? close()
      : showSides(paths, body, close);
  const heads = sides.map((it, index) =>
    h(
      "div",
      { class: "heading" },
      h(
        "div",
        {},
        h("h3", {}, it.author),
        aside(`Edited ${moment(it.modified)} · ${size(it.size)}`),
        aside(baseName(paths[index])),
      ),
      button("Keep this one", () => keep(index === 1), { class: "primary for-writers" }),
    ),
  );
  /** @type {(it: import("#api").browse.Previewed, index: number) => HTMLElement} */
  const apart = (it, index) =>
    stack(
      content(paths[index], it, new AbortController()),
      actions(button("Download", () => download(paths[index], it.version))),
    );
  const [left, right] = sides.map((it) => it.text);
  fill(
    body,
    h("div", { class: "sides" }, heads),
    left === null || right === null ? h("div", { class: "sides" }, sides.map(apart)) : twoTexts(left, right),
    aside(
      "History keeps the one that goes. To combine them, edit the file and delete its copy. To keep both, rename the copy.",
    ),
    hasDirectories() &&
      actions(button("Open folder", () => task("Opening the folder", { Reveal: { folder: parent(paths[1]) } }))),
  );
};
